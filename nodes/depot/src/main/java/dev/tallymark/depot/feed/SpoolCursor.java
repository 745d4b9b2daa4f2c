package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass's way through the {@link ExtractSpool}. It has the next few segments evaluated ahead of
 * the pass, and leaves out those that cannot have what the pass wants.
 *
 * <p>A piece is sent whole when the pass comes to it. So a twin may get tuples that it has already,
 * or that no seal covers yet, and neither does harm.
 */
final class SpoolCursor {
  private static final long FIRST_ENTRIES = 8;
  private static final long MAX_ENTRIES = 2_048;
  private static final long FACTS_A_SEGMENT = 65_536;
  private static final long BYTES_A_SEGMENT =
      Math.min(4 << 20, Runtime.getRuntime().maxMemory() / 512);

  /** A program's use of an extract, from a position on. */
  record Want(Program.Read read, long from) {}

  /** The extracts that the pass takes from one job. */
  private static final class Share {
    final ExtractJob job;
    final BitSet slots;
    int nextPiece;

    Share(ExtractJob job, BitSet slots) {
      this.job = job;
      this.slots = slots;
    }
  }

  private record Stop(ExtractSpool.Segment segment, long from, List<Share> shares) {}

  /** The first so many wants, which are all that matter up to some position. */
  private static final class Prefix {
    final int count;
    final BitSet slots = new BitSet();
    long generation;
    SegmentFilters.@Nullable Search search;

    Prefix(List<Want> wants) {
      count = wants.size();
      for (Want want : wants) {
        slots.set(want.read.extract.slot());
        generation = Math.max(generation, want.read.generation);
      }
    }
  }

  private final Works works;
  private final Extracts extracts;
  private final ExtractSpool spool;
  private final int shard;
  private final Deque<Stop> stops = new ArrayDeque<>();

  /** In the order of their positions. */
  private List<Want> wants = List.of();

  private BitSet wanted = new BitSet();
  private Prefix prefix = new Prefix(List.of());

  /** The stops have all that the pass wants of the entries before this one. */
  private long planned;

  private long entriesASegment = FIRST_ENTRIES;

  SpoolCursor(Parts parts, int shard, long position) {
    works = parts.works();
    extracts = parts.extracts();
    spool = parts.spool();
    this.shard = shard;
    planned = position;
    spool.open(this);
  }

  /** After the first call, there may only be fewer. */
  void want(List<Want> all) {
    wants = all.stream().sorted(Comparator.comparingLong(Want::from)).toList();
    wanted = new Prefix(wants).slots;
    prefix = new Prefix(List.of());
    stops.forEach(stop -> stop.shares.forEach(share -> share.slots.and(wanted)));
  }

  void close() {
    stops.forEach(stop -> stop.segment.pins--);
    stops.clear();
    spool.close(this);
  }

  long planned() {
    return planned;
  }

  /** The slots that the pass wants of the segment, and that no job has or will have. */
  BitSet lacking(ExtractSpool.Segment segment) {
    return shareOut(segment, new ArrayList<>());
  }

  /** Whether the entry can be sent now. If not, the lane gets a turn when a job has finished. */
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

  /**
   * The slots of the extracts that their readers must evaluate alone, for an entry that is ready.
   */
  BitSet heavyAt(long position) {
    var heavy = new BitSet();
    for (Share share : sharesAt(position)) {
      if (pieceAt(share, position) instanceof ExtractPiece piece) {
        var some = (BitSet) share.slots.clone();
        some.and(piece.heavy);
        heavy.or(some);
      }
    }
    return heavy;
  }

  /** Sends the pieces that have an entry which is ready, unless it has sent them already. */
  void send(long position, FlowWriter writer, Fuel fuel) {
    for (Share share : sharesAt(position)) {
      List<ExtractPiece> pieces = share.job.pieces();
      for (; share.nextPiece < pieces.size(); share.nextPiece++) {
        ExtractPiece piece = pieces.get(share.nextPiece);
        if (piece.from > position) {
          break;
        } else if (piece.to > position) {
          SpooledBytes bytes = requireNonNull(stops.getFirst().segment.results.get(share.job));
          piece.read(bytes, shard, share.slots, fuel, writer::add);
          piece.undefined.stream()
              .filter(results -> share.slots.get(results.slot()))
              .forEach(extracts::countUndefined);
        }
      }
    }
  }

  /** The first entry after one that has been sent, at which there may be something to do. */
  long nextAfter(long position) {
    if (!heavyAt(position).isEmpty()) {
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

  private static @Nullable ExtractPiece pieceAt(Share share, long position) {
    List<ExtractPiece> pieces = share.job.pieces();
    int at = Math.max(0, share.nextPiece - 1);
    while (at < pieces.size() && pieces.get(at).to <= position) {
      at++;
    }
    return at < pieces.size() && pieces.get(at).from <= position ? pieces.get(at) : null;
  }

  /** Passes over entries that have nothing for it, or else plans one segment. */
  private void planNext(long end, Fuel fuel) {
    Prefix current = prefixBefore(planned + 1);
    long limit = current.count < wants.size() ? Math.min(end, wants.get(current.count).from) : end;
    if (current.search == null) {
      List<Guard> guards = current.slots.stream().mapToObj(extracts::guardAt).toList();
      current.search = works.filters().search(guards);
      fuel.spend(current.count);
    }
    long skipped = current.search.skip(planned, limit, fuel);
    if (skipped > planned) {
      planned = skipped;
      return;
    }
    ExtractSpool.Segment segment =
        spool.segmentAt(planned, Math.min(limit, planned + entriesASegment));
    var shares = new ArrayList<Share>();
    BitSet missing = shareOut(segment, shares);
    if (!missing.isEmpty()) {
      shares.add(new Share(spool.evaluate(segment, missing), missing));
    }
    segment.pins++;
    stops.add(new Stop(segment, planned, shares));
    planned = segment.to;
    fuel.spend(Fuel.A_READ);
  }

  /** Adds what the segment's jobs have for this pass to the shares, and returns the other slots. */
  private BitSet shareOut(ExtractSpool.Segment segment, List<Share> shares) {
    Prefix needed = prefixBefore(segment.to);
    var missing = (BitSet) needed.slots.clone();
    for (ExtractJob job : segment.jobs) {
      var taken = (BitSet) missing.clone();
      taken.and(job.extracts.slots());
      // A job knows nothing of later readers, and a slot may have had another extract then.
      if (needed.generation > job.extracts.generation()) {
        wants.stream()
            .filter(want -> want.read.generation > job.extracts.generation())
            .forEach(want -> taken.clear(want.read.extract.slot()));
      }
      if (!taken.isEmpty()) {
        shares.add(new Share(job, taken));
        missing.andNot(taken);
      }
    }
    return missing;
  }

  private Prefix prefixBefore(long position) {
    int count = prefix.count;
    while (count > 0 && wants.get(count - 1).from >= position) {
      count--;
    }
    while (count < wants.size() && wants.get(count).from < position) {
      count++;
    }
    prefix = count == prefix.count ? prefix : new Prefix(wants.subList(0, count));
    return prefix;
  }

  /** The segments that follow are sized by what this one turned out to hold. */
  private void leave(Stop stop) {
    stop.segment.pins--;
    for (Share share : stop.shares) {
      if (share.job.isFinished()) {
        long entries = share.job.to - share.job.from;
        long fitting =
            Math.min(
                entries * FACTS_A_SEGMENT / Math.max(1, share.job.facts()),
                entries * BYTES_A_SEGMENT / Math.max(1, share.job.outputBytes()));
        entriesASegment = Math.clamp(fitting, 1, Math.min(MAX_ENTRIES, 2 * entriesASegment));
      }
    }
  }
}
