package dev.tallymark.storage.key;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.block.Spans;

/**
 * The form of the records of one {@link RecordBlock}. Its writer and its readers share this.
 *
 * <p>A key's <i>record</i> has its count, its last row, the low bits of its id and the length of
 * its stem, each in as few bits as the block needs. The stem follows, without the prefix that all
 * have. A stem that does not fit lies after the records, and its record says where.
 *
 * @param rangeBits the block has two to this power ids
 * @param idBits enough to tell an id from those of its neighbours: see {@link #idBitsFor}
 * @param inlineBytes the room for a stem in a record
 */
record RecordLayout(
    int rangeBits,
    int size,
    int countBits,
    long leastRow,
    int rowBits,
    int idBits,
    int leastLength,
    int lengthBits,
    int prefixLength,
    int inlineBytes) {
  /** One load gets a field of so many bits, at whichever bit of a byte it begins. */
  private static final int WIDEST_FIELD = Long.SIZE - Byte.SIZE + 1;

  RecordLayout {
    Invariant.check(countBits + rowBits <= WIDEST_FIELD, "a table spans under 2^49 positions");
  }

  static RecordLayout read(In in) {
    return new RecordLayout(
        in.index(),
        in.index(),
        in.index(),
        in.natural(),
        in.index(),
        in.index(),
        in.index(),
        in.index(),
        in.index(),
        in.index());
  }

  void write(Out out) {
    out.natural(rangeBits).natural(size).natural(countBits).natural(leastRow);
    out.natural(rowBits).natural(idBits).natural(leastLength).natural(lengthBits);
    out.natural(prefixLength).natural(inlineBytes);
  }

  /**
   * A search begins at a key of the wanted id's word, and goes one key beyond that id. So it meets
   * no id that is further below it than a word is wide, or further above than that or the widest
   * gap.
   */
  static int idBitsFor(int rangeBits, int size, long widestGap) {
    long width = Directory.wordWidth(rangeBits, size);
    return bitsOf(width + Math.max(width, widestGap + KeyIds.LAST_ORDINAL));
  }

  static int bitsOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  /** No key of this id's word, or of a later one, has a lower id. */
  long floorOf(long id) {
    return id - Directory.wordWidth(rangeBits, size);
  }

  /** Where in a record its stem begins. */
  int fieldBytes() {
    return (countBits + rowBits + idBits + lengthBits + Byte.SIZE - 1) >>> 3;
  }

  int recordBytes() {
    return fieldBytes() + inlineBytes;
  }

  /** It may write up to {@link Spans#SLACK} bytes more. */
  void writeFields(byte[] records, int at, long id, long state, int stemLength) {
    long first = (KeyIds.lastRow(state) - leastRow) << countBits | KeyIds.count(state);
    long second = low(id, idBits);
    int bit = countBits + rowBits;
    Spans.setWord(records, at, first | second << bit);
    if (lengthBits > 0 || bit + idBits > Long.SIZE) {
      append(records, at, bit, second);
      append(records, at, bit + idBits, (long) stemLength - leastLength);
    }
  }

  private static void append(byte[] records, int at, int bit, long field) {
    int place = at + bit / Byte.SIZE;
    Spans.setWord(
        records, place, low(records[place], bit % Byte.SIZE) | field << (bit % Byte.SIZE));
  }

  long state(byte[] records, int at) {
    long both = field(records, at, 0, countBits + rowBits);
    return KeyIds.state(leastRow + (both >>> countBits), (int) low(both, countBits));
  }

  /** {@code floor} is the id of the key before, or the {@link #floorOf floor} of a search. */
  long id(byte[] records, int at, long floor) {
    return floor + low(field(records, at, countBits + rowBits, idBits) - floor, idBits);
  }

  int stemLength(byte[] records, int at) {
    return leastLength + (int) field(records, at, countBits + rowBits + idBits, lengthBits);
  }

  private static long field(byte[] records, int at, int bit, int bits) {
    return low(Spans.word(records, at + (bit >>> 3)) >>> (bit & 7), bits);
  }

  private static long low(long value, int bits) {
    return value & ((1L << bits) - 1);
  }
}
