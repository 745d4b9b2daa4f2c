package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.RowBatch.Selection;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The rows that one anti-join has discarded lately, for all the programs that have that same
 * anti-join. A witness stays a witness, so only the first of them has to search for it.
 */
final class RefutedRows {
  /** Programs take turns, so they sift the same few segments at about the same time. */
  private static final int MOST_SEGMENTS = 32;

  private final Arrangement rows;
  private final List<BatchOperator> pipeline;

  /** By the end of a segment, in the order of their last use. */
  private final Long2ObjectLinkedOpenHashMap<BitSet> refuted =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private final AtomicLong users = new AtomicLong();

  private RefutedRows(Arrangement rows, List<BatchOperator> pipeline) {
    this.rows = rows;
    this.pipeline = pipeline;
  }

  /** Whether these operators search, and whatever they discard once they would always discard. */
  static boolean suits(List<BatchOperator> pipeline) {
    List<BatchOperator> searches =
        pipeline.stream().filter(one -> !(one instanceof BatchOperator.Filter)).toList();
    return !searches.isEmpty()
        && searches.stream()
            .allMatch(one -> one instanceof BatchOperator.KeyLookup lookup && lookup.negated());
  }

  /** It must be closed. */
  static RefutedRows open(Arrangement rows, List<BatchOperator> pipeline) {
    synchronized (rows.refutations()) {
      RefutedRows shared =
          rows.refutations()
              .computeIfAbsent(List.copyOf(pipeline), own -> new RefutedRows(rows, own));
      shared.users.incrementAndGet();
      return shared;
    }
  }

  void close() {
    synchronized (rows.refutations()) {
      if (users.decrementAndGet() == 0) {
        rows.refutations().remove(pipeline);
      }
    }
  }

  boolean isShared() {
    return users.get() > 1;
  }

  /** Each user's share. */
  synchronized long bytes() {
    return refuted.size() * (rows.segmentEnd(0) / Byte.SIZE) / users.get();
  }

  /** Takes out of the batch's rows those that are known to be refuted. */
  synchronized void discardKnown(RowBatch batch) {
    BitSet known = bitsOf(batch);
    Selection left = batch.rows;
    int first = rows.rowOf(batch.first);
    int kept = 0;
    for (int i = 0; i < left.size; i++) {
      left.slots[kept] = left.slots[i];
      kept += known.get(first + left.slots[i]) ? 0 : 1;
    }
    left.size = kept;
  }

  /** Notes those of the batch's rows that have not passed. */
  synchronized void note(RowBatch batch) {
    BitSet known = bitsOf(batch);
    int first = rows.rowOf(batch.first);
    for (int i = 0; i < batch.rows.size; i++) {
      if (!batch.passed[batch.rows.slots[i]]) {
        known.set(first + batch.rows.slots[i]);
      }
    }
  }

  private BitSet bitsOf(RowBatch batch) {
    long segment = rows.segmentEnd(batch.first);
    BitSet bits = refuted.getAndMoveToLast(segment);
    if (bits == null) {
      if (refuted.size() == MOST_SEGMENTS) {
        refuted.removeFirst();
      }
      bits = new BitSet();
      refuted.put(segment, bits);
    }
    return bits;
  }
}
