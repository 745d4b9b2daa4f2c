package dev.tallymark.depot.log;

import dev.tallymark.depot.log.IndexPage.Key;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * One stream's index pages, with a write-back cache. The pages are the leaves of a B-tree, and the
 * disk's own order of keys is the rest of it: each page is stored under the upper end of its range.
 *
 * <p>Changed pages stay in memory until {@link #flush} writes them all at once. So any range that
 * is not in memory is on disk exactly as it should be.
 */
final class PageTree {
  private static final int SCAN_PAGES = 256;

  private final Disk disk;
  private final byte[] prefix;

  /** In the order of their ranges. */
  private final List<IndexPage> cached = new ArrayList<>();

  private int lastFound;
  private long heapBytes;
  private long dirtyItems;

  PageTree(Disk disk, byte[] prefix) {
    this.disk = disk;
    this.prefix = prefix;
  }

  long heapBytes() {
    return heapBytes;
  }

  /** How many items a flush would write. */
  long dirtyItems() {
    return dirtyItems;
  }

  /** The page that covers a key, which is read from the disk if need be. */
  IndexPage pageFor(long clock, int leadingByte) {
    if (lastFound >= cached.size() || !cached.get(lastFound).covers(clock, leadingByte)) {
      lastFound = firstNotBefore(clock, leadingByte);
      if (lastFound == cached.size() || !cached.get(lastFound).covers(clock, leadingByte)) {
        cached.add(lastFound, load(new Key(clock, leadingByte)));
        heapBytes += cached.get(lastFound).heapBytes();
      }
    }
    IndexPage page = cached.get(lastFound);
    page.used = true;
    return page;
  }

  /** Empty if there is no item. */
  OptionalLong firstClock() {
    IndexPage page = pageFor(Long.MIN_VALUE, Fingerprints.MAX_LEADING_BYTE);
    while (page.size() == 0 && !page.upper.equals(Key.LAST)) {
      Key end = page.upper;
      page =
          end.equals(Key.endOf(end.clock()))
              ? pageFor(end.clock() + 1, 0)
              : pageFor(end.clock(), end.leadingByte() + 1);
    }
    return page.size() == 0 ? OptionalLong.empty() : OptionalLong.of(page.keyOf(0).clock());
  }

  void insert(long clock, int fingerprint, long position) {
    IndexPage page = pageFor(clock, Fingerprints.leadingByte(fingerprint));
    markDirty(page);
    heapBytes -= page.heapBytes();
    page.insert(clock, fingerprint, position);
    heapBytes += page.heapBytes();
    dirtyItems++;
    if (page.needsSplit()) {
      IndexPage half = page.splitOffLower();
      half.dirty = half.used = true;
      heapBytes += half.heapBytes();
      cached.add(lastFound++, half);
    }
  }

  /** Removes the item of one fact, if its entry gave it one. */
  void remove(long clock, int fingerprint, long position) {
    int leading = Fingerprints.leadingByte(fingerprint);
    IndexPage page = pageFor(clock, leading);
    // The longest match, since a shorter one can stand for any fact that the longer one can.
    int best = -1;
    for (int item = page.rank(clock, leading) - 1; page.hasKey(item, clock, leading); item--) {
      if (page.position(item) == position
          && Fingerprints.matches(page.fingerprint(item), fingerprint)
          && (best < 0 || page.fingerprint(item) > page.fingerprint(best))) {
        best = item;
      }
    }
    if (best >= 0) {
      remove(page, best);
    }
  }

  /** Removes every item of a key whose entry is before a position. */
  void removeBefore(long clock, int leadingByte, long position) {
    IndexPage page = pageFor(clock, leadingByte);
    int item = page.rank(clock, leadingByte) - 1;
    for (; page.hasKey(item, clock, leadingByte); item--) {
      if (page.position(item) < position) {
        remove(page, item);
      }
    }
  }

  /** Drops the pages that end at or before a time. The caller flushes into the same batch. */
  void dropThrough(long time, Batch batch) {
    IndexPage first = pageFor(time, Fingerprints.MAX_LEADING_BYTE);
    if (!first.lower.equals(Key.FIRST)) {
      batch.deleteRange(prefix, diskKey(first.upper));
      cached.subList(0, lastFound).clear();
      first.lower = Key.FIRST;
      markDirty(first);
    }
  }

  /** Adds the changed pages to a batch, and lets go of those unused since the last flush. */
  void flush(Batch batch) {
    cached.removeIf(page -> !page.used);
    heapBytes = 0;
    for (IndexPage page : cached) {
      if (page.dirty) {
        batch.put(diskKey(page.upper), page.encode());
      }
      page.dirty = page.used = false;
      heapBytes += page.heapBytes();
    }
    dirtyItems = 0;
  }

  /** Forgets what is in memory, changed or not. */
  void clear() {
    cached.clear();
    heapBytes = dirtyItems = 0;
  }

  /** Starts a count of the items with {@code after < clock <= through}. */
  RangeCount count(long after, long through) {
    return new RangeCount(after, through);
  }

  /** A count that goes a bounded number of pages at a time, and keeps few of them in memory. */
  final class RangeCount {
    private final long through;
    private Key reached;
    private long items;

    private RangeCount(long after, long through) {
      this.through = through;
      IndexPage first = pageFor(after, Fingerprints.MAX_LEADING_BYTE);
      items = -first.rank(after, Fingerprints.MAX_LEADING_BYTE);
      reached = first.lower;
    }

    long items() {
      return items;
    }

    /** Counts some more pages, and says whether the count is complete. */
    boolean proceed() {
      IndexPage last = pageFor(through, Fingerprints.MAX_LEADING_BYTE);
      for (int pages = 0; pages < SCAN_PAGES && !reached.equals(last.lower); ) {
        IndexPage next = cached.get(firstNotBefore(reached.clock(), reached.leadingByte() + 1));
        if (next.lower.equals(reached)) {
          items += next.size();
          reached = next.upper;
          pages++;
        } else {
          pages += countStored(next.lower);
        }
      }
      if (!reached.equals(last.lower)) {
        return false;
      }
      items += last.rank(through, Fingerprints.MAX_LEADING_BYTE);
      return true;
    }

    private int countStored(Key end) {
      List<Disk.Item> pages =
          disk.scan(
              Space.after(diskKey(reached)),
              Space.after(diskKey(end)),
              SCAN_PAGES,
              Integer.MAX_VALUE);
      if (pages.isEmpty()) {
        throw new Disk.Failure(Disk.Failure.Kind.CORRUPT, "the index of facts lacks a page");
      }
      pages.forEach(page -> items += IndexPage.sizeOf(page.value()));
      reached = upperOf(pages.getLast());
      return pages.size();
    }
  }

  private void remove(IndexPage page, int item) {
    markDirty(page);
    page.remove(item);
    dirtyItems--;
  }

  private void markDirty(IndexPage page) {
    if (!page.dirty) {
      page.dirty = true;
      dirtyItems += page.size();
    }
  }

  private int firstNotBefore(long clock, int leadingByte) {
    int low = 0;
    for (int high = cached.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (cached.get(middle).upper.isBefore(clock, leadingByte)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private IndexPage load(Key key) {
    List<Disk.Item> next = disk.scan(diskKey(key), Space.after(prefix), 1, 1);
    IndexPage page =
        next.isEmpty()
            ? new IndexPage(Key.FIRST, Key.LAST, 0)
            : IndexPage.decode(upperOf(next.getFirst()), next.getFirst().value());
    if (!page.covers(key.clock(), key.leadingByte())) {
      throw new Disk.Failure(Disk.Failure.Kind.CORRUPT, "the index of facts lacks a page");
    }
    return page;
  }

  private byte[] diskKey(Key key) {
    // The sign is flipped so that times before 1970 sort first.
    return new Out()
        .raw(prefix)
        .fixed(key.clock() ^ Long.MIN_VALUE)
        .octet(key.leadingByte())
        .toBytes();
  }

  private Key upperOf(Disk.Item stored) {
    ByteBuffer key = ByteBuffer.wrap(stored.key()).position(prefix.length);
    return new Key(key.getLong() ^ Long.MIN_VALUE, key.get() & 0xFF);
  }
}
