package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.UnifyEqualVariables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the derivations of a program rest on and wait for. A stream with a lateness counts as one
 * stream here, whose facts can come that long after their clocks.
 */
final class Derivations {
  private static final int MAX_WAYS = 512;

  /** A recursion is written out this often, so that a fact is met both as its base and its step. */
  private static final int LAPS = 2;

  private static final int FEW_STRATA = 12;

  /** Carries a wait through the renamings of its body. */
  private static final String WAIT = "a wait";

  /**
   * One way to derive a row, with the rules of its positive atoms written out, and one member of
   * each threshold.
   *
   * @param waits it is final at the latest of these, which come subgoal by subgoal. Each is the
   *     least of its times.
   */
  record Way(List<Term> row, List<Literal> body, List<List<Term>> waits) {
    Stream<Literal.Atom> atomsOf(String relation) {
      return body.stream()
          .flatMap(one -> one instanceof Literal.Atom atom ? Stream.of(atom) : Stream.empty())
          .filter(atom -> atom.relation().equals(relation));
    }
  }

  private final Program program;
  private final Needs needs;
  private final Optional<String> given;
  private final Map<String, Long> lateness;
  private final Set<Literal.Point> thresholds = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<String> withFactlessRows = new HashSet<>();
  private final Map<Literal.Point, List<Wait>> needOf = new IdentityHashMap<>();
  private final StampTests names = new StampTests("way");

  /** How many strata are being written out. */
  private int deepest = Integer.MAX_VALUE;

  Derivations(Analysis analysis) {
    this(analysis, Optional.empty());
  }

  /** The rows of {@code given} are taken as facts are, and its rules are not written out. */
  Derivations(Analysis analysis, Optional<String> given) {
    this(analysis.program(), analysis.needs(), analysis.points(), given);
  }

  /** Of rules that have not been analyzed, so that each threshold is taken to wait. */
  Derivations(Program program) {
    this(program, Needs.of(program), List.of(), Optional.empty());
  }

  private Derivations(
      Program program, Needs needs, List<Analysis.Verdict> points, Optional<String> given) {
    this.given = given;
    this.program = program;
    this.needs = needs;
    lateness = LateUnions.latenessIn(program);
    for (Analysis.Verdict verdict : points) {
      if (verdict instanceof Analysis.Streams(_, var threshold) && threshold.alwaysHolds()) {
        needOf.put(verdict.point(), List.of());
      } else if (verdict instanceof Analysis.Streams) {
        thresholds.add(verdict.point());
      }
    }
    for (int known = -1; known < withFactlessRows.size(); ) {
      known = withFactlessRows.size();
      program.rules().stream()
          .filter(rule -> mayLackFacts(rule.body()))
          .forEach(rule -> withFactlessRows.add(rule.head().relation()));
    }
  }

  Program program() {
    return program;
  }

  Needs needs() {
    return needs;
  }

  /** An output that is a stream or a table has the rule that copies it. */
  List<Rule> rulesOf(String name) {
    Relation relation = program.relation(name);
    return relation.kind() instanceof Relation.Derived
        ? needs.dependencies().rules(name)
        : List.of(ScopedProgram.copy(relation, name));
  }

  /** Of a fact or a tick. */
  Optional<Term> clockOf(Literal literal) {
    return literal instanceof Literal.Atom atom
        ? streamOf(atom)
            .map(LookBackAnalysis::clockOf)
            .or(() -> tickOf(atom).map(_ -> 0))
            .map(atom.arguments()::get)
        : Optional.empty();
  }

  /** The same, but for a reference's row, which holds at any age. */
  Optional<Term> expiringClockOf(Literal literal) {
    return literal instanceof Literal.Atom atom && program.relation(atom.relation()).isReference()
        ? Optional.empty()
        : clockOf(literal);
  }

  /** How long after its clock a fact of the stream still counts. */
  long latenessOf(Relation stream) {
    return lateness.getOrDefault(stream.name(), 0L);
  }

  long longestLateness() {
    return lateness.values().stream().reduce(0L, Math::max);
  }

  /** The stream of which the literal is a fact. */
  Optional<Relation> streamOf(Literal literal) {
    return literal instanceof Literal.Atom atom
        ? Optional.of(program.relation(LateUnions.withoutLateFacts(atom).relation()))
            .filter(relation -> relation.kind() instanceof Relation.Stream)
        : Optional.empty();
  }

  /** Whether it is an atom that has rules of the program's own, and changes. */
  boolean isDerived(Literal literal) {
    return literal instanceof Literal.Atom atom
        && !isGiven(atom)
        && !needs.timeless(atom)
        && streamOf(atom).isEmpty()
        && tickOf(atom).isEmpty();
  }

  boolean isGiven(Literal literal) {
    return literal instanceof Literal.Atom atom && given.equals(Optional.of(atom.relation()));
  }

  Optional<Relation.Tick> tickOf(Literal literal) {
    return literal instanceof Literal.Atom atom
            && program.relation(atom.relation()).kind() instanceof Relation.Tick tick
        ? Optional.of(tick)
        : Optional.empty();
  }

  /** A threshold that streams rests on the members that it has counted. */
  boolean isThreshold(Literal literal) {
    return literal instanceof Literal.Point point && thresholds.contains(point);
  }

  /** Whether some binding of the body may rest on tables and ticks alone. */
  boolean mayLackFacts(List<Literal> body) {
    return body.stream()
        .allMatch(
            literal ->
                isDerived(literal) || isGiven(literal)
                    ? withFactlessRows.contains(((Literal.Atom) literal).relation())
                    : streamOf(literal).isEmpty() && !isThreshold(literal));
  }

  /** What a subgoal waits for, over the variables that it shares with its body. */
  List<List<Term>> waitsOf(Literal literal) {
    if (streamOf(literal).orElse(null) instanceof Relation stream) {
      Term clock = clockOf(literal).orElseThrow();
      return List.of(List.of(Linear.of(clock).plus(latenessOf(stream)).toTerm()));
    }
    List<Wait> waits =
        literal instanceof Literal.Point point
            ? needOf.computeIfAbsent(point, needs::need)
            : needs.settle(List.of(literal), Variables.of(literal));
    return waits.stream().map(Wait::through).distinct().toList();
  }

  /** Empty if there are too many. */
  Optional<List<Way>> waysOf(String relation) {
    return waysOf(relation, _ -> true);
  }

  /**
   * Writes the relation's rules out only as deeply as gives so many ways, and leaves the atoms
   * beneath as they are. There are none if even its own rules are too many.
   */
  List<Way> fewWaysOf(String relation, int most) {
    var row = new Literal.Atom(relation, RowTest.rowOf(program.relation(relation)), Span.NOWHERE);
    try {
      deepest = 2;
      while (deepest <= FEW_STRATA && count(List.of(row), List.of()) <= most) {
        deepest++;
      }
      deepest--;
      return waysOf(relation).orElse(List.of());
    } finally {
      deepest = Integer.MAX_VALUE;
    }
  }

  /** Whether {@link #waysOf} would be empty. It only counts them, which is far quicker. */
  boolean hasTooManyWays(String relation) {
    var row = new Literal.Atom(relation, RowTest.rowOf(program.relation(relation)), Span.NOWHERE);
    return count(List.of(row), List.of()) > MAX_WAYS;
  }

  /** It stops counting once it is past the limit. */
  private int count(List<Literal> body, List<String> within) {
    int ways = 1;
    for (int i = 0; i < body.size() && ways > 0 && ways <= MAX_WAYS; i++) {
      if (body.get(i) instanceof Literal.Atom atom && isUnfolded(atom, within)) {
        List<String> deeper = Stream.concat(within.stream(), Stream.of(atom.relation())).toList();
        int options = deeper.size() > MAX_WAYS ? MAX_WAYS + 1 : 0;
        for (Rule rule : needs.dependencies().rules(atom.relation())) {
          options += options > MAX_WAYS ? 0 : count(rule.body(), deeper);
        }
        ways *= options;
      } else if (body.get(i) instanceof Literal.Point threshold && isThreshold(threshold)) {
        ways *= count(threshold.body(), within);
      }
    }
    return Math.min(ways, MAX_WAYS + 1);
  }

  private boolean isUnfolded(Literal.Atom atom, List<String> within) {
    return isDerived(atom)
        && within.size() < deepest
        && Collections.frequency(within, atom.relation()) < LAPS;
  }

  /** Those that may rest on no fact. */
  Optional<List<Way>> factlessWaysOf(String relation) {
    return waysOf(relation, this::mayLackFacts);
  }

  private Optional<List<Way>> waysOf(String relation, Predicate<List<Literal>> isWanted) {
    var row = new Literal.Atom(relation, RowTest.rowOf(program.relation(relation)), Span.NOWHERE);
    return unfold(List.of(row), List.of(), isWanted)
        .map(bodies -> bodies.stream().map(body -> wayOf(row, body)).toList());
  }

  private Optional<List<List<Literal>>> unfold(
      List<Literal> body, List<String> within, Predicate<List<Literal>> isWanted) {
    List<List<Literal>> ways = isWanted.test(body) ? List.of(List.of()) : List.of();
    for (int i = 0; i < body.size() && !ways.isEmpty(); i++) {
      Optional<List<List<Literal>>> options = unfold(body.get(i), within, isWanted);
      if (options.isEmpty() || ways.size() * options.get().size() > MAX_WAYS) {
        return Optional.empty();
      }
      ways =
          ways.stream()
              .flatMap(way -> options.get().stream().map(more -> Literals.concat(way, more)))
              .toList();
    }
    return Optional.of(ways);
  }

  private Optional<List<List<Literal>>> unfold(
      Literal literal, List<String> within, Predicate<List<Literal>> isWanted) {
    if (!(literal instanceof Literal.Atom atom) || !isUnfolded(atom, within)) {
      var kept = new ArrayList<>(List.of(literal));
      waitsOf(literal).forEach(wait -> kept.add(new Literal.Atom(WAIT, wait, Span.NOWHERE)));
      if (!(literal instanceof Literal.Point threshold && isThreshold(threshold))) {
        return Optional.of(List.of(kept));
      }
      return unfold(threshold.body(), within, isWanted)
          .map(
              members ->
                  members.stream()
                      .map(member -> Literals.concat(kept, names.apart(member, threshold.outer())))
                      .toList());
    }
    List<String> deeper = Stream.concat(within.stream(), Stream.of(atom.relation())).toList();
    var options = new ArrayList<List<Literal>>();
    for (Rule rule : needs.dependencies().rules(atom.relation())) {
      Optional<List<List<Literal>>> bodies =
          deeper.size() > MAX_WAYS ? Optional.empty() : unfold(rule.body(), deeper, isWanted);
      if (bodies.isEmpty() || options.size() > MAX_WAYS) {
        return Optional.empty();
      }
      for (List<Literal> body : bodies.get()) {
        options.add(names.instance(rule.head().arguments(), body, atom.arguments()));
      }
    }
    return Optional.of(options);
  }

  private static Way wayOf(Literal.Atom row, List<Literal> unfolded) {
    var written = new Rule(row, unfolded, Span.NOWHERE);
    Rule rule = UnifyEqualVariables.apply(new Clause(written, written, Optional.empty())).rule();
    var body = new ArrayList<Literal>();
    var waits = new ArrayList<List<Term>>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom && atom.relation().equals(WAIT)) {
        waits.add(atom.arguments());
      } else {
        body.add(literal);
      }
    }
    return new Way(rule.head().arguments(), List.copyOf(body), List.copyOf(waits));
  }
}
