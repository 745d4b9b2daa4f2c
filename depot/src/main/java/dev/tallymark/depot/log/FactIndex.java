package dev.tallymark.depot.log;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.Entry;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Which facts the log holds, and how many lie between two times.
 *
 * <p>Only the log has the rows. Here a fact is a key of its stream, its clock and 80 bits of a
 * salted hash, so new keys fall close together. Beside them is a count for each second, so that a
 * close reads few keys however much it covers. Once closed, the keys are packed into {@link Pages}.
 */
public final class FactIndex {
  private static final int HASH_BYTES = Long.BYTES + Short.BYTES;
  private static final int PREFIX_BYTES = 2 + Short.BYTES + Long.BYTES;
  private static final int SCAN_ITEMS = 4096;
  private static final long SECOND = 1000;
  private static final byte[] NOTHING = {};
  private static final int STREAM_BYTES = PREFIX_BYTES - Long.BYTES;

  /** The second byte of a key. The order is part of the disk format. */
  private enum Kind {
    FACT,
    /** A fact that is in the companion, under the stream and the clock that it came with. */
    KEPT_LATE,
    /** How many facts have a clock that rounds up to this second. */
    SECOND,
    PAGE,
    /** How far a stream's facts are in pages. */
    PACKED
  }

  private final Disk disk;
  private final Streams streams;
  private final LongSupplier salt;
  private final Hasher hasher = new Hasher();
  private final long[] totals;

  /** No fact of the stream has a later clock. Facts mostly come in order, so this saves reads. */
  private final long[] newest;

  private final OpenSeconds[] open;
  private final Pages[] pages;
  private final LongFunction<List<byte[]>> rowsAt;
  private LatestFacts latest;

  FactIndex(Disk disk, Streams streams, LongSupplier salt, LongFunction<List<byte[]>> rowsAt) {
    this.rowsAt = rowsAt;
    pages = new Pages[streams.count()];
    Arrays.setAll(
        pages,
        s -> new Pages(disk, prefix(Kind.FACT, s), prefix(Kind.PAGE, s), prefix(Kind.PACKED, s)));
    this.disk = disk;
    this.streams = streams;
    this.salt = salt;
    totals = new long[streams.count()];
    newest = new long[streams.count()];
    Arrays.fill(newest, Time.NEVER);
    latest = new LatestFacts(newest);
    open = new OpenSeconds[streams.count()];
    Arrays.setAll(open, _ -> new OpenSeconds(Long.MIN_VALUE));
  }

  public boolean holds(int stream, long clock, byte[] row) {
    return clock <= newest[stream] && held(stream, List.of(row)).get(0);
  }

  /** Which of the rows the log holds. It reads no page and no entry twice. */
  public BitSet held(int stream, List<byte[]> rows) {
    var held = new BitSet();
    var packed = new TreeMap<byte[], List<Integer>>(Arrays::compareUnsigned);
    for (int line = 0; line < rows.size(); line++) {
      long clock = streams.clock(stream, rows.get(line));
      if (clock <= newest[stream]) {
        byte[] key = key(Kind.FACT, stream, clock, rows.get(line));
        if (pages[stream].covers(key)) {
          packed.computeIfAbsent(key, _ -> new ArrayList<>()).add(line);
        } else if (latest.mayHold(stream, clock, hashIn(key)) && disk.get(key) != null) {
          held.set(line);
        }
      }
    }
    var byEntry = new TreeMap<Long, List<Integer>>();
    pages[stream].find(
        packed.navigableKeySet(),
        (key, at) ->
            byEntry
                .computeIfAbsent(at, _ -> new ArrayList<>())
                .addAll(requireNonNull(packed.get(key))));
    byEntry.forEach(
        (position, lines) -> {
          var there = new HashSet<ByteBuffer>();
          rowsAt.apply(position).forEach(row -> there.add(ByteBuffer.wrap(row)));
          lines.stream()
              .filter(line -> there.contains(ByteBuffer.wrap(rows.get(line))))
              .forEach(held::set);
        });
    return held;
  }

  /** Packs a few keys of facts under committed closes, and says whether there may be more. */
  boolean pack(List<Mark> marks) {
    for (int stream = 0; stream < pages.length; stream++) {
      Mark mark = marks.get(stream);
      if (pages[stream].pack(
          Space.after(prefix(Kind.FACT, stream, mark.through(), 0).array()), mark.count())) {
        return true;
      }
    }
    return false;
  }

  /** The facts are now to be found at this position. They are not packed yet. */
  void move(Entry.Facts facts, long position, Batch batch) {
    for (byte[] row : facts.rows()) {
      long clock = streams.clock(facts.stream(), row);
      batch.put(key(Kind.FACT, facts.stream(), clock, row), new Out().natural(position).toBytes());
    }
  }

  public boolean keptLate(int stream, long clock, byte[] row) {
    return disk.get(key(Kind.KEPT_LATE, stream, clock, row)) != null;
  }

  /** The mark for closing a stream through a time later than its last close. */
  public Mark advance(int stream, Mark last, long through) {
    if (through >= newest[stream] || last.count() == totals[stream]) {
      return new Mark(through, totals[stream]);
    }
    long after = last.through();
    long first = Math.ceilDiv(after, SECOND);
    long end = Math.floorDiv(through, SECOND);
    long more =
        first >= end
            ? facts(stream, after, through)
            : facts(stream, after, first * SECOND)
                + seconds(stream, first, end)
                + facts(stream, end * SECOND, through);
    return new Mark(through, last.count() + more);
  }

  void add(long position, List<Entry> entries, Batch batch) {
    change(position, entries, 1, batch);
    for (int i = 0; i < entries.size(); i++) {
      if (entries.get(i) instanceof Entry.Carried(Entry.Facts(int stream, List<byte[]> rows))) {
        // A copy that began after their first entry has counted them, but does not know them.
        List<byte[]> unknown =
            rows.stream().filter(row -> !holds(stream, streams.clock(stream, row), row)).toList();
        change(position + i, List.of(new Entry.Facts(stream, unknown)), 1, batch);
        totals[stream] -= unknown.size();
      }
    }
    if (!entries.isEmpty() && entries.getLast() instanceof Entry.Close(List<Mark> marks)) {
      for (int stream = 0; stream < open.length; stream++) {
        open[stream].forgetThrough(Math.floorDiv(marks.get(stream).through(), SECOND));
      }
    }
  }

  void remove(Entry entry, Batch batch) {
    change(0, List.of(entry), -1, batch);
  }

  /** Drops what it knows of the facts up to a time for each stream. They are closed. */
  void forget(List<Long> through, Batch batch) {
    for (int stream = 0; stream < totals.length; stream++) {
      long time = through.get(stream);
      if (totals[stream] > 0 && time != Time.NEVER) {
        forget(Kind.FACT, stream, time, batch);
        forget(Kind.PAGE, stream, time, batch);
        forget(Kind.SECOND, stream, Math.floorDiv(time, SECOND), batch);
      }
      if (!Streams.isCompanion(stream) && totals[Streams.companionOf(stream)] > 0) {
        forget(Kind.KEPT_LATE, stream, time, batch);
      }
    }
  }

  /** Knows no fact, but that there were so many. */
  void restart(List<Long> facts, Batch batch) {
    batch.deletePrefix(Space.FACTS.key().toBytes());
    Arrays.setAll(totals, facts::get);
    Arrays.stream(pages).forEach(Pages::clear);
    Arrays.fill(newest, Time.NEVER);
    Arrays.setAll(open, _ -> new OpenSeconds(Long.MIN_VALUE));
    latest = new LatestFacts(newest);
  }

  private static void forget(Kind kind, int stream, long through, Batch batch) {
    batch.deleteRange(
        prefix(kind, stream, Long.MIN_VALUE, 0).array(),
        Space.after(prefix(kind, stream, through, 0).array()));
  }

  void write(Out out) {
    for (int stream = 0; stream < totals.length; stream++) {
      out.natural(totals[stream]).signed(newest[stream]);
    }
  }

  void read(In in) {
    for (int stream = 0; stream < totals.length; stream++) {
      totals[stream] = in.natural();
      newest[stream] = in.signed();
      open[stream].forgetThrough(Math.ceilDiv(newest[stream], SECOND));
    }
    latest = new LatestFacts(newest);
  }

  private void change(long position, List<Entry> entries, int sign, Batch batch) {
    var seconds = new TreeMap<Integer, Map<Long, Long>>();
    for (int i = 0; i < entries.size(); i++) {
      if (entries.get(i) instanceof Entry.Facts(int stream, List<byte[]> rows)) {
        byte[] place = new Out().natural(position + i).toBytes();
        totals[stream] += (long) sign * rows.size();
        Map<Long, Long> changes = seconds.computeIfAbsent(stream, _ -> new LinkedHashMap<>());
        for (byte[] row : rows) {
          long clock = streams.clock(stream, row);
          newest[stream] = Math.max(newest[stream], clock);
          changes.merge(Math.ceilDiv(clock, SECOND), (long) sign, Long::sum);
          byte[] key = key(Kind.FACT, stream, clock, row);
          edit(batch, sign, key, place);
          latest.add(hashIn(key));
          if (Streams.isCompanion(stream)) {
            byte[] late = streams.unstamped(stream, row);
            int origin = stream - 1;
            edit(
                batch,
                sign,
                key(Kind.KEPT_LATE, origin, streams.clock(origin, late), late),
                NOTHING);
          }
        }
      }
    }
    seconds.forEach(
        (stream, changes) -> changes.forEach((second, by) -> recount(stream, second, by, batch)));
  }

  private void recount(int stream, long second, long change, Batch batch) {
    byte[] key = prefix(Kind.SECOND, stream, second, 0).array();
    long count;
    if (open[stream].knowsAllAfter(second - 1)) {
      count = open[stream].add(second, change);
    } else {
      byte[] before = disk.get(key);
      count = change + (before == null ? 0 : new In(before).natural());
    }
    batch.put(key, new Out().natural(count).toBytes());
  }

  private static void edit(Batch batch, int sign, byte[] key, byte[] value) {
    if (sign > 0) {
      batch.put(key, value);
    } else {
      batch.delete(key);
    }
  }

  private long facts(int stream, long after, long through) {
    long before = Math.floorDiv(after, SECOND);
    boolean none =
        open[stream].knowsAllAfter(before)
            && open[stream].between(before, Math.ceilDiv(through, SECOND)) == 0;
    return none ? 0 : sum(Kind.FACT, stream, after, through, _ -> 1);
  }

  private long seconds(int stream, long after, long through) {
    return open[stream].knowsAllAfter(after)
        ? open[stream].between(after, through)
        : sum(Kind.SECOND, stream, after, through, count -> new In(count).natural());
  }

  private long sum(Kind kind, int stream, long after, long through, ToLongFunction<byte[]> term) {
    if (after == through) {
      return 0;
    }
    byte[] from = Space.after(prefix(kind, stream, after, 0).array());
    byte[] to = Space.after(prefix(kind, stream, through, 0).array());
    long sum = 0;
    while (true) {
      List<Disk.Item> items = disk.scan(from, to, SCAN_ITEMS, Integer.MAX_VALUE);
      for (Disk.Item item : items) {
        sum += term.applyAsLong(item.value());
      }
      if (items.size() < SCAN_ITEMS) {
        return sum;
      }
      from = Space.after(items.getLast().key());
    }
  }

  private byte[] key(Kind kind, int stream, long clock, byte[] row) {
    Hasher.Hash hash = hasher.hash(salt.getAsLong(), row);
    return prefix(kind, stream, clock, HASH_BYTES)
        .putLong(hash.first())
        .putShort((short) hash.second())
        .array();
  }

  private static long hashIn(byte[] key) {
    return ByteBuffer.wrap(key).getLong(PREFIX_BYTES);
  }

  private static byte[] prefix(Kind kind, int stream) {
    return Arrays.copyOf(prefix(kind, stream, 0, 0).array(), STREAM_BYTES);
  }

  private static ByteBuffer prefix(Kind kind, int stream, long time, int more) {
    return ByteBuffer.allocate(PREFIX_BYTES + more)
        .put((byte) Space.FACTS.ordinal())
        .put((byte) kind.ordinal())
        .putShort((short) stream)
        .putLong(time ^ Long.MIN_VALUE); // so that times before 1970 sort first
  }
}
