package dev.tallymark.storage.key;

import dev.tallymark.storage.block.BlockBuilder;
import dev.tallymark.storage.block.BlockImage;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Makes {@link RecordBlock}s of keys in any order. It is the scratch memory of one thread. */
final class KeyPacker {

  private static final int LONGEST_PREFIX = 64;

  /** Stems lie in their records if that wastes no more than this for each. */
  private static final int MOST_PADDING_BYTES = 6;

  final KeyEntries keys = new KeyEntries();

  /** The keys of the block. */
  final KeyOrder order = new KeyOrder();

  private final StoredKey scratch = new StoredKey();
  private int size;
  private long[] directory = {};

  void add(KeyEntries buffered) {
    keys.addAll(buffered);
  }

  void add(KeyBlock block, long fromId, long toId) {
    block.copyRange(fromId, toId, keys, scratch);
  }

  /**
   * Packs the newest entry of each id in a range, unless its last row is below the tail, and
   * forgets all keys. The range has two to the power of {@code rangeBits} ids.
   */
  BlockImage pack(long firstId, int rangeBits, long tail) {
    order.sort(keys, firstId, rangeBits);
    keepNewest(tail);
    return packInOrder(firstId, rangeBits);
  }

  /** Packs the keys that are in {@link #order}, whose ids all differ, and forgets all keys. */
  BlockImage packInOrder(long firstId, int rangeBits) {
    size = order.size;
    RecordLayout layout = layoutOf(firstId, rangeBits);
    int bytes = writeRecords(layout);
    fillDirectory(rangeBits);
    var block = BlockBuilder.forPayload(bytes + Long.BYTES * Directory.words(size));
    layout.write(block.header().natural(RecordBlock.VERSION));
    int prefixAt = size == 0 ? 0 : Spans.start(keys.spans[placeAt(0)]);
    block
        .header()
        .bytes(Arrays.copyOfRange(keys.stems, prefixAt, prefixAt + layout.prefixLength()));
    PackedLongs.write(block, directory, 0, Directory.words(size));
    block.addBytes(scratch.records, bytes);
    keys.clear();
    return block.finish();
  }

  /** Of two entries with one id, the newer has the later row, and so the greater state. */
  private void keepNewest(long tail) {
    int kept = 0;
    long lastId = KeyIds.NONE;
    long lastState = 0;
    for (int i = 0; i < order.size; i++) {
      long id = idAt(i);
      long state = keys.states[placeAt(i)];
      int isNew = (int) ((lastId - id) >>> 63);
      long toBeat = lastState & (isNew - 1L);
      if (KeyIds.lastRow(state) >= tail && state > toBeat) {
        kept += isNew;
        order.move(i, kept - 1);
        lastId = id;
        lastState = state;
      }
    }
    order.size = kept;
  }

  /** It would also suit the entries that are left out, since all are quicker to read than most. */
  private RecordLayout layoutOf(long firstId, int rangeBits) {
    int count = size == 0 ? 0 : keys.size;
    long leastRow = count == 0 ? 0 : Long.MAX_VALUE;
    long greatestRow = 0;
    int counts = 0;
    int shortest = count == 0 ? 0 : Integer.MAX_VALUE;
    int longest = 0;
    for (int i = 0; i < count; i++) {
      leastRow = Math.min(leastRow, KeyIds.lastRow(keys.states[i]));
      greatestRow = Math.max(greatestRow, KeyIds.lastRow(keys.states[i]));
      counts |= KeyIds.count(keys.states[i]);
      shortest = Math.min(shortest, Spans.length(keys.spans[i]));
      longest = Math.max(longest, Spans.length(keys.spans[i]));
    }
    int shared = sharedBytes(Math.min(shortest, LONGEST_PREFIX));
    boolean areInline = (long) (longest - MOST_PADDING_BYTES) * count <= keys.stemBytes;
    return new RecordLayout(
        rangeBits,
        size,
        RecordLayout.bitsOf(counts),
        leastRow,
        RecordLayout.bitsOf(greatestRow - leastRow),
        RecordLayout.idBitsFor(rangeBits, size, widestGap(firstId)),
        shortest,
        RecordLayout.bitsOf((long) longest - shortest),
        shared,
        areInline ? longest - shared : Integer.BYTES);
  }

  private long widestGap(long firstId) {
    long widest = size == 0 ? 0 : idAt(0) - firstId;
    for (int i = 1; i < size; i++) {
      widest = Math.max(widest, idAt(i) - idAt(i - 1));
    }
    return widest;
  }

  /** How many bytes all stems begin with, up to a length that they all have. */
  private int sharedBytes(int most) {
    for (int at = 0; at < most; at += Long.BYTES) {
      long first = Spans.word(keys.stems, Spans.start(keys.spans[0]) + at);
      long differing = 0;
      for (int i = 1; i < keys.size; i++) {
        differing |= first ^ Spans.word(keys.stems, Spans.start(keys.spans[i]) + at);
      }
      if (differing != 0) {
        return Math.min(most, at + Long.numberOfTrailingZeros(differing) / Byte.SIZE);
      }
    }
    return most;
  }

  /** Leaves the records in the scratch memory, and the long stems after them. Returns their end. */
  private int writeRecords(RecordLayout layout) {
    int width = layout.recordBytes();
    int end = size * width + Spans.SLACK;
    scratch.resizeRecords(end + keys.stemBytes);
    byte[] records = scratch.records;
    for (int i = 0; i < size; i++) {
      long span = keys.spans[placeAt(i)];
      layout.writeFields(records, i * width, idAt(i), keys.states[placeAt(i)], Spans.length(span));
      int at = i * width + layout.fieldBytes();
      int from = Spans.start(span) + layout.prefixLength();
      int length = Spans.length(span) - layout.prefixLength();
      if (length > layout.inlineBytes()) {
        Spans.setWord(records, at, end);
        System.arraycopy(keys.stems, from, records, end, length);
        end += length;
      } else {
        Spans.copyWithSlack(keys.stems, from, records, at, length);
        erase(records, at + length, at + layout.inlineBytes());
      }
    }
    erase(records, size * width, size * width + Spans.SLACK);
    return end == size * width + Spans.SLACK ? size * width : end;
  }

  /** What was copied beyond a stem may be of a dropped key, which must leave the files. */
  private static void erase(byte[] records, int from, int to) {
    for (int at = from; at < to; at++) {
      records[at] = 0;
    }
  }

  private void fillDirectory(int rangeBits) {
    directory = LongArrays.grow(directory, Directory.words(size), 0);
    Arrays.fill(directory, 0, Directory.words(size), 0);
    long oneKey = 1L << Directory.mapBits(size);
    for (int i = 0; i < size; i++) {
      int word = Directory.wordOf(idAt(i), rangeBits, size);
      directory[word] = (directory[word] | Directory.bitOf(idAt(i), rangeBits, size)) + oneKey;
    }
    long earlierKeys = 0;
    for (int word = 0; word < Directory.words(size); word++) {
      long ownKeys = directory[word] & -oneKey;
      directory[word] += earlierKeys - ownKeys;
      earlierKeys += ownKeys;
    }
  }

  private long idAt(int index) {
    return order.idAt(index);
  }

  private int placeAt(int index) {
    return order.placeAt(index);
  }
}
