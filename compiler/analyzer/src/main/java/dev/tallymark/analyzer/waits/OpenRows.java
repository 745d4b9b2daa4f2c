package dev.tallymark.analyzer.waits;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.core.Term;
import java.util.List;

/**
 * The candidates of one step of a running plan that rest on old facts, and that no fact has
 * refuted.
 *
 * @param step its position among the plan's {@link WaitingStep}s
 */
public record OpenRows(Plan plan, int step, List<Row> rows) {
  /**
   * @param values constants. A blinded one is the {@code REVEAL} of its token.
   * @param due the latest time that it waits for
   */
  public record Row(List<Term> values, long due) {}

  /** Those that a run with this start would still have to decide. */
  public OpenRows dueAfter(long time) {
    return new OpenRows(plan, step, rows.stream().filter(row -> row.due > time).toList());
  }
}
