package dev.tallymark.storage.row;

import dev.tallymark.seal.In;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.block.PackedTexts;
import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.function.LongPredicate;

/**
 * The distinct values of one column of a packed segment, in the order of their words. A value's
 * place among them is its <i>code</i>. If there are many, it also lists the groups of rows in which
 * each occurs, so that thousands of programs can each find the rows of their own constant.
 */
final class ColumnDictionary {
  static final int GROUP_ROWS = 32;

  /** A binary search costs about as much as a look at so many words. */
  private static final int WORDS_PER_SEARCH = 24;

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

  PackedLongs words() {
    return words;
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

  /** See {@link Segment#markAny}. */
  void markAny(PackedLongs codes, LongSet wanted, int from, int to, BitSet marks) {
    BitSet matching = codesOf(wanted);
    if (matching.isEmpty()) {
      return;
    }
    LongPredicate test = code -> matching.get((int) code);
    if (groupStarts.size() == 0 || 2 * matching.cardinality() > size()) {
      codes.mark(from, to, test, marks);
      return;
    }
    BitSet found = groupsOf(matching, from / GROUP_ROWS, Math.ceilDiv(to, GROUP_ROWS));
    for (int group = found.nextSetBit(0); group >= 0; ) {
      int end = found.nextClearBit(group);
      codes.mark(Math.max(from, group * GROUP_ROWS), Math.min(to, end * GROUP_ROWS), test, marks);
      group = found.nextSetBit(end);
    }
  }

  private BitSet codesOf(LongSet wanted) {
    var matching = new BitSet();
    if (wanted.size() * WORDS_PER_SEARCH > size()) {
      words.mark(0, size(), wanted::contains, matching);
      return matching;
    }
    for (long word : wanted) {
      for (int code = words.rank(word); code < size() && words.get(code) == word; code++) {
        matching.set(code);
      }
    }
    return matching;
  }

  /** Those of a range of groups that have one of some codes. */
  private BitSet groupsOf(BitSet codes, int from, int to) {
    var found = new BitSet(to);
    for (int code = codes.nextSetBit(0); code >= 0; code = codes.nextSetBit(code + 1)) {
      long span = groupStarts.span(code);
      long[] own = new long[Spans.length(span)];
      groups.read(Spans.start(span), Spans.end(span), own, 0);
      for (long group : own) {
        if (from <= group && group < to) {
          found.set((int) group);
        }
      }
    }
    return found;
  }
}
