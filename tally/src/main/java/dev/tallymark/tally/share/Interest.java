package dev.tallymark.tally.share;

import dev.tallymark.engine.Values;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * Who wants the rows of which keys: a set of pairs, at one word each. A key is a hash, since a row
 * too many does no harm.
 *
 * <p>A pair holds a tag that stands for its owner. Nothing is deleted one by one: an owner takes a
 * new tag and adds again what it still wants, and pairs with a void tag go when their part grows.
 */
final class Interest<T> {
  private static final int PART_BITS = 6;
  private static final int PARTS = 1 << PART_BITS;
  private static final int FEWEST_SLOTS = 8;

  /** Each part is purged many times before a tag comes round again. */
  private static final int TAGS_A_PURGE = 1 << 16;

  private static final long[] EMPTY = new long[1];

  private final Int2ObjectOpenHashMap<T> owners = new Int2ObjectOpenHashMap<>(2);
  private final long[][] parts = new long[PARTS][];
  private final int[] used = new int[PARTS];
  private int lastTag;
  private int nextPurge;
  private long slots;

  Interest() {
    Arrays.fill(parts, EMPTY);
  }

  static int key(byte[] values, int column) {
    long hash = 0;
    for (int at = Values.offset(values, column), end = Values.offset(values, column + 1);
        at < end;
        at++) {
      hash = (hash + values[at]) * 0x9E3779B97F4A7C15L;
    }
    return (int) ((hash ^ hash >>> 32) * 0x9E3779B97F4A7C15L >>> 32);
  }

  /** Never 0. */
  int newTag(T owner) {
    do {
      if (++lastTag % TAGS_A_PURGE == 0) {
        purgeOnePart();
      }
    } while (lastTag == 0 || owners.containsKey(lastTag));
    owners.put(lastTag, owner);
    return lastTag;
  }

  void cancel(int tag) {
    owners.remove(tag);
  }

  enum Was {
    HELD,
    HELD_BEFORE,
    NEW
  }

  /** A pair of the key with the tag {@code before} is taken over. */
  Was add(int key, int tag, int before) {
    int part = partOf(key);
    if (4L * (used[part] + 1) > 3L * parts[part].length) {
      purge(part);
    }
    long[] pairs = parts[part];
    for (int at = first(pairs, key); ; at = next(pairs, at)) {
      long found = pairs[at];
      if (found == pair(key, tag)) {
        return Was.HELD;
      }
      if (found == 0 || found == pair(key, before)) {
        pairs[at] = pair(key, tag);
        used[part] += found == 0 ? 1 : 0;
        return found == 0 ? Was.NEW : Was.HELD_BEFORE;
      }
    }
  }

  /** Adds the owners that want the key to the list. */
  void find(int key, List<T> found) {
    long[] pairs = parts[partOf(key)];
    for (int at = first(pairs, key); pairs[at] != 0; at = next(pairs, at)) {
      if (keyOf(pairs[at]) == key && owners.get((int) pairs[at]) instanceof T owner) {
        found.add(owner);
      }
    }
  }

  /** Gives back some memory if there is far more than so many pairs need. */
  void shrinkTo(long pairs) {
    if (slots > 4 * pairs + PARTS * FEWEST_SLOTS) {
      purgeOnePart();
    }
  }

  long bytes() {
    return slots * Long.BYTES;
  }

  private void purgeOnePart() {
    purge(nextPurge);
    nextPurge = (nextPurge + 1) % PARTS;
  }

  @SuppressWarnings("ReferenceEquality") // The one array that stands for no slots.
  private void purge(int part) {
    long[] old = parts[part];
    int live = 0;
    for (long pair : old) {
      if (pair != 0 && owners.containsKey((int) pair)) {
        old[live++] = pair;
      }
    }
    long[] pairs = new long[Math.max(FEWEST_SLOTS, 2 * live + 2)];
    for (int i = 0; i < live; i++) {
      int at = first(pairs, keyOf(old[i]));
      while (pairs[at] != 0) {
        at = next(pairs, at);
      }
      pairs[at] = old[i];
    }
    slots += pairs.length - (old == EMPTY ? 0 : old.length);
    parts[part] = pairs;
    used[part] = live;
  }

  private static long pair(int key, int tag) {
    return (long) key << Integer.SIZE | Integer.toUnsignedLong(tag);
  }

  private static int keyOf(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }

  private static int partOf(int key) {
    return key & (PARTS - 1);
  }

  private static int first(long[] pairs, int key) {
    return (int) (Integer.toUnsignedLong(key) * pairs.length >>> Integer.SIZE);
  }

  private static int next(long[] pairs, int at) {
    return at + 1 == pairs.length ? 0 : at + 1;
  }
}
