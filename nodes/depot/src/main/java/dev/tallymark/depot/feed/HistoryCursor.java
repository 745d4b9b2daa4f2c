package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.seal.Mark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass's way through the {@link HistorySpool}. It has the next few segments evaluated ahead of
 * the pass, and leaves out those that cannot have what the pass wants.
 *
 * <p>A piece is read whole when the pass comes to it. So a twin may get tuples or rows that it has
 * already, or that no seal covers yet, and neither does harm.
 */
final class HistoryCursor {
  private static final long FIRST_ENTRIES = 8;
  private static final long MAX_ENTRIES = 2_048;
  private static final long FACTS_A_SEGMENT = 65_536;

  /** Fewer take milliseconds to read, and are no reason to keep an index. */
  private static final long FEWEST_FACTS_LOOKED_UP = 16_384;

  /** Each place where subscriptions begin costs the workers a new index, so some begin early. */
  private static final int MOST_BEGINNINGS = 16;

  /** One reader's use of a selector, from a position on. */
  record Want(Selector selector, long since, long from) {}

  /** Is given what the pass wants of each piece. */
  interface Reader {
    void take(Selector selector, SharedBlock block);

    default void countUndefined(HistoryPiece.UndefinedResults results) {}
  }

  /** What the pass takes from one job, by the numbers of its own subscriptions. */
  private final class Share {
    final HistoryJob job;
    final BitSet taken;
    int nextPiece;

    Share(HistoryJob job, BitSet taken) {
      this.job = job;
      this.taken = taken;
    }

    boolean has(Selector selector) {
      int number = subscriptions.numberOf(selector);
      return number >= 0 && taken.get(number) && wanted.get(number);
    }
  }

  /** The segment ends before {@code to} if one of its jobs has ended early. */
  private record Stop(HistorySpool.Segment segment, long from, long to, List<Share> shares) {}

  private final Works works;
  private final HistorySpool spool;
  private final int destination;
  private final Deque<Stop> stops = new ArrayDeque<>();

  /** In the order in which they begin. */
  private SubscriptionList subscriptions = new SubscriptionList(List.of());

  /** By position, how many of the subscriptions have begun by then. */
  private final TreeMap<Long, Integer> begun = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));

  private final BitSet wanted = new BitSet();
  private final Map<SubscriptionList, BitSet> served = new WeakHashMap<>();
  private @Nullable SymbolSkip skip;
  private boolean wantsNothing;
  private int searchedFor;

  /** The stops have all that the pass wants of the entries before this one. */
  private long planned;

  private long readThrough;
  private long entriesASegment = FIRST_ENTRIES;

  /** The destination is a shard, or the number of shards for the depot's own engines. */
  HistoryCursor(Works works, HistorySpool spool, int destination, long position) {
    this.works = works;
    this.spool = spool;
    this.destination = destination;
    planned = position;
    spool.open(this);
  }

  /** To be called once, before anything is read. */
  void want(List<Want> wants) {
    var bySelector = new LinkedHashMap<Selector, Subscription>();
    List<Want> inOrder = wants.stream().sorted(Comparator.comparingLong(Want::from)).toList();
    long spacing =
        wants.size() > MOST_BEGINNINGS
            ? (inOrder.getLast().from - inOrder.getFirst().from) / MOST_BEGINNINGS
            : 0;
    for (Want want : inOrder) {
      bySelector.merge(
          want.selector,
          new Subscription(want.selector, want.since, want.since),
          Subscription::union);
      begun.put(
          want.from > begun.lastKey() + spacing ? want.from : begun.lastKey(), bySelector.size());
    }
    subscriptions = new SubscriptionList(bySelector.values());
    wanted.set(0, bySelector.size());
  }

  /** The pass no longer wants any others than these. */
  void retain(Stream<Selector> selectors) {
    wanted.clear();
    selectors.mapToInt(subscriptions::numberOf).forEach(wanted::set);
  }

  void close() {
    dropStops();
    spool.close(this);
  }

  long planned() {
    return planned;
  }

  /** The pieces that it has read end before this entry. */
  long readThrough() {
    return readThrough;
  }

  /** Whether the job has results for it. */
  boolean wants(HistoryJob job) {
    return wanted.intersects(served.computeIfAbsent(job.subscriptions, subscriptions::servedBy));
  }

  /** What the pass wants of the segment, and no job has or will have. */
  List<Subscription> lacking(HistorySpool.Segment segment) {
    return listed(shareOut(segment, new ArrayList<>()));
  }

  /** Whether the entry can be read now. If not, the lane gets a turn when a job has finished. */
  boolean isReady(long position, long end, Fuel fuel) {
    while (!stops.isEmpty() && stops.getFirst().segment.to <= position) {
      leave(stops.removeFirst());
    }
    planned = Math.max(planned, position);
    if (planned < end) {
      int lookahead = works.workers().lookahead();
      while (planned < end && stops.size() < lookahead && (planned == position || fuel.isLeft())) {
        planNext(end, fuel);
      }
    }
    boolean ready = true;
    for (Share share : sharesAt(position)) {
      share.job.await();
      ready &= share.job.isFinished();
    }
    return ready;
  }

  /** The extracts that their readers must evaluate alone, for an entry that is ready. */
  Set<Selector> leftToReadersAt(long position) {
    var left = new HashSet<Selector>();
    for (Share share : sharesAt(position)) {
      if (pieceAt(share, position) instanceof HistoryPiece piece
          && !piece.leftToReaders.isEmpty()) {
        piece.leftToReaders.stream()
            .mapToObj(share.job.subscriptions::selector)
            .filter(share::has)
            .forEach(left::add);
      }
    }
    return left;
  }

  /** Reads the pieces that have an entry which is ready, unless it has read them already. */
  void read(long position, Fuel fuel, Reader reader) {
    for (Share share : sharesAt(position)) {
      List<HistoryPiece> pieces = share.job.pieces();
      for (; share.nextPiece < pieces.size(); share.nextPiece++) {
        HistoryPiece piece = pieces.get(share.nextPiece);
        if (piece.from > position) {
          break;
        } else if (piece.to > position) {
          read(share, piece, fuel, reader);
        }
      }
    }
  }

  private void read(Share share, HistoryPiece piece, Fuel fuel, Reader reader) {
    SubscriptionList ofJob = share.job.subscriptions;
    readThrough = Math.max(readThrough, piece.to);
    piece.read(
        requireNonNull(stops.getFirst().segment.results.get(share.job)),
        destination,
        number -> share.has(ofJob.selector(number)),
        fuel,
        (block, number) -> reader.take(ofJob.selector(number), block));
    piece.undefined.stream()
        .filter(results -> share.has(results.extract()))
        .forEach(reader::countUndefined);
  }

  /** The first entry after one that has been read, at which there may be something to do. */
  long nextAfter(long position) {
    if (!leftToReadersAt(position).isEmpty()) {
      return position + 1;
    }
    if (stops.isEmpty() || stops.getFirst().from > position) {
      return stops.isEmpty() ? planned : stops.getFirst().from;
    }
    long next = stops.getFirst().segment.to;
    for (Share share : stops.getFirst().shares) {
      if (share.nextPiece < share.job.pieces().size()) {
        next = Math.min(next, share.job.pieces().get(share.nextPiece).from);
      }
    }
    return next;
  }

  private List<Share> sharesAt(long position) {
    return stops.isEmpty() || stops.getFirst().from > position
        ? List.of()
        : stops.getFirst().shares;
  }

  private static @Nullable HistoryPiece pieceAt(Share share, long position) {
    List<HistoryPiece> pieces = share.job.pieces();
    int at = Math.max(0, share.nextPiece - 1);
    while (at < pieces.size() && pieces.get(at).to <= position) {
      at++;
    }
    return at < pieces.size() && pieces.get(at).from <= position ? pieces.get(at) : null;
  }

  /** Passes over entries that have nothing for it, or else plans one segment. */
  private void planNext(long end, Fuel fuel) {
    long limit = begun.higherKey(planned) instanceof Long next ? Math.min(end, next) : end;
    BitSet current = wantedBefore(planned + 1);
    if (skip == null || searchedFor != current.length()) {
      searchedFor = current.length();
      List<Guard> guards = listed(current).stream().map(one -> one.selector().guard()).toList();
      wantsNothing = guards.stream().allMatch(Guard::passesNothing);
      skip = new SymbolSkip();
      if (!wantsNothing && factsBefore(limit) - factsBefore(planned) >= FEWEST_FACTS_LOOKED_UP) {
        skip.ask(guards, works.genesis().schema(), works.finder(), works.host().clock());
      }
      fuel.spend(searchedFor);
    }
    long skipped = wantsNothing ? limit : Math.min(limit, skip.next(planned));
    if (skipped > planned) {
      planned = skipped;
      return;
    }
    HistorySpool.Segment segment =
        spool.segmentAt(
            planned, skip.endOfRun(planned, Math.min(limit, planned + entriesASegment)));
    var shares = new ArrayList<Share>();
    BitSet missing = shareOut(segment, shares);
    if (!missing.isEmpty()) {
      shares.add(new Share(spool.evaluate(segment, listed(missing)), missing));
    }
    segment.pins++;
    stops.add(new Stop(segment, planned, segment.to, shares));
    planned = segment.to;
    fuel.spend(Fuel.A_READ);
  }

  private long factsBefore(long position) {
    return works.log().prefix(position).marks().stream().mapToLong(Mark::count).sum();
  }

  /** Adds what the segment's jobs have for this pass to the shares, and returns the rest. */
  private BitSet shareOut(HistorySpool.Segment segment, List<Share> shares) {
    BitSet missing = wantedBefore(segment.to);
    for (HistoryJob job : segment.jobs) {
      var taken = (BitSet) missing.clone();
      taken.and(served.computeIfAbsent(job.subscriptions, subscriptions::servedBy));
      if (!taken.isEmpty()) {
        shares.add(new Share(job, taken));
        missing.andNot(taken);
      }
    }
    return missing;
  }

  private BitSet wantedBefore(long position) {
    return wanted.get(0, requireNonNull(begun.lowerEntry(position)).getValue());
  }

  private List<Subscription> listed(BitSet numbers) {
    return numbers.stream().mapToObj(subscriptions.all()::get).toList();
  }

  /** The segments that follow are sized by what this one turned out to hold. */
  private void leave(Stop stop) {
    stop.shares.forEach(share -> share.job.takers++);
    spool.leave(stop.segment);
    for (Share share : stop.shares) {
      if (share.job.isFinished()) {
        long entries = share.job.to() - share.job.from;
        long fitting =
            Math.min(
                entries * FACTS_A_SEGMENT / Math.max(1, share.job.facts()),
                entries * HistoryJob.USUAL_OUTPUT_BYTES / Math.max(1, share.job.outputBytes()));
        entriesASegment = Math.clamp(fitting, 1, Math.min(MAX_ENTRIES, 2 * entriesASegment));
      }
    }
    if (stop.segment.to < stop.to) {
      dropStops();
      planned = stop.segment.to;
    }
  }

  private void dropStops() {
    stops.forEach(stop -> stop.segment.pins--);
    stops.clear();
  }
}
