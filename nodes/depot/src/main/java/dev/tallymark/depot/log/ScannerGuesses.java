package dev.tallymark.depot.log;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Bounds what a scanner can learn of private values (I1). After a close, the reply to a line shows
 * whether the depot has that very fact. So the lines that it lacked are counted, for each scanner
 * and each value of the other columns. No other fact's lines, and no other scanner's, use that up.
 */
public final class ScannerGuesses {
  static final int MAX_MISSES = 64;

  /** Lines that are kept are stored whatever their reply, so they leave one to the others. */
  private static final int MAX_KEPT_MISSES = MAX_MISSES - 1;

  /** {@code name} is a hash of the scanner's name and the columns that are not private. */
  private record Target(int stream, long clock, long name) {
    byte[] key() {
      return prefix(stream, clock).fixed(name).toBytes();
    }
  }

  private final Disk disk;
  private final Streams streams;
  private final LongSupplier seed;

  ScannerGuesses(Disk disk, Streams streams, LongSupplier seed) {
    this.disk = disk;
    this.streams = streams;
    this.seed = seed;
  }

  /**
   * Counts some lines as guesses. Returns those past the limit, whose reply must be the same
   * whether the depot has them or not.
   *
   * @param held the lines that it took on time. One that was kept late may be an earlier guess.
   */
  public BitSet make(
      String scanner, int stream, List<byte[]> rows, BitSet lines, BitSet held, boolean keepLate) {
    var unanswered = new BitSet();
    if (lines.isEmpty() || !streams.hasPrivateColumn(stream)) {
      return unanswered;
    }
    var hasher = new Hasher();
    var byTarget = new LinkedHashMap<Target, Deque<Integer>>();
    for (int line : lines.stream().toArray()) {
      byte[] row = rows.get(line);
      byte[] fact = new Out().text(scanner).raw(streams.withoutPrivate(stream, row)).toBytes();
      long name = hasher.hash(seed.getAsLong(), fact).first();
      var target = new Target(stream, streams.clock(stream, row), name);
      byTarget.computeIfAbsent(target, _ -> new ArrayDeque<>(1)).add(line);
    }
    int most = keepLate ? MAX_KEPT_MISSES : MAX_MISSES;
    var changed = new LinkedHashMap<Target, Set<Long>>();
    byTarget.forEach(
        (target, waiting) -> {
          Set<Long> misses = missesAt(target.key());
          while (!waiting.isEmpty() && misses.size() < most) {
            int line = waiting.remove();
            if (!held.get(line)
                && misses.add(hasher.hash(seed.getAsLong(), rows.get(line)).first())) {
              changed.put(target, misses);
              if (keepLate && wouldLeaveNone(misses.size(), waiting.size())) {
                break;
              }
            }
          }
          waiting.forEach(unanswered::set);
        });
    if (!changed.isEmpty()) {
      var batch = new Batch();
      changed.forEach(
          (target, misses) ->
              batch.put(
                  target.key(), new Out().list(misses, (miss, out) -> out.fixed(miss)).toBytes()));
      disk.write(batch);
    }
    return unanswered;
  }

  /** A backlog is stored whatever its reply, so it leaves half of the guesses for retries. */
  private static boolean wouldLeaveNone(int misses, int waiting) {
    return misses >= MAX_MISSES / 2 && misses + waiting >= MAX_KEPT_MISSES;
  }

  void dropThrough(int stream, long time, Batch batch) {
    byte[] from = prefix(stream, Long.MIN_VALUE).toBytes();
    byte[] end = Space.after(prefix(stream, time).toBytes());
    if (streams.hasPrivateColumn(stream) && !disk.scan(from, end, 1, 1).isEmpty()) {
      batch.deleteRange(from, end);
    }
  }

  private Set<Long> missesAt(byte[] key) {
    return new LinkedHashSet<>(
        disk.get(key) instanceof byte[] value ? new In(value).list(In::fixed) : List.of());
  }

  private static Out prefix(int stream, long time) {
    return IndexKeys.GUESSES.key(stream).fixed(time ^ Long.MIN_VALUE);
  }
}
