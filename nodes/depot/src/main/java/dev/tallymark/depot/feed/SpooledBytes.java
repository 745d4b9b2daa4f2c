package dev.tallymark.depot.feed;

import dev.tallymark.engine.Page;
import dev.tallymark.engine.Pages;
import dev.tallymark.node.Scratch;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Bytes that can be derived again. They lie on the heap, or in scratch pages of the disk. */
final class SpooledBytes {
  private static final byte[] NONE = {};

  private final Scratch scratch;
  private final List<MemorySegment> taken = new ArrayList<>();
  private final List<Page> pages = new ArrayList<>();

  /** What follows the pages. */
  private byte[] rest;

  SpooledBytes(byte[] bytes, Scratch scratch) {
    rest = bytes;
    this.scratch = scratch;
  }

  long heapBytes() {
    return rest.length;
  }

  long diskBytes() {
    return pages.size() * Pages.pageBytes();
  }

  /** Moves what fills a quarter of a page or more to the disk, as far as that has room. */
  void spill() {
    int pageBytes = (int) Pages.pageBytes();
    int moved = 0;
    while (4L * (rest.length - moved) >= pageBytes
        && scratch.take().orElse(null) instanceof MemorySegment zeros) {
      int length = Math.min(pageBytes, rest.length - moved);
      taken.add(zeros);
      Page page = Page.inFile(zeros);
      page.write(rest, moved, length);
      pages.add(page);
      moved += length;
    }
    rest = moved == 0 ? rest : Arrays.copyOfRange(rest, moved, rest.length);
  }

  byte[] read(int from, int length) {
    byte[] bytes = new byte[length];
    int pageBytes = (int) Pages.pageBytes();
    int done = 0;
    while (done < length && from + done < diskBytes()) {
      int offset = (from + done) % pageBytes;
      int some = Math.min(length - done, pageBytes - offset);
      pages.get((from + done) / pageBytes).read(offset, bytes, done, some);
      done += some;
    }
    if (done < length) {
      System.arraycopy(rest, (int) (from + done - diskBytes()), bytes, done, length - done);
    }
    return bytes;
  }

  /** Nothing may be read afterwards. */
  void free() {
    taken.forEach(scratch::give);
    taken.clear();
    pages.clear();
    rest = NONE;
  }
}
