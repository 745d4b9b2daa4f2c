package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.node.Balance;
import dev.tallymark.node.RunawayGuard;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.arrange.Arrangements;
import dev.tallymark.tally.arrange.ExtractRouter;
import dev.tallymark.tally.arrange.InputOwner;
import dev.tallymark.tally.checkpoint.StageLayers;
import dev.tallymark.tally.exchange.StageCuts;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One program on one twin: an engine for each of the plan's stages after the depots'. One worker at
 * a time may {@link #work} on it or {@link #poll} it, which changes nothing else of the twin. That
 * worker may have others run some of its stages.
 */
final class Evaluation implements InputOwner {
  /** Is told, on any worker, that tuples wait for {@link #sendOn}. */
  interface Outlet {
    void expect(Evaluation sender);
  }

  /** Whoever gives it its turns. */
  interface Keeper {
    void rouse(Evaluation evaluation);

    boolean isAtRest(long program);
  }

  /** Without input, so few steps cannot change its size by much. */
  private static final long WORK_A_WEIGHING = 256;

  /** A long tuple counts as several, since a backlog is on the heap. */
  private static final int BYTES_A_TUPLE = 64;

  /** It is weighed after so much input, since it may not be allowed to work for a long time. */
  private static final long INPUT_BYTES_A_WEIGHING = 256 << 10;

  private final Planned planned;
  private final long id;
  private final boolean streams;
  private final Gauge gauge;
  private final RunawayGuard guard;
  private final Arrangements arrangements;
  private final Keeper keeper;
  private final TickLimit ticks;
  private final TicksFrom1970 oldTicks;
  private final TreeMap<Integer, TallyStage> stages = new TreeMap<>();

  private final PackedAnswers packedAnswers;
  private final Optional<Balance> savedBalance;
  private final Set<String> fromTicksAlone;
  private final ReadWindow readWindow = new ReadWindow();
  private final List<SavedStage> unread = new ArrayList<>(0);
  private List<Item.Derived> unsent = new ArrayList<>();
  private long backlog;
  private long ballast;
  private long depotBacklog;
  private long weighAt;
  private long unweighedInputBytes;
  private long weighedBytes;
  private long ceiling = Time.FOR_EVER;
  private boolean rested;
  private boolean resting;
  private long workAtRest;
  private long received;
  private long busyMillis;
  private long workWhenLive;
  private long bytesFromDepots;
  private long latestVerdict = Time.NEVER;

  private boolean finishedMore = true;

  /** By stage. Empty before the first save, and from the start of each until it has ended. */
  private List<StageLayers> lastSave = List.of();

  private List<StoredFile> savedFiles = List.of();
  private long savedBytes;
  private boolean hasWorkedSinceSave = true;

  private record SavedStage(Engine.Restoring engine, Consumer<Engine> add) {}

  /**
   * {@code saved} is empty for a new program. Otherwise it has a section for each stage, and {@link
   * #readSaved} and {@link #resume} must follow.
   */
  Evaluation(
      Planned planned,
      RunawayGuard guard,
      TickLimit ticks,
      Outlet outlet,
      List<StageLayers.Section> saved,
      Arrangements arrangements,
      ExtractRouter extracts,
      Keeper keeper)
      throws IOException {
    this.arrangements = arrangements;
    this.keeper = keeper;
    this.ticks = ticks;
    fromTicksAlone = ticks.sentFromTicksAlone();
    this.planned = planned;
    this.guard = guard;
    id = planned.id();
    streams = StreamedAnswers.canFollowFromRows(planned.plan());
    gauge = Gauge.of(planned);
    oldTicks = new TicksFrom1970(planned);
    packedAnswers = new PackedAnswers(guard.pages());
    boolean restoring = !saved.isEmpty();
    savedBalance = restoring ? saved.getFirst().balance() : Optional.empty();
    endSave(saved.stream().map(StageLayers.Section::layers).toList());
    for (int number = 1; number < planned.plan().stages().size(); number++) {
      int stage = number;
      Engine.Sink sink =
          guard.metered((send, tuple) -> derived(new Item.Derived(id, stage, send, tuple), outlet));
      Arrangements.Socket socket = arrangements.socket(planned, stage, this, restoring);
      Consumer<Engine> add =
          inner -> {
            Engine made = socket.connect().apply(inner);
            guard.keepsRules(restoring ? made.basicCodeBytes() : 0);
            stages.put(stage, new TallyStage(made, ticks, stage));
            extracts.add(planned, stage, made, this);
          };
      if (restoring) {
        unread.add(
            new SavedStage(
                Engines.beginRestore(
                    socket.setup(), sink, guard.pages(), saved.get(stage - 1).contents()),
                add));
      } else {
        guard.create(socket.setup(), sink).ifPresent(add);
      }
    }
  }

  private synchronized void derived(Item.Derived item, Outlet outlet) {
    Send send = planned.send(item.stage(), item.send());
    if (oldTicks.forbids(item.stage(), send, item.tuple())) {
      guard.stop(TicksFrom1970.REASON);
      throw new Runaway(TicksFrom1970.REASON);
    }
    if (!(send instanceof Send.Answer)) {
      readWindow.sentToLaterStage();
    }
    if (!item.tuple().need().equals(Need.NOTHING)) {
      latestVerdict = Math.max(latestVerdict, item.tuple().stamp());
    }
    if (unsent.isEmpty()) {
      outlet.expect(this);
    }
    unsent.add(item);
  }

  /** On any worker. */
  List<Engine> readSaved() {
    var engines = new ArrayList<Engine>();
    try {
      for (SavedStage stage : unread) {
        engines.add(stage.engine.finish());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return engines;
  }

  /** Takes what {@link #readSaved} gave. */
  void resume(List<Engine> engines) {
    engines.forEach(engine -> unread.removeFirst().add.accept(engine));
    guard.restored(ownBytes());
    // It may have been saved beyond its quota, while it waited for a depot.
    guard.setDelayed(true);
    guard.waitsWith(pendingCandidates());
    guard.resumeWith(savedBalance);
  }

  /** Its memory is about to count as free, though a checkpoint or a cohort may still name it. */
  void discardEngines() {
    stages.clear();
  }

  long id() {
    return id;
  }

  Deployment program() {
    return planned.program();
  }

  Planned planned() {
    return planned;
  }

  /** Hands over what has left its stages, in order. */
  void sendOn(BiConsumer<Planned, Item.Derived> receiver) {
    List<Item.Derived> items = unsent;
    unsent = new ArrayList<>();
    items.forEach(item -> receiver.accept(planned, item));
  }

  void take(Item.Derived item) {
    Send send = planned.send(item.stage(), item.send());
    count(item.tuple().values());
    if (fromTicksAlone.contains(send.relation())) {
      guard.wasFedTicks(RunawayGuard.inputsIn(item.tuple().values()));
    }
    if (item.stage() == 0) {
      countFromDepot(item.tuple().values());
    }
    requireNonNull(stages.get(TallyStage.targetOf(send)))
        .engine()
        .receive(send.relation(), item.tuple());
  }

  @Override
  public void handed(byte[] values) {
    count(values);
    countFromDepot(values);
  }

  private void countFromDepot(byte[] values) {
    bytesFromDepots += values.length;
    depotBacklog += 1 + values.length / BYTES_A_TUPLE;
  }

  private void count(byte[] values) {
    hasWorkedSinceSave = true;
    unweighedInputBytes += BYTES_A_TUPLE + values.length;
    if (unweighedInputBytes >= INPUT_BYTES_A_WEIGHING) {
      chargeForMemory(ownBytes());
    }
    // It is awake for as long as it has a backlog.
    if (backlog++ == 0) {
      wake();
    }
    ballast += values.length / BYTES_A_TUPLE;
    received++;
    guard.fed(RunawayGuard.inputsIn(values));
  }

  @Override
  public synchronized void sifted(int rows) {
    received += rows;
    guard.earn(rows);
  }

  @Override
  public void passed(byte[] row) {
    // A wide row counts as several inputs, and sifting has counted it as one.
    if (RunawayGuard.inputsIn(row) > 1) {
      guard.earn(RunawayGuard.inputsIn(row) - 1);
    }
  }

  @Override
  public void found(long rows, long stored, long dropped) {
    guard.found(rows, stored, dropped);
  }

  @Override
  public void wake() {
    keeper.rouse(this);
  }

  @Override
  public boolean streams() {
    return streams;
  }

  @Override
  public Pages pages() {
    return guard.pages();
  }

  @Override
  public boolean isAtRest() {
    return keeper.isAtRest(id);
  }

  @Override
  public boolean poll(ArrangedEngine engine, long fuel) {
    hasWorkedSinceSave = true;
    boolean idle =
        guard.charge(engine, () -> !engine.poll(fuel))
            && (isHeldBack() || !engine.hasRowsAboveCeiling());
    workAtRest = guard.work();
    if (guard.work() >= weighAt) {
      weighAt = guard.work() + WORK_A_WEIGHING;
      if (ownBytes() != weighedBytes) {
        weigh();
      }
    }
    // A stopped program must not sleep through a cut, for that would count as finishing it.
    return !idle || guard.stopped().isPresent();
  }

  @Override
  public void stop(String reason) {
    guard.stop(reason);
  }

  void restorePackedAnswers(DataInputStream in) throws IOException {
    packedAnswers.restore(in, guard::restoredAnswers);
    weigh();
  }

  PackedAnswers packedAnswers() {
    return packedAnswers;
  }

  Pile pileOfLaterStages() {
    return ticks.pileOfLaterStages(
        stages.keySet().stream()
            .filter(ticks::isFedBySteps)
            .mapToLong(stage -> engine(stage).stateBytes())
            .sum());
  }

  TickLimit tickLimit() {
    return ticks;
  }

  Cut limitTicks(int stage, Cut cut) {
    return requireNonNull(stages.get(stage)).limit(cut);
  }

  /** The depots for whose sake ticks have not been made. */
  List<Engine.Holdup> tickHoldups(Cut cut) {
    var holdups = new ArrayList<>(ticks.holdups(cut));
    stages.values().forEach(stage -> holdups.addAll(stage.tickHoldups(cut)));
    return holdups;
  }

  /** Of these finished cuts, the parts that the later stages may count on. */
  StageCuts sentOnUnder(StageCuts finished, boolean atRest) {
    return StageCuts.of(
        Math.min(finished.last(), stages.size()),
        stage ->
            finished.at(stage) instanceof Cut cut
                ? ticks.sentOnUnder(cut, engine(stage), atRest)
                : null);
  }

  Gauge gauge() {
    return gauge;
  }

  /** At rest: whether these cuts could make it derive something. */
  boolean awaits(StageCuts cuts) {
    return inAnyStage(TallyStage::awaits, cuts) || (forgetsAtOnce() && couldForgetUnder(cuts));
  }

  /** At rest: whether the cuts that it has slept through would let it drop some state or rows. */
  boolean couldForgetUnder(StageCuts cuts) {
    return inAnyStage(TallyStage::couldForgetUnder, cuts);
  }

  private boolean inAnyStage(BiPredicate<TallyStage, @Nullable Cut> test, StageCuts cuts) {
    for (var stage : stages.entrySet()) {
      if (test.test(stage.getValue(), cuts.at(stage.getKey()))) {
        return true;
      }
    }
    return false;
  }

  /** At rest: for each stage, a bound on {@link #awaits}. */
  List<Due> dues() {
    var dues = new ArrayList<Due>(stages.size());
    for (TallyStage stage : stages.values()) {
      dues.add(forgetsAtOnce() ? stage.engine().due() : stage.engine().dueToDerive());
    }
    return dues;
  }

  private boolean forgetsAtOnce() {
    return ticks.mayWaitForRoom(weighedBytes);
  }

  void sleptThrough(StageCuts cuts) {
    stages.forEach((number, stage) -> stage.sleptThrough(cuts.at(number)));
  }

  /** Works for a while, and says whether it has come to rest with these cuts finished. */
  @SuppressWarnings("ReferenceEquality") // A new cut is a new object.
  boolean work(StageCuts cuts, int worker, StageFork fork, BooleanSupplier mustYield) {
    hasWorkedSinceSave = true;
    stages.forEach(
        (number, stage) -> {
          oldTicks.follow(number, cuts.at(number));
          stage.beginSlice(cuts.at(number));
        });
    fork.run(
        stages.values(),
        arrangements.batchOf(worker),
        (stage, batch) -> stage.runSlice(guard, batch, mustYield));
    boolean done = true;
    for (var entry : stages.entrySet()) {
      TallyStage stage = entry.getValue();
      Cut before = stage.finished();
      done &= stage.endSlice(cuts.at(entry.getKey()));
      finishedMore |= stage.finished() != before;
    }
    if (backlog > 0 || guard.work() >= weighAt) {
      weigh();
      weighAt = guard.work() + WORK_A_WEIGHING;
    }
    if (done) {
      guard.waitsWith(pendingCandidates());
      guard.rest();
      workAtRest = guard.work();
      backlog = 0;
      ballast = 0;
      depotBacklog = 0;
    }
    // More steps under the same cut let the later stages count on more of it.
    finishedMore |= ticks.stepsAheadOfLaterStages();
    rested |= done;
    resting = done;
    return done;
  }

  ReadWindow readWindow() {
    return readWindow;
  }

  /** Gives its engines the ceiling of its {@link #readWindow}, and says whether that has risen. */
  boolean applyCeiling() {
    long before = ceiling;
    ceiling = readWindow.ceiling();
    if (ceiling != before) {
      // Earlier stages wait for the links, so those are never left in the store.
      stages
          .headMap(planned.plan().linkStage().orElse(Integer.MAX_VALUE))
          .values()
          .forEach(stage -> stage.readUpTo(ceiling));
    }
    return ceiling > before;
  }

  /** At rest: whether it has left rows in the store, so that a later cut is not finished. */
  boolean isHeldBack() {
    for (TallyStage stage : stages.values()) {
      if (stage.isHeldBack()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether each stage has finished the cut that it was given last, and so no close waits for it.
   */
  boolean worksAhead() {
    for (TallyStage stage : stages.values()) {
      if (!stage.hasFinishedItsCut()) {
        return false;
      }
    }
    return true;
  }

  /** Whether it has yet to work through its first cut. */
  boolean isNew() {
    return !stages.isEmpty() && stages.firstEntry().getValue().finished() == null;
  }

  /** Whether it has been at rest since this was last asked. */
  boolean hasRested() {
    boolean since = rested || (resting && backlog == 0);
    rested = false;
    return since;
  }

  /** With its share of what it has in common with others. */
  long stateBytes() {
    return ownBytes() + arrangements.shareOf(planned.id());
  }

  /** What its engines held when it last worked. Unlike {@link #stateBytes}, this costs nothing. */
  long weighedBytes() {
    return weighedBytes;
  }

  /** The latest stamp of a tuple that has passed a wait, since this twin started. */
  long latestVerdict() {
    return latestVerdict;
  }

  /** How long its slices have taken in all. */
  long busyMillis() {
    return busyMillis;
  }

  void wasBusyFor(long millis) {
    busyMillis += millis;
  }

  long tuplesReceived() {
    return received;
  }

  private long pendingCandidates() {
    long pending = 0;
    for (TallyStage stage : stages.values()) {
      pending += stage.engine().pendingCandidates();
    }
    return pending;
  }

  long ownBytes() {
    return packedAnswers.bytes()
        + stages.values().stream().mapToLong(stage -> stage.engine().stateBytes()).sum();
  }

  /** The tuples taken since it was last at rest. */
  long backlog() {
    return backlog + ballast;
  }

  /** About how many of those its engines have yet to look at. */
  long queuedTuples() {
    return Math.min(backlog(), queuedBytes() / BYTES_A_TUPLE);
  }

  /** The part of its {@link #backlog} that depots have sent, and so can hold back. */
  long depotBacklog() {
    return depotBacklog;
  }

  /** About how many of the depots' tuples wait. */
  long queuedFromDepots() {
    return Math.min(queuedTuples(), depotBacklog);
  }

  RunawayGuard guard() {
    return guard;
  }

  /** Whether a stage has finished a cut since this was last asked. */
  boolean hasFinishedMore() {
    boolean since = finishedMore;
    finishedMore = false;
    return since;
  }

  Meters meters() {
    long undefined =
        stages.values().stream().mapToLong(stage -> stage.engine().undefinedResults()).sum();
    return new Meters(
        guard.work(),
        stateBytes(),
        received,
        bytesFromDepots + arrangements.bytesReceivedFor(planned.id()),
        undefined,
        Meters.Backfill.NONE);
  }

  /** Out of date while it sleeps. */
  StageCuts finished() {
    return StageCuts.of(stages.size(), stage -> requireNonNull(stages.get(stage)).finished());
  }

  /** As it wakes: the steps that it has taken since it last woke without being behind. */
  long workWhileBehind(boolean isBehind) {
    workWhenLive = isBehind ? workWhenLive : guard.work();
    return guard.work() - workWhenLive;
  }

  long workSinceRest() {
    return guard.work() - workAtRest;
  }

  List<Engine.HoldupSearch> beginHoldups() {
    return stages.values().stream().map(stage -> stage.engine().beginHoldups()).toList();
  }

  Engine engine(int stage) {
    return requireNonNull(stages.get(stage)).engine();
  }

  List<StageLayers> lastSave() {
    return lastSave;
  }

  /** Those of its {@link #lastSave}. */
  List<StoredFile> savedFiles() {
    return savedFiles;
  }

  /** What its last complete save takes on the disk. */
  long savedBytes() {
    return savedBytes;
  }

  /** Whether its engines hold just what {@link #lastSave} has. */
  boolean isAsLastSaved() {
    return !hasWorkedSinceSave && !lastSave.isEmpty();
  }

  /** No later layer can lie on its last save, unless the one that begins now is completed. */
  void beginSave() {
    lastSave = List.of();
    savedFiles = List.of();
    hasWorkedSinceSave = false;
  }

  void endSave(List<StageLayers> saved) {
    lastSave = saved;
    savedFiles = List.copyOf(saved.stream().flatMap(StageLayers::files).toList());
    savedBytes = saved.stream().mapToLong(StageLayers::bytes).sum();
  }

  /** What waits in its engines, but for those that may need further tuples to work through it. */
  long inboxBytes() {
    long queued = 0;
    for (TallyStage stage : stages.values()) {
      queued += stage.engine().hasPostponed() ? 0 : stage.engine().queuedBytes();
    }
    return queued;
  }

  private long queuedBytes() {
    long queued = 0;
    for (TallyStage stage : stages.values()) {
      queued += stage.engine().queuedBytes();
    }
    return queued;
  }

  void weigh() {
    weighedBytes = ownBytes();
    chargeForMemory(weighedBytes);
    readWindow.weigh(weighedBytes, guard.readAheadBytes());
    var _ = applyCeiling();
  }

  private void chargeForMemory(long ownBytes) {
    unweighedInputBytes = 0;
    long queued = 0;
    for (TallyStage stage : stages.values()) {
      queued += stage.engine().unpagedQueuedBytes();
    }
    long excused = guard.queue(queued);
    guard.weigh(Math.max(0, ownBytes - excused), () -> unpagedBytes() - excused);
  }

  private long unpagedBytes() {
    return packedAnswers.unpagedBytes()
        + stages.values().stream().mapToLong(stage -> stage.engine().unpagedBytes()).sum();
  }
}
