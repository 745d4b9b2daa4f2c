package dev.tallymark.storage.row;

import dev.tallymark.seal.In;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.block.PackedTexts;
import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values of one column of a packed segment, in the order of their words. A value's
 * place among them is its <i>code</i>. If there are many, it also lists the groups of rows in which
 * each occurs, so that thousands of programs can each find the rows of their own constant.
 */
final class ColumnDictionary {
  static final int GROUP_ROWS = 32;

  /** A binary search costs about as much as a look at so many words. */
  private static final int WORDS_PER_SEARCH = 24;

  /** A dictionary of up to so many words is copied to the heap when it is first read. */
  private static final int MOST_COPIED_WORDS = 64;

  /** Up to so many codes are each looked for by itself, in all the rows of a word at once. */
  private static final int MOST_SEARCHED_CODES = 3;

  private final PackedLongs words;
  private volatile long @Nullable [] copiedWords;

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
    return size() <= MOST_COPIED_WORDS ? copiedWords()[code] : words.get(code);
  }

  boolean hasHashes() {
    return Symbols.isHash(word(0));
  }

  private long[] copiedWords() {
    long[] copy = copiedWords;
    if (copy == null) {
      copy = new long[size()];
      words.read(0, copy.length, copy, 0);
      copiedWords = copy;
    }
    return copy;
  }

  byte[] text(int code) {
    return texts.get(code);
  }

  /** Replaces codes by words. */
  void translate(long[] codes, int count) {
    if (size() <= MOST_COPIED_WORDS) {
      long[] copy = copiedWords();
      for (int i = 0; i < count; i++) {
        codes[i] = copy[(int) codes[i]];
      }
      return;
    }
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

  /** The same for codes of their own dictionaries, or none. See {@link PackedLongs#getEach}. */
  static long translateEach(@Nullable ColumnDictionary[] dictionaries, long[] codes) {
    @Nullable PackedLongs[] stored = null;
    for (int i = 0; i < dictionaries.length; i++) {
      if (!(dictionaries[i] instanceof ColumnDictionary listed)) {
        continue;
      }
      if (listed.size() <= MOST_COPIED_WORDS) {
        codes[i] = listed.copiedWords()[(int) codes[i]];
      } else {
        stored = stored == null ? new PackedLongs[dictionaries.length] : stored;
        stored[i] = listed.words;
      }
    }
    return stored == null ? 0 : PackedLongs.getEach(stored, codes);
  }

  /** See {@link Segment#markAny}. */
  void markAny(PackedLongs codes, LongSet wanted, int from, int to, BitSet marks) {
    BitSet matching = codesOf(wanted);
    if (matching.isEmpty()) {
      return;
    }
    if (groupStarts.size() == 0 || 2 * matching.cardinality() > size()) {
      mark(codes, matching, from, to, marks);
      return;
    }
    BitSet found = groupsOf(matching, from / GROUP_ROWS, Math.ceilDiv(to, GROUP_ROWS));
    for (int group = found.nextSetBit(0); group >= 0; ) {
      int end = found.nextClearBit(group);
      int first = Math.max(from, group * GROUP_ROWS);
      mark(codes, matching, first, Math.min(to, end * GROUP_ROWS), marks);
      group = found.nextSetBit(end);
    }
  }

  private static void mark(PackedLongs codes, BitSet wanted, int from, int to, BitSet marks) {
    if (wanted.cardinality() > MOST_SEARCHED_CODES) {
      codes.mark(from, to, code -> wanted.get((int) code), marks);
      return;
    }
    for (int code = wanted.nextSetBit(0); code >= 0; code = wanted.nextSetBit(code + 1)) {
      codes.markEqual(from, to, code, marks);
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
