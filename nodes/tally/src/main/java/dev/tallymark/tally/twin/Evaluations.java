package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.node.Clock;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.RunawayGuard;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reigns;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.Workers;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.arrange.Arrangements;
import dev.tallymark.tally.arrange.ExtractRouter;
import dev.tallymark.tally.checkpoint.PlanFile;
import dev.tallymark.tally.checkpoint.StageLayers;
import dev.tallymark.tally.exchange.PerProgram;
import dev.tallymark.tally.exchange.StageCuts;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The programs of one twin, as of one version of the catalog. A program sleeps while it is at rest
 * and its cuts could make it derive nothing. It counts as having finished them, so they cost it
 * nothing. What they let it forget has time until {@link #wakeToForget}.
 */
final class Evaluations {
  private static final Logger LOG = LoggerFactory.getLogger(Evaluations.class);

  /** Some tenth of a second. A program that works this long without a rest gives way to others. */
  private static final long LONG_WORK = 2_000_000;

  /** Some hundredth of a second, and more than an ordinary close makes a live program do. */
  private static final long BUSY_WORK = 100_000;

  private static final long LIGHT_WORK_A_TUPLE = 32;

  private static final long WORK_A_MENTION = 100;

  /** Asking a resting program what it waits for takes a microsecond or two. */
  private static final int QUESTIONS_A_TASK = 128;

  /** For so long after the last depot's close, the later stages may still be passing it on. */
  private static final long URGENT_MILLIS = 100;

  /** {@code dues} is null unless the program has come to rest. */
  private record Slice(Evaluation evaluation, long work, @Nullable List<Due> dues) {}

  private final Function<Deployment, Planned> plans;
  private final Evaluation.Outlet outlet;
  private final Long2ObjectMap<Evaluation> running = new Long2ObjectOpenHashMap<>();
  private final TreeMap<Long, Evaluation> oldestFirst = new TreeMap<>();
  private final TreeMap<Long, Suspended> suspended = new TreeMap<>();
  private final Map<Long, Meters> lastMeters = new HashMap<>();

  /** Those that have stopped since the last checkpoint, and whose packed answers went with them. */
  private final Set<Long> lostAnswers = new TreeSet<>();

  /** Those that may have something to do. A turn visits no others. */
  private final RunQueue awake;

  /** By worker, the slices that it has given in this turn. */
  private final List<List<Slice>> slices;

  private final Set<Evaluation> backlogged = new LinkedHashSet<>();
  private final Sleepers sleepers = new Sleepers();

  /** Those that have started since the last cut, which says nothing of them. */
  private final Set<Long> uncut = new HashSet<>();

  /** Those whose later stages may not count on all of a finished cut. */
  private final Set<Long> stepping = new HashSet<>();

  /** Those of them that have worked since their later stages were last found small. */
  private final Set<Long> mayHavePiles = new TreeSet<>();

  /** Those whose {@link ReadWindow} is limited. */
  private final Set<Evaluation> limitedReaders = new LinkedHashSet<>();

  /** Those that rest with rows left in the store. They sleep through no cut. */
  private final Set<Long> heldBack = new LinkedHashSet<>();

  private final Arrangements arrangements;
  private final ExtractRouter extracts = new ExtractRouter();
  private final MemoryPool pool;
  private final Workers workers;
  private final StageFork fork;

  /** For a slice that looks at all its stages while one of them runs. */
  private final StageFork noFork;

  private final Clock clock;
  private final BooleanSupplier closesByClock;
  private final Runnable again;
  private PerProgram<StageCuts> inputs = new PerProgram<>(StageCuts.NONE);
  private Present present = Present.of(List.of());
  private long closedAt = Long.MIN_VALUE;
  private long urgentSince = Long.MIN_VALUE;
  private long urgentUntil = Long.MIN_VALUE;
  private boolean hasUrgentCut;
  private long version;
  private long drops;
  private int streaming;
  private boolean changed = true;

  /** Null until the first, which may differ from a checkpoint in any way. */
  private @Nullable Fleet followed;

  /** Null when a program has come that they do not describe. */
  private @Nullable Reigns reigns;

  /** The first statement does not wait. */
  private long workSinceStated = Integer.MAX_VALUE;

  /** {@code again} asks for a turn. */
  Evaluations(
      Function<Deployment, Planned> plans,
      MemoryPool pool,
      Arrangements arrangements,
      Clock clock,
      BooleanSupplier closesByClock,
      Runnable again,
      Evaluation.Outlet outlet) {
    this.plans = plans;
    this.pool = pool;
    this.arrangements = arrangements;
    this.clock = clock;
    this.closesByClock = closesByClock;
    this.again = again;
    this.outlet = outlet;
    workers = arrangements.workers();
    fork = new StageFork(workers, arrangements::newBatch);
    noFork = new StageFork(Workers.ALONE, arrangements::newBatch);
    awake =
        new RunQueue(
            workers,
            clock::steadyMillis,
            id -> requireNonNull(running.get(id)).program().author(),
            this::isBusy);
    slices = Stream.<List<Slice>>generate(ArrayList::new).limit(workers.count()).toList();
  }

  Arrangements arrangements() {
    return arrangements;
  }

  long version() {
    return version;
  }

  /** Whether some program may answer a fact without any close. */
  boolean doesAnyStream() {
    return streaming > 0;
  }

  /** How many programs have stopped running. */
  long drops() {
    return drops;
  }

  ProgramSet ids() {
    return ProgramSet.of(oldestFirst.keySet());
  }

  Retention retention() {
    return followed == null ? Retention.FOR_EVER : followed.retention();
  }

  /** {@link Time#NEVER} unless the fleet has references, and has purged them. */
  private long purgedThrough() {
    return followed == null || followed.office().isEmpty()
        ? Time.NEVER
        : followed.retention().purgedThrough();
  }

  /** Whether the office would refuse some program, if the twin had nothing of its log. */
  boolean readAsOfAPurgedTime() {
    long purged = purgedThrough();
    return purged != Time.NEVER
        && all().stream()
            .map(one -> one.program().firstRead())
            .anyMatch(first -> first != Time.FOR_EVER && first <= purged);
  }

  Collection<Evaluation> all() {
    return oldestFirst.values();
  }

  Optional<Evaluation> get(long program) {
    return Optional.ofNullable(running.get(program));
  }

  Reigns reigns() {
    if (reigns == null) {
      reigns = Reigns.of(all().stream().map(Evaluation::program).toList());
    }
    return reigns;
  }

  Collection<Suspended> suspended() {
    return suspended.values();
  }

  /** A copy of the catalog may be older than the checkpoint, and then it changes nothing. */
  void follow(Fleet fleet) {
    if (fleet.version() < version) {
      return;
    }
    version = fleet.version();
    changed = true;
    arrangements.follow(fleet.retention());
    if (followed == null || !fleet.onlyAddsProgramsTo(followed)) {
      LongPredicate removed = fleet.removed();
      ids().stream().filter(removed::test).forEach(this::drop);
      suspended.keySet().removeIf(removed::test);
      lastMeters.keySet().removeIf(removed::test);
    }
    Collection<Deployment> added =
        followed == null ? fleet.programs().values() : fleet.programsNotIn(followed);
    followed = fleet;
    for (Deployment program : added) {
      if (!running.containsKey(program.id()) && !suspended.containsKey(program.id())) {
        try {
          start(program, List.of());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  /** False, with nothing taken, if some item is of a program that is newer than this twin. */
  boolean take(List<Item> items) {
    if (items.stream()
        .anyMatch(
            item ->
                (item instanceof Item.Derived derived && derived.program() > version)
                    || (item instanceof Item.Gap gap && gap.version() > version))) {
      return false;
    }
    for (Item item : items) {
      if (item instanceof Item.Derived derived) {
        take(derived);
      } else if (item instanceof Item.Shared shared) {
        extracts.take(shared);
      }
    }
    return true;
  }

  /** A depot sends only what its own stage gives, and only for programs that were ordered. */
  boolean couldComeFromDepot(Item item) {
    return switch (item) {
      case Item.Derived derived ->
          derived.program() <= version
              && derived.stage() == 0
              && (!(running.get(derived.program()) instanceof Evaluation evaluation)
                  || derived.send()
                      < evaluation.planned().plan().stages().getFirst().sends().size());
      case Item.Shared _, Item.Rows _ -> true;
      case Item.Evidence _, Item.BulkEvidence _, Item.Gap _ -> false;
    };
  }

  private void take(Item.Derived derived) {
    if (running.get(derived.program()) instanceof Evaluation evaluation) {
      evaluation.take(derived);
    }
  }

  /**
   * Whether the last depot has just closed. Live answers then take several messages, each of which
   * waits for the end of a turn, so backfills take short ones. Closes that keep coming do not
   * prolong that, and nor do later stages that pass it on late, or a busy twin would always hurry.
   */
  boolean arePassingOnAClose() {
    return clock.steadyMillis() < urgentSince + URGENT_MILLIS;
  }

  /** The same, but for longer while live programs have yet to finish that close. */
  boolean areHurried() {
    return clock.steadyMillis() < urgentSince + (awake.hasQuick() ? 3 : 1) * URGENT_MILLIS;
  }

  /** Whether the live programs have finished an urgent cut, which has yet to be stated. */
  boolean haveUrgentNews() {
    return hasUrgentCut && !awake.hasQuick();
  }

  /**
   * Each stage has now been given all the tuples that follow from its cut, and been shown the rows.
   */
  void sealed(PerProgram<StageCuts> newer) {
    changed = true;
    rouseResting(sleepers.reachedBy(newer), one -> one.awaits(newer.of(one.id())));
    heldBack.forEach(program -> rouse(requireNonNull(running.get(program))));
    inputs = newer;
    Present before = present;
    present = Present.of(newer.values());
    long now = clock.steadyMillis();
    if (present.hasNewCloseSince(before)) {
      urgentSince = now < closedAt + URGENT_MILLIS ? urgentSince : now;
      closedAt = now;
    }
    if (!present.equals(before)) {
      urgentUntil = now + URGENT_MILLIS;
    }
    hasUrgentCut |= now < urgentUntil;
    uncut.clear();
  }

  /** Wakes the programs that could forget something under the cuts that they have slept through. */
  void wakeToForget() {
    rouseResting(oldestFirst.keySet(), one -> one.couldForgetUnder(inputOf(one.id())));
  }

  /** Asks those of the programs that are at rest, on the workers. */
  private void rouseResting(Collection<Long> programs, Predicate<Evaluation> hasWork) {
    var asked = new ArrayList<Evaluation>();
    programs.forEach(program -> atRest(program).ifPresent(asked::add));
    List<Boolean> replies = workers.map(asked, QUESTIONS_A_TASK, (one, _) -> hasWork.test(one));
    for (int i = 0; i < asked.size(); i++) {
      if (replies.get(i)) {
        rouse(asked.get(i));
      }
    }
  }

  /** The cuts for which each program has sent all that follows. */
  PerProgram<StageCuts> finished() {
    Stream<Long> unfinished =
        Stream.concat(Stream.concat(awake.all(), uncut.stream()), heldBack.stream());
    return inputs.with(
        ProgramSet.of(Stream.concat(unfinished, stepping.stream()).toList()), this::sentOnUnder);
  }

  private StageCuts sentOnUnder(long program) {
    return stepping.contains(program)
        ? requireNonNull(running.get(program)).sentOnUnder(finished(program), !awake.has(program))
        : finished(program);
  }

  /** The cuts that one running program has worked through, with the ticks that it may make yet. */
  StageCuts finished(long program) {
    return awake.has(program) || heldBack.contains(program)
        ? requireNonNull(running.get(program)).finished()
        : inputOf(program);
  }

  /** Whether it has worked through all that it has been given. */
  boolean isDrained(long program) {
    return atRest(program).isPresent() && !heldBack.contains(program);
  }

  List<Evaluation> limitedReaders() {
    return List.copyOf(limitedReaders);
  }

  /** The program's {@link ReadWindow} has been reviewed. */
  void followReadWindow(Evaluation evaluation) {
    if (evaluation.applyCeiling() && !isDrained(evaluation.id())) {
      rouse(evaluation);
      again.run();
    }
    if (!evaluation.readWindow().isLimited()) {
      limitedReaders.remove(evaluation);
    }
  }

  /** By program, but for the small ones. */
  Map<Long, Pile> pilesOfLaterStages() {
    var piles = new TreeMap<Long, Pile>();
    mayHavePiles.forEach(id -> piles.put(id, get(id).orElseThrow().pileOfLaterStages()));
    piles.values().removeIf(Pile.SMALL::equals);
    mayHavePiles.retainAll(piles.keySet());
    return piles;
  }

  /** That is now the most that the program's later stages hold at any twin. */
  void followPile(long program, Pile pile) {
    if (running.get(program) instanceof Evaluation one && one.tickLimit().setPileAhead(pile)) {
      wake(program);
    }
  }

  int awakeCount() {
    return awake.size();
  }

  /** Those that have taken tuples since they last rested. */
  Collection<Evaluation> backlogged() {
    return backlogged;
  }

  Stream<Long> awake() {
    return awake.all();
  }

  /**
   * Gives slices to programs that have work, and says whether any could use another now.
   *
   * @param mayRun is asked on the workers
   * @param isPrompt whether, just after a close, a program that has finished it ends the turn. The
   *     rows that it then sifts ahead delay neither its answers nor their disclosed values.
   */
  boolean work(LongPredicate mayRun, boolean isPrompt) {
    boolean isBrief = arePassingOnAClose();
    if (!isBrief) {
      awake.helpIfFew(arrangements::siftAhead);
    }
    boolean more =
        awake.turn(
            mayRun, (program, worker) -> slice(program, worker, isBrief && isPrompt), isBrief);
    endSlices();
    return more;
  }

  /**
   * Programs get slices on further threads for as long as the twin's thread does its {@code own}
   * work, which must change nothing that they read. Nothing may be asked here until {@link
   * #endSlices}.
   */
  void workBeside(LongPredicate mayRun, Runnable own) {
    awake.turnBeside(mayRun, (program, worker) -> slice(program, worker, false), own);
  }

  /** Takes note of what the programs have done on the workers. It may suspend some. */
  void endSlices() {
    for (List<Slice> given : slices) {
      given.forEach(this::afterSlice);
      given.clear();
    }
  }

  /** There is something new to state, though no engine has moved. */
  void noteChange() {
    changed = true;
  }

  StageCuts inputOf(long program) {
    return uncut.contains(program) ? StageCuts.NONE : inputs.of(program);
  }

  /** The cuts of the programs that are live. */
  StageCuts usualInput() {
    return inputs.usual();
  }

  /** Whether it may not work while the receivers are behind. */
  boolean mustWait(long program) {
    RunawayGuard guard = requireNonNull(running.get(program)).guard();
    return guard.floods() && guard.stopped().isEmpty();
  }

  /** Drops its state. Nothing happens unless it runs. */
  void suspend(long program, String reason) {
    if (running.get(program) instanceof Evaluation evaluation) {
      LOG.warn("suspended {}: {}", evaluation.program().name(), reason);
      suspended.put(program, new Suspended(program, reason));
      lastMeters.put(program, evaluation.meters().withoutState());
      drop(program);
    }
  }

  void stop() {
    ids().forEach(this::drop);
    arrangements.close();
  }

  boolean areAtRest() {
    return awake.isEmpty();
  }

  /** Whether all are at rest but those that may never be. */
  boolean areSettled() {
    return awake.all().allMatch(this::strains);
  }

  boolean isBusy(long program) {
    return running.get(program) instanceof Evaluation one && one.workSinceRest() > BUSY_WORK;
  }

  /** Whether it is working through history, which may take any time without a rest. */
  boolean isCatchingUp(long program) {
    return awake.isCatchingUp(program);
  }

  boolean strains(long program) {
    return running.get(program) instanceof Evaluation one && one.guard().strains();
  }

  /**
   * Whether there may be something new to state, since this last said so. A statement names all who
   * are awake, so while they are {@code busy} it waits until they have done far more than that.
   */
  boolean haveChanged(boolean busy) {
    if (!changed || (busy && workSinceStated < WORK_A_MENTION * awake.size())) {
      return false;
    }
    changed = false;
    hasUrgentCut &= awake.hasQuick();
    workSinceStated = 0;
    return true;
  }

  Meters meters(long program) {
    return get(program)
        .map(Evaluation::meters)
        .orElse(lastMeters.getOrDefault(program, Meters.NONE));
  }

  /**
   * Without those that strain, which must not take the credit of the others. Memory bounds them. Of
   * one that is catching up, only what it has yet to look at counts.
   */
  long backlog() {
    return backlogged.stream()
        .filter(one -> !one.guard().strains())
        .mapToLong(one -> isCatchingUp(one.id()) ? one.queuedTuples() : one.backlog())
        .sum();
  }

  /** See {@link RunQueue#putFirst}. */
  void putFirst(Evaluation one) {
    awake.putFirst(one.id());
  }

  Optional<Evaluation> atRest(long program) {
    return awake.has(program) ? Optional.empty() : get(program);
  }

  /** The section that {@link #restore} reads before those of the saved programs. */
  byte[] describe(
      long asOfVersion,
      List<Deployment> saved,
      List<Deployment> leftOut,
      List<Long> gone,
      byte[] rows,
      Optional<PlanFile> planFile) {
    // One that was suspended since it was saved gets another try.
    var stopped = new TreeMap<>(suspended);
    saved.forEach(program -> stopped.remove(program.id()));
    // A restart may find a catalog that still has these, and what they were given is not asked
    // again.
    gone.forEach(
        program -> stopped.putIfAbsent(program, new Suspended(program, "it has been removed")));
    Out section =
        new Out()
            .natural(asOfVersion)
            .list(planFile.map(file -> file.lacking(saved)).orElse(saved), Deployment::write)
            .list(stopped.values(), Suspended::write)
            .list(leftOut, Deployment::write)
            .bytes(rows);
    planFile.ifPresent(file -> file.write(saved, section));
    return section.toBytes();
  }

  /** Whether a checkpoint must end with the section of {@link #writePackedAnswers}. */
  boolean hasPackedAnswers() {
    return !lostAnswers.isEmpty() || all().stream().anyMatch(one -> !one.packedAnswers().isEmpty());
  }

  /**
   * A program that has lost its packed answers may have been saved already, and would not derive
   * them again. So it stays suspended.
   */
  void writePackedAnswers(OutputStream section) throws IOException {
    var out = new DataOutputStream(section);
    List<Suspended> lost =
        lostAnswers.stream()
            .map(id -> suspended.getOrDefault(id, new Suspended(id, "it has been removed")))
            .toList();
    byte[] head = new Out().list(lost, Suspended::write).toBytes();
    lostAnswers.clear();
    out.writeInt(head.length);
    out.write(head);
    for (Evaluation one : all()) {
      if (!one.packedAnswers().isEmpty()) {
        out.writeBoolean(true);
        out.writeLong(one.id());
        one.packedAnswers().write(out);
      }
    }
    out.writeBoolean(false);
  }

  private void restorePackedAnswers(InputStream section) throws IOException {
    var in = new DataInputStream(section);
    List<Suspended> lost = new In(in.readNBytes(in.readInt())).list(Suspended::read);
    while (in.readBoolean()) {
      if (running.get(in.readLong()) instanceof Evaluation one) {
        one.restorePackedAnswers(in);
      } else {
        PackedAnswers.skip(in);
      }
    }
    lost.forEach(one -> suspend(one.program(), one.reason()));
  }

  /** Returns the programs that were left out, and start afresh. */
  List<Long> restore(Iterator<InputStream> sections, FileStore folder, Consumer<PlanFile> planFile)
      throws IOException {
    var in = new In(sections.next().readAllBytes());
    version = in.natural();
    List<Deployment> inline = in.list(Deployment::read);
    in.list(Suspended::read).forEach(one -> suspended.put(one.program(), one));
    List<Deployment> leftOut = in.list(Deployment::read);
    arrangements.restore(new In(in.bytes()));
    PlanFile.Restored saved = PlanFile.restore(inline, in, folder);
    saved.file().ifPresent(planFile);
    for (Deployment program : saved.programs()) {
      var own = new ArrayList<StageLayers.Section>();
      for (int left = shardStagesOf(program); left > 0; left--) {
        own.add(StageLayers.read(sections.next(), folder));
      }
      start(program, own);
    }
    List<Evaluation> restored =
        all().stream().sorted(Comparator.comparingLong(one -> -one.savedBytes())).toList();
    List<List<Engine>> engines =
        arrangements.workers().map(restored, 1, (one, _) -> one.readSaved());
    for (int i = 0; i < restored.size(); i++) {
      restored.get(i).resume(engines.get(i));
    }
    for (Deployment program : leftOut) {
      start(program, List.of());
    }
    if (sections.hasNext()) {
      restorePackedAnswers(sections.next());
    }
    return leftOut.stream().map(Deployment::id).toList();
  }

  /** The sections of a plan that cannot run are passed over, so that others keep their state. */
  private int shardStagesOf(Deployment program) throws IOException {
    Planned planned = plans.apply(program);
    return planned.unusable().orElse(null) instanceof Planned.Unusable unusable
        ? unusable
            .shardStages()
            .orElseThrow(
                () -> new IOException("this build cannot read the plan of " + program.name()))
        : planned.plan().stages().size() - 1;
  }

  private void start(Deployment program, List<StageLayers.Section> saved) throws IOException {
    long id = program.id();
    if (plans.apply(program).unusable().orElse(null) instanceof Planned.Unusable unusable) {

      suspended.put(id, new Suspended(id, unusable.reason()));
      return;
    }
    Optional<String> suspension = program.options().suspension();
    if (program.isStranded() || suspension.isPresent()) {
      suspended.put(id, new Suspended(id, suspension.orElse(Deployment.WHY_STRANDED)));
      return;
    }
    RunawayGuard guard = pool.guard(program, clock, () -> clock.after(0, () -> wake(id)));
    Planned planned = plans.apply(program);
    var ticks = new TickLimit(planned, guard, clock, closesByClock);
    running.put(
        id,
        new Evaluation(planned, guard, ticks, outlet, saved, arrangements, extracts, new Keeper()));
    oldestFirst.put(id, running.get(id));
    streaming += requireNonNull(running.get(id)).streams() ? 1 : 0;
    if (ticks.stepsAheadOfLaterStages()) {
      stepping.add(id);
    }
    reigns = reigns != null && reigns.agreeWith(program) ? reigns : null;
    uncut.add(id);
    awake.add(id);
    guard.stopped().ifPresent(reason -> suspend(id, reason));
  }

  private void wake(long program) {
    if (running.get(program) instanceof Evaluation evaluation) {
      rouse(evaluation);
      // Its memory no longer counts, so it must be free before the others have had their turns.
      evaluation.guard().stopped().ifPresent(reason -> suspend(program, reason));
      again.run();
    }
  }

  private void rouse(Evaluation evaluation) {
    long program = evaluation.id();
    if (evaluation.backlog() > 0) {
      backlogged.add(evaluation);
    }
    if (!awake.has(program)) {
      StageCuts finished = finished(program);
      boolean isBehind = present.isFarAheadOf(finished);
      awake.add(program, isBehind, evaluation.workWhileBehind(isBehind));
      evaluation.sleptThrough(finished);
    }
  }

  /** On a worker. */
  private long slice(long program, int worker, boolean isPrompt) {
    Evaluation evaluation = requireNonNull(running.get(program));
    long before = evaluation.guard().work();
    BooleanSupplier mustYield =
        () -> {
          if (isPrompt && evaluation.worksAhead()) {
            awake.endTurn();
          }
          return awake.isTurnOver();
        };
    List<Due> dues = null;
    long start = clock.steadyMillis();
    boolean hasRested =
        evaluation.work(inputOf(program), worker, isPrompt ? noFork : fork, mustYield);
    evaluation.wasBusyFor(clock.steadyMillis() - start);
    if (evaluation.guard().stopped().isPresent()) {
      awake.remove(program);
    } else if (hasRested) {
      awake.remove(program);
      dues = evaluation.dues(); // while its state is in the cache
    } else if (evaluation.workSinceRest() > LONG_WORK) {
      awake.slowDown(
          program, evaluation.guard().work() <= LIGHT_WORK_A_TUPLE * evaluation.tuplesReceived());
    } else if (evaluation.isNew()) {
      awake.slowDown(program, true);
    }
    long work = evaluation.guard().work() - before;
    slices.get(worker).add(new Slice(evaluation, work, dues));
    return work;
  }

  private void afterSlice(Slice slice) {
    Evaluation evaluation = slice.evaluation;
    long program = evaluation.id();
    if (atRest(program).isPresent()) {
      backlogged.remove(evaluation);
      if (slice.dues != null) {
        sleepers.file(program, slice.dues);
      }
    }
    get(program).ifPresent(this::noteReadWindow);
    if (stepping.contains(program)) {
      mayHavePiles.add(program);
    }
    changed |= evaluation.hasFinishedMore();
    evaluation.guard().stopped().ifPresent(reason -> suspend(program, reason));
    workSinceStated += slice.work + RunQueue.VISIT_WORK;
  }

  private void noteReadWindow(Evaluation evaluation) {
    if (evaluation.isHeldBack()) {
      heldBack.add(evaluation.id());
    } else {
      heldBack.remove(evaluation.id());
    }
    if (evaluation.readWindow().isLimited()) {
      limitedReaders.add(evaluation);
    }
  }

  private final class Keeper implements Evaluation.Keeper {
    @Override
    public void rouse(Evaluation evaluation) {
      // One that is being made is roused when it is.
      if (running.containsKey(evaluation.id())) {
        Evaluations.this.rouse(evaluation);
      }
    }

    @Override
    public boolean isAtRest(long program) {
      return atRest(program).isPresent();
    }
  }

  private void drop(long program) {
    drops++;
    sleepers.forget(program);
    stepping.remove(program);
    mayHavePiles.remove(program);
    Evaluation evaluation = requireNonNull(running.remove(program));
    oldestFirst.remove(program);
    streaming -= evaluation.streams() ? 1 : 0;
    heldBack.remove(program);
    limitedReaders.remove(evaluation);
    backlogged.remove(evaluation);
    if (!evaluation.packedAnswers().isEmpty()) {
      lostAnswers.add(program);
    }
    extracts.remove(evaluation.planned());
    arrangements.remove(program);
    evaluation.discardEngines();
    evaluation.guard().release();
    awake.remove(program);
    changed = true;
  }
}
