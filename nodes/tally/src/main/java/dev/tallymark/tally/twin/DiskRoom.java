package dev.tallymark.tally.twin;

import dev.tallymark.node.Clock;
import dev.tallymark.node.DiskArbiter;
import dev.tallymark.node.Host;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.Scratch;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.storage.FileStore;
import dev.tallymark.tally.arrange.Arrangements;
import dev.tallymark.tally.arrange.RowHoarders;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * Keeps a twin's rows, its checkpoints and its outboxes to other shards from filling the node's
 * disk, where the catalog and the other programs must have room. A program that does not fit is
 * suspended at this twin alone. The other twin goes on with it, and is copied once there is room.
 */
public final class DiskRoom {
  /** What the lower lanes leave to the catalog and the critical lane, unless the disk is tiny. */
  private static final long RESERVE_BYTES = 256 << 20;

  private static final long CRITICAL_RESERVE_BYTES = 64 << 20;

  /** So little is never what fills a disk. */
  private static final long LEAST_ROOM_BYTES = 2 << 20;

  /** The store frees what was deleted only when it compacts, so a shortage may pass by itself. */
  private static final long PATIENCE_MILLIS = 60_000;

  /** How long others wait for room before a hoarder is suspended for their sake. */
  private static final long HOARDER_PATIENCE_MILLIS = 20_000;

  /** About this part of what is saved already may be written again by one checkpoint. */
  private static final int REWRITTEN_PART = 8;

  private final Scratch disk;
  private final FileStore files;
  private final Clock clock;
  private final Evaluations evaluations;
  private final Priority priority;
  private final MemoryPool pool;

  /** What the last large checkpoint took for each byte of state. */
  private double savedPerByte = 0.5;

  private long lacksRoomSince = Long.MAX_VALUE;
  private boolean isNearlyFull;
  private long holdsUpSince = Long.MAX_VALUE;
  private long expectedBytes;

  DiskRoom(Host host, Priority priority, Evaluations evaluations, MemoryPool pool) {
    this.pool = pool;
    disk = host.disk().scratch();
    files = host.files();
    clock = host.clock();
    this.priority = priority;
    this.evaluations = evaluations;
  }

  /** How much more a twin of this lane may write. */
  public static long roomBytes(Scratch disk, Priority priority) {
    long free = disk.freeDiskBytes();
    return Math.max(LEAST_ROOM_BYTES, free - Math.min(reserveOf(priority), free / 2));
  }

  /**
   * Whether a first copy of a twin must stop. Its shard is a twin short without it, so it may go on
   * until it is about to take the catalog's room.
   */
  public static boolean isUsedUpBy(long copiedBytes, Scratch disk) {
    long free = disk.freeDiskBytes();
    return free < CRITICAL_RESERVE_BYTES && copiedBytes > Math.max(LEAST_ROOM_BYTES, free);
  }

  /**
   * Whether a node may volunteer for a further twin. Were it short of room afterwards, its own
   * twins and its vote would be at stake, just when another node is lost.
   */
  public static boolean mayTakeOn(long twinBytes, long roomBytes) {
    return roomBytes - twinBytes
        >= Math.clamp(twinBytes, CRITICAL_RESERVE_BYTES, 2 * RESERVE_BYTES);
  }

  /** The room that files have on a second disk, beside that of the store's own. */
  public static long overflowBytes(Scratch disk, FileStore files) {
    return Math.max(0, files.room() - disk.freeDiskBytes());
  }

  private static long reserveOf(Priority priority) {
    return priority == Priority.CRITICAL ? CRITICAL_RESERVE_BYTES : RESERVE_BYTES;
  }

  /**
   * Whether these programs can be saved now. If they have not fitted for a while, the largest are
   * suspended, so that the others are saved and the outboxes are trimmed.
   *
   * @param written what has already been saved of them
   */
  boolean admitsCheckpoint(Collection<Evaluation> unsaved, long written) {
    // A program that is larger than expected is taken to have a good part still to come.
    long needed = Math.max(roomToSave(unsaved) - written, written / 4);
    long room = roomBytes() + overflowBytes(disk, files);
    // Any one program must fit whole, though for that short while it may take from the reserve.
    long reserve = Math.max(0, disk.freeDiskBytes() - roomBytes());
    needed = Math.max(needed, largestOf(unsaved) - written - reserve);
    if (needed <= room) {
      lacksRoomSince = Long.MAX_VALUE;
      return true;
    }
    lacksRoomSince = Math.min(lacksRoomSince, clock.steadyMillis());
    if (clock.steadyMillis() - lacksRoomSince >= PATIENCE_MILLIS) {
      suspendLargest(
          unsaved,
          this::savedSizeOf,
          needed - room,
          "its saved state would fill the disk of a tally node");
    }
    return false;
  }

  /**
   * So much state took so many bytes in the last checkpoint, which may be from before a restart.
   */
  void saved(long bytes, long state) {
    if (state > LEAST_ROOM_BYTES) {
      savedPerByte = (double) bytes / state;
    }
  }

  /**
   * To be called now and then, but not while a checkpoint takes up the room that is meant for it.
   */
  void lookAtState() {
    // A program that keeps growing is written whole from time to time.

    isNearlyFull =
        Math.max(largestOf(evaluations.all()), roomToSave(evaluations.all())) * 3 / 2
            > roomBytes() + overflowBytes(disk, files);
  }

  long roomBytes() {
    return roomBytes(disk, priority);
  }

  /** Whether outboxes must be trimmed now, before programs are suspended for their sake. */
  boolean isShort() {
    return isShort(disk.freeDiskBytes(), priority);
  }

  public static boolean isShort(long freeBytes, Priority priority) {
    return freeBytes < 2 * reserveOf(priority);
  }

  /** Whether the state could grow only a little more before its checkpoint had no room. */
  boolean isNearlyFull() {
    return isNearlyFull;
  }

  /**
   * Suspends the programs that send the most, once the disk is short and they would take the rest.
   *
   * @param untrimmed by program, what it has sent to other shards that still lies on the disk
   */
  void lookAtOutboxes(Map<Long, Long> untrimmed) {
    if (disk.freeDiskBytes() < reserveOf(priority)) {
      List<Evaluation> senders =
          untrimmed.keySet().stream().flatMap(id -> evaluations.get(id).stream()).toList();
      ToLongFunction<Evaluation> sent = one -> untrimmed.getOrDefault(one.program().id(), 0L);
      suspendLargest(
          senders,
          sent,
          senders.stream().mapToLong(sent).sum() - 2 * roomBytes(disk, priority),
          "what it has sent to a shard that does not save it would fill the disk of a tally node");
    }
  }

  /** The next checkpoint will free so much, so nobody is to be suspended for want of that. */
  void expectRoom(long bytes) {
    expectedBytes = bytes;
  }

  /**
   * To be called every second or so. No close can end a wait for the disk, and one program must not
   * hold up the others for ever (I6).
   */
  void lookAtHoarders() {
    Arrangements rows = evaluations.arrangements();
    var claim =
        new DiskArbiter.Claim(
            priority,
            rows.census().bytes()
                + evaluations.all().stream().mapToLong(DiskRoom::ownBytesOf).sum(),
            rows.lack(),
            lacksRoomSince != Long.MAX_VALUE || pool.isShortOfDisk(),
            rows.hasFilledTheDisk(),
            expectedBytes > LEAST_ROOM_BYTES);
    DiskArbiter.Verdict verdict = pool.diskArbiter().judge(this, claim);
    long now = clock.steadyMillis();
    holdsUpSince =
        verdict == DiskArbiter.Verdict.NOBODY ? Long.MAX_VALUE : Math.min(holdsUpSince, now);
    if (now - HOARDER_PATIENCE_MILLIS >= holdsUpSince) {
      holdsUpSince = Long.MAX_VALUE;
      suspendHoarders(verdict);
    }
  }

  void stop() {
    pool.diskArbiter().leave(this);
  }

  private void suspendHoarders(DiskArbiter.Verdict verdict) {
    var hoards = new ArrayList<>(evaluations.arrangements().hoards());
    for (Evaluation one : evaluations.all()) {
      if (ownBytesOf(one) > 0) {
        hoards.add(
            RowHoarders.Hoard.of(one.program().id(), one.program().author(), ownBytesOf(one)));
      }
    }
    var hoarders = new TreeSet<>(RowHoarders.among(hoards));
    if (verdict == DiskArbiter.Verdict.A_HIGHER_LANE
        || !hoarders.containsAll(evaluations.arrangements().programs())) {
      hoarders.stream()
          .flatMap(id -> evaluations.get(id).stream())
          .forEach(
              one ->
                  one.stop(
                      "the rows that it keeps fill the disk of a tally node, and hold up other programs; shorten its window, or add room"));
    }
  }

  private static long ownBytesOf(Evaluation one) {
    return one.savedBytes() + one.guard().diskBytes();
  }

  /** The author who has the most loses first, so that many small programs push out no other's. */
  private void suspendLargest(
      Collection<Evaluation> among, ToLongFunction<Evaluation> size, long excess, String reason) {
    var byAuthor = new TreeMap<String, Long>();
    among.forEach(one -> byAuthor.merge(one.program().author(), size.applyAsLong(one), Long::sum));
    var left = new ArrayList<>(among);
    long freed = 0;
    while (freed < excess && !left.isEmpty()) {
      Evaluation largest =
          Collections.max(
              left,
              Comparator.comparingLong(
                      (Evaluation one) -> byAuthor.getOrDefault(one.program().author(), 0L))
                  .thenComparingLong(size));
      long bytes = size.applyAsLong(largest);
      left.remove(largest);
      byAuthor.merge(largest.program().author(), -bytes, Long::sum);
      freed += bytes;
      largest
          .guard()
          .stop(
              "%s, which has %d MiB free; delete programs, or add room"
                  .formatted(reason, disk.freeDiskBytes() >> 20));
    }
  }

  /** Mostly only what is new is written. If it is more, a later step finds out. */
  private long roomToSave(Collection<Evaluation> some) {
    return some.stream()
        .mapToLong(
            one -> Math.max(savedSizeOf(one) - one.savedBytes(), savedSizeOf(one) / REWRITTEN_PART))
        .sum();
  }

  private long largestOf(Collection<Evaluation> some) {
    return some.stream().mapToLong(this::savedSizeOf).max().orElse(0);
  }

  private long savedSizeOf(Evaluation one) {
    return (long) (one.weighedBytes() * savedPerByte);
  }
}
