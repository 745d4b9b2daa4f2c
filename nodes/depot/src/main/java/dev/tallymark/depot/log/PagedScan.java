package dev.tallymark.depot.log;

import dev.tallymark.node.Disk;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;

/** A range of the disk, read a page at a time. It must not be kept across a write to that range. */
final class PagedScan<T> implements Iterator<T> {
  private static final int PAGE_ITEMS = 512;
  private static final int PAGE_BYTES = 256 << 10;

  private final Disk disk;
  private final byte[] to;
  private final Function<Disk.Item, T> read;
  private List<Disk.Item> page;
  private int next;

  PagedScan(Disk disk, byte[] from, byte[] to, Function<Disk.Item, T> read) {
    this.disk = disk;
    this.to = to;
    this.read = read;
    page = disk.scan(from, to, PAGE_ITEMS, PAGE_BYTES);
  }

  /** The least key above this one. */
  static byte[] following(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  @Override
  public boolean hasNext() {
    if (next == page.size() && next > 0) {
      page =
          isFull()
              ? disk.scan(following(page.getLast().key()), to, PAGE_ITEMS, PAGE_BYTES)
              : List.of();
      next = 0;
    }
    return next < page.size();
  }

  private boolean isFull() {
    return page.size() == PAGE_ITEMS
        || page.stream().mapToLong(item -> item.key().length + item.value().length).sum()
            >= PAGE_BYTES;
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return read.apply(page.get(next++));
  }
}
