package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * The keys of one partition that have had rows since the last run was written. Probing is linear
 * and never wraps around, so the slots are nearly in the order of their ids.
 */
final class KeyBuffer implements KeyTable {
  // A slot has a state, which is zero if it is empty, an id, and the span of a text.
  private static final int SLOT_WORDS = 3;
  private static final int ID = 1;
  private static final int SPAN = 2;
  private static final long[] NO_SLOTS = new long[2 * SLOT_WORDS];

  /** The last slot is always empty. */
  private long[] slots = NO_SLOTS;

  private int homeBits;
  private int size;
  private byte[] texts = {};
  private int textBytes;
  private int expectedKeys;
  private int expectedBytes;

  /** An empty one that will take as much room at once, which spares it the growing. */
  KeyBuffer successor() {
    var next = new KeyBuffer();
    next.expectedKeys = size;
    next.expectedBytes = textBytes + textBytes / 8;
    return next;
  }

  int size() {
    return size;
  }

  int textBytes() {
    return textBytes;
  }

  long heapBytes() {
    return homeBits == 0 ? 0 : (long) Long.BYTES * slots.length + texts.length;
  }

  /** Adds a key, in place of any that had its id. */
  void put(long id, long state, byte[] source, long span) {
    int length = Spans.length(span);
    texts = ByteArrays.grow(texts, Math.max(expectedBytes, textBytes + length), textBytes);
    Spans.copy(source, Spans.start(span), texts, textBytes, length);
    insert(id, state, Spans.of(textBytes, length));
    textBytes += length;
  }

  void setState(int place, long state) {
    slots[place] = state;
  }

  boolean hasText(int place, byte[] source, long span) {
    return Spans.equal(texts, slots[place + SPAN], source, span);
  }

  private void insert(long id, long state, long span) {
    int place = homeOf(id);
    while (slots[place] != 0 && slots[place + ID] != id) {
      place += SLOT_WORDS;
    }
    if (place + SLOT_WORDS == slots.length) {
      slots = Arrays.copyOf(slots, slots.length + SLOT_WORDS * homeBits);
    }
    size += slots[place] == 0 ? 1 : 0;
    slots[place] = state;
    slots[place + ID] = id;
    slots[place + SPAN] = span;
  }

  /** It must have room before keys are put in, or those that come in order would pile up. */
  void makeRoom(int keys) {
    int neededBits =
        Long.SIZE - Long.numberOfLeadingZeros(3L * Math.max(expectedKeys, size + keys) / 2);
    if (neededBits <= homeBits) {
      return;
    }
    long[] old = slots;
    homeBits = neededBits;
    slots = new long[SLOT_WORDS * ((1 << homeBits) + homeBits)];
    size = 0;
    for (int place = 0; place < old.length; place += SLOT_WORDS) {
      if (old[place] != 0) {
        insert(old[place + ID], old[place], old[place + SPAN]);
      }
    }
  }

  private int homeOf(long id) {
    return SLOT_WORDS
        * ((int) (id >>> (KeyIds.PARTITION_SHIFT - homeBits)) & ((1 << homeBits) - 1));
  }

  @Override
  public long bucket(long id) {
    return Spans.of(homeOf(id), slots.length - homeOf(id));
  }

  @Override
  public int find(int from, int to, long low, long high) {
    int first = Math.ceilDiv(from, SLOT_WORDS) * SLOT_WORDS;
    for (int place = first; slots[place] != 0; place += SLOT_WORDS) {
      if (Long.compareUnsigned(slots[place + ID] - low, high - low) <= 0) {
        return place;
      }
    }
    return ABSENT;
  }

  @Override
  public int ordinal(int place) {
    return (int) slots[place + ID] & KeyIds.LAST_ORDINAL;
  }

  @Override
  public long state(int place) {
    return slots[place];
  }

  @Override
  public int textLength(int place) {
    return Spans.length(slots[place + SPAN]);
  }

  @Override
  public void readText(int place, int length, byte[] into, int at) {
    Spans.copy(texts, Spans.start(slots[place + SPAN]), into, at, length);
  }

  @Override
  public void copyRange(long from, long to, KeyEntries into) {
    int lastHome = homeOf(to - 1);
    for (int place = homeOf(from); place <= lastHome || slots[place] != 0; place += SLOT_WORDS) {
      if (slots[place] != 0 && from <= slots[place + ID] && slots[place + ID] < to) {
        into.insert(slots[place + ID], slots[place], texts, slots[place + SPAN]);
      }
    }
  }

  @Override
  public long touchBucket(long id) {
    return slots[homeOf(id)];
  }

  @Override
  public long touchIds(long bucket) {
    return 0;
  }

  @Override
  public long touchState(int place) {
    return 0;
  }

  @Override
  public long touchText(int place) {
    return texts[Spans.start(slots[place + SPAN])];
  }
}
