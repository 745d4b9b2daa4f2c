package dev.tallymark.depot.log;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.function.ObjLongConsumer;

/**
 * The index of facts that are closed. No more can come among them, so their keys are packed into
 * pages, with only 16 bits of each hash and the position of the fact's entry. The row itself, in
 * the log, tells whether a match is real. Only an old retry or a late fact pays for that read.
 */
final class Pages {
  private static final int FACTS_A_PAGE = 512;
  private static final int PAGES_AT_ONCE = 8;

  /** A key starts with its space, its kind and its stream. */
  private static final int KIND = 1;

  private final Disk disk;
  private final byte[] loose;
  private final byte[] packed;
  private final byte[] lineKey;

  /** The last key of a fact that has been packed. */
  private byte[] line;

  /** How many facts were closed when it last found too few to pack. */
  private long lookedAt;

  /** For one stream, whose keys of facts and of pages start like these. */
  Pages(Disk disk, byte[] loose, byte[] packed, byte[] lineKey) {
    this.disk = disk;
    this.loose = loose;
    this.packed = packed;
    this.lineKey = lineKey;
    line = Objects.requireNonNullElse(disk.get(lineKey), loose);
  }

  boolean covers(byte[] key) {
    return Arrays.compareUnsigned(key, line) <= 0;
  }

  /** Packs some of the keys before {@code end}, and says whether there may be more. */
  boolean pack(byte[] end, long closedFacts) {
    if (closedFacts - lookedAt < PAGES_AT_ONCE * FACTS_A_PAGE) {
      return false;
    }
    byte[] from = Arrays.copyOf(line, line.length + 1);
    List<Disk.Item> keys = disk.scan(from, end, PAGES_AT_ONCE * FACTS_A_PAGE, Integer.MAX_VALUE);
    if (keys.size() >= FACTS_A_PAGE) {
      var batch = new Batch();
      for (int at = 0; at + FACTS_A_PAGE <= keys.size(); at += FACTS_A_PAGE) {
        line = keys.get(at + FACTS_A_PAGE - 1).key();
        batch.put(pageKey(line), page(keys.subList(at, at + FACTS_A_PAGE)));
      }
      disk.write(batch.deleteRange(from, Arrays.copyOf(line, line.length + 1)).put(lineKey, line));
    }
    boolean more = keys.size() == PAGES_AT_ONCE * FACTS_A_PAGE;
    lookedAt = more ? lookedAt : closedFacts;
    return more;
  }

  /** Calls back with each key, and each position at which its fact may be. It covers the keys. */
  void find(SortedSet<byte[]> keys, ObjLongConsumer<byte[]> candidate) {
    Disk.Item page = null;
    for (byte[] key : keys) {
      if (page == null || Arrays.compareUnsigned(pageKey(key), page.key()) > 0) {
        List<Disk.Item> next = disk.scan(pageKey(key), Space.after(packed), 1, 1);
        if (next.isEmpty()) {
          return; // they have expired
        }
        page = next.getFirst();
      }
      search(page.value(), key, candidate);
    }
  }

  /** The disk has none any more. */
  void clear() {
    line = loose;
    lookedAt = 0;
  }

  private static byte[] page(List<Disk.Item> keys) {
    var out = new Out();
    for (Disk.Item item : keys) {
      out.raw(item.key(), item.key().length - Short.BYTES, Short.BYTES);
    }
    long previous = 0;
    for (Disk.Item item : keys) {
      long position = new In(item.value()).natural();
      out.signed(position - previous);
      previous = position;
    }
    return out.toBytes();
  }

  private static void search(byte[] page, byte[] key, ObjLongConsumer<byte[]> candidate) {
    var in = new In(page);
    ByteBuffer hashes = ByteBuffer.wrap(in.raw((long) Short.BYTES * FACTS_A_PAGE));
    short hash = ByteBuffer.wrap(key).getShort(key.length - Short.BYTES);
    for (long position = 0; hashes.hasRemaining(); ) {
      position += in.signed();
      if (hashes.getShort() == hash) {
        candidate.accept(key, position);
      }
    }
  }

  /** A page is filed under the key of its last fact. */
  private byte[] pageKey(byte[] key) {
    byte[] page = key.clone();
    page[KIND] = packed[KIND];
    return page;
  }
}
