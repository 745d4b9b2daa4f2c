package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * The keys of a block that is being merged. Those of each source are added in the order of their
 * ids, newest source first, and are then merged with those that were there.
 */
final class KeyEntries {
  long[] ids;
  long[] states;
  long[] spans;
  byte[] texts;
  int size;

  private long[] spareIds;
  private long[] spareStates;
  private long[] spareSpans;
  private int textBytes;
  private int merged;

  KeyEntries(int expectedKeys, int expectedTextBytes) {
    ids = new long[expectedKeys];
    states = new long[expectedKeys];
    spans = new long[expectedKeys];
    spareIds = new long[expectedKeys];
    spareStates = new long[expectedKeys];
    spareSpans = new long[expectedKeys];
    texts = new byte[expectedTextBytes];
  }

  /** Adds keys for the caller to fill in, and returns where their texts go. */
  int extend(int keys, int bytes) {
    size += keys;
    textBytes += bytes;
    if (size > ids.length) {
      ids = LongArrays.grow(ids, size);
      states = LongArrays.grow(states, size);
      spans = LongArrays.grow(spans, size);
    }
    if (textBytes > texts.length) {
      texts = ByteArrays.grow(texts, textBytes);
    }
    return textBytes - bytes;
  }

  /** Adds a key of a source whose keys are only nearly in order. */
  void insert(long id, long state, byte[] source, long span) {
    int textAt = extend(1, Spans.length(span));
    Spans.copy(source, Spans.start(span), texts, textAt, Spans.length(span));
    int at = size - 1;
    for (; at > merged && ids[at - 1] > id; at--) {
      ids[at] = ids[at - 1];
      states[at] = states[at - 1];
      spans[at] = spans[at - 1];
    }
    ids[at] = id;
    states[at] = state;
    spans[at] = Spans.of(textAt, Spans.length(span));
  }

  /** Keeps the newest entry of each id in the range, if its last row is not below the tail. */
  void merge(long fromId, long toId, long tail) {
    long[] keptIds = LongArrays.ensureCapacity(spareIds, size, 0);
    long[] keptStates = LongArrays.ensureCapacity(spareStates, size, 0);
    long[] keptSpans = LongArrays.ensureCapacity(spareSpans, size, 0);
    int kept = 0;
    for (int newer = 0, older = merged; newer < merged || older < size; ) {
      long newerId = newer < merged ? ids[newer] : Long.MAX_VALUE;
      long olderId = older < size ? ids[older] : Long.MAX_VALUE;
      // Arithmetic in place of branches, which would be mispredicted half of the time.
      int olderIsLess = (int) ((olderId - newerId) >>> 63);
      int taken = newer + olderIsLess * (older - newer);
      newer += 1 - olderIsLess;
      older += 1 - (int) ((newerId - olderId) >>> 63);
      if (fromId <= ids[taken] && ids[taken] < toId && KeyIds.lastRow(states[taken]) >= tail) {
        keptIds[kept] = ids[taken];
        keptStates[kept] = states[taken];
        keptSpans[kept++] = spans[taken];
      }
    }
    spareIds = ids;
    spareStates = states;
    spareSpans = spans;
    ids = keptIds;
    states = keptStates;
    spans = keptSpans;
    size = kept;
    merged = kept;
  }
}
