package dev.tallymark.depot.lookup;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import java.util.function.Consumer;

/** Tells a backfill which entries of the log may have the symbols that it wants. */
@FunctionalInterface
public interface EntryFinder {
  EntryFinder NONE = (_, _) -> {};

  /** The hash of the column's value is one of these. */
  record Condition(int column, LongList hashes) {}

  /** The facts of a stream that meet all the conditions, which are on indexed columns. */
  record Facts(int stream, List<Condition> conditions) {}

  /** From {@code start} up to {@code end}, no entry but these has a wanted fact. */
  record Found(long start, long end, LongSortedSet positions) {}

  /**
   * For any thread, and it replies on another. There is no reply if the symbols are common, or if
   * the node has stopped following the log.
   */
  void find(List<Facts> wanted, Consumer<Found> reply);
}
