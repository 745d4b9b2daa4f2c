package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Program;
import java.util.List;
import java.util.Optional;

/** Finds the columns that say which total a row of a report is. */
public final class ReportKeys {
  private ReportKeys() {}

  /**
   * The columns of the output's key, in rising order. It may have none, as a grand total has.
   *
   * @param program as it was checked
   * @return empty unless the output shows an aggregate whose group its other columns give
   */
  public static Optional<List<Integer>> of(Program program, String output) {
    return Optional.empty();
  }
}
