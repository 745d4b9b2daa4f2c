package dev.tallymark.engine.arrange;

import static dev.tallymark.engine.arrange.SymbolTable.LONGS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.tallymark.engine.Pages;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Consecutive rows of an arrangement, each a fixed number of 64-bit fields. The fields of a row lie
 * together, so that reading a row at random costs one cache miss.
 *
 * <p>While the segment is open a field takes eight bytes. Packing stores each field as its distance
 * from the segment's least value, in as few bits as that needs. A field with few distinct values is
 * stored as its place in a list of them instead.
 */
final class Segment {
  private static final ValueLayout.OfLong SPILLED_LONG =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  // For each field: the bit at which it starts in a row, its mask, its base or the length of its
  // list, and where that list starts, or zero. The lists follow, each in ascending order. One array
  // is one cache miss.
  private static final int LAYOUT_WORDS = 4;
  private static final int MASK = 1;
  private static final int BASE = 2;
  private static final int LIST = 3;

  /** A wider field starts at a whole byte, so that one load of eight bytes gets all of it. */
  private static final int WIDEST_UNALIGNED = Long.SIZE - Byte.SIZE;

  /** A field gets a list if it has at most one distinct value for this many rows. */
  private static final int ROWS_PER_LISTED_VALUE = 16;

  private final int fields;
  private final int firstCapacity;
  private long[] layout;
  private byte[] bytes = {};
  private List<MemorySegment> spilled = List.of();
  private int stride;
  private int size;
  private boolean packed;
  private long earliest = Long.MAX_VALUE;
  private long latest = Long.MIN_VALUE;
  private long keptThrough = Long.MAX_VALUE;

  // The last result of earliestFrom, which many cursors ask for in turn.
  private int scannedFrom = -1;
  private int scannedSize;
  private long scannedLeast;

  /** It first makes room for so many rows. */
  Segment(int fields, int firstCapacity) {
    this.firstCapacity = firstCapacity;
    this.fields = fields;
    layout = new long[LAYOUT_WORDS * fields];
    stride = Long.BYTES * fields;
    for (int field = 0; field < fields; field++) {
      layout[LAYOUT_WORDS * field] = (long) Long.SIZE * field;
      layout[LAYOUT_WORDS * field + MASK] = -1;
    }
  }

  int size() {
    return size;
  }

  boolean isPacked() {
    return packed;
  }

  /** The least clock of its rows. */
  long earliest() {
    return earliest;
  }

  long latest() {
    return latest;
  }

  /** The latest clock among the rows that have not been moved elsewhere. */
  long latestKept() {
    return Math.min(latest, keptThrough);
  }

  /** Its rows with later clocks have been moved: see {@link FutureRows}. */
  void keepOnlyThrough(long clock) {
    keptThrough = clock;
  }

  long heapBytes() {
    return bytes.length + (long) Long.BYTES * layout.length;
  }

  long diskBytes() {
    return spilled.size() * Pages.pageBytes();
  }

  void append(long[] row, long clock) {
    if ((size + 1) * stride > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(firstCapacity, 2 * size) * stride);
    }
    for (int field = 0; field < fields; field++) {
      LONGS.set(bytes, size * stride + Long.BYTES * field, row[field]);
    }
    size++;
    earliest = Math.min(earliest, clock);
    latest = Math.max(latest, clock);
  }

  long get(int row, int field) {
    int at = LAYOUT_WORDS * field;
    long stored = (load(row, (int) layout[at] >>> 3) >>> (layout[at] & 7)) & layout[at + MASK];
    int list = (int) layout[at + LIST];
    return list == 0 ? stored + layout[at + BASE] : layout[list + (int) stored];
  }

  /** The least clock of the rows from this one on. */
  long earliestFrom(int firstRow, int clockField) {
    if (firstRow == 0) {
      return earliest;
    }
    if (firstRow != scannedFrom || size != scannedSize) {
      scannedFrom = firstRow;
      scannedSize = size;
      scannedLeast = Long.MAX_VALUE;
      for (int row = firstRow; row < size; row++) {
        scannedLeast = Math.min(scannedLeast, get(row, clockField));
      }
    }
    return scannedLeast;
  }

  /**
   * Finds which of some rows have a value in a field, and returns how many do.
   *
   * @param found takes their distances from the first row
   */
  int findEqual(int firstRow, int count, int field, long value, int[] found) {
    int at = LAYOUT_WORDS * field;
    int offset = (int) layout[at] >>> 3;
    int shift = (int) layout[at] & 7;
    long mask = layout[at + MASK];
    long wanted = value - layout[at + BASE];
    if (layout[at + LIST] != 0) {
      int list = (int) layout[at + LIST];
      wanted =
          Arrays.binarySearch(layout, list, list + (int) layout[at + BASE], value) - (long) list;
    }
    int hits = 0;
    for (int i = 0; i < count; i++) {
      found[hits] = i;
      hits += ((load(firstRow + i, offset) >>> shift) & mask) == wanted ? 1 : 0;
    }
    return hits;
  }

  /** Ends the segment. No row may be appended afterwards. */
  void pack() {
    var tight = LongArrayList.wrap(new long[LAYOUT_WORDS * fields]);
    long[][] stored = new long[fields][];
    int bits = 0;
    for (int field = 0; field < fields; field++) {
      stored[field] = narrow(field, tight);
      int width = Long.bitCount(tight.getLong(LAYOUT_WORDS * field + MASK));
      bits = width > WIDEST_UNALIGNED ? Math.ceilDiv(bits, Byte.SIZE) * Byte.SIZE : bits;
      tight.set(LAYOUT_WORDS * field, bits);
      bits += width;
    }
    layout = tight.toLongArray();
    stride = Math.ceilDiv(bits, Byte.SIZE);
    // Every access is of eight bytes. Writing in ascending order overwrites only the excess.
    bytes = new byte[size * stride + Long.BYTES];
    for (int row = 0; row < size; row++) {
      for (int field = 0; field < fields; field++) {
        int bit = (int) layout[LAYOUT_WORDS * field];
        int offset = row * stride + (bit >>> 3);
        LONGS.set(bytes, offset, (bytes[offset] & 0xFFL) | stored[field][row] << (bit & 7));
      }
    }
    packed = true;
  }

  /** Returns what to store of a field for each row, and notes in a new layout how to read it. */
  private long[] narrow(int field, LongArrayList tight) {
    long[] values = new long[size];
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    int mostListed = size / ROWS_PER_LISTED_VALUE;
    var places = new Long2IntOpenHashMap(2 * mostListed);
    for (int row = 0; row < size; row++) {
      values[row] = (long) LONGS.get(bytes, row * stride + Long.BYTES * field);
      least = Math.min(least, values[row]);
      greatest = Math.max(greatest, values[row]);
      if (places.size() <= mostListed && (row == 0 || values[row] != values[row - 1])) {
        places.put(values[row], 0);
      }
    }
    int at = LAYOUT_WORDS * field;
    long plainMask = maskFor(greatest - least);
    long listMask = maskFor(places.size() - 1L);
    long savedBits = (long) size * (Long.bitCount(plainMask) - Long.bitCount(listMask));
    if (places.size() > mostListed || savedBits <= (long) Long.SIZE * places.size()) {
      tight.set(at + MASK, plainMask);
      tight.set(at + BASE, least);
      for (int row = 0; row < size; row++) {
        values[row] -= least;
      }
      return values;
    }
    long[] list = places.keySet().toLongArray();
    Arrays.sort(list);
    for (int place = 0; place < list.length; place++) {
      places.put(list[place], place);
    }
    for (int row = 0, place = 0; row < size; row++) {
      place = list[place] == values[row] ? place : places.get(values[row]);
      values[row] = place;
    }
    tight.set(at + MASK, listMask);
    tight.set(at + BASE, list.length);
    tight.set(at + LIST, tight.size());
    tight.addElements(tight.size(), list);
    return values;
  }

  private static long maskFor(long greatest) {
    return greatest == 0 ? 0 : -1L >>> Long.numberOfLeadingZeros(greatest);
  }

  private long load(int row, int offset) {
    int at = row * stride + offset;
    return at < bytes.length ? (long) LONGS.get(bytes, at) : getSpilled(row, offset);
  }

  boolean canSpill() {
    return packed && stride > 0 && spilled.isEmpty() && rowsPerPage() > 0;
  }

  /** Moves the rows off the heap. If the pages run out it changes nothing, and returns false. */
  boolean spill(SpillPages disk) {
    var pages = new ArrayList<MemorySegment>();
    for (int row = 0; row < size; row += rowsPerPage()) {
      Optional<MemorySegment> page = disk.take();
      if (page.isEmpty()) {
        pages.forEach(disk::give);
        return false;
      }
      int length = Math.min(rowsPerPage(), size - row) * stride;
      MemorySegment.copy(bytes, row * stride, page.get(), JAVA_BYTE, 0, length);
      pages.add(page.get());
    }
    spilled = pages;
    bytes = new byte[0];
    return true;
  }

  /** The segment is never read again. */
  void release(SpillPages disk) {
    spilled.forEach(disk::give);
  }

  private long getSpilled(int row, int offset) {
    return spilled
        .get(row / rowsPerPage())
        .get(SPILLED_LONG, (long) (row % rowsPerPage()) * stride + offset);
  }

  private int rowsPerPage() {
    return (int) ((Pages.pageBytes() - Long.BYTES) / stride);
  }
}
