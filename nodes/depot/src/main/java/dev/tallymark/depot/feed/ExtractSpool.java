package dev.tallymark.depot.feed;

import dev.tallymark.node.Alarm;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What extracts give for old entries of the log, kept for the cohorts of all twins. History workers
 * evaluate each extract once, a segment of the log at a time, and the results wait on the disk. So
 * the cost does not depend on how many twins there are, or on how far apart they are.
 *
 * <p>It is a cache. Whatever it has dropped is evaluated again for a cohort that needs it.
 */
final class ExtractSpool {
  /** Further results go to the disk. */
  private static final long SPILL_BYTES = 2 << 20;

  /** For what the disk does not take. */
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 24;

  /** About what the log itself takes. */
  private static final long BYTES_A_STORED_FACT = 20;

  private static final long MIN_BYTES = 16 << 20;

  /** So much of the room may hold what every pass has left behind, for a twin that starts late. */
  private static final int PASSED_PERCENT = 25;

  private static final long IDLE_MILLIS = 30_000;
  private static final int BYTES_A_JOB = 256;
  private static final int SNAPSHOTS_KEPT = 32;

  /** The entries from {@code from} up to, but not including, {@code to}. */
  static final class Segment {
    final long from;
    final long to;

    /** Each has evaluated other extracts, or the same for later readers. */
    final List<ExtractJob> jobs = new ArrayList<>(1);

    /** The bytes of the jobs that are finished. */
    final Map<ExtractJob, SpooledBytes> results = new LinkedHashMap<>(2);

    /** How many cursors are about to send it. It is not dropped meanwhile. */
    int pins;

    private long heapBytes;
    private long diskBytes;

    private Segment(long from, long to) {
      this.from = from;
      this.to = to;
    }
  }

  private final Works works;
  private final Extracts extracts;
  private final Alarm idle;
  private final TreeMap<Long, Segment> segments = new TreeMap<>();
  private final Set<SpoolCursor> cursors = new LinkedHashSet<>();
  private final LinkedHashMap<BitSet, Extracts.Snapshot> snapshots =
      new LinkedHashMap<>(16, 0.75f, true);
  private WorkerExtracts.Pool pool;
  private long heapBytes;
  private long diskBytes;

  ExtractSpool(Works works, Extracts extracts) {
    this.works = works;
    this.extracts = extracts;
    idle = new Alarm(works.host().clock(), this::clear);
    pool = new WorkerExtracts.Pool(works);
  }

  void open(SpoolCursor cursor) {
    cursors.add(cursor);
    idle.cancel();
  }

  void close(SpoolCursor cursor) {
    if (cursors.remove(cursor) && cursors.isEmpty()) {
      idle.within(IDLE_MILLIS);
    }
  }

  /** Gives all its memory back. No cursor that is open may be used afterwards. */
  void clear() {
    List.copyOf(segments.values()).forEach(this::drop);
    cursors.clear();
    snapshots.clear();
    pool = new WorkerExtracts.Pool(works);
    idle.cancel();
  }

  /** The segment that has this entry. If there is none, a new one ends at the limit or before. */
  Segment segmentAt(long position, long limit) {
    if (segments.floorEntry(position) instanceof Map.Entry<Long, Segment> known
        && position < known.getValue().to) {
      return known.getValue();
    }
    Long next = segments.higherKey(position);
    var segment = new Segment(position, next == null ? limit : Math.min(limit, next));
    segments.put(position, segment);
    return segment;
  }

  /**
   * Starts a job for these extracts. It also evaluates what the other passes lack that will come by
   * soon, since reading the segment costs more than most extracts.
   */
  ExtractJob evaluate(Segment segment, BitSet wanted) {
    var slots = (BitSet) wanted.clone();
    long end = works.log().length();
    for (SpoolCursor other : cursors) {
      if (other.planned() < segment.to && end - other.planned() <= 2 * (end - segment.from)) {
        slots.or(other.lacking(segment));
      }
    }
    var job =
        new ExtractJob(
            segment.from,
            segment.to,
            snapshotOf(slots),
            pool,
            (finished, bytes) -> keep(segment, finished, bytes));
    segment.jobs.add(job);
    works.workers().submit(job);
    return job;
  }

  /** Workers keep an index for each snapshot, so an equal one is used again. */
  private Extracts.Snapshot snapshotOf(BitSet slots) {
    Extracts.Snapshot snapshot = snapshots.get(slots);
    if (snapshot == null || snapshot.generation() != extracts.generation()) {
      snapshot = extracts.snapshot(slots);
      snapshots.put(slots, snapshot);
    }
    if (snapshots.size() > SNAPSHOTS_KEPT) {
      snapshots.pollFirstEntry();
    }
    return snapshot;
  }

  private void keep(Segment segment, ExtractJob job, byte[] bytes) {
    var spooled = new SpooledBytes(bytes, works.host().disk().scratch());
    if (heapBytes + bytes.length > SPILL_BYTES) {
      spooled.spill();
    }
    segment.results.put(job, spooled);
    long onHeap =
        BYTES_A_JOB
            + spooled.heapBytes()
            + job.pieces().stream().mapToLong(ExtractPiece::heapBytes).sum();
    segment.heapBytes += onHeap;
    heapBytes += onHeap;
    segment.diskBytes += spooled.diskBytes();
    diskBytes += spooled.diskBytes();
    trim();
  }

  /** Drops first what no pass will come to, and then what the passes will come to last. */
  private void trim() {
    long facts =
        works.log().prefix(works.log().length()).marks().stream().mapToLong(Mark::count).sum();
    long room = Math.max(MIN_BYTES, BYTES_A_STORED_FACT * facts);
    if (fits(room / 100 * PASSED_PERCENT)) {
      return;
    }
    var places = new TreeSet<Long>();
    cursors.forEach(cursor -> places.add(cursor.planned()));
    Comparator<Segment> byDistance =
        Comparator.comparingLong(
            one -> places.lower(one.to) instanceof Long near ? one.to - near : Long.MAX_VALUE);
    List<Segment> furthestFirst =
        segments.values().stream()
            .filter(one -> one.pins == 0)
            .sorted(byDistance.reversed())
            .toList();
    for (Segment segment : furthestFirst) {
      if (fits(places.lower(segment.to) == null ? room / 100 * PASSED_PERCENT : room)) {
        return;
      }
      drop(segment);
    }
  }

  private boolean fits(long room) {
    return heapBytes <= MAX_HEAP_BYTES && heapBytes + diskBytes <= room;
  }

  private void drop(Segment segment) {
    segments.remove(segment.from);
    segment.jobs.forEach(ExtractJob::cancel);
    segment.results.values().forEach(SpooledBytes::free);
    heapBytes -= segment.heapBytes;
    diskBytes -= segment.diskBytes;
  }
}
