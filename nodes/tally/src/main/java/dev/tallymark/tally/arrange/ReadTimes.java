package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.arrange.ArrangedInput;
import java.util.List;
import java.util.Optional;

/**
 * As of which times an arranged table reads its reference.
 *
 * @param first the earliest in all its run
 * @param lags once these are met for a time, it is done with that time
 */
record ReadTimes(long first, List<RetentionLag> lags) {
  /** Empty unless the table is a reference's. */
  static Optional<ReadTimes> of(Stage stage, String table, long first) {
    return stage.compactions().stream()
        .filter(one -> one instanceof Compaction.Purged && one.relation().equals(table))
        .map(Compaction.Purged.class::cast)
        .map(purged -> new ReadTimes(first, RetentionLag.of(purged.after(), purged.time())))
        .findFirst();
  }

  /** The earliest that is still to come. */
  long next(ArrangedInput input) {
    return Math.max(first, input.firstUnmet(lags));
  }
}
