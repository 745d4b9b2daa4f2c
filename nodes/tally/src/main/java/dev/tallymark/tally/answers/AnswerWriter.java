package dev.tallymark.tally.answers;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.seal.Invariant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the answer logs of a node share. It indexes their answers, and writes those that no
 * subscriber has read, a little at a time and in the quiet part of each second. That loses nothing:
 * the twins send again whatever came after the places that were last saved.
 */
final class AnswerWriter {
  private static final long REPORT_DELAY_MILLIS = 250;

  /** A millisecond or two. */
  private static final int ANSWERS_A_STEP = 512;

  private static final int MANY_UNINDEXED = 50_000;
  private static final int ABANDONED_KEPT = 256;
  private static final long FILTER_BYTES = 64 << 20;

  private record Promise(Set<Tail> tails, Runnable then) {}

  final Disk disk;
  final DeliveryQueue deliveries;
  final LaterIndex laterIndex;
  final Stretches stretches;
  final Recent recent = new Recent(Recent.GENERATION_BYTES);

  /** For {@link RepeatReadAhead}. They are apart, so that they displace no new answers. */
  final Recent readAhead = new Recent(Recent.GENERATION_BYTES / 2);

  final Sightings.Allowance allowance = new Sightings.Allowance(FILTER_BYTES);

  /** How many answers were repeats that {@link #recent} no longer had. */
  long oldRepeats;

  /** The origins of the logs whose programs are suspended. */
  final Set<Long> suspended = new LinkedHashSet<>();

  private final LinkedHashSet<Tail> dirty = new LinkedHashSet<>();
  private final Clock clock;
  private final Supplier<OptionalLong> sitesTime;
  private final Alarm step;
  private final Alarm syncing;

  // A close moves thousands of logs. Those of one turn are written as one batch.
  private final Set<Tail> tailsToSync = new LinkedHashSet<>();
  private List<Runnable> afterSync = new ArrayList<>();

  private @Nullable Promise promise;
  private long unindexed;

  /** How many more it indexes before it rests until the next second. */
  private long owed;

  private boolean listening;
  private boolean wallClock;
  private Set<Long> fenced = Set.of();
  private List<AnswerFence> fences = List.of();

  /** The tokens of the last fences that their owners have given up. */
  private final LinkedHashSet<Long> abandoned = new LinkedHashSet<>();

  AnswerWriter(Host host, Supplier<OptionalLong> sitesTime) {
    this.sitesTime = sitesTime;
    disk = host.disk();
    clock = host.clock();
    deliveries = new DeliveryQueue(host.clock());
    laterIndex = new LaterIndex(host.clock());
    stretches = new Stretches(host.clock());
    step = new Alarm(host.clock(), this::step);
    syncing = new Alarm(host.clock(), this::sync);
  }

  void follow(Fleet fleet, Genesis genesis) {
    wallClock = ClosingClock.allowanceOf(fleet, genesis).isPresent();
    fences =
        fleet.revisions().fences().values().stream()
            .filter(fence -> !abandoned.contains(fence.token()))
            .toList();
    fenced = fences.stream().flatMap(one -> one.origins().stream()).collect(Collectors.toSet());
  }

  Alarm alarm(Runnable task) {
    return new Alarm(clock, task);
  }

  /** Those that hold answers back. */
  List<AnswerFence> fences() {
    return fences;
  }

  /** To be followed by {@link #follow}. Says whether that is news. */
  boolean abandon(long token) {
    if (abandoned.size() > ABANDONED_KEPT) {
      abandoned.removeFirst();
    }
    return abandoned.add(token);
  }

  boolean isAbandoned(long token) {
    return abandoned.contains(token);
  }

  /** The node now knows of every fence. */
  void listen() {
    listening = true;
  }

  /** Whether a new version of the program with this origin may be being agreed on. */
  boolean isFenced(long origin) {
    return !listening || fenced.contains(origin);
  }

  /**
   * An event time that has come, whatever the depots have closed. This node's clock may be fast.
   */
  long presentTime() {
    return wallClock ? earliestTimeOfDay() : VersionStarts.FIRST_CLOCK;
  }

  boolean isOnWallClock() {
    return wallClock;
  }

  long earliestTimeOfDay() {
    return Math.min(clock.wallMillis(), sitesTime.get().orElse(VersionStarts.FIRST_CLOCK));
  }

  /** No node has had a later {@link #presentTime}, even if this one's clock is slow. */
  long latestPresentTime() {
    return wallClock ? latestTimeOfDay() : VersionStarts.FIRST_CLOCK;
  }

  /** By this node's clock, unless that is ahead of the sites' by more than their reports' delay. */
  long timeOfDay() {
    long own = clock.wallMillis();
    long ofSites = sitesTime.get().orElse(own);
    return own - ofSites > REPORT_DELAY_MILLIS ? ofSites : own;
  }

  boolean hasHeardTimeOfSites() {
    return sitesTime.get().isPresent();
  }

  long latestTimeOfDay() {
    return Math.max(clock.wallMillis(), sitesTime.get().orElse(VersionStarts.FIRST_CLOCK));
  }

  /** A tail has so many more answers to index. */
  void note(Tail tail, int answers) {
    dirty.add(tail);
    unindexed += answers;
    if (unindexed > MANY_UNINDEXED) {
      step.within(0);
    }
  }

  /** A tail has written all, and has indexed so many answers. Others go before its rest. */
  void indexed(Tail tail, int answers, boolean isDone) {
    dirty.remove(tail);
    if (!isDone) {
      dirty.add(tail);
    }
    unindexed -= answers;
    owed = Math.max(0, owed - answers);
    if (promise != null) {
      promise.tails.remove(tail);
    }
  }

  /** Bounds memory, and the work of the next start, when answers come faster than the steps. */
  void keepUp() {
    while (unindexed > 2 * MANY_UNINDEXED) {
      indexSome();
    }
  }

  /** Runs the task once all answers so far are written. One at a time. */
  void whenWritten(Runnable then) {
    Invariant.check(promise == null, "places are saved one after another");
    promise = new Promise(new HashSet<>(dirty), then);
    owed = unindexed;
    step();
  }

  /** Runs the task once the tail's answers and progress so far are durable. */
  void whenDurable(Tail tail, Priority priority, Runnable task) {
    tailsToSync.add(tail);
    afterSync.add(task);
    if (priority == Priority.CRITICAL) {
      syncing.cancel();
      sync();
    } else {
      syncing.within(0);
    }
  }

  private void sync() {
    var batch = new Batch();
    tailsToSync.forEach(tail -> tail.writeIfChanged(batch));
    tailsToSync.clear();
    disk.write(batch);
    List<Runnable> tasks = afterSync;
    afterSync = new ArrayList<>();
    disk.sync(() -> tasks.forEach(Runnable::run));
  }

  private void step() {
    indexSome();
    if (promise instanceof Promise(var tails, var then) && tails.isEmpty()) {
      promise = null;
      then.run();
    }
    if (promise != null || owed > 0 || unindexed > MANY_UNINDEXED) {
      step.within(1);
    }
  }

  private void indexSome() {
    var batch = new Batch();
    while (!dirty.isEmpty() && batch.edits().size() < ANSWERS_A_STEP) {
      dirty.getFirst().indexTo(batch, ANSWERS_A_STEP);
    }
    disk.write(batch);
  }
}
