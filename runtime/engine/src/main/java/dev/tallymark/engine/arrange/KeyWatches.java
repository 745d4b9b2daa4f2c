package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Pages;
import dev.tallymark.storage.Workers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * All the watches on one arrangement. Nearly all share one {@link WatchIndex}, so a new row costs
 * the same however many programs watch.
 */
final class KeyWatches {
  /** The cache misses of so many searches overlap. */
  private static final int BATCH_ROWS = 64;

  private static final int SEARCHES_A_TASK = 2_048;

  /** The rows that one task has found, each with a watch that has its key. */
  static final class Hits {
    private final List<KeyWatch> watches = new ArrayList<>();
    private final LongArrayList positions = new LongArrayList();

    void add(KeyWatch watch, long position) {
      watches.add(watch);
      positions.add(position);
    }
  }

  /**
   * A watch of this capacity has a Bloom filter of its own, which is smaller and can go to disk.
   */
  private static final int LONE_KEYS = 1 << 20;

  private final List<WatchIndex> indexes = new ArrayList<>();
  private final List<KeyWatch.Lone> lone = new ArrayList<>();

  /** A new watch for about so many keys, which can note so many rows. It must be closed. */
  synchronized KeyWatch open(int mostKeys, int mostRows, Pages pages) {
    if (mostKeys >= LONE_KEYS) {
      lone.add(new KeyWatch.Lone(mostKeys, mostRows, pages));
      return lone.getLast();
    }
    if (indexes.stream().noneMatch(WatchIndex::hasRoom)) {
      indexes.add(new WatchIndex());
    }
    WatchIndex index = indexes.stream().filter(WatchIndex::hasRoom).findFirst().orElseThrow();
    return new KeyWatch.Indexed(index, mostKeys, mostRows);
  }

  synchronized void close(KeyWatch watch) {
    watch.close();
    lone.removeIf(watch::equals);
    indexes.removeIf(WatchIndex::isUnused);
  }

  /** Rows have been appended in a range of positions. No watch may change meanwhile. */
  void hear(long from, long to, LongUnaryOperator hashAt, Workers workers) {
    if (searchesPerRow() == 0) {
      return;
    }
    int rows = Math.toIntExact(to - from);
    int tasks = workers.tasksFor(rows, Math.max(BATCH_ROWS, SEARCHES_A_TASK / searchesPerRow()));
    var found = new Hits[tasks];
    workers.run(
        tasks,
        (i, _) ->
            found[i] =
                search(from + (long) rows * i / tasks, from + rows * (i + 1L) / tasks, hashAt));
    for (Hits hits : found) {
      for (int i = 0; i < hits.watches.size(); i++) {
        hits.watches.get(i).note(hits.positions.getLong(i));
      }
    }
  }

  private Hits search(long from, long to, LongUnaryOperator hashAt) {
    var hits = new Hits();
    long[] hashes = new long[(int) Math.min(BATCH_ROWS, to - from)];
    for (long first = from; first < to; first += hashes.length) {
      int count = (int) Math.min(hashes.length, to - first);
      for (int i = 0; i < count; i++) {
        hashes[i] = hashAt.applyAsLong(first + i);
      }
      for (WatchIndex index : indexes) {
        index.search(hashes, first, count, hits);
      }
      for (KeyWatch.Lone watch : lone) {
        watch.search(hashes, first, count, hits);
      }
    }
    return hits;
  }

  int searchesPerRow() {
    return indexes.size() + lone.size();
  }
}
