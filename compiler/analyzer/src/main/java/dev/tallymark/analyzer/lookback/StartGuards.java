package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Rewrites a program so that its outputs have just the rows with a derivation that is stamped after
 * a start, or that follows from no fact and no close.
 *
 * <p>It would not be enough to drop the answers with earlier stamps. An engine keeps the stamp of a
 * row's first derivation, in every relation, so an earlier fact that arrives first would hide a
 * later one. So each relation whose rows do not {@linkplain ExactStamps fix their stamps} gets a
 * <i>later part</i>, with one rule for each subgoal that can be the later one.
 */
public final class StartGuards {
  /** A test of one clock can be made at the depots, but each takes a copy of the rule. */
  private static final int MAX_SEPARATE_TESTS = 3;

  private static final String LATER = "/later";
  private static final String TIMELESS = "/timeless";
  private static final String WHOLE = "/whole";

  /** One way for a derivation to be later than the start. {@code sure} if it names some depot. */
  private record Lateness(List<Term> times, List<Literal> test, boolean sure) {}

  private final Program program;
  private final Needs needs;
  private final ExactStamps stamps;
  private final long start;
  private final StampTests tests = new StampTests("start");
  private final ThresholdMembers members;
  private final Map<Literal.Point, List<Wait>> waits = new IdentityHashMap<>();
  private final Set<String> withTimelessPart = new HashSet<>();
  private final Set<String> withLaterPart = new LinkedHashSet<>();
  private final ArrayDeque<String> pending = new ArrayDeque<>();

  private StartGuards(Analysis analysis, long start) {

    this.start = start;
    program = analysis.program();
    needs = analysis.needs();
    stamps = new ExactStamps(analysis);
    members = new ThresholdMembers(LATER, program, needs, tests);
    for (Analysis.Verdict verdict : analysis.points()) {
      if (verdict instanceof Analysis.Waits point) {
        waits.put(point.point(), point.need());
      }
    }
  }

  public static Program apply(Analysis analysis, long start) {
    return new StartGuards(analysis, start).rewritten();
  }

  /**
   * Whether each of its stamps is the clock of a fact, because it has no tick and never waits, and
   * no threshold is reached without a fact.
   */
  public static boolean onlyStreams(Analysis analysis) {
    return analysis.points().stream().noneMatch(Analysis.Waits.class::isInstance)
        && analysis.program().relations().values().stream()
            .noneMatch(relation -> relation.kind() instanceof Relation.Tick)
        && (analysis.points().stream().noneMatch(Analysis.Streams.class::isInstance)
            || new StartGuards(analysis, Time.NEVER).timelessParts().isEmpty());
  }

  private Program rewritten() {
    List<String> guarded = program.outputs().stream().filter(o -> !stamps.isExact(o)).toList();
    var rules = new ArrayList<>(program.rules());
    rules.addAll(timelessParts());
    guarded.forEach(this::laterPartOf);
    while (!pending.isEmpty()) {
      for (Rule rule : needs.dependencies().rules(pending.remove())) {
        laterCases(rule.body()).forEach(body -> rules.add(part(rule, LATER, body)));
      }
    }
    rules.addAll(members.rules());
    var relations = new LinkedHashMap<>(program.relations());
    members.relations().forEach(relation -> relations.put(relation.name(), relation));
    for (Relation relation : program.relations().values()) {
      if (withLaterPart.contains(relation.name())) {
        declare(relations, relation, LATER);
      }
      if (withTimelessPart.contains(relation.name())) {
        declare(relations, relation, TIMELESS);
      }
    }
    var names = new HashMap<String, String>();
    for (String output : guarded) {
      declare(relations, program.relation(output), WHOLE);
      names.put(output, output + WHOLE);
      // Only an output may mix tokens with open values, so it is no copy unless it must be.
      if (!withTimelessPart.contains(output) || !isRead(output + LATER, rules)) {
        relations.remove(output + LATER);
        names.put(output + LATER, output);
      }
    }
    rules.replaceAll(rule -> ScopedProgram.renamed(rule, names));
    for (String output : guarded) {
      if (withTimelessPart.contains(output)) {
        if (!names.containsKey(output + LATER)) {
          rules.add(ScopedProgram.copy(program.relation(output), output + LATER));
        }
        rules.add(ScopedProgram.copy(program.relation(output), output + TIMELESS));
      }
    }
    return ScopedProgram.withUsedRules(program, relations, rules);
  }

  /**
   * Bodies that between them have just those bindings of this one that are later than the start.
   */
  private List<List<Literal>> laterCases(List<Literal> body) {
    List<Lateness> direct = latest(body, directWays(body));
    var cases = new LinkedHashSet<List<Literal>>();
    List<List<Term>> sure = direct.stream().filter(Lateness::sure).map(Lateness::times).toList();
    boolean together = sure.size() > MAX_SEPARATE_TESTS;
    if (together) {
      cases.add(Literals.concat(body, List.of(StampTests.anyLater(sure, start))));
    }
    direct.stream()
        .filter(way -> !(together && way.sure))
        .forEach(way -> cases.add(Literals.concat(body, way.test)));
    for (int i = 0; i < body.size(); i++) {
      if (needs.timeless(body.get(i))) {
        continue;
      }
      if (body.get(i) instanceof Literal.Atom atom && !stamps.isExact(atom.relation())) {
        if (!stamps.settling(atom).stream().allMatch(w -> isImplied(body, w.through(), direct))) {
          var changed = new ArrayList<>(body);
          changed.set(
              i, new Literal.Atom(laterPartOf(atom.relation()), atom.arguments(), atom.span()));
          cases.add(List.copyOf(changed));
        }
      } else if (body.get(i) instanceof Literal.Point threshold && !waits.containsKey(threshold)) {
        // A candidate that is later itself needs no later member.
        List<Literal> earlier =
            Literals.concat(
                body, sure.stream().map(times -> StampTests.noLater(times, start)).toList());
        cases.addAll(members.cases(earlier, threshold, laterCases(threshold.body())));
      }
    }
    return List.copyOf(cases);
  }

  /** The ways that a test of the body's own variables can tell. */
  private List<Lateness> directWays(List<Literal> body) {
    var ways = new ArrayList<Lateness>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Atom atom && stamps.isExact(atom.relation())) {
        for (Wait wait : stamps.settling(atom)) {
          List<Term> times = stamps.simplest(wait.through(), atom);
          ways.add(new Lateness(times, List.of(StampTests.later(times, start)), true));
        }
      } else if (literal instanceof Literal.Point point) {
        for (Wait wait : waits.getOrDefault(point, List.of())) {
          boolean sure = AwaitedDepots.exist(wait, point.outer(), body, needs);
          List<Literal> test =
              sure
                  ? List.of(StampTests.later(wait.through(), start))
                  : tests.later(wait, point.outer(), start);
          ways.add(new Lateness(wait.through(), test, sure));
        }
      }
    }
    return ways;
  }

  /** Leaves out each way that holds only where another does. */
  private List<Lateness> latest(List<Literal> body, List<Lateness> ways) {
    var kept = new ArrayList<>(ways);
    for (int i = kept.size() - 1; i >= 0; i--) {
      Lateness way = kept.remove(i);
      if (!isImplied(body, way.times, kept)) {
        kept.add(i, way);
      }
    }
    return kept;
  }

  private boolean isImplied(List<Literal> body, List<Term> times, List<Lateness> by) {
    return by.stream()
        .anyMatch(
            way ->
                way.sure
                    && way.times.stream()
                        .allMatch(
                            high ->
                                times.stream()
                                    .anyMatch(low -> needs.provesOfWaits(body, low, high))));
  }

  private String laterPartOf(String relation) {
    if (withLaterPart.add(relation)) {
      pending.add(relation);
    }
    return relation + LATER;
  }

  /** The rules for the rows that a changing relation has before any fact or close. */
  private List<Rule> timelessParts() {
    var rules = new ArrayList<Rule>();
    for (int known = -1; known < withTimelessPart.size(); ) {
      known = withTimelessPart.size();
      rules.clear();
      for (Rule rule : program.rules()) {
        String head = rule.head().relation();
        if (!needs.timeless(head)
            && timelessCase(rule.body()).orElse(null) instanceof List<Literal> body) {
          withTimelessPart.add(head);
          rules.add(part(rule, TIMELESS, body));
        }
      }
    }
    return rules;
  }

  /** Empty if every binding of the body has a stamp. */
  private Optional<List<Literal>> timelessCase(List<Literal> body) {
    var timeless = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (needs.timeless(literal)) {
        timeless.add(literal);
      } else if (literal instanceof Literal.Atom(var relation, var arguments, var span)) {
        if (!withTimelessPart.contains(relation)) {
          return Optional.empty();
        }
        timeless.add(new Literal.Atom(relation + TIMELESS, arguments, span));
      } else if (literal instanceof Literal.Point point) {
        List<Wait> need = waits.getOrDefault(point, List.of());
        if (need.stream()
                .filter(wait -> !ExactStamps.mayHaveNoTime(wait))
                .anyMatch(wait -> AwaitedDepots.exist(wait, point.outer(), body, needs))
            || !(withoutFacts(point).orElse(null) instanceof List<Literal> decided)) {
          return Optional.empty();
        }
        timeless.addAll(decided);
        need.forEach(wait -> timeless.add(tests.noLater(wait, point.outer(), Time.NEVER)));
      }
    }
    return Optional.of(List.copyOf(timeless));
  }

  /**
   * The point over the rows that have no stamp, which are all that it can meet where it waits for
   * nobody. It then reads no stream, so a look-back cannot take it for one that is not needed.
   */
  private Optional<List<Literal>> withoutFacts(Literal.Point point) {
    if (timelessCase(point.body()).orElse(null) instanceof List<Literal> members) {
      return Optional.of(List.of(Points.with(point, members)));
    }
    if (!(point instanceof Literal.Aggregate aggregate)) {
      return Optional.of(List.of());
    }
    Term zero = new Term.Numeric(0, aggregate.result().type());
    return aggregate.fold() == Literal.Fold.COUNT || aggregate.fold() == Literal.Fold.SUM
        ? Optional.of(List.of(Literals.equal(aggregate.result(), zero)))
        : Optional.empty();
  }

  private static boolean isRead(String relation, List<Rule> rules) {
    return rules.stream()
        .flatMap(rule -> Literals.atoms(rule.body()).stream())
        .anyMatch(atom -> atom.relation().equals(relation));
  }

  private static void declare(Map<String, Relation> relations, Relation model, String suffix) {
    String name = model.name() + suffix;
    relations.put(name, new Relation(name, model.columns(), new Relation.Derived(), model.span()));
  }

  private static Rule part(Rule rule, String suffix, List<Literal> body) {
    Literal.Atom head = rule.head();
    return new Rule(
        new Literal.Atom(head.relation() + suffix, head.arguments(), head.span()),
        body,
        rule.span());
  }
}
