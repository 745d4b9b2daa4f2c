package dev.tallymark.engine.arrange;

import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Gives each byte string a small number, its id, and keeps one word beside it for the caller. The
 * id of a removed string is used again.
 *
 * <p>The hash index is split into partitions that grow one at a time, so that no insertion has to
 * rehash the whole table.
 */
final class SymbolTable {
  static final int ABSENT = -1;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int PAGE_BITS = 12;
  private static final int PAGE_IDS = 1 << PAGE_BITS;
  private static final int PARTITION_BITS = 8;

  /** An entry is the caller's word, a byte for the length, and the string. */
  private static final int HEADER_BYTES = Long.BYTES + 1;

  /** A longer string is kept apart, so that it does not widen every entry of its page. */
  private static final int LONGEST_INLINE = 64;

  private static final int KEPT_APART = -1;

  /** The entry of such a string has its location and its length instead. */
  private static final int REFERENCE_BYTES = 2 * Long.BYTES;

  private static final long[] NO_SLOTS = new long[1];

  private final long seed;

  // A slot holds the low half of a hash and then the id plus one. An empty slot is zero.
  private final long[][] partitions = new long[1 << PARTITION_BITS][];
  private final int[] partitionSizes = new int[partitions.length];

  private byte[][] pages = {};
  private byte[] strides = {};
  private final TextPages longStrings;
  private final IntArrayList freeIds = new IntArrayList();
  private int idsIssued;
  private long bytes;

  /** A random seed keeps a scanner from choosing strings that collide. */
  SymbolTable(long seed, SpillPages disk) {
    longStrings = new TextPages(disk);
    this.seed = seed;
    Arrays.fill(partitions, NO_SLOTS);
  }

  int size() {
    return idsIssued - freeIds.size();
  }

  long heapBytes() {
    return bytes + longStrings.heapBytes() + (long) Integer.BYTES * freeIds.size();
  }

  TextPages longStrings() {
    return longStrings;
  }

  long hash(byte[] text, int from, int length) {
    long hash = seed ^ length;
    int at = from;
    for (; at + Long.BYTES <= from + length; at += Long.BYTES) {
      hash = mix(hash ^ (long) LONGS.get(text, at));
    }
    long tail = 0;
    for (; at < from + length; at++) {
      tail = tail << 8 | (text[at] & 0xFF);
    }
    return mix(mix(hash ^ tail));
  }

  /** The id in the first slot that a search would read. It serves to load memory ahead of need. */
  int likelyId(long hash) {
    long[] slots = partitions[partitionOf(hash)];
    return (int) slots[(int) hash & (slots.length - 1)] - 1;
  }

  int find(long hash, byte[] text, int from, int length) {
    long[] slots = partitions[partitionOf(hash)];
    int mask = slots.length - 1;
    for (int at = (int) hash & mask; slots[at] != 0; at = (at + 1) & mask) {
      int id = (int) slots[at] - 1;
      if ((int) (slots[at] >>> 32) == (int) hash && matches(id, text, from, length)) {
        return id;
      }
    }
    return ABSENT;
  }

  /** Finds the string that another table has under an id. */
  int find(SymbolTable other, int id) {
    byte[] text = other.arrayOf(id);
    int from = other.startOf(id);
    int length = other.lengthOf(id);
    return find(hash(text, from, length), text, from, length);
  }

  /** Finds the string, or adds it with a word of zero. */
  int intern(long hash, byte[] text, int from, int length) {
    int id = find(hash, text, from, length);
    if (id == ABSENT) {
      id = freeIds.isEmpty() ? idsIssued++ : freeIds.popInt();
      store(id, text, from, length);
      index(hash, id);
    }
    return id;
  }

  long word(int id) {
    return (long) LONGS.get(pages[id >>> PAGE_BITS], offsetOf(id));
  }

  void setWord(int id, long word) {
    LONGS.set(pages[id >>> PAGE_BITS], offsetOf(id), word);
  }

  void write(int id, Out out) {
    out.raw(arrayOf(id), startOf(id), lengthOf(id));
  }

  void remove(int id) {
    long hash = hash(arrayOf(id), startOf(id), lengthOf(id));
    long[] slots = partitions[partitionOf(hash)];
    int mask = slots.length - 1;
    int hole = (int) hash & mask;
    while ((int) slots[hole] != id + 1) {
      hole = (hole + 1) & mask;
    }
    // Later entries of the run move back, unless that would put one before its home slot.
    for (int at = (hole + 1) & mask; slots[at] != 0; at = (at + 1) & mask) {
      int home = (int) (slots[at] >>> 32) & mask;
      if (((at - home) & mask) >= ((at - hole) & mask)) {
        slots[hole] = slots[at];
        hole = at;
      }
    }
    slots[hole] = 0;
    partitionSizes[partitionOf(hash)]--;
    if (isApart(id)) {
      longStrings.remove(reference(id, 0));
    }
    freeIds.add(id);
  }

  private boolean matches(int id, byte[] text, int from, int length) {
    int start = startOf(id);
    return Arrays.equals(arrayOf(id), start, start + lengthOf(id), text, from, from + length);
  }

  private void store(int id, byte[] text, int from, int length) {
    boolean apart = length > LONGEST_INLINE;
    makeRoom(id, HEADER_BYTES + (apart ? REFERENCE_BYTES : length));
    byte[] page = pages[id >>> PAGE_BITS];
    setWord(id, 0);
    page[offsetOf(id) + Long.BYTES] = (byte) (apart ? KEPT_APART : length);
    if (apart) {
      LONGS.set(page, offsetOf(id) + HEADER_BYTES, longStrings.add(text, from, length));
      LONGS.set(page, offsetOf(id) + HEADER_BYTES + Long.BYTES, (long) length);
    } else {
      System.arraycopy(text, from, page, offsetOf(id) + HEADER_BYTES, length);
    }
  }

  /** All entries of a page are as wide as its widest. The first page starts small. */
  private void makeRoom(int id, int width) {
    int number = id >>> PAGE_BITS;
    if (number == pages.length) {
      pages = Arrays.copyOf(pages, 2 * number + 1);
      Arrays.fill(pages, number, pages.length, new byte[0]);
      strides = Arrays.copyOf(strides, pages.length);
    }
    byte[] old = pages[number];
    int oldStride = strides[number];
    int held = oldStride == 0 ? 0 : old.length / oldStride;
    int slot = id & (PAGE_IDS - 1);
    if (width <= oldStride && slot < held) {
      return;
    }
    int stride = Math.max(width, oldStride);
    int capacity = number > 0 ? PAGE_IDS : Math.max(held, 2 * Integer.highestOneBit(slot | 4));
    byte[] page = new byte[capacity * stride];
    for (int i = 0; i < held; i++) {
      System.arraycopy(old, i * oldStride, page, i * stride, oldStride);
    }
    bytes += page.length - old.length;
    pages[number] = page;
    strides[number] = (byte) stride;
  }

  private void index(long hash, int id) {
    int partition = partitionOf(hash);
    long[] old = partitions[partition];
    if (4L * ++partitionSizes[partition] > 3L * old.length) {
      partitions[partition] = new long[2 * old.length];
      bytes += (long) Long.BYTES * old.length;
      for (long slot : old) {
        if (slot != 0) {
          place(partitions[partition], slot);
        }
      }
    }
    place(partitions[partition], hash << 32 | (id + 1L));
  }

  private static void place(long[] slots, long slot) {
    int mask = slots.length - 1;
    int at = (int) (slot >>> 32) & mask;
    while (slots[at] != 0) {
      at = (at + 1) & mask;
    }
    slots[at] = slot;
  }

  private int offsetOf(int id) {
    return (id & (PAGE_IDS - 1)) * strides[id >>> PAGE_BITS];
  }

  private long reference(int id, int word) {
    return (long)
        LONGS.get(pages[id >>> PAGE_BITS], offsetOf(id) + HEADER_BYTES + Long.BYTES * word);
  }

  private boolean isApart(int id) {
    return pages[id >>> PAGE_BITS][offsetOf(id) + Long.BYTES] == KEPT_APART;
  }

  private byte[] arrayOf(int id) {
    return isApart(id) ? longStrings.read(reference(id, 0), lengthOf(id)) : pages[id >>> PAGE_BITS];
  }

  private int startOf(int id) {
    return isApart(id) ? 0 : offsetOf(id) + HEADER_BYTES;
  }

  private int lengthOf(int id) {
    int length = pages[id >>> PAGE_BITS][offsetOf(id) + Long.BYTES];
    return length == KEPT_APART ? (int) reference(id, 1) : length;
  }

  private static int partitionOf(long hash) {
    return (int) (hash >>> (Long.SIZE - PARTITION_BITS));
  }

  private static long mix(long value) {
    long factor = 0x9E3779B97F4A7C15L;
    return Math.unsignedMultiplyHigh(value, factor) ^ (value * factor);
  }
}
