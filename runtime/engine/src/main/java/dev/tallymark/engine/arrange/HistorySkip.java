package dev.tallymark.engine.arrange;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * Spares a new program the joins among rows from before its start, whose answers nobody asked for.
 *
 * <p>An answer that is asked for has a row from after the start, and that row finds its older
 * partners if they are there when it is sifted. So older rows need no sifting for as long as no
 * newer one has come. While the only newer ones are early, it is enough to sift their followers
 * (see {@link ArrivalOrder}). After that an old row may have been missed, and is sifted as usual.
 */
final class HistorySkip {
  private final long start;
  private List<ArrangedInput> inputs = List.of();
  private boolean possible;
  private boolean siftedNewRows;

  /** {@code start} is {@link Time#NEVER} if nothing may be skipped. */
  HistorySkip(long start) {
    this.start = start;
  }

  /** The inputs are about to sift again every row that they have not settled. */
  void reopen(List<ArrangedInput> all) {
    inputs = all;
    possible = start != Time.NEVER && all.stream().allMatch(one -> one.settledThrough() <= start);
    siftedNewRows = false;
  }

  /** Queues the rows that have come and may matter, of those with a clock from {@code from} on. */
  void queueNewRows(TriggerCursor cursor, long from) {
    for (int i = 0; possible && siftedNewRows && i < inputs.size(); i++) {
      possible = inputs.get(i).table().arrangement().arrivals().reached() <= start;
    }
    if (possible && siftedNewRows) {
      cursor.queueFollowers(from, start);
    }
    cursor.queueNewRows(possible ? Math.max(from, Saturating.add(start, 1)) : from);
  }

  /** To be called before rows are sifted. */
  void beforeSifting() {
    for (int i = 0; possible && i < inputs.size(); i++) {
      siftedNewRows |= inputs.get(i).table().arrangement().greatestClock() > start;
    }
  }
}
