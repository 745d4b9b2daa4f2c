package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.arrange.ConstantGuards.Guard;
import dev.tallymark.storage.row.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Finds the readers of one arrangement that its new rows may concern. Those that want only rows
 * with some constant are filed under it, so thousands of narrow programs cost a look-up for each
 * row.
 */
public final class ReaderIndex<R> {
  /** With more new rows than this for each filed reader, it is quicker that each looks itself. */
  private static final int MOST_ROWS_PER_READER = 16;

  private final Arrangement arrangement;
  private final Function<R, ArrangedInput> inputOf;

  // Readers are named by their positions in this list.
  private List<R> readers = List.of();
  private final BitSet unfiled = new BitSet();
  private final Map<Integer, Long2ObjectMap<IntList>> byColumnAndWord = new TreeMap<>();

  /** The readers that the rows before this position concern have been named. */
  private long shown;

  public ReaderIndex(Arrangement arrangement, Function<R, ArrangedInput> inputOf) {
    this.arrangement = arrangement;
    this.inputOf = inputOf;
  }

  /** In their order, at least those that a row which has come since the last call may pass. */
  public List<R> concernedAmong(List<R> current) {
    long from = shown;
    shown = arrangement.head();
    if (!current.equals(readers)) {
      file(current);
      return readers;
    }
    long mostRows = (long) MOST_ROWS_PER_READER * (readers.size() - unfiled.cardinality());
    var concerned = (BitSet) unfiled.clone();
    for (; from < shown; from = arrangement.segmentEnd(from)) {
      if (from < arrangement.tail()) {
        return readers;
      }
      Segment segment = arrangement.segmentAt(from);
      mostRows -= segment.size() - arrangement.rowOf(from);
      if (mostRows < 0) {
        return readers;
      }
      match(segment, arrangement.rowOf(from), concerned);
    }
    return concerned.stream().mapToObj(readers::get).toList();
  }

  /** Lets go of the readers, since one has left and may hold much memory. */
  public void clear() {
    file(List.of());
  }

  private void match(Segment segment, int firstRow, BitSet concerned) {
    byColumnAndWord.forEach(
        (column, byWord) -> {
          var seen = new LongOpenHashSet();
          for (int row = firstRow; row < segment.size(); row++) {
            long word = segment.get(row, column);
            if (byWord.get(word) instanceof IntList filed && seen.add(word)) {
              filed.forEach((int reader) -> concerned.set(reader));
            }
          }
        });
  }

  /** A pipeline is filed under the guard that has the least share of the words of its column. */
  private void file(List<R> current) {
    readers = new ArrayList<>(current);
    unfiled.clear();
    byColumnAndWord.clear();
    var words = new HashMap<Integer, LongSet>();
    for (R reader : readers) {
      pipelinesOf(reader).stream()
          .flatMap(List::stream)
          .forEach(
              guard ->
                  words
                      .computeIfAbsent(guard.column(), _ -> new LongOpenHashSet())
                      .addAll(guard.words()));
    }
    Comparator<Guard> byShare =
        Comparator.comparingDouble(
            guard ->
                (double) guard.words().size() / requireNonNull(words.get(guard.column())).size());
    for (int reader = 0; reader < readers.size(); reader++) {
      List<List<Guard>> pipelines = pipelinesOf(readers.get(reader));
      unfiled.set(reader, pipelines.isEmpty());
      for (List<Guard> guards : pipelines) {
        Guard rarest = Collections.min(guards, byShare);
        Long2ObjectMap<IntList> byWord =
            byColumnAndWord.computeIfAbsent(rarest.column(), _ -> new Long2ObjectOpenHashMap<>());
        for (long word : rarest.words()) {
          byWord.computeIfAbsent(word, _ -> new IntArrayList()).add(reader);
        }
      }
    }
  }

  private List<List<Guard>> pipelinesOf(R reader) {
    return inputOf.apply(reader).guardsOfNewRows() instanceof ConstantGuards guards
        ? guards.byPipeline()
        : List.of();
  }
}
