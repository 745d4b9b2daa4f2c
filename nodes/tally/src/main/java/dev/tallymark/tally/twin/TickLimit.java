package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.Clock;
import dev.tallymark.node.RunawayGuard;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Keeps a program's engines from making ticks of which nothing can come yet.
 *
 * <p>Whatever follows from a tick waits for a close at or after it. So no tick is of use beyond the
 * furthest of the closes that such rules wait for, however far ahead some other depot has closed.
 * The engines are given a cut with that horizon, so they keep all that a later tick may meet. A
 * plan with {@link StreamedTicks} is the exception, and has no limit.
 *
 * <p>That limit depends on the plan and the cut alone, and rises with the cut. So a stage never
 * counts on a tick that an earlier stage, at any shard, has not made.
 *
 * <p>Where rows or rules wait for different closes, a holiday lets a few rows be decided far ahead,
 * and the others pile up. So ticks beyond the time of day are made in steps, while the state is
 * small, both here and in the later stages at every shard ({@link TickPiles}). Those are told only
 * of the closes whose ticks have been made. Under a manual clock the time of day says little, so
 * earlier ticks that only some depots have closed are made in steps too, for as long as the lane
 * has room. The probes of {@code why} take no steps, since they must be complete beyond their
 * progress.
 *
 * <p>A row whose wait names no depot needs no close at all. A plan that may have such rows goes on
 * beyond the limit, in steps, while its state is small. Later stages are told how far it has come.
 * Some earlier builds did not tell them, so a plan of theirs that passes ticks on keeps to the
 * limit. It still tells them, since other earlier builds count on every tick up to the horizon.
 */
final class TickLimit {
  private static final long MAX_BYTES_AHEAD = 16 << 20;
  private static final int TICKS_A_STEP = 16;

  private final Plan plan;
  private final RunawayGuard guard;
  private final Clock clock;
  private final BooleanSupplier closesByClock;
  private final long since;
  private final int shards;
  private final List<Wait.Close> closes;

  /** How far the horizon rises at a time, beyond the time of day. For ever if it rises at once. */
  private final long stepMillis;

  /** No step is spent on the time before this. */
  private final long firstTick;

  private final boolean stepsAheadOfLaterStages;
  private final boolean mayWaitForNobody;
  private final boolean stepsBeyondCloses;

  /** The stages that make ticks in steps, and send a later one what follows from them. */
  private final BitSet passingStages = new BitSet();

  /** The most that the later stages hold at any twin. */
  private Pile pileAhead = Pile.SMALL;

  TickLimit(Planned planned, RunawayGuard guard, Clock clock, BooleanSupplier closesByClock) {
    this.guard = guard;
    plan = planned.plan();
    shards = planned.shards();
    this.clock = clock;
    this.closesByClock = closesByClock;
    boolean limited = plan.ticks() && (isProbe(planned) || !StreamedTicks.areIn(plan));
    closes = limited ? closesAroundTicks(plan) : List.of();
    boolean inSteps = areUneven(closes) && !isProbe(planned);
    stepsAheadOfLaterStages = inSteps && passesTicksOn(plan);
    for (int stage = 1; stepsAheadOfLaterStages && stage < plan.stages().size(); stage++) {
      passingStages.set(stage, passesOwnTicksOn(plan.stages().get(stage)));
    }
    List<Relation.Tick> ticks = inSteps ? ticksOf(plan) : List.of();
    long shortest = ticks.stream().mapToLong(Relation.Tick::period).min().orElse(Time.FOR_EVER);
    stepMillis = shortest > Time.FOR_EVER / TICKS_A_STEP ? Time.FOR_EVER : shortest * TICKS_A_STEP;
    mayWaitForNobody =
        stepMillis != Time.FOR_EVER && closes.stream().anyMatch(Wait.Close::mayNameNoDepot);
    stepsBeyondCloses = mayWaitForNobody && (plan.emptyGroups() || !stepsAheadOfLaterStages);
    since = planned.program().since();
    long first = since == Time.NEVER ? 0 : since;
    firstTick = ticks.stream().mapToLong(tick -> tick.from().orElse(first)).min().orElse(first);
  }

  /**
   * What to hand an engine next. It is the same object if the limit makes no difference.
   *
   * @param reached the horizon that the engine has had
   */
  Cut apply(Cut cut, long reached, Engine engine, int stage) {
    // Once every depot has left, a cut says that its ticks are the last, even if the office is
    // behind.
    if (closes.isEmpty() || cut.ticksKnownThrough() == Time.FOR_EVER) {
      return cut;
    }
    long limit = lastOfUse(cut);
    if (stepMillis != Time.FOR_EVER && reached < limit) {
      long atOnce = madeAtOnce(cut);
      long due = Math.max(reached, Math.min(atOnce, Math.max(firstTick, furthest(cut))));
      boolean hasRoom = due < limit && hasRoom(cut, reached, engine, stage);
      limit = Math.min(limit, hasRoom ? Saturating.add(due, stepMillis) : due);
    }
    return limit >= cut.horizon() ? cut : cut.withHorizon(limit);
  }

  /** Whether an engine that has finished a cut up to that horizon may take another step at once. */
  boolean hasStepLeft(Cut cut, long reached, Engine engine, int stage) {
    return stepMillis != Time.FOR_EVER
        && reached < Math.min(cut.horizon(), lastOfUse(cut))
        && hasRoom(cut, reached, engine, stage);
  }

  private boolean hasRoom(Cut cut, long reached, Engine engine, int stage) {
    Pile own = pileOf(engine.stateBytes(), 0);
    return switch (passingStages.get(stage) && pileAhead.compareTo(own) > 0 ? pileAhead : own) {
      case SMALL -> true;
      case LARGE ->
          !closesByClock.getAsBoolean() && reached < Math.min(present(cut), furthest(cut));
      case FULL -> false;
    };
  }

  /**
   * They are small while they would be so if every shard held as much. The runaway guard takes
   * their tuples for input, though no fact explains them.
   */
  Pile pileOfLaterStages(long stateBytes) {
    return pileOf(stateBytes * shards, stateBytes);
  }

  private Pile pileOf(long stateBytes, long unexplainedBytes) {
    if (stateBytes < MAX_BYTES_AHEAD) {
      return Pile.SMALL;
    }
    return guard.hasRoomToSpare(unexplainedBytes) ? Pile.LARGE : Pile.FULL;
  }

  /** Whether so much state could keep ticks from being made, here or on another shard. */
  boolean mayWaitForRoom(long stateBytes) {
    return stepMillis != Time.FOR_EVER && stateBytes * shards >= MAX_BYTES_AHEAD;
  }

  /** Says whether it has shrunk, so that there may be room for another step. */
  boolean setPileAhead(Pile pile) {
    boolean hasShrunk = pile.compareTo(pileAhead) < 0;
    pileAhead = pile;
    return hasShrunk;
  }

  /** Whether what follows from an earlier stage's steps may pile up in this one. */
  boolean isFedBySteps(int stage) {
    return passingStages.previousSetBit(stage - 1) >= 0;
  }

  private long lastOfUse(Cut cut) {
    return stepsBeyondCloses ? Math.max(cut.horizon(), furthest(cut)) : furthest(cut);
  }

  /** Up to this time ticks are made at once, whatever they cost. */
  private long madeAtOnce(Cut cut) {
    return closesByClock.getAsBoolean() ? present(cut) : Math.max(firstTick, slowest(cut));
  }

  /** Ticks beyond this time are made only while they cost little. */
  private long present(Cut cut) {
    long present = Math.max(firstTick, Math.max(slowest(cut), clock.wallMillis()));
    // Under a manual clock, a few silent depots must not pass for the present (I5).
    return present < cut.horizon() && !closesByClock.getAsBoolean()
        ? Math.max(present, closedByMost(cut))
        : present;
  }

  /** Whether a stage may have finished a cut, and yet owe a later stage what follows from ticks. */
  boolean stepsAheadOfLaterStages() {
    return stepsAheadOfLaterStages;
  }

  /**
   * The part of a finished cut from which a later stage has been sent all that follows.
   *
   * @param atRest whether the engine has slept through that cut, or come to rest under it
   */
  Cut sentOnUnder(Cut finished, Engine engine, boolean atRest) {
    long made = engine.finished().map(Cut::horizon).orElse(Time.NEVER);
    long sure = Math.max(made, slowest(finished));
    long wanted = furthest(finished);
    if (sure >= wanted || (atRest && !awaitsTicks(engine, Math.min(wanted, finished.horizon())))) {
      long sent = Math.max(sure, wanted);
      boolean owesTicks =
          mayWaitForNobody
              && sent < finished.horizon()
              && (!atRest || awaitsTicks(engine, finished.horizon()));
      return owesTicks ? finished.withHorizon(sent) : finished;
    }
    return finished.meet(Cut.level(finished.roster(), finished.streams(), sure));
  }

  private static boolean awaitsTicks(Engine engine, long through) {
    return engine.dueToDerive().ticks().stream().anyMatch(time -> time <= through);
  }

  /** The depots for whose sake ticks have not been made. No candidate shows that it waits. */
  List<Engine.Holdup> holdups(Cut cut) {
    long limit = furthest(cut);
    List<Relation.Tick> ticks = ticksOf(plan);
    var holdups = new ArrayList<Engine.Holdup>();
    for (Wait.Close close : closes) {
      int stream = plan.schema().streamNumber(close.stream());
      for (String depot : alwaysAwaited(close, cut)) {
        long closed = Math.max(limit, cut.through(stream, depot));
        ticks.stream()
            .mapToLong(tick -> firstAfter(closed, tick))
            .filter(time -> time <= cut.horizon())
            .min()
            .ifPresent(time -> holdups.add(new Engine.Holdup(depot, stream, time)));
      }
    }
    return holdups;
  }

  /** The slowest depots, which hold back the ticks of a stage that has no room to go further. */
  List<Engine.Holdup> holdupsForRoom(Cut cut, long reached, Engine engine, int stage) {
    if (stepMillis == Time.FOR_EVER
        || reached >= Math.min(cut.horizon(), furthest(cut))
        || apply(cut, reached, engine, stage).horizon() > reached) {
      return List.of();
    }
    var holdups = new ArrayList<Engine.Holdup>();
    for (Wait.Close close : closes) {
      int stream = plan.schema().streamNumber(close.stream());
      for (String depot : variesByRow(close) ? cut.roster().names() : alwaysAwaited(close, cut)) {
        if (cut.through(stream, depot) <= reached) {
          holdups.add(new Engine.Holdup(depot, stream, reached + 1));
        }
      }
    }
    return holdups;
  }

  private List<String> alwaysAwaited(Wait.Close close, Cut cut) {
    if (close.owners() instanceof Wait.One(Term.Symbol(String depot))
        && (cut.roster().indexOf(depot) >= 0
            || cut.roster().isReference(plan.schema().streamNumber(close.stream())))) {
      return List.of(depot);
    }
    if (close.owners() instanceof Wait.AllBut(var excluded)) {
      return cut.awaited(plan.schema().streamNumber(close.stream()), new Depots.AllBut(excluded));
    }
    return variesByRow(close) ? List.of() : cut.roster().names();
  }

  private long firstAfter(long time, Relation.Tick tick) {
    long from =
        Math.max(Saturating.add(time, 1), tick.from().orElse(since == Time.NEVER ? 0 : since));
    long past = Math.floorMod(from, tick.period());
    return past == 0 ? from : Saturating.add(from, tick.period() - past);
  }

  /** Whether some rows may be decided while others of the same tick wait. */
  private static boolean areUneven(List<Wait.Close> closes) {
    return closes.stream().anyMatch(TickLimit::variesByRow)
        || closes.stream().map(close -> List.of(close.stream(), close.owners())).distinct().count()
            > 1;
  }

  private static boolean variesByRow(Wait.Close close) {
    return !(close.owners() instanceof Wait.Every
        || close.owners() instanceof Wait.AllBut
        || close.owners() instanceof Wait.One(Term.Symbol _));
  }

  private static boolean isProbe(Planned planned) {
    return QuestionName.isProbe(planned.program());
  }

  private static List<Relation.Tick> ticksOf(Plan plan) {
    return plan.stages().stream()
        .flatMap(stage -> stage.tables().stream())
        .map(table -> table.relation().kind())
        .filter(Relation.Tick.class::isInstance)
        .map(Relation.Tick.class::cast)
        .toList();
  }

  /** The latest time through which some wait is met for some row. */
  private long furthest(Cut cut) {
    long furthest = Time.NEVER;
    for (Wait.Close close : closes) {
      furthest = Math.max(furthest, metThrough(close, cut, true));
    }
    return furthest;
  }

  /** The time through which every wait is met for every row. No progress is later. */
  private long slowest(Cut cut) {
    long slowest = Time.FOR_EVER;
    for (Wait.Close close : closes) {
      slowest = Math.min(slowest, metThrough(close, cut, false));
    }
    return slowest;
  }

  /** The latest time through which over half of the open depots have closed an awaited stream. */
  private long closedByMost(Cut cut) {
    long latest = Time.NEVER;
    for (Wait.Close close : closes) {
      int stream = plan.schema().streamNumber(close.stream());
      long[] open =
          cut.roster().names().stream()
              .mapToLong(depot -> cut.through(stream, depot))
              .filter(time -> time != Time.FOR_EVER)
              .sorted()
              .toArray();
      latest = open.length == 0 ? latest : Math.max(latest, open[(open.length - 1) / 2]);
    }
    return latest;
  }

  private long metThrough(Wait.Close close, Cut cut, boolean forSomeRow) {
    int stream = plan.schema().streamNumber(close.stream());
    return switch (close.owners()) {
      case Wait.Every _ -> cut.through(stream);
      case Wait.AllBut(var excluded) -> cut.through(stream, new Depots.AllBut(excluded));
      case Wait.One(Term.Symbol(String depot)) -> cut.through(stream, depot);
      case Wait.One _, Wait.Group _ -> forSomeRow ? cut.furthest(stream) : cut.through(stream);
    };
  }

  /** Whether a stage on the shards sends a later one something that follows from a tick. */
  private static boolean passesTicksOn(Plan plan) {
    Set<String> derived = followingFromTicks(plan.stages());
    return plan.stages().stream()
        .skip(1)
        .flatMap(stage -> stage.sends().stream())
        .anyMatch(send -> passesOn(send, derived));
  }

  private static boolean passesOwnTicksOn(Stage stage) {
    Set<String> derived = followingFromTicks(List.of(stage));
    return stage.sends().stream().anyMatch(send -> passesOn(send, derived));
  }

  private static boolean passesOn(Send send, Set<String> relations) {
    return !(send instanceof Send.Answer) && relations.contains(send.relation());
  }

  static List<Step> stepsOf(List<Stage> stages) {
    return stages.stream().flatMap(stage -> stage.strata().stream()).flatMap(List::stream).toList();
  }

  /**
   * The relations whose tuples pass between shards without any fact behind them, unless they are
   * made in steps, which have their own bound.
   */
  Set<String> sentFromTicksAlone() {
    if (!plan.ticks() || stepsAheadOfLaterStages || !passesTicksOn(plan)) {
      return Set.of();
    }
    List<Step> steps = stepsOf(plan.stages());
    var fromFacts = new HashSet<String>();
    plan.stages().stream()
        .flatMap(stage -> stage.tables().stream())
        .filter(table -> table.relation().kind() instanceof Relation.Stream)
        .forEach(table -> fromFacts.add(table.relation().name()));
    plan.stages().getFirst().sends().forEach(send -> fromFacts.add(send.relation()));
    for (int before = -1; before != fromFacts.size(); ) {
      before = fromFacts.size();
      steps.stream()
          .filter(step -> drivers(step).anyMatch(fromFacts::contains))
          .forEach(step -> fromFacts.add(step.head().relation()));
    }
    Set<String> fromTicks = followingFromTicks(plan.stages());
    fromTicks.removeAll(fromFacts);
    return fromTicks;
  }

  static Set<String> followingFromTicks(List<Stage> stages) {
    List<Step> steps = stepsOf(stages);
    var derived = new HashSet<String>();
    stages.stream()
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
    List<Step> steps = stepsOf(plan.stages());
    var around = new HashSet<>(followingFromTicks(plan.stages()));
    for (int before = -1; before != around.size(); ) {
      before = around.size();
      stepsOf(around, steps).stream().flatMap(TickLimit::drivers).forEach(around::add);
    }
    return stepsOf(around, steps).stream()
        .flatMap(
            step -> step instanceof Step.Decide decide ? decide.need().stream() : Stream.empty())
        .filter(Wait.Close.class::isInstance)
        .map(Wait.Close.class::cast)
        .distinct()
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

  static Stream<String> drivers(Step step) {
    return step instanceof Step.Decide decide
        ? Stream.of(decide.candidate().relation())
        : reads(step);
  }
}
