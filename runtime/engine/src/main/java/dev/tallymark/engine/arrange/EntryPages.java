package dev.tallymark.engine.arrange;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.tallymark.engine.Pages;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The entries of a symbol table, by their ids. All entries of a page are as wide as its widest. A
 * page that has not been written for long can move to the disk, as the keys of old facts do.
 *
 * <p>An entry is read at {@link #offsetOf} in the array that {@link #arrayOf} has just returned.
 */
final class EntryPages {
  private static final int PAGE_BITS = 14;
  private static final int PAGE_IDS = 1 << PAGE_BITS;

  /** A page is cold once the others have had one write for this many ids of the table. */
  private static final int IDS_PER_COOLING_WRITE = 8;

  private final SpillPages disk;

  // By the number of a page. One that is on the disk has an empty array.
  private byte[][] pages = {};
  private byte[] strides = {};
  private long[] lastWrites = {};
  private final List<List<MemorySegment>> spilled = new ArrayList<>();

  /** A copy of the entry that was last asked for, if that is on the disk. */
  private final byte[] copy = new byte[Byte.MAX_VALUE];

  private long writes;
  private int nextToSpill;
  private long heapBytes;
  private long diskBytes;

  EntryPages(SpillPages disk) {
    this.disk = disk;
  }

  long heapBytes() {
    return heapBytes;
  }

  long diskBytes() {
    return diskBytes;
  }

  byte[] arrayOf(int id) {
    byte[] page = pages[id >>> PAGE_BITS];
    if (page.length > 0) {
      return page;
    }
    MemorySegment.copy(segmentOf(id), JAVA_BYTE, spilledOffsetOf(id), copy, 0, strideOf(id));
    return copy;
  }

  int offsetOf(int id) {
    return pages[id >>> PAGE_BITS].length > 0 ? (id & (PAGE_IDS - 1)) * strideOf(id) : 0;
  }

  /** Loads both ends of an entry that is on the heap. The result means nothing. */
  long touch(int id) {
    byte[] page = pages[id >>> PAGE_BITS];
    int offset = (id & (PAGE_IDS - 1)) * strideOf(id);
    return page.length == 0 ? 0 : page[offset] + page[offset + strideOf(id) - 1];
  }

  /** The entry has been changed in its array. */
  void written(int id) {
    lastWrites[id >>> PAGE_BITS] = ++writes;
    if (pages[id >>> PAGE_BITS].length == 0) {
      MemorySegment.copy(copy, 0, segmentOf(id), JAVA_BYTE, spilledOffsetOf(id), strideOf(id));
    }
  }

  /** Makes room on the heap for an entry. Ids are first used in ascending order. */
  void makeRoom(int id, int width) {
    int number = id >>> PAGE_BITS;
    if (number == spilled.size()) {
      addPage(number);
    }
    if (!spilled.get(number).isEmpty()) {
      readBack(number);
    }
    byte[] old = pages[number];
    int oldStride = strides[number];
    int held = oldStride == 0 ? 0 : old.length / oldStride;
    int slot = id & (PAGE_IDS - 1);
    if (width <= oldStride && slot < held) {
      return;
    }
    int stride = Math.max(width, oldStride);
    // The first page starts small.
    int capacity = number > 0 ? PAGE_IDS : Math.max(held, 2 * Integer.highestOneBit(slot | 4));
    byte[] page = new byte[capacity * stride];
    for (int i = 0; i < held; i++) {
      System.arraycopy(old, i * oldStride, page, i * stride, oldStride);
    }
    heapBytes += page.length - old.length;
    pages[number] = page;
    strides[number] = (byte) stride;
  }

  /** Moves one cold page to the disk, and says whether it could. */
  boolean spillOne() {
    int full = spilled.size() - 1;
    long coldThrough = writes - (long) full * PAGE_IDS / IDS_PER_COOLING_WRITE;
    for (int left = full; left > 0; left--) {
      nextToSpill = (nextToSpill + 1) % full;
      if (pages[nextToSpill].length > 0 && lastWrites[nextToSpill] <= coldThrough) {
        return spill(nextToSpill);
      }
    }
    return false;
  }

  /** Gives back its pages of the disk. It may not be used again. */
  void abandon() {
    spilled.forEach(segments -> segments.forEach(disk::give));
    spilled.clear();
    diskBytes = 0;
  }

  private void addPage(int number) {
    if (number == pages.length) {
      pages = Arrays.copyOf(pages, 2 * number + 1);
      strides = Arrays.copyOf(strides, pages.length);
      lastWrites = Arrays.copyOf(lastWrites, pages.length);
    }
    pages[number] = new byte[0];
    spilled.add(List.of());
  }

  private boolean spill(int number) {
    byte[] page = pages[number];
    int part = idsPerSegment(strides[number]) * strides[number];
    var segments = new ArrayList<MemorySegment>();
    for (int from = 0; from < page.length; from += part) {
      Optional<MemorySegment> taken = part == 0 ? Optional.empty() : disk.take();
      if (taken.isEmpty()) {
        segments.forEach(disk::give);
        return false;
      }
      MemorySegment.copy(page, from, taken.get(), JAVA_BYTE, 0, Math.min(part, page.length - from));
      segments.add(taken.get());
    }
    spilled.set(number, segments);
    pages[number] = new byte[0];
    heapBytes -= page.length;
    diskBytes += segments.size() * Pages.pageBytes();
    return true;
  }

  /** Its ids are being used again, so it is no longer cold. */
  private void readBack(int number) {
    byte[] page = new byte[PAGE_IDS * strides[number]];
    int part = idsPerSegment(strides[number]) * strides[number];
    int from = 0;
    for (MemorySegment segment : spilled.set(number, List.of())) {
      MemorySegment.copy(segment, JAVA_BYTE, 0, page, from, Math.min(part, page.length - from));
      from += part;
      disk.give(segment);
      diskBytes -= Pages.pageBytes();
    }
    pages[number] = page;
    heapBytes += page.length;
  }

  private MemorySegment segmentOf(int id) {
    return spilled.get(id >>> PAGE_BITS).get((id & (PAGE_IDS - 1)) / idsPerSegment(strideOf(id)));
  }

  private long spilledOffsetOf(int id) {
    return (long) ((id & (PAGE_IDS - 1)) % idsPerSegment(strideOf(id))) * strideOf(id);
  }

  private int strideOf(int id) {
    return strides[id >>> PAGE_BITS];
  }

  private static int idsPerSegment(int stride) {
    return (int) (Pages.pageBytes() / stride);
  }
}
