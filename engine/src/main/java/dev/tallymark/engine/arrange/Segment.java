package dev.tallymark.engine.arrange;

import static dev.tallymark.engine.arrange.SymbolTable.LONGS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.tallymark.engine.Pages;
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
 * from the segment's least value, in as few whole bytes as that needs.
 */
final class Segment {
  private static final ValueLayout.OfLong SPILLED_LONG =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  // For each field: its offset in a row, its mask and its base. One array is one cache miss.
  private static final int LAYOUT_WORDS = 3;

  private final int fields;
  private final long[] layout;
  private byte[] bytes = {};
  private List<MemorySegment> spilled = List.of();
  private int stride;
  private int size;
  private boolean packed;
  private long earliest = Long.MAX_VALUE;
  private long latest = Long.MIN_VALUE;
  private long keptThrough = Long.MAX_VALUE;

  Segment(int fields) {
    this.fields = fields;
    layout = new long[LAYOUT_WORDS * fields];
    stride = Long.BYTES * fields;
    for (int field = 0; field < fields; field++) {
      layout[LAYOUT_WORDS * field] = (long) Long.BYTES * field;
      layout[LAYOUT_WORDS * field + 1] = -1;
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
    return bytes.length;
  }

  long diskBytes() {
    return spilled.size() * Pages.pageBytes();
  }

  void append(long[] row, long clock) {
    if ((size + 1) * stride > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(8, 2 * size) * stride);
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
    int offset = row * stride + (int) layout[at];
    long word =
        offset < bytes.length ? (long) LONGS.get(bytes, offset) : getSpilled(row, (int) layout[at]);
    return (word & layout[at + 1]) + layout[at + 2];
  }

  /** Ends the segment. No row may be appended afterwards. */
  void pack() {
    long[] tight = new long[layout.length];
    int tightStride = 0;
    for (int field = 0; field < fields; field++) {
      long least = Long.MAX_VALUE;
      long greatest = Long.MIN_VALUE;
      for (int row = 0; row < size; row++) {
        least = Math.min(least, get(row, field));
        greatest = Math.max(greatest, get(row, field));
      }
      int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(greatest - least), Byte.SIZE);
      tight[LAYOUT_WORDS * field] = tightStride;
      tight[LAYOUT_WORDS * field + 1] = width == Long.BYTES ? -1 : (1L << Byte.SIZE * width) - 1;
      tight[LAYOUT_WORDS * field + 2] = least;
      tightStride += width;
    }
    // Every access is of eight bytes. Writing in ascending order overwrites only the excess.
    byte[] tightBytes = new byte[size * tightStride + Long.BYTES];
    for (int row = 0; row < size; row++) {
      for (int field = 0; field < fields; field++) {
        int at = LAYOUT_WORDS * field;
        LONGS.set(tightBytes, row * tightStride + (int) tight[at], get(row, field) - tight[at + 2]);
      }
    }
    System.arraycopy(tight, 0, layout, 0, layout.length);
    bytes = tightBytes;
    stride = tightStride;
    packed = true;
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
