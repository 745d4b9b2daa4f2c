package dev.tallymark.engine;

import java.util.ArrayList;
import java.util.List;

/** Bytes that never change, kept in {@link Pages} so that they can go to the disk. */
public final class PagedBytes {
  private final Pages source;
  private final List<Page> pages = new ArrayList<>();
  private final int length;

  public PagedBytes(byte[] bytes, Pages source) {
    this.source = source;
    length = bytes.length;
    int pageBytes = (int) Pages.pageBytes();
    for (int at = 0; at < length; at += pageBytes) {
      int number = pages.size();
      pages.add(source.take(copy -> pages.set(number, copy)));
      pages.getLast().write(bytes, at, Math.min(pageBytes, length - at));
    }
  }

  public int length() {
    return length;
  }

  /** What its pages take. */
  public long bytes() {
    return pages.size() * Pages.pageBytes();
  }

  public byte[] read() {
    byte[] bytes = new byte[length];
    int pageBytes = (int) Pages.pageBytes();
    for (int at = 0; at < length; at += pageBytes) {
      pages.get(at / pageBytes).read(0, bytes, at, Math.min(pageBytes, length - at));
    }
    return bytes;
  }

  /** Gives its pages back. It must not be read again. */
  public void free() {
    pages.forEach(source::give);
  }
}
