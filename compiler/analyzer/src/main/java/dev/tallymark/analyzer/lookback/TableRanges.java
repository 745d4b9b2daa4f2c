package dev.tallymark.analyzer.lookback;

import java.util.LongSummaryStatistics;
import java.util.Optional;

/** The least and the greatest value in a column of whole numbers, if the table is at hand. */
@FunctionalInterface
public interface TableRanges {
  TableRanges UNKNOWN = (_, _) -> Optional.empty();

  Optional<LongSummaryStatistics> of(String relation, int column);
}
