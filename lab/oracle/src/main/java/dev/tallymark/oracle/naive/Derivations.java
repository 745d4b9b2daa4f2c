package dev.tallymark.oracle.naive;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Literal;
import dev.tallymark.oracle.Derivation;
import dev.tallymark.oracle.FinalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** All the ways in which each row of a finished model follows from facts and ticks. */
public final class Derivations {
  private static final Set<Derivation> GIVEN = Set.of(Derivation.withNoFact(FinalTime.AT_ONCE));

  private final Relations relations;
  private final Map<String, List<List<Object>>> held;
  private final Solver solver;
  private final BiFunction<Clause, Map<String, Object>, List<Object>> heads;
  private final Waits waits;
  private final Map<Clause, List<Map<String, Object>>> solutions = new IdentityHashMap<>();
  private final Map<String, WaitBounds> waitBounds = new HashMap<>();
  private final Map<String, Map<List<Object>, Set<Derivation>>> found = new LinkedHashMap<>();
  private final List<String> entered = new ArrayList<>();
  private boolean metACycle;

  Derivations(
      Relations relations,
      Map<String, List<List<Object>>> held,
      Solver solver,
      BiFunction<Clause, Map<String, Object>, List<Object>> heads) {
    this.relations = relations;
    this.held = held;
    this.solver = solver;
    this.heads = heads;
    waits = new Waits(relations);
  }

  public Set<Derivation> of(String relation, List<Object> row) {
    if (!rows(relation).contains(row)) {
      return Set.of();
    }
    ofRow(relation, row);
    while (metACycle) {
      metACycle = false;
      for (String each : List.copyOf(found.keySet())) {
        boolean grew = derive(each);
        metACycle |= grew;
      }
    }
    return ofRow(relation, row);
  }

  public Set<List<Object>> rows(String relation) {
    return solver.rows(relation);
  }

  /** Those of every stream. */
  public List<Derivation.Ground> facts() {
    return held.keySet().stream()
        .filter(relations::isStream)
        .flatMap(
            stream ->
                rows(stream).stream()
                    .map(
                        row ->
                            new Derivation.Ground(
                                stream, (Long) row.get(relations.clockColumn(stream)), row)))
        .toList();
  }

  /** What the text and the tables alone say of an output's waits. */
  public WaitBounds waitsOf(String output) {
    return waitBounds.computeIfAbsent(output, _ -> new WaitBounds(relations, solver, output));
  }

  private Set<Derivation> ofRow(String relation, List<Object> row) {
    if (relations.isStream(relation)) {
      long clock = (Long) row.get(relations.clockColumn(relation));
      return relations.late().arrivals(relation, row, clock, held).stream()
          .map(
              time ->
                  Derivation.of(new Derivation.Ground(relation, clock, row), Math.max(clock, time)))
          .collect(Collectors.toCollection(LinkedHashSet::new));
    }
    if (relations.rulesOf(relation).isEmpty()) {
      return GIVEN;
    }
    metACycle |= entered.contains(relation);
    if (found.putIfAbsent(relation, new HashMap<>()) == null) {
      entered.add(relation);
      derive(relation);
      entered.removeLast();
    }
    return requireNonNull(found.get(relation)).getOrDefault(row, Set.of());
  }

  /** Says whether it found any that is new. */
  private boolean derive(String relation) {
    boolean grew = false;
    for (Clause rule : relations.rulesOf(relation)) {
      for (Map<String, Object> bindings : bindingsOf(rule)) {
        List<Object> row = heads.apply(rule, bindings);
        var ways = new ArrayList<>(ofBody(rule.body(), rule, bindings));
        Map<List<Object>, Set<Derivation>> known = requireNonNull(found.get(relation));
        ways.addAll(known.getOrDefault(row, Set.of()));
        Set<Derivation> merged = Derivation.merged(ways);
        grew |= !merged.equals(known.put(row, merged));
      }
    }
    return grew;
  }

  private Set<Derivation> ofBody(List<Subgoal> body, Clause rule, Map<String, Object> bindings) {
    Set<Derivation> ways = GIVEN;
    for (Scoping.Turn turn : solver.turnsOf(body)) {
      ways = both(ways, ofTurn(turn, rule, bindings));
    }
    return ways;
  }

  private Set<Derivation> ofTurn(Scoping.Turn turn, Clause rule, Map<String, Object> bindings) {
    return switch (turn.subgoal()) {
      case Subgoal.Match(String relation, List<String> arguments) ->
          ofRow(relation, arguments.stream().map(bindings::get).toList());
      case Subgoal.Tick(_, String time) ->
          waiting(FinalTime.at((Long) requireNonNull(bindings.get(time))));
      case Subgoal.Read read -> waiting(waits.ofPositive(read, new UpperBounds(bindings)));
      case Subgoal.None none -> waiting(waits.of(none, outerOf(turn, bindings)));
      case Subgoal.Fold fold -> ofFold(turn, fold, rule, bindings);
      case Subgoal.Compare _, Subgoal.Range _ -> GIVEN;
    };
  }

  private Set<Derivation> ofFold(
      Scoping.Turn turn, Subgoal.Fold fold, Clause rule, Map<String, Object> bindings) {
    boolean joins = !turn.witnesses().isEmpty() || Scoping.ranks(fold.fold());
    FoldUse use = !joins ? FoldUse.of(fold, rule) : FoldUse.WAITS;
    FinalTime wait = waits.of(fold, outerOf(turn, bindings));
    if (use == FoldUse.WAITS) {
      // The least of some clocks is final as soon as no earlier fact can come.
      Set<Derivation> decided = waiting(fold.fold() == Literal.Fold.MIN ? wait.orSooner() : wait);
      if (joins) {
        return both(decided, ofMembers(turn, fold, rule, bindings));
      }
      // The least member may be found by a join, as a witness is.
      if (fold.fold() != Literal.Fold.MIN) {
        return decided;
      }
    }
    Set<Derivation> members = ofMembers(turn, fold, rule, bindings);
    Derivation anyOfThem =
        members.stream()
            .map(Derivation::perhaps)
            .reduce(Derivation.withNoFact(FinalTime.AT_ONCE), Derivation::and);
    if (use != FoldUse.STREAMS) {
      return both(Set.of(anyOfThem), waiting(wait.orSooner()));
    }
    // Each member reaches the threshold together with some of the others.
    return members.isEmpty() ? GIVEN : both(members, Set.of(anyOfThem));
  }

  /** Of an aggregate with witnesses, only the members that give those their values. */
  private Set<Derivation> ofMembers(
      Scoping.Turn turn, Subgoal.Fold fold, Clause rule, Map<String, Object> bindings) {
    var wanted = new HashMap<String, Object>();
    for (String witness : turn.witnesses()) {
      wanted.put(witness, requireNonNull(bindings.get(witness)));
    }
    if (!wanted.isEmpty() || Scoping.ranks(fold.fold())) {
      wanted.put(fold.target(), requireNonNull(bindings.get(fold.result())));
    }
    var members = new LinkedHashSet<Derivation>();
    for (List<Subgoal> branch : fold.body()) {
      solver.beneath(turn, branch, bindings).stream()
          .filter(member -> member.entrySet().containsAll(wanted.entrySet()))
          .forEach(member -> members.addAll(ofBody(branch, rule, member)));
    }
    return members;
  }

  private List<Map<String, Object>> bindingsOf(Clause rule) {
    return solutions.computeIfAbsent(rule, _ -> solver.solve(rule.body(), Map.of(), rule.head()));
  }

  private static UpperBounds outerOf(Scoping.Turn turn, Map<String, Object> bindings) {
    var outer = new HashMap<>(bindings);
    outer.keySet().retainAll(turn.outer());
    return new UpperBounds(outer);
  }

  private static Set<Derivation> waiting(FinalTime until) {
    return Set.of(Derivation.withNoFact(until));
  }

  private static Set<Derivation> both(Set<Derivation> left, Set<Derivation> right) {
    var joined = new ArrayList<Derivation>();
    left.forEach(one -> right.forEach(other -> joined.add(one.and(other))));
    return Derivation.merged(joined);
  }
}
