package dev.tallymark.tally.twin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Tells a heavy program from an overloaded twin. The one is held at the depots, and the others go
 * on (I6). The other gives no credit until its programs have rested, so they stay one pack: to hold
 * each would make it a stray, which is more work, and the twin would never catch up.
 */
final class Triage {
  /**
   * A program that has had work since the last look.
   *
   * @param rested whether it has been at rest since then
   * @param backlog the tuples that it has taken since it was last at rest
   * @param work its steps since then
   * @param apart whether it is known to be unlike the others, as a runaway or a lone backfill is
   */
  record Load(long program, boolean rested, long backlog, long work, boolean apart) {}

  /** A program with more than this, or that has been busy for longer, is behind. */
  private static final long MAX_BACKLOG = 100_000;

  private static final long MAX_BUSY_MILLIS = 1_000;

  /** The backlog of all that are not held, beyond which the twin is overloaded. */
  private static final long MAX_TOTAL = 1_000_000;

  /** About half a second. Programs take turns, so few can get that much between two rests. */
  private static final long HEAVY_WORK = 10_000_000;

  /** If no more than these are behind, it is not the twin's fault. */
  private static final int FEW = 4;

  /** A longer time between two looks is a pause of the node, not a program's doing. */
  private static final long LONGEST_STEP_MILLIS = 100;

  /** While the twin catches up, every program has much to do at once. */
  private static final int HEAVIER_IN_A_CATCH_UP = 10;

  /** What a waiting tuple takes, with as much again to spare. */
  private static final int BYTES_A_TUPLE = 256;

  private final long maxTotal;
  private final long maxBacklog;
  private final Map<Long, Long> busyMillis = new HashMap<>();
  private final Set<Long> held = new TreeSet<>();

  /** Those that must rest before there is credit again. */
  private final Set<Long> awaited = new HashSet<>();

  private long total;
  private long lookedAt;

  /** {@code roomBytes} is the memory that there is for waiting tuples. */
  Triage(long roomBytes) {
    maxTotal = Math.min(MAX_TOTAL, roomBytes / BYTES_A_TUPLE);
    maxBacklog = Math.min(MAX_BACKLOG, maxTotal / FEW);
  }

  /** {@code loads} must have all that are awake, and all of {@link #busy}. */
  void look(List<Load> loads, boolean catchingUp, long now) {
    long step = Math.clamp(now - lookedAt, 0, LONGEST_STEP_MILLIS);
    lookedAt = now;
    var busy = new ArrayList<Load>();
    for (Load load : loads) {
      if (load.rested) {
        forget(load.program);
      } else {
        busyMillis.merge(load.program, step, Long::sum);
        busy.add(load);
      }
    }
    // While the backlog drains, those that are last are no heavier for it.
    total = Math.max(hasRoom() ? 0 : total, unheldBacklog(loads));
    List<Load> behind = busy.stream().filter(this::isBehind).toList();
    boolean few = hasRoom() && behind.size() <= FEW;
    for (Load load : behind) {
      boolean standsOut =
          load.work > HEAVY_WORK
              || load.backlog > Math.max(maxBacklog, total / FEW)
              || (few && busyMillis.getOrDefault(load.program, 0L) > MAX_BUSY_MILLIS);
      // To hold one does not keep from it what is sent for the others, and that now comes fast.
      if (load.apart || (catchingUp ? load.work > HEAVIER_IN_A_CATCH_UP * HEAVY_WORK : standsOut)) {
        held.add(load.program);
      }
    }
    awaited.removeAll(held);
    if (hasRoom() && unheldBacklog(loads) > maxTotal) {
      loads.stream().filter(this::counts).forEach(load -> awaited.add(load.program));
    }
  }

  /** Whether the depots may send for the pack. */
  boolean hasRoom() {
    return awaited.isEmpty();
  }

  List<Long> held() {
    return List.copyOf(held);
  }

  /** Those that have not been seen to rest. */
  Stream<Long> busy() {
    return Stream.concat(busyMillis.keySet().stream(), awaited.stream());
  }

  void forget(long program) {
    busyMillis.remove(program);
    held.remove(program);
    awaited.remove(program);
  }

  private boolean isBehind(Load load) {
    return load.backlog > maxBacklog || busyMillis.getOrDefault(load.program, 0L) > MAX_BUSY_MILLIS;
  }

  private boolean counts(Load load) {
    return load.backlog > 0 && !load.apart && !held.contains(load.program);
  }

  private long unheldBacklog(List<Load> loads) {
    return loads.stream().filter(this::counts).mapToLong(Load::backlog).sum();
  }
}
