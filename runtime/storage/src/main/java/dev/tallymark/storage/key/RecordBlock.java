package dev.tallymark.storage.key;

import dev.tallymark.seal.In;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.block.Spans;
import java.util.Arrays;

/**
 * Keys as {@link RecordLayout records} of one width, behind a {@link Directory} that is also a
 * filter. A search for an absent key costs one cache miss, and one for a present key two.
 */
final class RecordBlock implements KeyBlock {
  /** No id that begins a range is odd, so this tells it from a {@link ColumnBlock}. */
  static final int VERSION = 1;

  private final Block block;
  private final RecordLayout layout;

  /** With {@link Spans#SLACK}. */
  private final byte[] prefix;

  private final PackedLongs directory;
  private final int firstLine;

  RecordBlock(Block block, In header) {
    this.block = block;
    layout = RecordLayout.read(header);
    prefix = Arrays.copyOf(header.bytes(), layout.prefixLength() + Spans.SLACK);
    directory = new PackedLongs(block, header);
    firstLine = header.index();
  }

  void copyDirectory(long[] into, int at) {
    directory.read(0, directory.size(), into, at);
  }

  @Override
  public int size() {
    return layout.size();
  }

  @Override
  public int locate(long id) {
    return Directory.locate(directory.get(wordOf(id)), id, layout.rangeBits(), size());
  }

  RecordLayout layout() {
    return layout;
  }

  /** Replaces the ascending numbers of some words of the directory by those words. */
  void gatherWords(long[] words, int count, int[] scratch) {
    directory.gatherSparse(words, count, scratch);
  }

  /** Whether {@link #copyEach} can be used. */
  boolean hasShortRecords() {
    return layout.recordBytes() + layout.fieldBytes() <= Block.LONGEST_SHORT_READ;
  }

  /**
   * Copies the record at each place, with the fields of the next if there is one. See {@link
   * Block#readEach}.
   */
  long copyEach(int[] places, int count, int[] scratch, byte[] into, int[] starts) {
    int width = layout.recordBytes();
    for (int i = 0; i < count; i++) {
      starts[i] = places[i] * width;
    }
    int length = width + layout.fieldBytes();
    return block.readEach(firstLine, starts, count, length, size() * width, scratch, into);
  }

  /** Whether the copy of a record holds the stem at a span. Both arrays need slack. */
  boolean hasInlineStem(byte[] records, int at, byte[] stems, long span) {
    int shared = layout.prefixLength();
    int rest = Spans.length(span) - shared;
    return Spans.length(span) == layout.stemLength(records, at)
        && rest <= layout.inlineBytes()
        && Spans.equalWithSlack(prefix, 0, stems, Spans.start(span), shared)
        && Spans.equalWithSlack(
            records, at + layout.fieldBytes(), stems, Spans.start(span) + shared, rest);
  }

  @Override
  public boolean read(int place, long id, StoredKey into) {
    if (place >= layout.size()) {
      return false;
    }
    copyRecords(place, 1, into);
    into.id = layout.id(into.records, into.recordAt, layout.floorOf(id));
    into.state = layout.state(into.records, into.recordAt);
    return into.id <= (id | KeyIds.LAST_ORDINAL);
  }

  @Override
  public void readStem(int place, StoredKey key) {
    key.resizeStem(layout.stemLength(key.records, key.recordAt));
    copyStem(key.records, key.recordAt, key.stemLength, key.stem, 0);
  }

  @Override
  public void copyRange(long from, long to, KeyEntries into, StoredKey scratch) {
    int first = firstPlaceOf(wordOf(from));
    int count = firstPlaceOf(wordOf(to - 1) + 1) - first;
    copyRecords(first, count, scratch);
    into.reserve(count, 0);
    int stemsEnd = decodeFields(scratch.records, scratch.recordAt, count, from, into);
    into.reserve(count, stemsEnd - into.stemBytes);
    decodeStems(scratch.records, scratch.recordAt, count, into);
    into.size += count;
    into.stemBytes = stemsEnd;
  }

  /** Fills the entries after the list's last, and returns where their stems will end. */
  private int decodeFields(byte[] records, int firstAt, int count, long fromId, KeyEntries into) {
    RecordLayout layout = this.layout;
    long[] ids = into.ids;
    long[] states = into.states;
    long[] spans = into.spans;
    int width = layout.recordBytes();
    long id = layout.floorOf(fromId);
    int stemAt = into.stemBytes;
    for (int i = into.size, end = i + count, at = firstAt; i < end; i++, at += width) {
      id = layout.id(records, at, id);
      ids[i] = id;
      states[i] = layout.state(records, at);
      int length = layout.stemLength(records, at);
      spans[i] = Spans.of(stemAt, length);
      stemAt += length;
    }
    return stemAt;
  }

  private void decodeStems(byte[] records, int firstAt, int count, KeyEntries into) {
    long[] spans = into.spans;
    byte[] stems = into.stems;
    int width = layout.recordBytes();
    int shared = layout.prefixLength();
    int longest = layout.leastLength() + (1 << layout.lengthBits()) - 1;
    if (shared > Long.BYTES || longest - shared > Math.min(layout.inlineBytes(), Spans.SLACK)) {
      for (int i = into.size, end = i + count, at = firstAt; i < end; i++, at += width) {
        copyStem(records, at, Spans.length(spans[i]), stems, Spans.start(spans[i]));
      }
      return;
    }
    // As for tokens, each stem is a word of the prefix and two of its record, at most.
    long prefixWord = Spans.word(prefix, 0);
    int restAt = firstAt + layout.fieldBytes();
    for (int i = into.size, end = i + count; i < end; i++, restAt += width) {
      int stemAt = Spans.start(spans[i]);
      Spans.setWord(stems, stemAt, prefixWord);
      Spans.setWord(stems, stemAt + shared, Spans.word(records, restAt));
      Spans.setWord(stems, stemAt + shared + Long.BYTES, Spans.word(records, restAt + Long.BYTES));
    }
  }

  @Override
  public long directoryOffsetOf(long id) {
    return directory.fileOffsetOf(wordOf(id));
  }

  @Override
  public long offsetOf(int place) {
    return block.offsetOf(firstLine, place * layout.recordBytes());
  }

  private int wordOf(long id) {
    return Directory.wordOf(id, layout.rangeBits(), size());
  }

  private int firstPlaceOf(int word) {
    return word == directory.size()
        ? size()
        : (int) (directory.get(word) >>> Directory.mapBits(size()));
  }

  private void copyRecords(int first, int count, StoredKey into) {
    int width = layout.recordBytes();
    into.resizeRecords(count * width);
    into.recordAt = block.readLines(firstLine, first * width, count * width, into.records);
  }

  private void copyStem(byte[] records, int at, int length, byte[] into, int stemAt) {
    int shared = layout.prefixLength();
    int from = at + layout.fieldBytes();
    Spans.copyWithSlack(prefix, 0, into, stemAt, shared);
    if (length - shared <= layout.inlineBytes()) {
      Spans.copyWithSlack(records, from, into, stemAt + shared, length - shared);
    } else {
      block.read(
          firstLine, (int) Spans.word(records, from), length - shared, into, stemAt + shared);
    }
  }
}
