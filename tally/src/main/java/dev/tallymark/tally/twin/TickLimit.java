package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a program's engines from making ticks of which nothing can come yet.
 *
 * <p>Whatever follows from a tick waits for a close at or after it. So no tick is of use beyond the
 * furthest of the closes that such rules wait for, however far ahead some other depot has closed.
 * The engines are given a cut with that horizon, so they keep all that a later tick may meet.
 *
 * <p>That limit depends on the plan and the cut alone, and rises with the cut. So a stage never
 * counts on a tick that an earlier stage, at any shard, has not made.
 *
 * <p>Where each row waits for depots of its own, a holiday lets a few rows be decided far ahead,
 * and the others pile up. So ticks beyond the time of day are made in steps, while the state is
 * small. Not for a question, which must be complete, nor where a later stage would count on them.
 */
final class TickLimit {
  private static final long MAX_BYTES_AHEAD = 16 << 20;
  private static final int TICKS_A_STEP = 16;

  private final Plan plan;
  private final Clock clock;
  private final List<Wait.Close> closes;

  /** How far the horizon rises at a time, beyond the time of day. For ever if it rises at once. */
  private final long stepMillis;

  /** No step is spent on the time before this. */
  private final long firstTick;

  TickLimit(Planned planned, Clock clock) {
    plan = planned.plan();
    this.clock = clock;
    closes = plan.ticks() ? closesAroundTicks(plan) : List.of();
    boolean inSteps =
        plan.ticks() && !passesTicksOn(plan) && !QuestionName.isQuestion(planned.program().name());
    List<Relation.Tick> ticks = inSteps ? ticksOf(plan) : List.of();
    long shortest = ticks.stream().mapToLong(Relation.Tick::period).min().orElse(Time.FOR_EVER);
    stepMillis = shortest > Time.FOR_EVER / TICKS_A_STEP ? Time.FOR_EVER : shortest * TICKS_A_STEP;
    long since = planned.program().since();
    firstTick = ticks.stream().mapToLong(tick -> tick.from().orElse(since)).min().orElse(since);
  }

  /**
   * What to hand an engine next. It is the same object if the limit makes no difference.
   *
   * @param reached the horizon that the engine has had
   */
  Cut apply(Cut cut, long reached, Engine engine) {
    if (closes.isEmpty()) {
      return cut;
    }
    long limit = furthest(cut, true);
    if (stepMillis != Time.FOR_EVER) {
      long due =
          Math.max(
              Math.max(reached, firstTick), Math.max(furthest(cut, false), clock.wallMillis()));
      if (due < limit) {
        boolean hasRoom = engine.stateBytes() < MAX_BYTES_AHEAD;
        limit = Math.min(limit, hasRoom ? Saturating.add(due, stepMillis) : due);
      }
    }
    return limit >= cut.horizon() ? cut : cut.withHorizon(limit);
  }

  /** Whether an engine that has finished a cut up to that horizon may take another step at once. */
  boolean hasStepLeft(Cut cut, long reached, Engine engine) {
    return stepMillis != Time.FOR_EVER
        && reached < Math.min(cut.horizon(), furthest(cut, true))
        && engine.stateBytes() < MAX_BYTES_AHEAD;
  }

  private static List<Relation.Tick> ticksOf(Plan plan) {
    return plan.stages().stream()
        .flatMap(stage -> stage.tables().stream())
        .map(table -> table.relation().kind())
        .filter(Relation.Tick.class::isInstance)
        .map(Relation.Tick.class::cast)
        .toList();
  }

  /** The latest time through which a wait is met for some row, or else for every row. */
  private long furthest(Cut cut, boolean forSomeRow) {
    long furthest = Time.NEVER;
    for (Wait.Close close : closes) {
      furthest = Math.max(furthest, furthest(close, cut, forSomeRow));
    }
    return furthest;
  }

  private long furthest(Wait.Close close, Cut cut, boolean forSomeRow) {
    int stream = plan.schema().streamNumber(close.stream());
    return switch (close.owners()) {
      case Wait.Every _ -> cut.through(stream);
      case Wait.One(Term.Symbol(String depot)) -> cut.through(stream, depot);
      case Wait.One _, Wait.Group _ -> forSomeRow ? cut.furthest(stream) : cut.through(stream);
    };
  }

  /** Whether a stage on the shards sends a later one something that follows from a tick. */
  private static boolean passesTicksOn(Plan plan) {
    Set<String> derived = followingFromTicks(plan);
    return plan.stages().stream()
        .skip(1)
        .flatMap(stage -> stage.sends().stream())
        .anyMatch(send -> !(send instanceof Send.Answer) && derived.contains(send.relation()));
  }

  private static List<Step> stepsOf(Plan plan) {
    return plan.stages().stream()
        .flatMap(stage -> stage.strata().stream())
        .flatMap(List::stream)
        .toList();
  }

  private static Set<String> followingFromTicks(Plan plan) {
    List<Step> steps = stepsOf(plan);
    var derived = new HashSet<String>();
    plan.stages().stream()
        .flatMap(stage -> stage.tables().stream())
        .filter(table -> table.relation().kind() instanceof Relation.Tick)
        .forEach(table -> derived.add(table.relation().name()));
    for (int before = -1; before != derived.size(); ) {
      before = derived.size();
      steps.stream()
          .filter(step -> reads(step).anyMatch(derived::contains))
          .forEach(step -> derived.add(step.head().relation()));
    }
    return derived;
  }

  /** The waits of all that follows from a tick, and of all whose tuples are joined with that. */
  private static List<Wait.Close> closesAroundTicks(Plan plan) {
    List<Step> steps = stepsOf(plan);
    var around = new HashSet<>(followingFromTicks(plan));
    for (int before = -1; before != around.size(); ) {
      before = around.size();
      stepsOf(around, steps).stream().flatMap(TickLimit::drivers).forEach(around::add);
    }
    return stepsOf(around, steps).stream()
        .flatMap(
            step -> step instanceof Step.Decide decide ? decide.need().stream() : Stream.empty())
        .filter(Wait.Close.class::isInstance)
        .map(Wait.Close.class::cast)
        .toList();
  }

  private static List<Step> stepsOf(Set<String> relations, List<Step> steps) {
    return steps.stream().filter(step -> relations.contains(step.head().relation())).toList();
  }

  private static Stream<String> reads(Step step) {
    List<? extends Literal> body =
        switch (step) {
          case Step.Join join -> join.body();
          case Step.Decide decide -> List.of(decide.candidate(), decide.point());
          case Step.Rank rank -> List.of(rank.members());
        };
    return Literals.atoms(body).stream().map(Literal.Atom::relation);
  }

  private static Stream<String> drivers(Step step) {
    return step instanceof Step.Decide decide
        ? Stream.of(decide.candidate().relation())
        : reads(step);
  }
}
