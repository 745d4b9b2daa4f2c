package dev.tallymark.depot.log;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Finds the {@link Entry.Receipt} of a call that comes again under its key, whole or in part. A
 * receipt says only what its caller has been told before, so a retry learns nothing new from it.
 *
 * <p>Whoever knows another's key could ask it for any line. So each call that no receipt of its key
 * covers is a miss, and after {@link ScannerGuesses#MAX_MISSES} of them the key is no longer good.
 *
 * <p>Receipts are listed by the periods of their lines' clocks, and so expire with their facts.
 */
public final class Receipts {
  /** What some lines of a call were told at its first try, by their numbers in this one. */
  public record Told(BitSet late, BitSet tooLate) {}

  private static final long PERIOD_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** A caller waits for one part of a call before it sends the next, so the latest few will do. */
  private static final int MAX_READ = 8;

  private static final int POSITIONS = 0;
  private static final int MISSES = 1;

  private final Disk disk;
  private final Log log;
  private final Hasher hasher = new Hasher();

  Receipts(Disk disk, Log log) {
    this.disk = disk;
    this.log = log;
  }

  /** Empty if the call has no key. {@code clocks} gives that of each line. */
  public Optional<Call> of(
      Depot.Origin origin, int stream, List<byte[]> rows, IntToLongFunction clocks) {
    return origin
        .key()
        .map(key -> new Out().text(origin.scanner().orElse("")).text(key).toBytes())
        .map(who -> new Call(stream, hasher.hash(log.name(), who).first(), rows, clocks));
  }

  /** One try of a call that has a key. */
  public final class Call {
    private final int stream;
    private final long name;
    private final List<byte[]> rows;
    private final IntToLongFunction clocks;

    private Call(int stream, long name, List<byte[]> rows, IntToLongFunction clocks) {
      this.stream = stream;
      this.name = name;
      this.rows = rows;
      this.clocks = clocks;
    }

    /** Empty unless one earlier try, which was acknowledged, had all of these lines. */
    public Optional<Told> recall(BitSet lines) {
      if (lines.isEmpty()) {
        return Optional.empty();
      }
      long period = periodOf(clocks.applyAsLong(lines.nextSetBit(0)));
      List<Entry.Receipt> earlier = latest(key(stream, period, name, POSITIONS).toBytes());
      byte[] missesKey = key(stream, period, name, MISSES).toBytes();
      long misses = disk.get(missesKey) instanceof byte[] value ? new In(value).natural() : 0;
      if (earlier.isEmpty() || misses >= ScannerGuesses.MAX_MISSES) {
        return Optional.empty();
      }
      List<Long> prints = fingerprints(lines.stream());
      for (Entry.Receipt receipt : earlier.reversed()) {
        var all = new HashSet<>(receipt.onTime());
        all.addAll(receipt.late());
        if (all.containsAll(prints)) {
          return Optional.of(
              new Told(among(lines, receipt.late()), among(lines, receipt.tooLate())));
        }
      }
      disk.write(new Batch().put(missesKey, new Out().natural(misses + 1).toBytes()));
      return Optional.empty();
    }

    /** To be appended just after the call's facts, and together with them. */
    public Entry.Receipt receipt(Depot.Acked reply, long salt) {
      var late = new BitSet();
      reply.late().forEach(late::set);
      return new Entry.Receipt(
          stream,
          name,
          lines().mapToLong(clocks).map(Receipts::periodOf).distinct().sorted().boxed().toList(),
          fingerprints(lines().filter(line -> !late.get(line))),
          fingerprints(late.stream()),
          fingerprints(reply.tooLate().stream().mapToInt(Integer::intValue)),
          salt);
    }

    private IntStream lines() {
      return IntStream.range(0, rows.size());
    }

    private BitSet among(BitSet lines, List<Long> prints) {
      var wanted = new HashSet<>(prints);
      var found = new BitSet();
      lines.stream().filter(line -> wanted.contains(fingerprint(line))).forEach(found::set);
      return found;
    }

    private List<Long> fingerprints(IntStream lines) {
      return lines.mapToObj(this::fingerprint).toList();
    }

    private long fingerprint(int line) {
      return hasher.hash(name, rows.get(line)).first();
    }
  }

  private List<Entry.Receipt> latest(byte[] prefix) {
    return disk.scan(prefix, Space.after(prefix), MAX_READ, Integer.MAX_VALUE).stream()
        .map(item -> new In(item.value()).natural())
        .filter(position -> position >= log.start())
        .map(position -> (Entry.Receipt) log.read(position))
        .toList();
  }

  void add(Entry.Receipt receipt, long position, Batch batch) {
    byte[] value = new Out().natural(position).toBytes();
    receipt.periods().forEach(period -> batch.put(key(receipt, period, position), value));
  }

  void remove(Entry.Receipt receipt, long position, Batch batch) {
    receipt.periods().forEach(period -> batch.delete(key(receipt, period, position)));
  }

  /** Drops the periods that have ended by a time for each stream. */
  void forget(List<Long> through, Batch batch) {
    for (int stream = 0; stream < through.size(); stream++) {
      if (through.get(stream) != Time.NEVER) {
        byte[] from = IndexKeys.RECEIPTS.key(stream).toBytes();
        byte[] end = prefix(stream, periodOf(through.get(stream))).toBytes();
        if (!disk.scan(from, end, 1, 1).isEmpty()) {
          batch.deleteRange(from, end);
        }
      }
    }
  }

  private static long periodOf(long clock) {
    return Math.floorDiv(clock, PERIOD_MILLIS);
  }

  /** The latest comes first. */
  private static byte[] key(Entry.Receipt receipt, long period, long position) {
    return key(receipt.stream(), period, receipt.name(), POSITIONS).fixed(~position).toBytes();
  }

  private static Out key(int stream, long period, long name, int kind) {
    return prefix(stream, period).fixed(name).octet(kind);
  }

  private static Out prefix(int stream, long period) {
    return IndexKeys.RECEIPTS.key(stream).fixed(period ^ Long.MIN_VALUE);
  }
}
