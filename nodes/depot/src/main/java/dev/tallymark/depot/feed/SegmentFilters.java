package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.SegmentKeys;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a reader that wants only certain symbols, such as one parcel, pass over the parts of the log
 * that lack them. A segment is a run of committed entries, and its filter has the values of their
 * public symbol columns.
 *
 * <p>Filters are built where such a reader has found none, once the lane is idle. So neither taking
 * facts nor a backfill waits for them, and one that is lost is built again. Lanes may store
 * segments that overlap, and each is true by itself.
 */
final class SegmentFilters {
  private static final int MAX_FACTS = 16_384;
  private static final int MAX_ENTRIES = 4_096;

  /** Fewer are quicker to read than to look up. */
  private static final int MIN_ENTRIES = 64;

  private static final long IDLE_MILLIS = 200;
  private static final long BURST_GAP_MILLIS = 8_000;

  /** A millisecond of building, and then a rest, since the machine may have other depots. */
  private static final long WORK_A_TURN = 10_000;

  private static final long REST_MILLIS = 4;
  private static final long WORK_A_FACT = 3;

  /** After a pass for a whole stream, its next readers probably find their rows at the twins. */
  private static final long NEEDLESS_MILLIS = 3_600_000;

  /** It stops building after so many filters in a row that would have spared the reader nothing. */
  private static final int MOST_USELESS_FILTERS = 4;

  /** The entries from {@code from} up to, but not including, {@code to}. */
  private record Segment(long from, long to, BloomFilter filter) {}

  private final Disk disk;
  private final Clock clock;
  private final Alarm building;
  private final CommittedLog log;

  /** For each stream, the columns that filters have, in ascending order. */
  private final int[][] columns;

  // The entries that readers have lacked filters for.
  private long requestedFrom;
  private long requestedTo;
  private List<Guard.Alternative> requestedFor = List.of();
  private int uselessFilters;

  /** By stream. */
  private final Map<Integer, Long> needlessUntil = new HashMap<>();

  private long busyUntil = Long.MIN_VALUE;
  private @Nullable Builder builder;

  SegmentFilters(Host host, CommittedLog log, Schema schema) {
    disk = host.disk();
    clock = host.clock();
    building = new Alarm(clock, this::buildSome);
    this.log = log;
    columns =
        schema.streams().stream()
            .map(stream -> publicSymbols(stream, schema))
            .toArray(int[][]::new);
  }

  /** For a reader that wants the facts which pass any of these guards. */
  Search search(Collection<Guard> guards) {
    return new Search(guards.stream().flatMap(guard -> guard.alternatives().stream()).toList());
  }

  /** The lane has other work, so no filter is built for a while. */
  void putOff() {
    busyUntil = Math.max(busyUntil, clock.steadyMillis() + IDLE_MILLIS);
  }

  /** The next program of a burst may have the twins keep all rows, and need no filters. */
  void putOffForDeploys() {
    busyUntil = clock.steadyMillis() + BURST_GAP_MILLIS;
  }

  void stop() {
    building.stop();
  }

  /** One reader's way through the log. */
  final class Search {
    private final List<Guard.Alternative> wanted;

    /** The entries before this one are read without asking a filter. */
    private long readUntil;

    private Search(List<Guard.Alternative> wanted) {
      this.wanted = wanted;
      readUntil = wanted.stream().allMatch(SegmentFilters.this::isFiltered) ? 0 : Long.MAX_VALUE;
      for (Guard.Alternative one : wanted) {
        if (one.conditions().isEmpty()) {
          needlessUntil.put(one.stream(), clock.steadyMillis() + NEEDLESS_MILLIS);
        }
      }
    }

    /**
     * Returns a position up to {@code end}, such that no entry between the given one and it has a
     * wanted fact. It may get further if it is asked again with more fuel.
     */
    long skip(long position, long end, Fuel fuel) {
      if (wanted.isEmpty()) {
        return Math.max(position, end);
      }
      long at = position;
      while (at >= readUntil && end - at >= MIN_ENTRIES && fuel.isLeft()) {
        Segment segment = firstEndingAfter(at, fuel);
        if (segment == null || segment.from > at) {
          readUntil = segment == null ? end : Math.min(end, segment.from);
          request(at, readUntil, wanted);
        } else if (wanted.stream().noneMatch(one -> mayPass(one, segment.filter))) {
          at = Math.min(segment.to, end);
        } else {
          readUntil = segment.to;
        }
      }
      return at;
    }
  }

  private boolean isFiltered(Guard.Alternative alternative) {
    return alternative.conditions().stream().anyMatch(one -> has(alternative.stream(), one));
  }

  private boolean mayPass(Guard.Alternative alternative, BloomFilter filter) {
    int stream = alternative.stream();
    return alternative.conditions().stream()
        .filter(among -> has(stream, among))
        .allMatch(
            among ->
                Arrays.stream(among.hashes())
                    .anyMatch(hash -> filter.mayContain(key(stream, among.column(), hash))));
  }

  private boolean has(int stream, Guard.Among among) {
    return Arrays.binarySearch(columns[stream], among.column()) >= 0;
  }

  private @Nullable Segment firstEndingAfter(long position, Fuel fuel) {
    fuel.spend(Fuel.A_READ);
    List<Disk.Item> next =
        disk.scan(SegmentKeys.endingAt(position + 1), SegmentKeys.afterAll(), 1, 1);
    if (next.isEmpty()) {
      return null;
    }
    var in = new In(next.getFirst().value());
    return new Segment(in.natural(), in.natural(), new BloomFilter(in.bytes()));
  }

  private void request(long from, long to, List<Guard.Alternative> wanted) {
    requestedFor = wanted;
    uselessFilters = 0;
    requestedFrom = requestedFrom < requestedTo ? Math.min(requestedFrom, from) : from;
    requestedTo = Math.max(requestedTo, to);
    building.within(IDLE_MILLIS);
  }

  private void buildSome() {
    if (clock.steadyMillis() < busyUntil) {
      building.by(busyUntil);
      return;
    }
    long now = clock.steadyMillis();
    if (requestedFor.stream()
        .anyMatch(one -> now < needlessUntil.getOrDefault(one.stream(), now))) {
      requestedTo = 0;
    }
    requestedFrom = Math.max(requestedFrom, log.start());
    if (builder != null && builder.from < log.start()) {
      builder = null;
    }
    var fuel = new Fuel(WORK_A_TURN, clock);
    while (fuel.isLeft() && (builder != null || requestedFrom < requestedTo)) {
      if (builder == null) {
        beginSegment(fuel);
      } else if (builder.proceed(fuel)) {
        BloomFilter built = builder.store();
        builder = null;
        boolean isUseless = requestedFor.stream().anyMatch(one -> mayPass(one, built));
        uselessFilters = isUseless ? uselessFilters + 1 : 0;
        requestedTo = uselessFilters < MOST_USELESS_FILTERS ? requestedTo : 0;
      }
    }
    if (builder != null || requestedFrom < requestedTo) {
      building.within(REST_MILLIS);
    }
  }

  /** Passes a segment that is stored, or else begins to build one. */
  private void beginSegment(Fuel fuel) {
    Segment next = firstEndingAfter(requestedFrom, fuel);
    if (next != null && next.from <= requestedFrom) {
      requestedFrom = next.to;
    } else {
      long gapEnd = next == null ? requestedTo : Math.min(requestedTo, next.from);
      builder = new Builder(requestedFrom, Math.min(gapEnd, requestedFrom + MAX_ENTRIES));
    }
  }

  private final class Builder {
    final long from;
    private final long limit;
    private final LongSet keys = new LongOpenHashSet();
    private final LocatedFact fact = new LocatedFact();
    private long position;
    private int row;
    private int facts;

    Builder(long from, long limit) {
      this.from = from;
      this.limit = limit;
      position = from;
    }

    /** Reads some more, and says whether the segment is complete. */
    boolean proceed(Fuel fuel) {
      do {
        fuel.spend(Fuel.A_READ);
        if (log.read(position) instanceof Entry.Facts(int stream, List<byte[]> rows)
            && !addRows(stream, FactBatch.of(rows), fuel)) {
          return false;
        }
        row = 0;
        if (++position == limit || facts >= MAX_FACTS) {
          return true;
        }
      } while (fuel.isLeft());
      return false;
    }

    BloomFilter store() {
      BloomFilter filter = BloomFilter.of(keys);
      var value = new Out().natural(from).natural(position).bytes(filter.bits());
      disk.write(new Batch().put(SegmentKeys.endingAt(position), value.toBytes()));
      return filter;
    }

    private boolean addRows(int stream, FactBatch rows, Fuel fuel) {
      for (int first = row; row < rows.size() && (row == first || fuel.isLeft()); row++) {
        fact.open(rows, row);
        for (int column : columns[stream]) {
          keys.add(key(stream, column, fact.hash(column)));
        }
        facts++;
        fuel.spend(WORK_A_FACT);
      }
      return row == rows.size();
    }
  }

  private static long key(int stream, int column, long valueHash) {
    return valueHash + ((long) stream << Integer.SIZE | column);
  }

  /** What is skipped shows in the timing of seals, so it must not depend on a private value. */
  private static int[] publicSymbols(Relation stream, Schema schema) {
    // Nor can it depend on an added column, since a filter may be older than that.
    List<Column> all = stream.columns().subList(0, schema.layout(stream).original());
    return IntStream.range(0, all.size())
        .filter(at -> all.get(at).type() == Type.SYMBOL)
        .filter(at -> all.get(at).isOrdinary())
        .toArray();
  }
}
