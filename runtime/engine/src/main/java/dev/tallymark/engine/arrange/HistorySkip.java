package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Time;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spares a new program the joins among rows from before its start, whose answers nobody asked for,
 * or which its rules rule out.
 *
 * <p>An answer that is asked for has a row from after the start, and that row finds its older
 * partners if they are there when it is sifted. So older rows need no sifting for as long as no
 * newer one has come. After that it is enough to sift those that have {@link RecentKeys}.
 */
final class HistorySkip {
  private final long start;
  private List<ArrangedInput> inputs = List.of();
  private boolean possible;
  private boolean siftedNewRows;
  private @Nullable RecentKeys recentKeys;

  /** {@code start} is {@link Time#NEVER} if nothing may be skipped. */
  HistorySkip(long start) {
    this.start = start;
  }

  /** Whether nothing that is wanted follows from the old rows of this table and their like. */
  boolean spares(ArrangedRead read) {
    return read.leastLatestClock() > start;
  }

  /** The inputs are about to sift again every row that they have not settled. */
  void reopen(List<ArrangedInput> all) {
    close();
    inputs = all;
    possible = start != Time.NEVER && all.stream().allMatch(one -> one.settledThrough() <= start);
    siftedNewRows = false;
    boolean isNew = all.stream().allMatch(one -> one.settledThrough() == Time.NEVER);
    for (ArrangedInput input : all) {
      input.table().setSkippedBefore(isNew ? 0 : input.table().arrangement().head());
    }
    if (possible && all.stream().anyMatch(one -> spares(one.read()) && one.joinsRows)) {
      recentKeys =
          RecentKeys.join(all.stream().map(one -> one.table().arrangement()), start).orElse(null);
    }
  }

  /** Queues the rows that have come and may matter, of those with a clock from {@code from} on. */
  void queueNewRows(TriggerCursor cursor, boolean joinsRows, long from) {
    if (possible
        && from > start
        && inputs.stream().allMatch(one -> one.firstIncomplete() > start)) {
      close();
    }
    if (!possible || from > start || (siftedNewRows && joinsRows)) {
      cursor.queueNewRows(from);
    } else {
      cursor.queueNewRows(Saturating.add(start, 1));
      if (joinsRows) {
        inputs.forEach(one -> one.table().setSkippedBefore(one.table().arrangement().head()));
      }
    }
  }

  /** If not null, only its rows matter in a range that has some with this clock. */
  @Nullable RecentKeys keysFor(long clock) {
    return clock <= start ? recentKeys : null;
  }

  /** To be called before rows are sifted. */
  void beforeSifting() {
    for (int i = 0; possible && i < inputs.size(); i++) {
      siftedNewRows |= inputs.get(i).table().arrangement().greatestClock() > start;
    }
  }

  long bytes() {
    return recentKeys == null ? 0 : recentKeys.bytes();
  }

  /** It skips nothing more until it is reopened. */
  void close() {
    possible = false;
    if (recentKeys != null) {
      recentKeys.leave();
      recentKeys = null;
    }
  }
}
