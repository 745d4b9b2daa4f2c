package dev.tallymark.depot.disclose;

import dev.tallymark.node.link.ProgramSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;

/**
 * Adds up the counts of many flows, and only then shares them out to programs. Every deploy reopens
 * the flows to all twins, so visiting each program for each flow would cost as much as the feed.
 */
final class TrafficSums {
  /** Tuples and bytes. */
  static final class Count {
    long tuples;
    long bytes;

    void add(Count other) {
      tuples += other.tuples;
      bytes += other.bytes;
    }
  }

  private final Long2ObjectMap<Count> byProgram = new Long2ObjectOpenHashMap<>();

  /** By the programs that a flow served, and then by extract. */
  private final Map<ProgramSet, Long2ObjectMap<Count>> byExtract = new HashMap<>();

  /** By the readers of an arrangement. */
  private final Map<ProgramSet, Count> rows = new HashMap<>();

  void addDerived(Long2ObjectMap<Count> counts) {
    addAll(counts, byProgram);
  }

  void addExtracts(ProgramSet served, Long2ObjectMap<Count> counts) {
    if (!counts.isEmpty()) {
      addAll(counts, byExtract.computeIfAbsent(served, _ -> new Long2ObjectOpenHashMap<>()));
    }
  }

  void addRows(ProgramSet readers, Count count) {
    rows.computeIfAbsent(readers, _ -> new Count()).add(count);
  }

  boolean hasExtracts() {
    return !byExtract.isEmpty();
  }

  /** Returns what each program is charged, by its id. To be called once. */
  Long2ObjectMap<Count> shareOut(Long2ObjectMap<LongArrayList> readersByExtract) {
    rows.forEach(
        (readers, count) -> {
          for (int i = 0; i < readers.size(); i++) {
            countOf(byProgram, readers.id(i)).add(count);
          }
        });
    byExtract.forEach(
        (served, counts) -> {
          for (Long2ObjectMap.Entry<Count> sent : counts.long2ObjectEntrySet()) {
            LongArrayList readers = readersByExtract.get(sent.getLongKey());
            for (int i = 0; readers != null && i < readers.size(); i++) {
              if (served.has(readers.getLong(i))) {
                countOf(byProgram, readers.getLong(i)).add(sent.getValue());
              }
            }
          }
        });
    return byProgram;
  }

  static Count countOf(Long2ObjectMap<Count> counts, long id) {
    return counts.computeIfAbsent(id, _ -> new Count());
  }

  private static void addAll(Long2ObjectMap<Count> counts, Long2ObjectMap<Count> sums) {
    for (Long2ObjectMap.Entry<Count> one : counts.long2ObjectEntrySet()) {
      countOf(sums, one.getLongKey()).add(one.getValue());
    }
  }
}
