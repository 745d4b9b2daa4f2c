package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.Spans;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.stream.Stream;

/**
 * The keys of one file. Its blocks divide the ids evenly, and their number is a power of two.
 *
 * <p>A batch of searches first works out where it will read, and then loads all those places in a
 * loop that does nothing else. The shorter that loop is, the more of its cache misses overlap. The
 * methods that do so return a number that means nothing, but must be kept.
 */
final class KeyRun {
  /** A record with a token ends within so many bytes, perhaps in the next line. */
  private static final int RECORD_REACH = 21;

  private final MemorySegment file;
  private final KeyBlock[] blocks;
  private final int rangeBits;

  /** A copy of all blocks' directories, which needs no checking. Empty if there is none. */
  private final long[] directory;

  /** By block, as a span: where its directory begins in the copy, and how many keys it has. */
  private final long[] shapes;

  KeyRun(MemorySegment file, List<Block> stored, boolean copiesDirectory) {
    this.file = file;
    blocks = stored.stream().map(KeyBlock::open).toArray(KeyBlock[]::new);
    rangeBits = KeyIds.BITS - Integer.numberOfTrailingZeros(blocks.length);
    shapes = new long[copiesDirectory && blocks[0] instanceof RecordBlock ? blocks.length : 0];
    int words = 0;
    for (int i = 0; i < shapes.length; i++) {
      shapes[i] = Spans.of(words, blocks[i].size());
      words += Directory.words(blocks[i].size());
    }
    directory = new long[words];
    for (int i = 0; i < shapes.length; i++) {
      ((RecordBlock) blocks[i]).copyDirectory(directory, Spans.start(shapes[i]));
    }
  }

  long size() {
    return Stream.of(blocks).mapToLong(KeyBlock::size).sum();
  }

  KeyBlock blockOf(long id) {
    return blocks[(int) (id >>> rangeBits)];
  }

  /** Adds at least the keys from one id up to another. Their distance is a power of two. */
  void copyRange(long from, long to, KeyPacker into) {
    for (long id = from; id < to; id += 1L << rangeBits) {
      into.add(blockOf(id), id, Math.min(to, id + (1L << rangeBits)));
    }
  }

  /** Loads what {@link #locate} reads. */
  long touchDirectory(long id) {
    return directory.length == 0
        ? file.get(ValueLayout.JAVA_BYTE, blockOf(id).directoryOffsetOf(id))
        : directory[wordOf(id)];
  }

  /** The same for the ids in some slots. */
  long touchDirectory(long[] ids, int[] slots, int count, long[] scratch) {
    if (directory.length == 0) {
      for (int i = 0; i < count; i++) {
        scratch[i] = blockOf(ids[slots[i]]).directoryOffsetOf(ids[slots[i]]);
      }
      return touch(scratch, count, 0);
    }
    for (int i = 0; i < count; i++) {
      scratch[i] = wordOf(ids[slots[i]]);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += directory[(int) scratch[i]];
    }
    return sum;
  }

  /** See {@link KeyBlock#locate}. */
  int locate(long id) {
    if (directory.length == 0) {
      return blockOf(id).locate(id);
    }
    int size = Spans.length(shapes[(int) (id >>> rangeBits)]);
    return Directory.locate(directory[wordOf(id)], id, rangeBits, size);
  }

  long lastIdOfBlock(long id) {
    return id | ((1L << rangeBits) - 1);
  }

  /**
   * Reads the directory's word for each of some ascending entries of a {@link KeyOrder}, which all
   * belong to one {@link RecordBlock}.
   */
  void readWords(long[] entries, int from, int to, long[] words, int[] scratch) {
    int number = (int) (KeyOrder.idOf(entries[from]) >>> rangeBits);
    var block = (RecordBlock) blocks[number];
    int size = block.size();
    if (directory.length == 0) {
      for (int i = from; i < to; i++) {
        words[i - from] = Directory.wordOf(KeyOrder.idOf(entries[i]), rangeBits, size);
      }
      block.gatherWords(words, to - from, scratch);
      return;
    }
    int firstWord = Spans.start(shapes[number]);
    for (int i = from; i < to; i++) {
      words[i - from] =
          directory[firstWord + Directory.wordOf(KeyOrder.idOf(entries[i]), rangeBits, size)];
    }
  }

  /** Loads the records at some places, each for the id in a slot. */
  long touchKeys(long[] ids, int[] slots, int[] places, int count, long[] scratch) {
    for (int i = 0; i < count; i++) {
      scratch[i] = blockOf(ids[slots[i]]).offsetOf(places[i]);
    }
    return touch(scratch, count, RECORD_REACH);
  }

  /** The same for places in one block. */
  long touchKeys(KeyBlock block, int[] places, int count, long[] scratch) {
    for (int i = 0; i < count; i++) {
      scratch[i] = block.offsetOf(places[i]);
    }
    return touch(scratch, count, RECORD_REACH);
  }

  private int wordOf(long id) {
    long shape = shapes[(int) (id >>> rangeBits)];
    return Spans.start(shape) + Directory.wordOf(id, rangeBits, Spans.length(shape));
  }

  private long touch(long[] offsets, int count, int reach) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += file.get(ValueLayout.JAVA_BYTE, offsets[i]);
      sum += file.get(ValueLayout.JAVA_BYTE, offsets[i] + reach);
    }
    return sum;
  }
}
