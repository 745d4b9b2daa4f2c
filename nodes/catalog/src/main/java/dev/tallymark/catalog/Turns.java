package dev.tallymark.catalog;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Host;
import dev.tallymark.node.Pace;
import dev.tallymark.node.Space;
import dev.tallymark.seal.Invariant;
import io.microraft.executor.RaftNodeExecutor;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs MicroRaft on the node's thread, a turn at a time.
 *
 * <p>MicroRaft expects a flush to block, and a {@link Disk} does not. So a turn's edits are written
 * as one batch at its end, and nothing that it did is seen outside until that batch is durable.
 * This also keeps a {@link Disk.Failure} away from MicroRaft, which would swallow it.
 */
final class Turns implements RaftNodeExecutor {
  /** MicroRaft's timeouts are in whole seconds, so its clock runs this much faster than ours. */
  static final int SPEED = 5;

  /** MicroRaft takes 0 for the time of a heartbeat that never came. */
  private static final long CLOCK_START = 1L << 40;

  /** A vote this quick fits the shortest election twice. */
  private static final long QUICK_VOTE_MILLIS = 125;

  private static final long MAX_STRETCH = 512;

  /** By MicroRaft's clock. Heartbeats keep their rate when the timeouts stretch. */
  static final int HEARTBEAT_SECONDS = 1;

  private static final byte[] UNUSED_KEY = Space.RAFT.key().octet(3).toBytes();

  private final Host host;
  private final Pace syncs = new Pace();
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private Batch batch = new Batch();
  private List<Runnable> effects = new ArrayList<>();
  private boolean inTurn;
  private boolean syncing;

  /** MicroRaft's timeouts last this many times their length. */
  private long stretch = 1;

  private long timesGivenWay;

  // The steady time and MicroRaft's, when the stretch was last set.
  private long stretchedAt;
  private long raftMillisThen = CLOCK_START;

  /** What an earlier process wrote may not be durable yet. */
  private boolean unsynced = true;

  Turns(Host host) {
    this.host = host;
  }

  java.time.Clock clock() {
    InstantSource source = () -> Instant.ofEpochMilli(raftMillis());
    return source.withZone(ZoneOffset.UTC);
  }

  private long raftMillis() {
    return raftMillisThen + (host.clock().steadyMillis() - stretchedAt) * SPEED / stretch;
  }

  void allowForVotesOf(long millis) {
    raftMillisThen = raftMillis();
    stretchedAt = host.clock().steadyMillis();
    stretch = Math.clamp(1 + millis / QUICK_VOTE_MILLIS, 1, MAX_STRETCH);
  }

  /**
   * Doubles the timeouts that are running, if they are stretched. Their jitter is no wider than a
   * few syncs, so chance alone would let slow rivals split the vote again and again.
   */
  void giveWay() {
    timesGivenWay++;
  }

  boolean isStretched() {
    return stretch > 1;
  }

  /** An idle voter would not find out otherwise that its disk is quick again. */
  void retimeSlowDisk() {
    if (!syncing
        && syncs.lastMillis()
            >= QUICK_VOTE_MILLIS) { // A real store's sync is quick if nothing has been written.
      take(() -> batch.delete(UNUSED_KEY));
    }
  }

  Pace syncs() {
    return syncs;
  }

  Batch batch() {
    Invariant.check(inTurn, "edits are made in a turn");
    return batch;
  }

  /** Runs the effect once all edits so far are durable, and after earlier effects. */
  void whenDurable(Runnable effect) {
    Invariant.check(inTurn, "effects come from a turn");
    effects.add(effect);
  }

  /** Only within a turn: MicroRaft catches whatever this throws, so it must not end one. */
  @Override
  public void execute(Runnable task) {
    Invariant.check(inTurn, "MicroRaft is called in a turn");
    tasks.add(task);
  }

  /** Runs the task, and all that it hands to {@link #execute}, as one turn. */
  void take(Runnable task) {
    Invariant.check(!inTurn, "one turn at a time");
    inTurn = true;
    task.run();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    inTurn = false;
    if (!batch.edits().isEmpty()) {
      host.disk().write(batch);
      batch = new Batch();
      unsynced = true;
    }
    release();
  }

  @Override
  public void submit(Runnable task) {
    execute(task);
  }

  /** MicroRaft's own jitter shrinks with its clock to less than a slow network's, so add some. */
  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long millis = unit.toMillis(delay) / SPEED;
    long jittered = millis - host.random().nextLong(millis / 2 + 1);
    if (unit.toSeconds(delay) <= HEARTBEAT_SECONDS) {
      host.clock().after(jittered, () -> take(task));
    } else {
      var isDurable = new AtomicBoolean();
      whenDurable(() -> isDurable.set(true));
      waitStretched(jittered, 1, isDurable, timesGivenWay, task);
    }
  }

  /**
   * In slices, so that a long timeout ends when the slowness does. None counts until the turn that
   * set it is durable, since its requests have not left before then.
   */
  private void waitStretched(
      long millis, long slice, AtomicBoolean isDurable, long givenWay, Runnable task) {
    host.clock()
        .after(
            millis,
            () -> {
              if (!isDurable.get()) {
                waitStretched(millis, slice, isDurable, givenWay, task);
              } else if (slice < (givenWay == timesGivenWay ? stretch : 2 * stretch - 1)) {
                waitStretched(millis, slice + 1, isDurable, givenWay, task);
              } else {
                take(task);
              }
            });
  }

  /** Effects may start turns, whose own effects wait until these are through. */
  private void release() {
    if (syncing || (effects.isEmpty() && !unsynced)) {
      return;
    }
    List<Runnable> ready = effects;
    effects = new ArrayList<>();
    syncing = true;
    Runnable run =
        () -> {
          ready.forEach(Runnable::run);
          syncing = false;
          release();
        };
    if (unsynced) {
      unsynced = false;
      long began = host.clock().steadyMillis();
      host.disk()
          .sync(
              () -> {
                syncs.note(began, host.clock().steadyMillis());
                run.run();
              });
    } else {
      run.run();
    }
  }
}
