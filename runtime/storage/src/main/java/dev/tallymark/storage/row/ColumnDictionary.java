package dev.tallymark.storage.row;

import dev.tallymark.seal.In;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.block.PackedTexts;

/**
 * The distinct values of one column of a packed segment, in the order of their words. A value's
 * place among them is its <i>code</i>. If there are many, it also lists the groups of rows in which
 * each occurs, so that thousands of programs can each find the rows of their own constant.
 */
final class ColumnDictionary {
  static final int GROUP_ROWS = 32;

  private final PackedLongs words;

  /** Those of the hashes, which are the first words. */
  private final PackedTexts texts;

  /** By code, where its groups start. Empty if they are not listed. */
  private final PackedLongs groupStarts;

  private final PackedLongs groups;

  ColumnDictionary(Block block, In header) {
    words = new PackedLongs(block, header);
    texts = new PackedTexts(block, header);
    groupStarts = new PackedLongs(block, header);
    groups = new PackedLongs(block, header);
  }

  int size() {
    return words.size();
  }

  long word(int code) {
    return words.get(code);
  }

  byte[] text(int code) {
    return texts.get(code);
  }

  /** Replaces codes by words. */
  void translate(long[] codes, int count) {
    long code = -1;
    long word = 0;
    for (int i = 0; i < count; i++) {
      if (codes[i] != code) {
        code = codes[i];
        word = words.get((int) code);
      }
      codes[i] = word;
    }
  }

  /** See {@link Segment#findEqual}. */
  int findEqual(PackedLongs codes, long word, int from, int to, int[] found) {
    int code = words.rank(word);
    int end = code;
    while (end < words.size() && words.get(end) == word) {
      end++;
    }
    if (end == code) {
      return 0;
    }
    if (end > code + 1 || groupStarts.size() == 0) {
      return scan(codes, code, end - 1, from, to, found, 0);
    }
    int last = (int) groupStarts.get(code + 1);
    int next = groups.find((int) groupStarts.get(code), last, from / GROUP_ROWS, Long.MAX_VALUE);
    int count = 0;
    for (; next < last && count < found.length; next++) {
      int first = (int) groups.get(next) * GROUP_ROWS;
      if (first >= to) {
        break;
      }
      int after = Math.min(to, first + GROUP_ROWS);
      count = scan(codes, code, code, Math.max(from, first), after, found, count);
    }
    return count;
  }

  /** Adds the rows whose numbers lie in a range to those that were found, and returns how many. */
  static int scan(
      PackedLongs column, long low, long high, int from, int to, int[] found, int foundBefore) {
    int count = foundBefore;
    for (int row = from; count < found.length; row++) {
      row = column.find(row, to, low, high);
      if (row >= to) {
        break;
      }
      found[count++] = row;
    }
    return count;
  }
}
