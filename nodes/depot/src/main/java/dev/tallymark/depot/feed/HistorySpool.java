package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Page;
import dev.tallymark.node.Alarm;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one reader of a lane's history. Backfills of programs and of arrangements, for all twins, and
 * the depot's own engines each follow it with a {@link HistoryCursor}. History workers read a
 * segment of the log once for all the cursors that are near, and the results wait on the disk. So
 * the cost does not depend on how many twins there are, or on how far apart they are.
 *
 * <p>It is a cache. Whatever it has dropped is evaluated again for a pass that needs it.
 */
final class HistorySpool {
  private static final Logger LOG = LoggerFactory.getLogger(HistorySpool.class);

  /** Further results go to the disk. */
  private static final long SPILL_BYTES = 2 << 20;

  /** For what the disk does not take. */
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 24;

  /** About what a row of each fact takes. */
  private static final long BYTES_A_STORED_FACT = 24;

  private static final long MIN_BYTES = 16 << 20;

  /** So much of the room may hold what every pass has left behind, for a twin that starts late. */
  private static final int PASSED_PERCENT = 25;

  private static final int SPARE_PART = 32;

  /** A pass is near if it is at most this many times as far behind as a pass reads ahead. */
  private static final int NEAR_LOOKAHEADS = 2;

  /** What every pass has left behind stays for this long, or up to twice that. */
  private static final long IDLE_MILLIS = 15_000;

  private static final int BYTES_A_JOB = 256;
  private static final long FEWEST_FACTS_LOGGED = 100_000;
  private static final int LISTS_KEPT = 16;

  /** The entries from {@code from} up to, but not including, {@code to}. */
  static final class Segment {
    final long from;

    /** It comes nearer if a job ends early. */
    long to;

    /** Each has evaluated other selectors, or the same for later readers. */
    final List<HistoryJob> jobs = new ArrayList<>(1);

    /** The bytes of the jobs that are finished. */
    final Map<HistoryJob, SpooledBytes> results = new LinkedHashMap<>(2);

    /** How many cursors are about to send it. It is not dropped meanwhile. */
    int pins;

    /** Whether no pass has come to it since the last sweep. */
    private boolean isIdle;

    private Segment(long from, long to) {
      this.from = from;
      this.to = to;
    }
  }

  private final Works works;

  private final Alarm idle;
  private final TreeMap<Long, Segment> segments = new TreeMap<>();
  private final Set<HistoryCursor> cursors = new LinkedHashSet<>();
  private final LinkedHashMap<List<Subscription>, SubscriptionList> lists =
      new LinkedHashMap<>(16, 0.75f, true);
  private HistoryScanner.Pool pool;
  private long factsRead;
  private long heapBytes;
  private long diskBytes;

  HistorySpool(Works works) {
    this.works = works;

    idle = new Alarm(works.host().clock(), this::sweep);
    pool = new HistoryScanner.Pool(works);
  }

  void open(HistoryCursor cursor) {
    cursors.add(cursor);
    idle.within(IDLE_MILLIS);
  }

  void close(HistoryCursor cursor) {
    cursors.remove(cursor);
  }

  /** Gives all its memory back. No cursor that is open may be used afterwards. */
  void clear() {
    List.copyOf(segments.values()).forEach(this::drop);
    cursors.clear();
    lists.clear();
    pool = new HistoryScanner.Pool(works);
    idle.cancel();
  }

  /** The segment that has this entry. If there is none, a new one ends at the limit or before. */
  Segment segmentAt(long position, long limit) {
    if (segments.floorEntry(position) instanceof Map.Entry<Long, Segment> known
        && position < known.getValue().to) {
      known.getValue().isIdle = false;
      return known.getValue();
    }
    Long next = segments.higherKey(position);
    var segment = new Segment(position, next == null ? limit : Math.min(limit, next));
    segments.put(position, segment);
    return segment;
  }

  /**
   * Starts a job for these subscriptions. It also evaluates what the other passes lack that will
   * come by soon, since reading the segment costs more than most selectors.
   */
  HistoryJob evaluate(Segment segment, List<Subscription> wanted) {
    var all = new ArrayList<>(wanted);
    long end = works.log().length();
    long near = (segment.to - segment.from) * NEAR_LOOKAHEADS * works.workers().lookahead();
    for (HistoryCursor other : fits(room() / 2) ? cursors : Set.<HistoryCursor>of()) {
      if (other.planned() < segment.to && end - other.planned() <= 2 * (end - segment.from)) {
        boolean isNear = segment.from - other.planned() <= near;
        other.lacking(segment).stream()
            .filter(one -> isNear || !one.selector().isBulky())
            .forEach(all::add);
      }
    }
    var job =
        new HistoryJob(
            segment.from,
            segment.to,
            listOf(all),
            pool,
            (finished, bytes) -> keep(segment, finished, bytes));
    segment.jobs.add(job);
    works.workers().submit(job);
    return job;
  }

  /** A pass is done with a segment. What every twin has had need not go to the disk. */
  void leave(Segment segment) {
    segment.pins--;
    if (segment.pins > 0 || fits(SPILL_BYTES / 2)) {
      return;
    }
    for (HistoryJob job : List.copyOf(segment.results.keySet())) {
      if (job.takers >= works.unclaimed().twins()
          && cursors.stream().noneMatch(one -> one.planned() < segment.to && one.wants(job))) {
        forget(segment, job);
      }
    }
    if (segment.jobs.isEmpty()) {
      drop(segment);
    }
  }

  /** Workers keep an index for each list, so an equal one is used again. */
  private SubscriptionList listOf(List<Subscription> wanted) {
    var bySelector = new LinkedHashMap<Selector, Subscription>();
    wanted.forEach(
        one -> bySelector.merge(one.selector(), one.selector().widen(one), Subscription::union));
    SubscriptionList list =
        lists.computeIfAbsent(List.copyOf(bySelector.values()), SubscriptionList::new);
    if (lists.size() > LISTS_KEPT) {
      lists.pollFirstEntry();
    }
    return list;
  }

  private void keep(Segment segment, HistoryJob job, byte[] bytes) {
    var spooled = new SpooledBytes(bytes, works.host().disk().scratch());
    if (heapBytes + bytes.length > SPILL_BYTES) {
      spooled.spill();
    }
    segment.results.put(job, spooled);
    factsRead += job.facts();
    segment.to = Math.min(segment.to, job.to());
    heapBytes += heapBytesOf(job, spooled);
    diskBytes += spooled.diskBytes();
    trim();
  }

  /** Drops first what no pass will come to, and then what the passes will come to last. */
  private void trim() {
    long room = room();
    long hindmost = hindmost();
    var passed = segments.firstEntry();
    while (!fits(room / 100 * PASSED_PERCENT)
        && passed != null
        && passed.getValue().to <= hindmost) {
      if (passed.getValue().pins == 0) {
        drop(passed.getValue());
      }
      passed = segments.higherEntry(passed.getKey());
    }
    if (fits(room)) {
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
      // With some to spare, or every job would have them all sorted.
      if (fits(room - room / SPARE_PART)) {
        return;
      }
      drop(segment);
    }
  }

  /** Programs may come so often that some pass is always open, so it goes by segment. */
  private void sweep() {
    long hindmost = hindmost();
    for (Segment segment : List.copyOf(segments.values())) {
      if (segment.isIdle && segment.pins == 0 && segment.to <= hindmost) {
        drop(segment);
      }
      segment.isIdle = true;
    }
    if (factsRead >= FEWEST_FACTS_LOGGED) {
      LOG.info(
          "backfills of the {} lane have read {} of {} facts again, and {} KiB are spooled",
          works.lane().word(),
          factsRead,
          storedFacts(),
          (heapBytes + diskBytes) >> 10);
      factsRead = 0;
    }
    if (segments.isEmpty() && cursors.isEmpty()) {
      clear();
    } else {
      idle.within(IDLE_MILLIS);
    }
  }

  private long hindmost() {
    return cursors.stream().mapToLong(HistoryCursor::planned).min().orElse(Long.MAX_VALUE);
  }

  private long room() {
    return Math.max(MIN_BYTES, BYTES_A_STORED_FACT * storedFacts());
  }

  private long storedFacts() {
    return works.log().prefix(works.log().length()).marks().stream().mapToLong(Mark::count).sum();
  }

  private boolean fits(long room) {
    return heapBytes <= MAX_HEAP_BYTES && heapBytes + diskBytes <= room;
  }

  private void drop(Segment segment) {
    segments.remove(segment.from);
    segment.jobs.forEach(HistoryJob::cancel);
    List.copyOf(segment.results.keySet()).forEach(job -> forget(segment, job));
  }

  private void forget(Segment segment, HistoryJob finished) {
    SpooledBytes spooled = requireNonNull(segment.results.remove(finished));
    segment.jobs.remove(finished);
    heapBytes -= heapBytesOf(finished, spooled);
    diskBytes -= spooled.diskBytes();
    spooled.free();
  }

  private static long heapBytesOf(HistoryJob job, SpooledBytes spooled) {
    return BYTES_A_JOB
        + spooled.heapBytes()
        + Page.checksumBytes(spooled.diskBytes())
        + job.pieces().stream().mapToLong(HistoryPiece::heapBytes).sum();
  }
}
