package dev.tallymark.analyzer.waits;

import dev.tallymark.analyzer.blind.TokenCheck;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.privacy.LeakCheck;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.analyzer.waits.PlanWays.Placed;
import dev.tallymark.analyzer.waits.PlanWays.Ways;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has a new plan go on with the waits that old ones have open on facts which it cannot read.
 *
 * <p>An open candidate says two things: some columns of its fact, and that no fact so far refutes
 * it. The first is enough for the new tests of that fact, if they read no other column. The second
 * stands in for the witnesses that have expired, if the new negation has no more of them than the
 * old. Its deadline may differ, since the old one lies after all that is gone.
 */
public final class TakeOver {
  /** The new plan cannot go on with some open wait. The message completes "but ...". */
  public static final class Impossible extends Exception {
    private static final long serialVersionUID = 1;

    Impossible(String reason) {
      super(reason);
    }
  }

  /**
   * @param first the new plan takes no candidate from a fact with an earlier clock
   * @param since it reads no fact with an earlier clock
   * @param seen the old plans have met every witness up to this clock
   * @param progress of the old plans. Every fact from before {@code first} had come by then.
   * @param start the new plan gives no row that is final by then
   */
  public record Times(long first, long since, long seen, long progress, long start) {}

  /** {@code untaken} are the rows whose own rule may be unable to go on with them. */
  public record Outcome(Plan plan, List<OpenRows> untaken) {}

  /** What is known of the facts behind some open rows. Each has come by one of the ways. */
  private record Known(
      OpenRows rows,
      PlanWays plan,
      Set<Integer> outputs,
      Relation candidates,
      List<FactWay> ways,
      List<Set<String>> witnesses) {}

  /** How a step gets its candidates from the rows. */
  private record Use(List<Term> row, List<Literal> tests, List<FactWay> witnesses) {}

  private static final String UNCLEAR = "the shards cannot tell which fact each rests on";
  private static final String OTHER_FACTS = "their outcome depends on other expired facts";

  private final PlanWays next;
  private final Times times;
  private final TakenSteps added;

  private TakeOver(Plan plan, Times times) {
    this.times = times;
    next = new PlanWays(plan);
    added = new TakenSteps(plan, next);
  }

  public static Outcome of(Plan plan, List<OpenRows> open, Times times) throws Impossible {
    var pass = new TakeOver(plan, times);
    var untaken = new ArrayList<OpenRows>();
    for (OpenRows rows : open) {
      Known known = knownOf(rows, new PlanWays(rows.plan()));
      boolean isTaken = false;
      for (WaitingStep step : WaitingStep.in(pass.next)) {
        isTaken |= pass.offer(known, step);
      }
      pass.requireNoStranger(known);
      // Another rule's use for the rows says nothing of their own, which may have been edited.
      if (!isTaken || pass.hasFewerTakers(known)) {
        untaken.add(rows);
      }
    }
    return new Outcome(
        TokenCheck.check(pass.added.plan())
            .then(LeakCheck::check)
            .value()
            .orElseThrow(
                () -> new Impossible("its blinded or private values would leave the depots")),
        List.copyOf(untaken));
  }

  /**
   * Whether each wait on an old fact that the old plans have ended, by a fact after their progress,
   * would be ended by that fact in the new plan too. No node lists such a wait.
   *
   * @param outputs those for which the old plans can have had one
   */
  public static boolean refutesAlike(Plan plan, List<Plan> old, Set<String> outputs, Times times) {
    List<RuleWait> before =
        old.stream().flatMap(one -> RuleWait.in(new PlanWays(one)).stream()).toList();
    return RuleWait.in(new PlanWays(plan)).stream()
        .filter(
            rule ->
                rule.outputs().stream()
                    .anyMatch(at -> outputs.contains(plan.outputs().get(at).name())))
        .filter(rule -> rule.waits() && rule.outlasts(times.first, times.start))
        .allMatch(rule -> before.stream().anyMatch(one -> rule.isRefutedLike(one, times.seen)));
  }

  private static Known knownOf(OpenRows rows, PlanWays old) throws Impossible {
    List<WaitingStep> steps = WaitingStep.in(old);
    WaitingStep model = steps.get(steps.get(rows.step()).model());
    Step.Decide step = model.step();
    List<FactWay> ways =
        old.ofCandidates(step)
            .filter(all -> all.areAll() && model.tellsItsAge())
            .map(Ways::each)
            .filter(all -> all.stream().map(FactWay::row).distinct().count() == 1)
            .orElseThrow(() -> new Impossible(UNCLEAR));
    List<FactWay> witnesses =
        old.ofWitnesses(step, ways.getFirst())
            .filter(_ -> ways.stream().allMatch(one -> one.waitsIn().isEmpty()))
            .orElseThrow(() -> new Impossible(OTHER_FACTS));
    return new Known(
        rows,
        old,
        old.outputsAbove(step.head().relation()),
        old.relation(step.candidate().relation()),
        ways,
        witnesses.stream().map(one -> RuleWait.conditions(one, ways.getFirst(), old)).toList());
  }

  /**
   * Nothing tells an edited rule from an added one. So each rule that might give the rows' output a
   * row for their facts must wait as some old rule of that output did.
   */
  private void requireNoStranger(Known known) throws Impossible {
    List<RuleWait> before = RuleWait.in(known.plan);
    for (RuleWait rule : RuleWait.in(next)) {
      boolean mayOweARow =
          rule.outlasts(times.first, times.start)
              && rule.way().stream()
                  .allMatch(way -> known.ways.stream().anyMatch(old -> mayHaveTheFacts(way, old)));
      for (int output : known.outputs) {
        if (mayOweARow
            && rule.outputs().contains(output)
            && before.stream()
                .noneMatch(old -> old.outputs().contains(output) && rule.follows(old))) {
          throw new Impossible(OTHER_FACTS);
        }
      }
    }
  }

  private boolean hasFewerTakers(Known known) {
    return known.outputs.stream()
        .anyMatch(output -> takers(known, next, output) < takers(known, known.plan, output));
  }

  /**
   * How many of an output's rules in a plan could go on with the rows. A start divides a rule into
   * several steps, which differ only in tests against fixed times.
   */
  private int takers(Known known, PlanWays plan, int output) {
    FactWay old = known.ways.getFirst();
    Set<String> passed = textsOf(known.ways.stream(), known.plan);
    var rules = new HashSet<Set<String>>();
    for (WaitingStep waiting : WaitingStep.ownIn(plan)) {
      Step.Decide step = waiting.step();
      if (!plan.outputsAbove(step.head().relation()).contains(output)) {
        continue;
      }
      for (FactWay way : plan.ofCandidates(step).map(Ways::each).orElse(List.of())) {
        if (soughtWitnesses(known, plan, step, way).orElse(null) instanceof List<FactWay> all
            && canTest(way, plan, old, passed)) {
          Stream<String> tests =
              Stream.concat(Stream.of(way), all.stream())
                  .flatMap(one -> one.tests().stream())
                  .filter(test -> !FactWay.hasAFixedTime(test))
                  .map(plan::text);
          rules.add(
              Stream.concat(Stream.of(step.head().relation()), tests).collect(Collectors.toSet()));
        }
      }
    }
    return rules.size();
  }

  /** Present if the way may have the rows' facts, and the old plan has sought all its witnesses. */
  private static Optional<List<FactWay>> soughtWitnesses(
      Known known, PlanWays plan, Step.Decide step, FactWay way) {
    if (!way.waitsIn().isEmpty()
        || known.ways.stream().noneMatch(old -> fitsTheConstants(way, old))) {
      return Optional.empty();
    }
    return plan.ofWitnesses(step, way)
        .filter(
            all ->
                all.stream()
                    .map(one -> RuleWait.conditions(one, way, plan))
                    .allMatch(one -> known.witnesses.stream().anyMatch(one::containsAll)));
  }

  /** Says whether the step now decides those of the rows that pass its tests. */
  private boolean offer(Known known, WaitingStep waiting) throws Impossible {
    List<Use> uses = usesOf(known.ways.getFirst(), known, waiting);
    for (FactWay other : known.ways.subList(1, known.ways.size())) {
      if (!Set.copyOf(usesOf(other, known, waiting)).equals(Set.copyOf(uses))) {
        throw new Impossible(UNCLEAR);
      }
    }
    for (Use use : uses) {
      Atom rows = added.table(known.candidates, known.ways.getFirst().row(), known.rows.rows());
      added.decide(waiting, use.row, Literals.concat(List.of(rows), use.tests), use.witnesses);
    }
    return !uses.isEmpty();
  }

  private List<Use> usesOf(FactWay old, Known known, WaitingStep waiting) throws Impossible {
    Step.Decide step = waiting.step();
    var uses = new LinkedHashSet<Use>();
    for (FactWay way : next.ofCandidates(step).map(Ways::each).orElse(List.of())) {
      if (mayHaveTheFacts(way, old)
          && soughtWitnesses(known, next, step, way).orElse(null)
              instanceof List<FactWay> witnesses) {
        requireAllWitnesses(witnesses);
        requireOnlyTestsAfter(waiting);
        requireKeptTicks(way, old, known.rows);
        try {
          Set<String> passed = textsOf(Stream.of(old), known.plan);
          uses.add(new Use(way.row(), tests(way, next, old, passed), witnesses));
        } catch (Impossible lostColumn) {
          // A way with another old rule's tests is for that rule's rows.
          if (!canTest(way, next, old, textsOf(candidateWays(known.plan), known.plan))) {
            throw lostColumn;
          }
        }
      }
    }
    return List.copyOf(uses);
  }

  private static Stream<FactWay> candidateWays(PlanWays plan) {
    return WaitingStep.ownIn(plan).stream()
        .flatMap(waiting -> plan.ofCandidates(waiting.step()).stream())
        .flatMap(ways -> ways.each().stream());
  }

  private static Set<String> textsOf(Stream<FactWay> ways, PlanWays plan) {
    return ways.flatMap(way -> way.tests().stream()).map(plan::text).collect(Collectors.toSet());
  }

  private boolean canTest(FactWay way, PlanWays plan, FactWay old, Set<String> passed) {
    try {
      tests(way, plan, old, passed);
      return true;
    } catch (Impossible _) {
      return false;
    }
  }

  private boolean mayHaveTheFacts(FactWay way, FactWay old) {
    return fitsTheConstants(way, old)
        && way.tests().stream()
            .flatMap(test -> way.leastClock(test).stream())
            .allMatch(least -> least <= times.first)
        && way.tests().stream()
            .allMatch(test -> way.outcomeIfComeBy(times.progress, test).orElse(true));
  }

  private static boolean fitsTheConstants(FactWay way, FactWay old) {
    return way.fact().relation().equals(old.fact().relation())
        && way.fact().arguments().stream()
            .allMatch(
                column ->
                    way.constantIn(column).isEmpty()
                        || old.constantIn(column).isEmpty()
                        || way.constantIn(column).equals(old.constantIn(column)));
  }

  private void requireAllWitnesses(List<FactWay> witnesses) throws Impossible {
    long read =
        witnesses.stream()
            .flatMap(one -> one.tests().stream().flatMap(test -> one.leastClock(test).stream()))
            .reduce(times.since, Math::max);
    if (read - 1 > times.seen) {
      throw new Impossible(
          "the program has come only to %d, and not to %d".formatted(times.seen, read - 1));
    }
  }

  /** A further wait or join would need facts of its own. */
  private void requireOnlyTestsAfter(WaitingStep waiting) throws Impossible {
    String head = waiting.step().head().relation();
    boolean isPlain =
        waiting.stage() > 0 && waiting.step().then().stream().noneMatch(this::isGuard);
    for (Placed placed : next.steps()) {
      if (next.beneath(Steps.inputs(placed.step())).contains(head)) {
        isPlain &=
            placed.step() instanceof Step.Join join
                && next.inputsOf(join).size() == 1
                && join.body().stream().noneMatch(this::isGuard);
      }
    }
    if (!isPlain || added.isRecomputed(waiting)) {
      throw new Impossible(OTHER_FACTS);
    }
  }

  /** A catch-up's ticks begin with its facts, so it would drop a row that needs an earlier one. */
  private void requireKeptTicks(FactWay way, FactWay old, OpenRows open) throws Impossible {
    for (Literal test : way.tests()) {
      if (test instanceof Literal.Comparison(var operator, Variable tick, _, _)
          && operator == Literal.Operator.GREATER_OR_EQUAL
          && isGuard(test)
          && !way.fact().arguments().contains(tick)) {
        for (OpenRows.Row row : open.rows()) {
          Substitution values =
              Substitution.by(
                  one -> old.row().contains(one) ? row.values().get(old.row().indexOf(one)) : one);
          Linear time = Linear.of(values.apply(way.overColumns(tick)));
          if (!time.isConstant() || time.constant() < times.first) {
            throw new Impossible("the new rules may decide them at a tick that is as old");
          }
        }
      }
    }
  }

  private boolean isGuard(Literal test) {
    return test instanceof Literal.Comparison(_, _, Term.Numeric time, _)
        && time.bits() == times.first;
  }

  /**
   * The tests that are to be made on the rows. One that reads a lost column is left out if the old
   * plan has made the very same.
   */
  private List<Literal> tests(FactWay way, PlanWays plan, FactWay old, Set<String> passed)
      throws Impossible {
    var tests = new ArrayList<Literal>();
    Set<Variable> given = Variables.ofTerms(old.row());
    var lost = new HashSet<Variable>();
    for (Variable column : Variables.of(way.fact())) {
      if (!given.contains(column)) {
        old.constantIn(column)
            .ifPresentOrElse(
                value -> tests.add(Literals.equal(column, value)), () -> lost.add(column));
      }
    }
    way.tests().stream()
        .filter(test -> !way.leastClock(test).equals(Optional.of(times.first)))
        .filter(test -> way.outcomeIfComeBy(times.progress, test).isEmpty())
        .forEach(tests::add);
    for (int before = -1; before != tests.size(); ) {
      before = tests.size();
      for (Literal test : List.copyOf(tests)) {
        if (!Collections.disjoint(Variables.of(test), lost) && passed.contains(plan.text(test))) {
          tests.remove(test);
          Variables.of(test).stream().filter(one -> !given.contains(one)).forEach(lost::add);
        }
      }
    }
    Set<Variable> used = Variables.of(tests);
    used.addAll(Variables.ofTerms(way.row()));
    if (!Collections.disjoint(used, lost) || !Variables.bound(tests, given).containsAll(used)) {
      throw new Impossible("no node has kept their " + columnsAmong(lost, used, way, plan));
    }
    return tests;
  }

  private static String columnsAmong(
      Set<Variable> lost, Set<Variable> used, FactWay way, PlanWays plan) {
    List<Term> columns = way.fact().arguments();
    String names =
        Variables.of(way.fact()).stream()
            .filter(column -> lost.contains(column) && used.contains(column))
            .map(
                column ->
                    plan.relation(way.fact().relation()).columns().get(columns.indexOf(column)))
            .map(column -> "`" + column.name() + "`")
            .collect(Collectors.joining(" and "));
    return (names.isEmpty() ? "other columns" : names) + ", which the new version reads";
  }
}
