package dev.tallymark.engine.arrange;

import dev.tallymark.storage.row.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs some pipelines on the rows of one arrangement. The segments' indexes and the verdicts of its
 * family spare them most rows.
 */
final class Sieve {
  /** A verdict takes a bit for every row, so it is shared only if one in so many needs one. */
  private static final int SPARSEST_SHARED = 32;

  private final Arrangement rows;
  private final List<List<BatchOperator>> pipelines;
  private final @Nullable ConstantGuards guards;
  private @Nullable FamilySift family;

  /** The verdicts on the batch that was selected last, if they are shared. */
  private FamilySift.@Nullable Page page;

  private boolean isDense;

  /** It must be closed. */
  Sieve(Arrangement rows, List<List<BatchOperator>> pipelines, boolean shares) {
    this.rows = rows;
    this.pipelines = List.copyOf(pipelines.stream().map(List::copyOf).toList());
    guards = ConstantGuards.of(pipelines);
    if (shares && FamilySift.suits(pipelines)) {
      family = rows.families().join(pipelines, rows);
    }
  }

  List<List<BatchOperator>> pipelines() {
    return pipelines;
  }

  @Nullable ConstantGuards guards() {
    return guards;
  }

  /** No row from this position up to the result, in its segment, can pass. */
  long firstCandidate(long position) {
    Segment segment = rows.segmentAt(position);
    return guards == null
        ? position
        : segment.start() + guards.firstRow(segment, rows.rowOf(position));
  }

  /**
   * Fills the batch with those rows of a range in one segment that neither a constant nor its
   * family rules out. Returns how far it has looked.
   */
  long select(RowBatch batch, long from, long to) {
    return select(batch, from, to, Long.MAX_VALUE);
  }

  /** The same for a table whose {@link ArrangedTable#lastSkip} is known. */
  long select(RowBatch batch, long from, long to, long lastSkip) {
    page = family == null ? null : family.pageAt(from, guards == null);
    if (page != null) {
      return page.select(batch, from, to, lastSkip);
    }
    if (guards == null) {
      return batch.selectRange(from, to);
    }
    long end = guards.select(batch, rows.segmentAt(from), from, to);
    isDense = (batch.rows.size - 1L) * SPARSEST_SHARED >= end - from;
    if (family != null && isDense) {
      page = family.pageAt(from, true);
    }
    return page == null ? end : page.select(batch, from, to, lastSkip);
  }

  /** Leaves those of the batch's rows which pass some pipeline. It follows each {@link #select}. */
  void sift(RowBatch batch) {
    if (page != null) {
      page.sift(batch);
      page = null;
    }
    batch.test(pipelines, batch.rows);
    batch.rows.keepWhere(batch.passed, true);
  }

  /** Null if it has none, or if its constants find its rows sooner than pages would. */
  @Nullable FamilySift denseFamily() {
    return guards == null || isDense ? family : null;
  }

  /** Null unless another worker is testing rows near this one for its family. */
  @Nullable FamilySift familyBusyAt(long position) {
    return family != null && family.isBusyAt(position) ? family : null;
  }

  long bytes() {
    return family == null ? 0 : family.bytes();
  }

  void close() {
    if (family != null) {
      rows.families().leave(family);
      family = null;
    }
  }
}
