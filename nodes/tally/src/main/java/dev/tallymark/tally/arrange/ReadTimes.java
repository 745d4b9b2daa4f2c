package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ClosedReads;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.arrange.ArrangedInput;
import java.util.List;
import java.util.Optional;

/**
 * As of which times an arranged table reads its reference.
 *
 * @param first the earliest in all its run
 * @param lags once these are met for a time, it is done with that time
 * @param areClosed see {@link ClosedReads}
 */
record ReadTimes(long first, List<RetentionLag> lags, boolean areClosed) {
  /** Empty unless the table is a reference's. */
  static Optional<ReadTimes> of(Plan plan, Stage stage, ArrangedRead read, long first) {
    String table = read.relation();
    return stage.compactions().stream()
        .filter(one -> one instanceof Compaction.Purged && one.relation().equals(table))
        .map(Compaction.Purged.class::cast)
        .map(
            purged ->
                new ReadTimes(
                    first,
                    RetentionLag.of(purged.after(), purged.time()),
                    ClosedReads.areAll(plan, stage, table, read.spec().clockIndex(plan.schema()))))
        .findFirst();
  }

  /** The earliest that is still to come. */
  long next(ArrangedInput input) {
    return Math.max(first, input.firstUnmet(lags));
  }
}
