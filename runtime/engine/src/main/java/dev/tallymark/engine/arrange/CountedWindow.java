package dev.tallymark.engine.arrange;

import dev.tallymark.seal.Depots;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private static final int LONG_SYMBOL_BYTES = 120;

  final long end;

  /** No row of this window lies before this position. */
  final long firstPosition;

  /** By the id of their depot. There is only one if the counts wait for every depot. */
  final Long2ObjectOpenHashMap<Partition> partitions = new Long2ObjectOpenHashMap<>(1);

  /** The same, in the order in which they were made. */
  final List<Partition> ordered = new ArrayList<>(1);

  /** The groups of each key that has too many rows here for its links to be walked. */
  final Long2ObjectOpenHashMap<LongOpenHashSet> crowdedKeys = new Long2ObjectOpenHashMap<>(0);

  /** Short names for the values of wide groups, and for their first columns together. */
  final Long2IntOpenHashMap ids = new Long2IntOpenHashMap(0);

  /** Exact words for the symbols whose own words are hashes. */
  private final Map<ByteBuffer, Long> longSymbols = new HashMap<>();

  private long longSymbolBytes;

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
            + longSymbolBytes
            + ENTRY_BYTES * (crowdedGroups + ids.size());
    return bytes - before;
  }

  /** A negative word that no other symbol has in this window. */
  long wordOf(byte[] text) {
    return longSymbols.computeIfAbsent(
        ByteBuffer.wrap(text),
        _ -> {
          longSymbolBytes += LONG_SYMBOL_BYTES + text.length;
          return -1L - longSymbols.size();
        });
  }

  long idOf(long word) {
    return ids.computeIfAbsent(word, _ -> ids.size());
  }
}
