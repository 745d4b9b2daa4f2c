package dev.tallymark.tally.arrange;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The rows of backfills that a twin has taken but not yet appended. They come in bursts, on the
 * flows that carry the live seals too. Putting them aside lets those seals pass (I6).
 */
final class HistoryRows {
  record Batch(String depot, long arrangement, byte[] rows) {}

  private final Deque<Batch> batches = new ArrayDeque<>();

  /** By depot and arrangement, how many batches wait. */
  private final Map<String, Map<Long, Integer>> counts = new HashMap<>();

  private long bytes;

  void add(Batch batch) {
    batches.add(batch);
    bytes += batch.rows.length;
    counts
        .computeIfAbsent(batch.depot, _ -> new HashMap<>())
        .merge(batch.arrangement, 1, Integer::sum);
  }

  /** The one that has waited longest. */
  Batch remove() {
    Batch batch = batches.remove();
    bytes -= batch.rows.length;
    counts
        .getOrDefault(batch.depot, Map.of())
        .computeIfPresent(batch.arrangement, (_, count) -> count > 1 ? count - 1 : null);
    return batch;
  }

  /** The arrangements that wait for rows of this depot. None of them may be sealed further (I3). */
  Set<Long> waitingAt(String depot) {
    return counts.getOrDefault(depot, Map.of()).keySet();
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  long bytes() {
    return bytes;
  }
}
