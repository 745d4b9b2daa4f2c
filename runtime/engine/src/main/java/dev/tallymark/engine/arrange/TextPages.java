package dev.tallymark.engine.arrange;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.tallymark.engine.Pages;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The long strings of a symbol table, one after another in pages. A page is freed with its last
 * string. These are read seldom, so they are the first thing to go to the disk.
 */
final class TextPages {
  private static final class Page {
    MemorySegment bytes;
    boolean spilled;
    int used;
    int strings;

    Page(int size) {
      bytes = MemorySegment.ofArray(new byte[size]);
    }
  }

  private final SpillPages disk;
  private final Int2ObjectLinkedOpenHashMap<Page> pages = new Int2ObjectLinkedOpenHashMap<>(0);
  private @Nullable Page open;
  private int openNumber;
  private long heapBytes;
  private long diskBytes;

  /** Once one page has been spilled, each later one follows as soon as it is full. */
  private boolean spilling;

  TextPages(SpillPages disk) {
    this.disk = disk;
  }

  long heapBytes() {
    return heapBytes;
  }

  long diskBytes() {
    return diskBytes;
  }

  /** Returns where the string lies. */
  long add(byte[] text, int from, int length) {
    if (open == null || open.used + length > open.bytes.byteSize()) {
      if (open != null && spilling) {
        spilling = spill(open);
      }
      open = new Page((int) Math.max(length, Pages.pageBytes()));
      pages.put(++openNumber, open);
      heapBytes += open.bytes.byteSize();
    }
    long location = (long) openNumber << Integer.SIZE | open.used;
    MemorySegment.copy(text, from, open.bytes, JAVA_BYTE, open.used, length);
    open.used += length;
    open.strings++;
    return location;
  }

  byte[] read(long location, int length) {
    return pages.get(numberOf(location)).bytes.asSlice((int) location, length).toArray(JAVA_BYTE);
  }

  void remove(long location) {
    Page page = pages.get(numberOf(location));
    if (--page.strings == 0) {
      free(pages.remove(numberOf(location)));
      open = page.equals(open) ? null : open;
      spilling &= diskBytes > 0;
    }
  }

  /** Moves every full page to the disk, as far as that has room. */
  void spill() {
    if (spilling || pages.size() < 2) {
      return;
    }
    spilling = true;
    for (Page page : pages.values()) {
      spilling = spilling && (page.spilled || page.equals(open) || spill(page));
    }
  }

  void abandon() {
    pages.values().forEach(this::free);
    pages.clear();
  }

  /** Says whether the disk may have room for more. */
  private boolean spill(Page page) {
    if (page.bytes.byteSize() > Pages.pageBytes()) {
      return true;
    }
    if (!(disk.take().orElse(null) instanceof MemorySegment onDisk)) {
      return false;
    }
    heapBytes -= page.bytes.byteSize();
    diskBytes += onDisk.byteSize();
    page.bytes = onDisk.copyFrom(page.bytes);
    page.spilled = true;
    return true;
  }

  private void free(Page page) {
    if (page.spilled) {
      diskBytes -= page.bytes.byteSize();
      disk.give(page.bytes);
    } else {
      heapBytes -= page.bytes.byteSize();
    }
  }

  private static int numberOf(long location) {
    return (int) (location >>> Integer.SIZE);
  }
}
