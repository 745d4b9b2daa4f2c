package dev.tallymark.tally.answers;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Answers of one program that must wait, by version. They are kept on disk, apart from the log,
 * since a version may be weeks away and no twin sends them again. Until it begins it can be
 * overridden, and then no subscriber has had them.
 */
final class ParkedAnswers {
  private static final int ITEMS_A_READ = 512;
  private static final int BYTES_A_READ = 256 << 10;

  private final Disk disk;
  private final byte[] prefix;
  private final SortedSet<Integer> versions = new TreeSet<>();

  /** By version, a key before which none waits. A read would pass over all that were deleted. */
  private final Map<Integer, byte[]> takenUpTo = new HashMap<>();

  ParkedAnswers(Disk disk, byte[] prefix) {
    this.disk = disk;
    this.prefix = prefix;
    for (List<Disk.Item> next = scan(prefix, Space.after(prefix), 1); !next.isEmpty(); ) {
      int version = entryOf(next.getFirst()).version();
      versions.add(version);
      next = scan(keyOf(version + 1).toBytes(), Space.after(prefix), 1);
    }
  }

  /** Those of which it has answers, in order. */
  List<Integer> versions() {
    return versions.isEmpty() ? List.of() : List.copyOf(versions);
  }

  /** Of two derivations of a row it keeps the earlier, which no later end can take from it. */
  void add(AnswerLog.Entry answer) {
    versions.add(answer.version());
    if (!has(answer)) {
      var value = new Out();
      answer.writeCopy(value);
      byte[] key = keyOf(answer);
      disk.write(new Batch().put(key, value.toBytes()));
      takenUpTo.computeIfPresent(
          answer.version(), (_, old) -> Arrays.compareUnsigned(key, old) < 0 ? key : old);
    }
  }

  /** Whether it has that row, with this stamp or an earlier one. */
  boolean has(AnswerLog.Entry answer) {
    return disk.get(keyOf(answer)) instanceof byte[] kept
        && AnswerLog.Entry.readCopy(new In(kept)).tuple().stamp() <= answer.tuple().stamp();
  }

  /** Hands on the answers of a version, some at a time. */
  void read(int version, Consumer<List<AnswerLog.Entry>> reader) {
    byte[] end = keyOf(version + 1).toBytes();
    List<Disk.Item> items = scan(keyOf(version).toBytes(), end, ITEMS_A_READ);
    while (!items.isEmpty()) {
      reader.accept(items.stream().map(ParkedAnswers::entryOf).toList());
      items = scan(after(items.getLast().key()), end, ITEMS_A_READ);
    }
  }

  /** Hands on the first few of a version, and forgets them. Says whether they were its last. */
  boolean takeSome(int version, Consumer<List<AnswerLog.Entry>> taker) {
    byte[] end = keyOf(version + 1).toBytes();
    byte[] start = takenUpTo.getOrDefault(version, keyOf(version).toBytes());
    List<Disk.Item> items = scan(start, end, ITEMS_A_READ);
    taker.accept(items.stream().map(ParkedAnswers::entryOf).toList());
    if (items.isEmpty() || scan(after(items.getLast().key()), end, 1).isEmpty()) {
      remove(version);
      return true;
    }
    var batch = new Batch();
    items.forEach(item -> batch.delete(item.key()));
    disk.write(batch);
    takenUpTo.put(version, items.getLast().key());
    return false;
  }

  /** The next of any version, after a key that an earlier call gave, or after an empty one. */
  List<Disk.Item> itemsAfter(byte[] key) {
    return versions.isEmpty() || Arrays.compareUnsigned(key, Space.after(prefix)) >= 0
        ? List.of()
        : scan(
            Arrays.compareUnsigned(key, prefix) < 0 ? prefix : after(key),
            Space.after(prefix),
            ITEMS_A_READ);
  }

  void remove(int version) {
    versions.remove(version);
    takenUpTo.remove(version);
    disk.write(new Batch().deletePrefix(keyOf(version).toBytes()));
  }

  static AnswerLog.Entry entryOf(Disk.Item item) {
    return AnswerLog.Entry.readCopy(new In(item.value()));
  }

  private List<Disk.Item> scan(byte[] from, byte[] to, int max) {
    return disk.scan(from, to, max, BYTES_A_READ);
  }

  private byte[] keyOf(AnswerLog.Entry answer) {
    return keyOf(answer.version()).natural(answer.output()).raw(answer.tuple().values()).toBytes();
  }

  private Out keyOf(int version) {
    return new Out().raw(prefix).fixed(version);
  }

  private static byte[] after(byte[] key) {
    return new Out().raw(key).octet(0).toBytes();
  }
}
