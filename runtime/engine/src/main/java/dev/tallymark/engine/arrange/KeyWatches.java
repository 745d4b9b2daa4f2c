package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Pages;
import java.util.ArrayList;
import java.util.List;

/**
 * All the watches on one arrangement. Nearly all share one {@link WatchIndex}, so a new row costs
 * the same however many programs watch.
 */
final class KeyWatches {
  /** It hears of at most so many rows at a time. */
  static final int BATCH_ROWS = 64;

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

  /** A batch of rows has been appended at these positions, with these hashes of their keys. */
  void hear(long[] hashes, long[] positions, int count) {
    indexes.forEach(index -> index.hear(hashes, positions, count));
    lone.forEach(watch -> watch.hear(hashes, positions, count));
  }

  int searchesPerRow() {
    return indexes.size() + lone.size();
  }
}
