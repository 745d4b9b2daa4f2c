package dev.tallymark.engine.arrange;

import dev.tallymark.seal.Depots;
import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Symbols;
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
    final ArrayList<RowMembers.Outcome> outcomes = new ArrayList<>();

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
  private static final int VERDICT_BYTES = 250;
  private static final int ENTRY_BYTES = 24;
  private static final int LONG_SYMBOL_BYTES = 120;

  final long start;
  final long end;

  /** No row of this window lies before this position. */
  final long firstPosition;

  /** By the word of their depot, or else by the number of their outcome. */
  final Long2ObjectOpenHashMap<Partition> partitions = new Long2ObjectOpenHashMap<>(1);

  /** The same, in the order in which they were made. */
  final List<Partition> ordered = new ArrayList<>(1);

  /** The members of each key that has too many rows here for its links to be walked. */
  final Long2ObjectOpenHashMap<LongOpenHashSet> crowdedKeys = new Long2ObjectOpenHashMap<>(0);

  /** Short names for the values of wide groups, and for their first columns together. */
  final Long2IntOpenHashMap ids = new Long2IntOpenHashMap(0);

  final Long2ObjectOpenHashMap<RowMembers.Verdict> verdictsByInputs =
      new Long2ObjectOpenHashMap<>(0);

  /** Of the rows whose arithmetic overflows or has no value. */
  final Long2ObjectOpenHashMap<RowMembers.Verdict> verdictsByPosition =
      new Long2ObjectOpenHashMap<>(0);

  private final Map<List<Object>, RowMembers.Outcome> outcomes = new HashMap<>();

  /** Exact words for the symbols whose own words are hashes. */
  private final Map<ByteBuffer, Long> longSymbols = new HashMap<>();

  /** Of the long symbols and the outcomes. */
  private long namedBytes;

  /** How many members the crowded keys have together. */
  long crowdedMembers;

  /** What {@link #reweigh} found last. */
  private long bytes;

  CountedWindow(long start, long end, long firstPosition) {
    this.start = start;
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
            + (long) VERDICT_BYTES * (verdictsByInputs.size() + verdictsByPosition.size())
            + namedBytes
            + ENTRY_BYTES * (crowdedMembers + ids.size());
    return bytes - before;
  }

  /** A negative word that no other symbol has in this window. */
  private long wordOf(byte[] text) {
    return longSymbols.computeIfAbsent(
        ByteBuffer.wrap(text),
        _ -> {
          namedBytes += LONG_SYMBOL_BYTES + text.length;
          return -1L - longSymbols.size();
        });
  }

  /**
   * Turns the expression's word for a row into one that no other of its values has in this window.
   */
  long exactWord(long word, BatchExpression value, Segment segment, int row) {
    return Symbols.isHash(word) && value.isSymbol() ? wordOf(value.textAt(segment, row)) : word;
  }

  /** One word for two. */
  long pair(long first, long second) {
    return idOf(first) << Integer.SIZE | idOf(second);
  }

  RowMembers.Outcome outcome(ByteBuffer labels, Depots owners) {
    return outcomes.computeIfAbsent(
        List.of(labels, owners),
        _ -> {
          namedBytes +=
              LONG_SYMBOL_BYTES
                      * (1L + (owners instanceof Depots.Named(var names) ? names.size() : 0))
                  + labels.capacity();
          return new RowMembers.Outcome(outcomes.size(), labels, owners);
        });
  }

  private long idOf(long word) {
    return ids.computeIfAbsent(word, _ -> ids.size());
  }
}
