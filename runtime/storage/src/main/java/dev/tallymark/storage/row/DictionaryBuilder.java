package dev.tallymark.storage.row;

import dev.tallymark.storage.block.BlockBuilder;
import dev.tallymark.storage.block.Hashes;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.block.PackedTexts;
import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.stream.IntStream;

/** Writes the {@link ColumnDictionary} of one column. */
final class DictionaryBuilder {
  /** Numbers get a dictionary if there is at most one distinct value for this many rows. */
  private static final int ROWS_PER_LISTED_NUMBER = 16;

  /** A key takes 36 bits, so its dictionary pays sooner. */
  private static final int ROWS_PER_LISTED_KEY = 8;

  /** The groups of rarer values take more room than their codes, and few segments have each. */
  private static final int LEAST_ROWS_PER_INDEXED_VALUE = 2;

  /** With fewer values, most groups of rows have each of them. */
  private static final int FEWEST_INDEXED_VALUES = 9;

  /** If so many rows in a row all differ, the others are not looked at. */
  private static final int SAMPLED_ROWS = 1_024;

  private static final int FIRST_SLOTS = 256;
  private static final int LEAST_SLOTS_PER_WORD = 4;

  private final long seed;

  /** A secret, so that nobody can choose words that collide. */
  private final long factor;

  private final LongArrayList words = new LongArrayList();

  /** A sparse hash table of the words that are no hashes. A slot has a code plus one, or zero. */
  private int[] slots = new int[FIRST_SLOTS];

  /** By the hash of a text, or by the next free number if another text has that. */
  private final Long2IntOpenHashMap codesOfTexts = new Long2IntOpenHashMap();

  private final LongArrayList spans = new LongArrayList();
  private byte[] texts = {};
  private int textBytes;
  private boolean isKey;

  /** By row. */
  private final long[] codes;

  /** It overwrites {@code codes}, which has a place for each row. */
  DictionaryBuilder(long seed, long[] codes) {
    this.codes = codes;
    this.seed = seed;
    factor = HashCommon.murmurHash3(~seed) | 1;
    codesOfTexts.defaultReturnValue(-1);
  }

  /** Finds the distinct values from one row on, and says whether they are worth a dictionary. */
  boolean list(BufferedSegment rows, int first, int column, ColumnKind kind) {
    if (kind == ColumnKind.CLOCK || kind == ColumnKind.LINK) {
      return false;
    }
    int size = rows.size() - first;
    long[] all = rows.words(column);
    if (kind == ColumnKind.SYMBOL) {
      for (int i = 0; i < size; i++) {
        long word = all[first + i];
        codes[i] = Symbols.isHash(word) ? codeOf(word, rows.text(first + i, column)) : codeOf(word);
      }
      return true;
    }
    isKey = kind == ColumnKind.KEY;
    int most = size / (isKey ? ROWS_PER_LISTED_KEY : ROWS_PER_LISTED_NUMBER);
    for (int i = 0; i < Math.min(size, SAMPLED_ROWS) && words.size() <= most; i++) {
      var _ = codeOf(all[first + i]);
    }
    if (words.size() == SAMPLED_ROWS || words.size() > most) {
      return false;
    }
    for (int i = 0; i < size && words.size() <= most; i++) {
      codes[i] = codeOf(all[first + i]);
    }
    return words.size() <= most;
  }

  private int codeOf(long word) {
    int at = slotOf(word);
    return slots[at] != 0 ? slots[at] - 1 : addAt(at, word);
  }

  /** The slot that has the word, or else the one that is free for it. */
  private int slotOf(long word) {
    long[] known = words.elements();
    int at = (int) HashCommon.mix(word * factor) & (slots.length - 1);
    while (slots[at] != 0 && known[slots[at] - 1] != word) {
      at = (at + 1) & (slots.length - 1);
    }
    return at;
  }

  private int addAt(int slot, long word) {
    int code = add(word, 0);
    slots[slot] = code + 1;
    if (words.size() * LEAST_SLOTS_PER_WORD > slots.length) {
      int[] old = slots;
      slots = new int[4 * old.length];
      for (int taken : old) {
        if (taken != 0) {
          slots[slotOf(words.getLong(taken - 1))] = taken;
        }
      }
    }
    return code;
  }

  private int codeOf(long word, byte[] text) {
    for (long hash = Hashes.of(seed, text, 0, text.length); ; hash++) {
      int known = codesOfTexts.putIfAbsent(hash, words.size());
      if (known < 0) {
        texts = ByteArrays.grow(texts, textBytes + text.length);
        System.arraycopy(text, 0, texts, textBytes, text.length);
        textBytes += text.length;
        return add(word, Spans.of(textBytes - text.length, text.length));
      }
      if (Spans.equal(texts, spans.getLong(known), text, Spans.of(0, text.length))) {
        return known;
      }
    }
  }

  private int add(long word, long span) {
    words.add(word);
    spans.add(span);
    return words.size() - 1;
  }

  /** Returns the code of each row. */
  long[] write(BlockBuilder block) {
    int[] order = IntStream.range(0, words.size()).toArray();
    LongArrays.radixSortIndirect(order, words.elements(), false);
    long[] sortedWords = new long[order.length];
    long[] sortedSpans = new long[order.length];
    int[] places = new int[order.length];
    for (int place = 0; place < order.length; place++) {
      sortedWords[place] = words.getLong(order[place]);
      sortedSpans[place] = spans.getLong(order[place]);
      places[order[place]] = place;
    }
    for (int row = 0; row < codes.length; row++) {
      codes[row] = places[(int) codes[row]];
    }
    PackedLongs.write(block, sortedWords, 0, order.length);
    PackedTexts.write(block, texts, sortedSpans, codesOfTexts.size());
    boolean isIndexed =
        !isKey
            && order.length >= FEWEST_INDEXED_VALUES
            && order.length <= codes.length / LEAST_ROWS_PER_INDEXED_VALUE;
    writeGroups(block, isIndexed ? codes.length : 0);
    return codes;
  }

  /** A counting sort by code, of each pair of a code and a group that has it. */
  private void writeGroups(BlockBuilder block, int rows) {
    long[] starts = new long[words.size() + 2];
    int[] firstRows = new int[rows];
    int[] groupsSeen = new int[words.size()];
    int pairs = 0;
    for (int row = 0; row < rows; row++) {
      int code = (int) codes[row];
      int seen = row / ColumnDictionary.GROUP_ROWS + 1;
      int isFirst = groupsSeen[code] == seen ? 0 : 1;
      groupsSeen[code] = seen;
      starts[code + 2] += isFirst;
      firstRows[pairs] = row;
      pairs += isFirst;
    }
    for (int i = 1; i < starts.length; i++) {
      starts[i] += starts[i - 1];
    }
    long[] groups = new long[pairs];
    for (int i = 0; i < pairs; i++) {
      int row = firstRows[i];
      groups[(int) starts[(int) codes[row] + 1]++] = row / ColumnDictionary.GROUP_ROWS;
    }
    PackedLongs.write(block, starts, 0, rows == 0 ? 0 : words.size() + 1);
    PackedLongs.write(block, groups, 0, pairs);
  }
}
