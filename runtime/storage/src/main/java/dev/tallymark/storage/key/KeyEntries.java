package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** A list of keys on the heap, each with its id, its state and the span of its stem. */
final class KeyEntries {
  long[] ids = {};
  long[] states = {};
  long[] spans = {};

  /** It has {@link Spans#SLACK} after the last stem. */
  byte[] stems = {};

  int size;
  int stemBytes;

  void clear() {
    size = 0;
    stemBytes = 0;
  }

  /** Makes room for so many more keys, whose stems have so many bytes together. */
  void reserve(int keys, int bytes) {
    if (size + keys > ids.length) {
      ids = LongArrays.grow(ids, size + keys, size);
      states = LongArrays.grow(states, size + keys, size);
      spans = LongArrays.grow(spans, size + keys, size);
    }
    if (stemBytes + bytes + Spans.SLACK > stems.length) {
      stems = ByteArrays.grow(stems, stemBytes + bytes + Spans.SLACK, stemBytes);
    }
  }

  /** Adds a key, and returns where the caller must put its stem. */
  int add(long id, long state, int stemLength) {
    reserve(1, stemLength);
    ids[size] = id;
    states[size] = state;
    spans[size++] = Spans.of(stemBytes, stemLength);
    stemBytes += stemLength;
    return stemBytes - stemLength;
  }

  void add(long id, long state, byte[] source, long span) {
    int at = add(id, state, Spans.length(span));
    Spans.copy(source, Spans.start(span), stems, at, Spans.length(span));
  }

  void addAll(KeyEntries others) {
    reserve(others.size, others.stemBytes);
    System.arraycopy(others.ids, 0, ids, size, others.size);
    System.arraycopy(others.states, 0, states, size, others.size);
    System.arraycopy(others.stems, 0, stems, stemBytes, others.stemBytes);
    long shift = Spans.of(stemBytes, 0);
    for (int i = 0; i < others.size; i++) {
      spans[size + i] = others.spans[i] + shift;
    }
    size += others.size;
    stemBytes += others.stemBytes;
  }

  long heapBytes() {
    return 3L * Long.BYTES * ids.length + stems.length;
  }
}
