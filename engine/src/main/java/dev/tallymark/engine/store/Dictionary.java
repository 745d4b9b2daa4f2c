package dev.tallymark.engine.store;

import dev.tallymark.engine.Runaway;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Numbers byte strings, and forgets those that a sweep finds unmarked. Numbers are used again. */
final class Dictionary {
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int UNIT = 4;
  private static final int SHIFT = 14;
  private static final int PAGE = 1 << SHIFT;
  private static final int LONGEST_PAGED = 255;
  private static final int OBJECT_BYTES = 24;
  private static final byte[] FREED = new byte[0];

  private final Slots slots = new Slots(true);

  // A positive number is the address, in units, of a length byte and the text after it. A freed
  // entry holds the address of the next free one of its size.
  private byte[][] pages = {new byte[64]};
  private final int[] free = new int[units(LONGEST_PAGED) + 1];
  private int end = 1;

  // A negative number is the complement of a position here.
  private final List<byte[]> large = new ArrayList<>();
  private final IntArrayList freeLarge = new IntArrayList();

  private Bits marks = new Bits();
  private Bits largeMarks = new Bits();
  private long textBytes;
  private final IntArrayList expected = new IntArrayList();

  // Keeps the compiler from dropping the loads of a fetch.
  private int fetched;

  /** The text has at least eight bytes. */
  int intern(byte[] text, int from, int length) {
    int hash = hash(text, from, length);
    int position = slots.first(hash);
    for (int id; (id = slots.value(position)) != 0; position = slots.next(position, hash)) {
      int start = start(id);
      if (Arrays.equals(array(id), start, start + length(id), text, from, from + length)) {
        return id;
      }
    }
    int id = length > LONGEST_PAGED ? allocateLarge(length) : allocate(length);
    System.arraycopy(text, from, array(id), start(id), length);
    slots.fill(position, hash, id);
    textBytes += footprint(length);
    return id;
  }

  /** Notes that the text will be interned soon. It is only a hint. */
  void expect(byte[] text, int from, int length) {
    expected.add(hash(text, from, length));
  }

  void fetchExpected() {
    int[] ids = expected.elements();
    slots.fetch(ids, expected.size());
    int sum = 0;
    for (int i = 0; i < expected.size(); i++) {
      sum += length(ids[i]);
    }
    fetched += sum;
    expected.clear();
  }

  byte[] array(int id) {
    return id < 0 ? large.get(~id) : pages[id >>> SHIFT];
  }

  int start(int id) {
    return id < 0 ? 0 : (id & (PAGE - 1)) * UNIT + 1;
  }

  int length(int id) {
    return id < 0 ? large.get(~id).length : array(id)[start(id) - 1] & 0xFF;
  }

  void mark(int id) {
    if (id < 0) {
      largeMarks.set(~id);
    } else {
      marks.set(id);
    }
  }

  void sweep() {
    slots.retain(this::keepOrFree);
    marks = new Bits();
    largeMarks = new Bits();
  }

  long bytes() {
    return textBytes + slots.bytes();
  }

  private boolean keepOrFree(int id) {
    if (id < 0 ? largeMarks.has(~id) : marks.has(id)) {
      return true;
    }
    int length = length(id);
    textBytes -= footprint(length);
    if (id < 0) {
      large.set(~id, FREED);
      freeLarge.add(~id);
    } else {
      INTS.set(array(id), start(id) - 1, free[units(length)]);
      free[units(length)] = id;
    }
    return false;
  }

  private int allocate(int length) {
    int units = units(length);
    int id = free[units];
    if (id != 0) {
      free[units] = (int) INTS.get(array(id), start(id) - 1);
    } else {
      id = extend(units);
    }
    array(id)[start(id) - 1] = (byte) length;
    return id;
  }

  private int extend(int units) {
    if ((end & (PAGE - 1)) + units >= PAGE) {
      if (end >= Integer.MAX_VALUE - 2 * PAGE) {
        throw new Runaway("the symbols in use take more than 8 GiB");
      }
      int page = (end >>> SHIFT) + 1;
      pages = page < pages.length ? pages : Arrays.copyOf(pages, 2 * page);
      pages[page] = new byte[PAGE * UNIT];
      end = page << SHIFT;
    } else if (end < PAGE && (end + units) * UNIT > pages[0].length) {
      pages[0] = Arrays.copyOf(pages[0], Math.min(PAGE, 2 * (end + units)) * UNIT);
    }
    end += units;
    return end - units;
  }

  private int allocateLarge(int length) {
    if (freeLarge.isEmpty()) {
      freeLarge.add(large.size());
      large.add(FREED);
    }
    int position = freeLarge.popInt();
    large.set(position, new byte[length]);
    return ~position;
  }

  private static int units(int length) {
    return length / UNIT + 1;
  }

  private static long footprint(int length) {
    return length > LONGEST_PAGED ? length + OBJECT_BYTES : units(length) * UNIT;
  }

  private static int hash(byte[] text, int from, int length) {
    long hash = length;
    int last = from + length - Long.BYTES;
    for (int at = from; at < last; at += Long.BYTES) {
      hash = Slots.mix(hash, (long) WORDS.get(text, at));
    }
    return Slots.finish(Slots.mix(hash, (long) WORDS.get(text, last)));
  }
}
