package dev.tallymark.node;

import dev.tallymark.engine.HeapSize;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Quotas;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the programs of one lane share on a node. State that outgrows it goes to the
 * disk; when they outgrow that too, one is stopped. The threads of the lane's twins all use the
 * same one.
 *
 * <p>A lane may use what the higher lanes leave of the node's quota. It never counts what a lower
 * lane holds, and the lower lane gives way when a higher one grows.
 */
public final class MemoryPool {
  /**
   * What the state of a node's programs may take in all, whatever it takes at present.
   *
   * @param spillBytes the most of {@code diskBytes} that may take the place of memory
   * @param diskBytes for what spills, and for the rows in the store
   */
  public record Capacity(long heapBytes, long spillBytes, long diskBytes) {
    public Capacity withMoreDisk(long bytes) {
      return new Capacity(heapBytes, spillBytes, diskBytes + bytes);
    }
  }

  /**
   * {@code bytes} are on the heap. {@code emptied} is the part of its pages that it has emptied.
   */
  private record Weight(long bytes, long onDisk, long unexplained, long emptied) {
    long all() {
      return bytes + onDisk;
    }
  }

  private static final int CROWDED_PERCENT = 60;

  /**
   * Programs that wait for a depot may exceed their quota by this share of the heap, since some
   * input is still on its way when they begin to wait.
   */
  private static final int OVERRUN_PERCENT = 10;

  private static final int OVERRUN_PERCENT_OF_QUOTA = 25;

  /** What is already on its way from the depots does not shrink with the quota. */
  static final long LEAST_OVERRUN_BYTES = 4 << 20;

  /** Of the heap. Where a quota leaves too little below this, programs begin to wait earlier. */
  private static final int MAX_OVERRUN_PERCENT = 55;

  /** Of a limit. Work that can be put off stops here, and leaves the rest to what cannot. */
  private static final int SPARE_PERCENT = 75;

  /** A program that keeps no more than this is never what fills a lane. */
  private static final long TRIVIAL_BYTES = 256 << 10;

  /** Beyond this share of the memory, new pages go to the disk. The rest is for what cannot. */
  private static final int SPILL_PERCENT = 40;

  /** Beyond this share, the pages that are on the heap follow them, a few at a time. */
  private static final int MOVE_PERCENT = 50;

  private static final int SHARED_SPARE_PART = 4;

  private static final long MOST_MOVED_BYTES = 4 << 20;

  /**
   * How much more than its input can account for a program may keep on a node. It is far below the
   * memory quota, since a heap that grows by gigabytes costs everybody its collections.
   */
  private static final long MAX_SWELLING_BYTES = 512 << 20;

  /** Of the heap, for input that waits its turn. It cannot spill, and is no program's doing. */
  private static final int QUEUE_PERCENT = 20;

  /** Of the heap, for all lanes' compiled rules, and again for the unused parts of their tables. */
  private static final int ALLOWANCE_PERCENT = 5;

  private static final long LEAST_ALLOWANCE_BYTES = 4 << 20;

  private static final int DISPLACED_RATIO = 8;

  /** A lane that holds only this share of the quota would free next to nothing by giving way. */
  private static final int NEGLIGIBLE_PERCENT = 3;

  /** Of the heap, for the arrangements of all lanes. Beyond it, buffered rows go to files early. */
  private static final int ARRANGEMENT_PERCENT = 50;

  /**
   * Of the heap, for programs and arrangements together. The rest is for queues, requests and the
   * collector. An operator who raises the programs' quota raises this too.
   */
  private static final int JOINT_PERCENT = 72;

  private static final int JOINT_PERCENT_OVER_QUOTA = 10;

  /** What a node needs whatever it runs comes out of that share. It matters in a small heap. */
  private static final long RESERVE_BYTES = 80 << 20;

  private static final int MAX_RESERVE_PERCENT = 16;

  /** Queues and the collector need no more in a heap beyond this, so more of that part is used. */
  private static final long LARGE_HEAP_BYTES = 10L << 30;

  /** A node's other needs do not grow with its heap, so the quota counts twice beyond this. */
  private static final long DOUBLE_QUOTA_FROM_BYTES = 8L << 30;

  private static final int MOST_DOUBLED_PERCENT = 80;

  /** What cannot spill does not grow with the quota, so only its last part is kept for that. */
  private static final long LAST_PART_BYTES = 2L << 30;

  private static final int LARGE_ARRANGEMENT_PERCENT = 20;
  private static final int LARGE_JOINT_PERCENT = 12;

  private final Quotas quotas;
  private final Watchdog watchdog;
  private final long maxQueued;
  private long queued;
  private final SharedAllowance forRules;
  private final SharedAllowance forSlack;
  private final DiskArbiter diskArbiter;
  private final long maxBytes;
  private final long overrunBytes;
  private final long maxOverrunBytes;

  /** The programs that keep more than they would if no depot were behind the others. */
  private final Set<RunawayGuard> delayed = ConcurrentHashMap.newKeySet();

  private final Map<RunawayGuard, Weight> weights = new LinkedHashMap<>();
  private final Map<RunawayGuard, Long> swellings = new LinkedHashMap<>();
  private final Scratch scratch;
  private final QuotaScratch spilled;
  private final PagePlacement pagePlacement;
  private final long jointBytes;
  private final ArrangementMemory arrangementMemory;
  private volatile long bytes;
  private volatile long emptied;
  private long onDisk;
  private final @Nullable MemoryPool higher;
  private @Nullable MemoryPool lower;

  /** The pools of a node's lanes, which have one quota of heap between them. */
  public static Map<Priority, MemoryPool> forLanes(
      Quotas quotas, long heapBytes, Scratch scratch, Watchdog watchdog) {
    var pools = new EnumMap<Priority, MemoryPool>(Priority.class);
    MemoryPool previous = null;
    for (Priority priority : Priority.BY_PRIORITY) {
      var pool = new MemoryPool(quotas, heapBytes, scratch, watchdog, previous);
      if (previous != null) {
        previous.lower = pool;
      }
      pools.put(priority, pool);
      previous = pool;
    }
    return pools;
  }

  public MemoryPool(Quotas quotas) {
    this(quotas, HeapSize.BYTES);
  }

  public MemoryPool(Quotas quotas, long heapBytes) {
    this(quotas, heapBytes, Scratch.NONE);
  }

  public MemoryPool(Quotas quotas, long heapBytes, Scratch scratch) {
    this(quotas, heapBytes, scratch, Watchdog.NONE);
  }

  public MemoryPool(Quotas quotas, long heapBytes, Scratch scratch, Watchdog watchdog) {
    this(quotas, heapBytes, scratch, watchdog, null);
  }

  private MemoryPool(
      Quotas quotas,
      long heapBytes,
      Scratch scratch,
      Watchdog watchdog,
      @Nullable MemoryPool higher) {
    this.higher = higher;
    this.watchdog = watchdog;
    this.quotas = quotas;
    this.scratch = scratch;
    spilled = new QuotaScratch(scratch, quotas.diskBytes());
    int furtherPercent =
        Math.clamp(MOST_DOUBLED_PERCENT - quotas.heapPercent(), 0, quotas.heapPercent());
    long furtherBytes = Math.max(0, heapBytes - DOUBLE_QUOTA_FROM_BYTES) / 100 * furtherPercent;
    maxBytes = heapBytes / 100 * quotas.heapPercent() + furtherBytes;
    overrunBytes =
        Math.max(
            LEAST_OVERRUN_BYTES,
            Math.min(heapBytes / 100 * OVERRUN_PERCENT, maxBytes / 100 * OVERRUN_PERCENT_OF_QUOTA));
    maxOverrunBytes = heapBytes / 100 * MAX_OVERRUN_PERCENT + furtherBytes * 2 / 3;
    maxQueued = heapBytes / 100 * QUEUE_PERCENT;
    long allowance = Math.max(LEAST_ALLOWANCE_BYTES, heapBytes / 100 * ALLOWANCE_PERCENT);
    forRules = higher == null ? new SharedAllowance(allowance) : higher.forRules;
    forSlack = higher == null ? new SharedAllowance(allowance) : higher.forSlack;
    diskArbiter = higher == null ? new DiskArbiter() : higher.diskArbiter;
    long reserve = Math.min(RESERVE_BYTES, heapBytes / 100 * MAX_RESERVE_PERCENT);
    long large = Math.max(0, heapBytes - LARGE_HEAP_BYTES);
    jointBytes =
        Math.max(
            heapBytes / 100 * JOINT_PERCENT + large / 100 * LARGE_JOINT_PERCENT - reserve,
            maxBytes + heapBytes / 100 * JOINT_PERCENT_OVER_QUOTA);
    long bonus = large / 100 * LARGE_ARRANGEMENT_PERCENT;
    long arrangementBudget = heapBytes / 100 * ARRANGEMENT_PERCENT + bonus;
    arrangementMemory =
        new ArrangementMemory(
            arrangementBudget,
            () -> jointBytes - bytesWithHigher(),
            higher == null ? null : higher.arrangementMemory);
    pagePlacement = new PagePlacement(spilled, markAt(SPILL_PERCENT));
  }

  /** Where this share of the quota's last part is used. */
  private long markAt(int percent) {
    long last = Math.min(maxBytes, LAST_PART_BYTES);
    return maxBytes - last + last / 100 * percent;
  }

  /** {@code wake} is called, on any thread, when the program has to make room for the others. */
  public RunawayGuard guard(Deployment program, Clock clock, Runnable wake) {
    return new RunawayGuard(this, quotas, watchdog, program, clock, wake);
  }

  /** How much more this lane's programs could keep on the heap, once lower lanes had given way. */
  public long freeBytes() {
    return Math.max(0, maxBytes - bytesWithHigher());
  }

  /**
   * What a program of this size may take of the memory that is left before state spills. The shares
   * of all the lane's programs come to a part of that.
   */
  long shareOfSpareBytes(long stateBytes) {
    long spare = Math.max(0, markAt(SPILL_PERCENT) - bytesAgainstQuota()) / SHARED_SPARE_PART;
    return (long) ((double) spare * stateBytes / Math.max(1, Math.max(stateBytes, bytes)));
  }

  /** Of the whole node. */
  public Capacity capacity() {
    if (higher != null) {
      return higher.capacity();
    }
    long spillable = scratch.roomBytes();
    long stored = 0;
    for (MemoryPool pool = this; pool != null; pool = pool.lower) {
      spillable += pool.spilled.takenBytes();
      stored += pool.arrangementMemory.storedBytes();
    }
    return new Capacity(
        jointBytes, Math.min(quotas.diskBytes(), spillable + stored), spillable + stored);
  }

  /** How much waiting input there is room for, beside the quota. */
  public long maxQueuedBytes() {
    return maxQueued;
  }

  /** A program exchanges the part of that room which it had for as much as it can get. */
  synchronized long requeue(long had, long wanted) {
    long granted = Math.min(wanted, maxQueued - queued + had);
    queued += granted - had;
    return granted;
  }

  SharedAllowance forRules() {
    return forRules;
  }

  SharedAllowance forSlack() {
    return forSlack;
  }

  /** The same for all lanes of a node. */
  public DiskArbiter diskArbiter() {
    return diskArbiter;
  }

  /** Whether state has outgrown the memory, and the disk takes little more of it. */
  public boolean isShortOfDisk() {
    return !isNegligible(bytes + spilled.takenBytes())
        && (spilled.takenBytes() > 0 || bytesAgainstQuota() >= markAt(MOVE_PERCENT))
        && scratch.roomBytes() <= spilled.takenBytes() / 2;
  }

  public ArrangementMemory arrangementMemory() {
    return arrangementMemory;
  }

  PagePlacement.Room room(BooleanSupplier maySpill) {
    return pagePlacement.room(this::bytesAgainstQuota, maySpill);
  }

  /** How much a program should now move to the disk, to leave room for what cannot go there. */
  long bytesToMove() {
    return Math.min(MOST_MOVED_BYTES, bytesAgainstQuota() - markAt(MOVE_PERCENT));
  }

  /** State starts to spill earlier by as much as the higher lanes' arrangements have taken. */
  private long bytesAgainstQuota() {
    return bytesWithHigher() + (maxBytes - allowedBytes()) / 100 * SPILL_PERCENT;
  }

  private long bytesWithHigher() {
    return bytes + (higher == null ? 0 : higher.bytesWithHigher());
  }

  /** For the programs of this lane and the higher ones. Its own arrangements give way to them. */
  private long allowedBytes() {
    return Math.min(maxBytes, leftByArrangements());
  }

  private long leftByArrangements() {
    return jointBytes - (higher == null ? 0 : higher.arrangementMemory.usedWithHigher());
  }

  /** Beyond this a program is stopped. */
  private long limitBytes() {
    return hasDelayedPrograms() ? limitWithOverrun() : allowedBytes();
  }

  private long limitWithOverrun() {
    long most = Math.min(maxOverrunBytes, leftByArrangements());
    return Math.max(allowedBytes(), Math.min(allowedBytes() + overrunBytes, most));
  }

  private boolean hasDelayedPrograms() {
    return !delayed.isEmpty() || (higher != null && higher.hasDelayedPrograms());
  }

  void setDelayed(RunawayGuard guard, boolean isDelayed) {
    if (isDelayed) {
      delayed.add(guard);
    } else {
      delayed.remove(guard);
    }
  }

  /** A program keeps the pages that it has emptied, so this can last beyond the delay. */
  public boolean isOverrun() {
    return bytesWithHigher() > allowedBytes() || (lower != null && lower.isOverrun());
  }

  /** Whether it is time to slow the programs down, so that none need be stopped. */
  public boolean isCrowded() {
    return bytesWithHigher() > markAt(CROWDED_PERCENT)
        || pagePlacement.fillsDisk(CROWDED_PERCENT)
        || isFull();
  }

  /**
   * Whether the programs have no room left. State goes to the disk long before that, so either the
   * disk takes no more or the state cannot go there.
   */
  public boolean isFull() {
    // Emptied pages are filled again first, but only with the kind of state that they had.
    long reusable = Math.min(emptied, (limitWithOverrun() - fullBytes()) / 2);
    return bytesWithHigher() - reusable > fullBytes();
  }

  private long fullBytes() {
    return Math.max(allowedBytes() / 100 * CROWDED_PERCENT, limitWithOverrun() - overrunBytes);
  }

  /**
   * Whether this program is one of those that should wait when room is short. The small ones go on
   * until half of the overrun has been used as well.
   */
  synchronized boolean isLarge(RunawayGuard guard) {
    return !isNegligible(bytes + onDisk)
        && weights.get(guard) instanceof Weight weight
        && (2 * weight.all() * weights.size() >= bytes + onDisk
            || (weight.all() > TRIVIAL_BYTES
                && bytesWithHigher() > (fullBytes() + limitWithOverrun()) / 2));
  }

  /**
   * Whether a new engine of this size may start. A program that is stopped frees its memory only at
   * its next turn, and a node may start thousands before that. So when there is no room, a newcomer
   * displaces only a program that is much larger.
   */
  synchronized boolean admits(long engineBytes) {
    return bytesWithHigher() + engineBytes <= limitBytes()
        || isNegligible(bytes + engineBytes)
        || weights.values().stream()
            .anyMatch(weight -> weight.bytes > DISPLACED_RATIO * engineBytes);
  }

  /** {@code unexplained} is the part that the amount of its input does not account for. */
  synchronized void weigh(
      RunawayGuard guard, long held, long spilled, long unexplained, long empty) {
    if (guard.stopped().isPresent()) {
      return;
    }
    Weight before = weights.put(guard, new Weight(held, spilled, unexplained, empty));
    emptied = emptied + empty - (before == null ? 0 : before.emptied);
    onDisk += spilled - (before == null ? 0 : before.onDisk);
    bytes = bytes + held - (before == null ? 0 : before.bytes);
    // The lock of a lower lane is taken only when that lane has to give way.
    for (MemoryPool pool = this; pool != null; pool = pool.lower) {
      if (!isNegligible(pool.bytes) && pool.bytesWithHigher() > pool.limitBytes()) {
        pool.makeRoom();
      }
    }
  }

  private boolean isNegligible(long laneBytes) {
    return laneBytes <= maxBytes / 100 * NEGLIGIBLE_PERCENT;
  }

  private synchronized void makeRoom() {
    while (!isNegligible(bytes) && bytesWithHigher() > limitBytes()) {
      long allowed = allowedBytes() + onDisk;
      RunawayGuard largest = largest();
      long freed = release(largest);
      largest.stop(
          ("the programs of a node may keep %d MiB together in memory and on disk, and this one kept %d MiB; explain"
                  + " shows what it keeps, and for how long")
              .formatted(allowed >> 20, freed >> 20));
    }
  }

  /** Stops the program if it has swollen too far, on all the node's shards together. */
  synchronized void swollen(RunawayGuard guard, long swelling, int multiple) {
    swellings.put(guard, swelling);
    long total = swellingOf(guard.program());
    if (total > MAX_SWELLING_BYTES * multiple) {
      guard.stop(
          ("it kept %d MiB more than its input accounts for; look for a recursion that never ends, a"
                  + " huge range, or atoms that share no variable")
              .formatted(total >> 20));
    }
  }

  synchronized boolean hasRoomToSpare(RunawayGuard guard, long furtherBytes, int multiple) {
    return furtherBytes < allowedBytes() / 100 * SPARE_PERCENT - bytesWithHigher()
        && furtherBytes
            < MAX_SWELLING_BYTES * multiple / 100 * SPARE_PERCENT - swellingOf(guard.program());
  }

  private long swellingOf(long program) {
    return swellings.entrySet().stream()
        .filter(one -> one.getKey().program() == program)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  synchronized long release(RunawayGuard guard) {
    swellings.remove(guard);
    delayed.remove(guard);
    if (!(weights.remove(guard) instanceof Weight weight)) {
      return 0;
    }
    bytes = bytes - weight.bytes;
    onDisk -= weight.onDisk;
    emptied = emptied - weight.emptied;
    return weight.all();
  }

  /** Ten runaways may each be smaller than one honest program, so they go first. */
  private RunawayGuard largest() {
    var swollen =
        Collections.max(
            weights.entrySet(), Comparator.comparingLong(e -> e.getValue().unexplained));
    return swollen.getValue().unexplained > maxBytes / 100
        ? swollen.getKey()
        : Collections.max(weights.entrySet(), Comparator.comparingLong(e -> e.getValue().bytes))
            .getKey();
  }
}
