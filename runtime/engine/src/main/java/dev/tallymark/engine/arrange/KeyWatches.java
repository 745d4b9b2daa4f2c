package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Pages;
import java.util.ArrayList;
import java.util.List;

/**
 * All the watches on one arrangement. Those of about one size form a group, with one more filter of
 * all their keys. Most rows fail that, and so cost one test for a group and none for its members.
 *
 * <p>A Bloom filter cannot forget. So a group takes new members only until they could fill it, and
 * ends with the last of them. A watch that is made anew joins a younger group.
 */
final class KeyWatches {
  /** It hears of at most so many rows at a time. */
  static final int BATCH_ROWS = 64;

  /** The members of a group differ in capacity by less than two to this power. */
  private static final int SIZE_CLASS_BITS = 5;

  /** A new group has room for this many times the keys of its class, so that there are few. */
  private static final int GROWTH = 4;

  private static final int MOST_KEYS = 1 << 26;

  /** A watch of this capacity is a group by itself, with its own filter, which can go to disk. */
  private static final int LONE_KEYS = 1 << 16;

  private static final int NO_CLASS = -1;

  /** Some watches, and a filter that has every key that any of them has. */
  static final class Group {
    final KeyFilter keys;
    final List<KeyWatch> members = new ArrayList<>();
    private final int sizeClass;
    private final int capacity;
    private long room;

    /** The capacity of its present members. */
    private long reserved;

    private Group(int sizeClass, int capacity, KeyFilter keys) {
      this.sizeClass = sizeClass;
      this.capacity = capacity;
      this.keys = keys;
      room = capacity;
    }

    /** Its members may work on several threads. */
    synchronized void add(long hash) {
      keys.add(hash);
    }

    synchronized boolean has(long hash) {
      return keys.contains(hash);
    }

    /** What its filter takes for so many keys, unless that is its one member's own. */
    synchronized long bytesFor(long some) {
      return sizeClass == NO_CLASS ? 0 : keys.bytes() * some / capacity;
    }
  }

  private final List<Group> groups = new ArrayList<>();
  private final long[] passedHashes = new long[BATCH_ROWS];
  private final long[] passedPositions = new long[BATCH_ROWS];

  /** A new watch for about so many keys, which can note so many rows. It must be closed. */
  KeyWatch open(int mostKeys, int mostRows) {
    return open(mostKeys, mostRows, Pages.HEAP);
  }

  synchronized KeyWatch open(int mostKeys, int mostRows, Pages pages) {
    var keys = new KeyFilter(mostKeys, pages);
    if (mostKeys >= LONE_KEYS) {
      groups.add(new Group(NO_CLASS, mostKeys, keys));
    }
    Group group = mostKeys >= LONE_KEYS ? groups.getLast() : groupWithRoomFor(mostKeys);
    group.room -= mostKeys;
    group.reserved += mostKeys;
    var watch = new KeyWatch(group, keys, mostKeys, mostRows);
    group.members.add(watch);
    return watch;
  }

  synchronized void close(KeyWatch watch) {
    watch.group().members.remove(watch);
    watch.group().reserved -= watch.capacity();
    watch.close();
    groups.removeIf(group -> group.members.isEmpty());
  }

  /** What the groups' filters take for keys of no present member. No one program has caused it. */
  long unreservedBytes() {
    long bytes = 0;
    for (Group group : groups) {
      bytes += group.bytesFor(group.capacity - group.reserved);
    }
    return bytes;
  }

  /** A batch of rows has been appended at these positions, with these hashes of their keys. */
  void hear(long[] hashes, long[] positions, int count) {
    for (Group group : groups) {
      int passed = 0;
      for (int i = 0; i < count; i++) {
        passedHashes[passed] = hashes[i];
        passedPositions[passed] = positions[i];
        passed += group.keys.contains(hashes[i]) ? 1 : 0;
      }
      for (int i = 0; passed > 0 && i < group.members.size(); i++) {
        group.members.get(i).hear(passedHashes, passedPositions, passed);
      }
    }
  }

  int groups() {
    return groups.size();
  }

  private Group groupWithRoomFor(int keys) {
    int sizeClass = (Integer.SIZE - Integer.numberOfLeadingZeros(keys)) / SIZE_CLASS_BITS;
    long watched = keys;
    for (Group group : groups) {
      if (group.sizeClass == sizeClass) {
        if (group.room >= keys) {
          return group;
        }
        watched += group.members.stream().mapToLong(KeyWatch::capacity).sum();
      }
    }
    int capacity = (int) Math.max(keys, Math.min(GROWTH * watched, MOST_KEYS));
    groups.add(new Group(sizeClass, capacity, new KeyFilter(capacity)));
    return groups.getLast();
  }
}
