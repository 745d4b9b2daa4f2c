package dev.tallymark.tally.answers;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The changes of states that a version gives for dates up to its difference, while they wait for
 * the log. They lie on disk by version, stamp and date. A tuple's stamps rise with its dates, so
 * its changes come out in order of date.
 */
final class BackdatedChanges {
  /** A few milliseconds. */
  private static final int ITEMS_A_STEP = 512;

  private static final int BYTES_A_STEP = 256 << 10;

  private final Disk disk;
  private final byte[] prefix;

  /** It is asked for at each close, and a read would pass over all that have been deleted. */
  private Optional<Disk.Item> first;

  BackdatedChanges(Disk disk, byte[] prefix) {
    this.disk = disk;
    this.prefix = prefix;
    first = scan(prefix, 1).stream().findFirst();
  }

  void add(Entry change, long date) {
    byte[] key =
        new Out()
            .raw(prefix)
            .fixed(change.version())
            .fixed(change.tuple().stamp() ^ Long.MIN_VALUE)
            .fixed(date ^ Long.MIN_VALUE)
            .natural(change.output())
            .raw(change.tuple().values())
            .toBytes();
    var value = new Out();
    change.writeCopy(value);
    var item = new Disk.Item(key, value.toBytes());
    disk.write(new Batch().put(key, item.value()));
    if (first.filter(old -> Arrays.compareUnsigned(old.key(), key) < 0).isEmpty()) {
      first = Optional.of(item);
    }
  }

  Optional<Entry> first() {
    return first.map(ParkedAnswers::entryOf);
  }

  /** Hands on the first few, so far as they pass the test, and then forgets them. */
  void takeWhile(Predicate<Entry> isDue, Consumer<List<Entry>> taker) {
    List<Disk.Item> items = scan(first.orElseThrow().key(), ITEMS_A_STEP);
    List<Entry> due = items.stream().map(ParkedAnswers::entryOf).takeWhile(isDue).toList();
    taker.accept(due);
    var batch = new Batch();
    items.subList(0, due.size()).forEach(item -> batch.delete(item.key()));
    disk.write(batch);
    first = scan(items.get(Math.max(0, due.size() - 1)).key(), 1).stream().findFirst();
  }

  /** For a copy of the log: the next, after a key that an earlier call gave, or a lesser one. */
  List<Disk.Item> itemsAfter(byte[] key) {
    byte[] next = new Out().raw(key).octet(0).toBytes();
    return first
        .map(item -> Arrays.compareUnsigned(next, item.key()) < 0 ? item.key() : next)
        .map(from -> scan(from, ITEMS_A_STEP))
        .orElse(List.of());
  }

  private List<Disk.Item> scan(byte[] from, int max) {
    return disk.scan(from, Space.after(prefix), max, BYTES_A_STEP);
  }
}
