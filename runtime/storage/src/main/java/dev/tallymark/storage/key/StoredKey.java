package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/** The key that one thread has last read from a {@link KeyBlock}. */
final class StoredKey {
  long id;
  long state;

  /** The stem is its first bytes. */
  byte[] stem = ByteArrays.EMPTY_ARRAY;

  int stemLength;

  /** A copy of the key's record, or of several. */
  byte[] records = ByteArrays.EMPTY_ARRAY;

  /** Where the first of those begins. */
  int recordAt;

  long stemSpan() {
    return Spans.of(0, stemLength);
  }

  void resizeStem(int length) {
    stemLength = length;
    if (length + Spans.SLACK > stem.length) {
      stem = ByteArrays.grow(stem, length + Spans.SLACK, 0);
    }
  }

  void resizeRecords(int bytes) {
    if (bytes + Block.MOST_EXTRA_BYTES > records.length) {
      records = ByteArrays.grow(records, bytes + Block.MOST_EXTRA_BYTES, 0);
    }
  }
}
