package dev.tallymark.depot.feed;

import dev.tallymark.node.link.Squeeze;

/**
 * A stretch of encoded items that is the same for both twins of a shard. It is compressed once,
 * when the first of them is sent it.
 */
final class SharedBlock {
  private static final int OVERHEAD_BYTES = 48;

  private final long extract;
  private final int tuples;
  private final int length;
  private byte[] bytes;
  private boolean compressed;

  /** A block of rows. */
  SharedBlock(byte[] rows) {
    this(rows, 0, 0);
  }

  /** A block with so many tuples of one extract, or so many rows and no extract. */
  SharedBlock(byte[] items, long extract, int tuples) {
    this(items, items.length, false, extract, tuples);
  }

  /** {@code length} is that of the items before compression. */
  SharedBlock(byte[] bytes, int length, boolean compressed, long extract, int tuples) {
    this.bytes = bytes;
    this.length = length;
    this.compressed = compressed;
    this.extract = extract;
    this.tuples = tuples;
  }

  long extract() {
    return extract;
  }

  int tuples() {
    return tuples;
  }

  /** Of its items, before compression. */
  int length() {
    return length;
  }

  byte[] items() {
    return compressed ? Squeeze.unpack(bytes) : bytes;
  }

  /** Its items in the form of {@link Squeeze}. */
  byte[] compressed(Fuel fuel) {
    if (!compressed) {
      fuel.spendOnBytes(length);
      bytes = Squeeze.packOnce(bytes);
      compressed = true;
    }
    return bytes;
  }

  /** About how much memory it takes now. */
  long weight() {
    return OVERHEAD_BYTES + bytes.length;
  }
}
