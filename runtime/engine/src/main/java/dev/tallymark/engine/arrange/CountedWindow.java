package dev.tallymark.engine.arrange;

import dev.tallymark.seal.Depots;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link WindowCounter} keeps of one window. */
final class CountedWindow {
  /** The groups of one window that the same closes make final. */
  static final class Partition {
    final CountedWindow window;
    final Depots owners;

    /** Its place among the partitions of its window. */
    final int number;

    final LongArrayList counts = new LongArrayList();
    final LongArrayList positions = new LongArrayList();

    /** The index of each group's count. Null once a total is out, since later rows are repeats. */
    @Nullable Long2IntOpenHashMap groups = new Long2IntOpenHashMap(1);

    Partition(CountedWindow window, Depots owners) {
      this.window = window;
      this.owners = owners;
      number = window.ordered.size();
    }
  }

  private static final int WINDOW_BYTES = 700;
  private static final int PARTITION_BYTES = 500;
  private static final int CROWDED_KEY_BYTES = 350;
  private static final int ENTRY_BYTES = 24;

  final long end;

  /** No row of this window lies before this position. */
  final long firstPosition;

  /** By the id of their depot. There is only one if the counts wait for every depot. */
  final Int2ObjectOpenHashMap<Partition> partitions = new Int2ObjectOpenHashMap<>(1);

  /** The same, in the order in which they were made. */
  final List<Partition> ordered = new ArrayList<>(1);

  /** The groups of each key that has too many rows here for its links to be walked. */
  final Int2ObjectOpenHashMap<LongOpenHashSet> crowdedKeys = new Int2ObjectOpenHashMap<>(0);

  /** Short names for the values of wide groups, and for their first columns together. */
  final Long2IntOpenHashMap ids = new Long2IntOpenHashMap(0);

  /** How many groups the crowded keys have together. */
  long crowdedGroups;

  /** What {@link #reweigh} found last. */
  private long bytes;

  CountedWindow(long end, long firstPosition) {
    this.end = end;
    this.firstPosition = firstPosition;
  }

  /** Without its counts. */
  long bytes() {
    return bytes;
  }

  /** Returns by how much it has grown since this was last called. */
  long reweigh() {
    long before = bytes;
    bytes =
        WINDOW_BYTES
            + (long) PARTITION_BYTES * partitions.size()
            + (long) CROWDED_KEY_BYTES * crowdedKeys.size()
            + ENTRY_BYTES * (crowdedGroups + ids.size());
    return bytes - before;
  }

  long idOf(long word) {
    return ids.computeIfAbsent(word, _ -> ids.size());
  }
}
