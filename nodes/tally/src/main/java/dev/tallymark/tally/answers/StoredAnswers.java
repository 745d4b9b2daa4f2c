package dev.tallymark.tally.answers;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The answers of one log that are on the disk, by position. Expiry leaves holes among those.
 *
 * <p>Answers that are written together share a block, whose key is the last position that it ever
 * had. So the first key from a position on is that of its block. Up to formats 9 each answer had a
 * key of its own, and that is read as a block of one.
 */
final class StoredAnswers {
  /** Some 70 alerts. To read or change one answer, all of its block is read. */
  private static final int BLOCK_BYTES = 4 << 10;

  private static final int USUAL_ANSWER_BYTES = 64;

  /** Begins a block. A single answer begins with its output's number, which is less. */
  private static final long BLOCK = 1L << 32;

  private final Disk disk;
  private final byte[] prefix;

  StoredAnswers(Disk disk, byte[] prefix) {
    this.disk = disk;
    this.prefix = prefix;
  }

  /** They follow all that it has. */
  void append(List<Entry> entries, Batch batch) {
    var block = new BlockWriter();
    for (int i = 0; i < entries.size(); i++) {
      block.add(entries.get(i));
      if (block.out.size() >= BLOCK_BYTES || i == entries.size() - 1) {
        batch.put(keyAt(entries.get(i).position()), block.out.take());
      }
    }
  }

  /** Its position must have an answer. One batch may change a block only once. */
  void replace(Entry entry, Batch batch) {
    Disk.Item item = blockOf(entry.position()).orElseThrow();
    var block = new BlockWriter();
    entriesOf(item).forEach(one -> block.add(one.position() == entry.position() ? entry : one));
    batch.put(item.key(), block.out.take());
  }

  /** They are in the order of their positions. */
  void erase(List<Entry> entries, Batch batch) {
    Set<Long> gone = entries.stream().map(Entry::position).collect(Collectors.toSet());
    long done = -1;
    for (Entry entry : entries) {
      if (entry.position() > done) {
        Disk.Item item = blockOf(entry.position()).orElseThrow();
        done = lastOf(item);
        var block = new BlockWriter();
        entriesOf(item).stream().filter(one -> !gone.contains(one.position())).forEach(block::add);
        if (block.out.size() == 0) {
          batch.delete(item.key());
        } else {
          batch.put(item.key(), block.out.take());
        }
      }
    }
  }

  Optional<Entry> at(long position) {
    var found = new ArrayList<Entry>(1);
    blockOf(position).ifPresent(item -> decode(item, position, position + 1, 1, found));
    return found.stream().findFirst();
  }

  /** The first few from one position up to another. Empty only if there are none. */
  List<Entry> read(long from, long to, int max, int maxBytes) {
    var entries = new ArrayList<Entry>();
    long bytes = 0;
    for (long next = from; next < to && entries.size() < max && bytes < maxBytes; ) {
      int wanted = (int) Math.min(max - entries.size(), to - next);
      int budget = (int) Math.min(maxBytes - bytes, (long) wanted * USUAL_ANSWER_BYTES);
      List<Disk.Item> items = disk.scan(keyAt(next), Space.after(prefix), wanted, budget);
      for (Disk.Item item : items) {
        decode(item, next, to, max, entries);
        bytes += entries.isEmpty() ? 0 : item.value().length;
      }
      next = items.isEmpty() ? to : lastOf(items.getLast()) + 1;
    }
    return entries;
  }

  /**
   * Writes the next blocks as they are, for a copy.
   *
   * @return the position after them
   */
  long lend(long from, long to, int maxBytes, Out out) {
    List<Disk.Item> blocks =
        disk.scan(keyAt(from), Space.after(prefix), Integer.MAX_VALUE, maxBytes);
    out.natural(from)
        .natural(to)
        .list(blocks, (block, o) -> o.natural(lastOf(block)).bytes(block.value()));
    return blocks.isEmpty() ? to : lastOf(blocks.getLast()) + 1;
  }

  static List<Entry> readLent(In in) {
    long from = in.natural();
    long to = in.natural();
    var entries = new ArrayList<Entry>();
    for (int left = in.index(); left > 0; left--) {
      decode(in.natural(), in.bytes(), from, to, Integer.MAX_VALUE, entries);
    }
    return entries;
  }

  private Optional<Disk.Item> blockOf(long position) {
    return disk.scan(keyAt(position), Space.after(prefix), 1, 1).stream().findFirst();
  }

  private List<Entry> entriesOf(Disk.Item block) {
    var entries = new ArrayList<Entry>();
    decode(block, 0, Long.MAX_VALUE, Integer.MAX_VALUE, entries);
    return entries;
  }

  /** Adds those between the positions to a list, until that is so long. */
  private void decode(Disk.Item block, long from, long to, int max, List<Entry> entries) {
    decode(lastOf(block), block.value(), from, to, max, entries);
  }

  private static void decode(
      long last, byte[] block, long from, long to, int max, List<Entry> entries) {
    var in = new In(block);
    if (in.natural() != BLOCK) {
      if (last < to && entries.size() < max) {
        entries.add(Entry.read(last, block));
      }
      return;
    }
    for (long position = 0; in.hasMore() && entries.size() < max; ) {
      position += in.natural();
      if (position >= to) {
        return;
      } else if (position >= from) {
        entries.add(Entry.read(position, in.bytes()));
      } else {
        var _ = in.skip(in.natural());
      }
    }
  }

  private long lastOf(Disk.Item block) {
    return ByteBuffer.wrap(block.key()).getLong(prefix.length);
  }

  private byte[] keyAt(long position) {
    return new Out().raw(prefix).fixed(position).toBytes();
  }

  /** Each answer has the step from the last one's position, and its length. */
  private static final class BlockWriter {
    final Out out = new Out();
    private long last;

    void add(Entry entry) {
      if (out.size() == 0) {
        out.natural(BLOCK);
        last = 0;
      }
      out.natural(entry.position() - last).bytes(entry.toBytes());
      last = entry.position();
    }
  }
}
