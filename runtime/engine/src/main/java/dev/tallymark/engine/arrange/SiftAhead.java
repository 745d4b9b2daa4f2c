package dev.tallymark.engine.arrange;

import java.util.function.BooleanSupplier;

/**
 * The verdicts on these rows go to a page of the {@link FamilySift}, where the program finds them.
 */
final class SiftAhead implements RowsAhead {
  private final FamilySift family;
  private final BatchExpression clock;
  private final long start;
  private final long end;
  private final long earliest;
  private final long latest;

  /** The positions are of one segment and one page. Rows with other clocks are left alone. */
  SiftAhead(
      FamilySift family, BatchExpression clock, long start, long end, long earliest, long latest) {
    this.family = family;
    this.clock = clock;
    this.start = start;
    this.end = end;
    this.earliest = earliest;
    this.latest = latest;
  }

  @Override
  public int rows() {
    return (int) (end - start);
  }

  @Override
  public void run(RowBatch batch, BooleanSupplier mustStop) {
    for (long position = start;
        position < end && !mustStop.getAsBoolean() && !family.isBusyAt(position); ) {
      position = siftBatch(batch, position);
    }
  }

  /** Returns how far it has come. */
  long siftBatch(RowBatch batch, long from) {
    FamilySift.Page page = family.pageFor(from);
    long next = page.select(batch, from, end, 0);
    if (batch.rows.size > 0) {
      keepDue(batch);
      page.sift(batch);
    }
    return next;
  }

  private void keepDue(RowBatch batch) {
    RowBatch.Selection rows = batch.rows;
    long[] clocks = clock.evaluate(batch, rows, 0);
    int kept = 0;
    for (int i = 0; i < rows.size; i++) {
      rows.slots[kept] = rows.slots[i];
      kept += earliest <= clocks[i] && clocks[i] <= latest ? 1 : 0;
    }
    rows.size = kept;
  }
}
