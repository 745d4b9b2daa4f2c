package dev.tallymark.analyzer.lookup;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Plan;
import java.util.List;

/**
 * The plan of a question that needs only the facts which some selectors choose. It has a stage for
 * the depots, which sends nothing without such a fact, and one for the node that was asked.
 *
 * @param covered says which answers it gives
 * @param mayWaitLonger whether a point can wait for a close that the analysis does not name
 */
public record LookupPlan(
    Plan plan,
    List<FactSelector> selectors,
    LookBack lookBack,
    StartPoint covered,
    boolean mayWaitLonger) {

  /**
   * Whether each tuple from a depot follows from one fact, and has its clock. The depots then need
   * not know where the question ends.
   */
  public boolean isStatelessAtDepots() {
    return plan.stages().getFirst().stateless();
  }

  /** The values that its links give leave the depots, even those of a join that stays there. */
  public boolean maySendKeysOfLocalJoins() {
    return !isStatelessAtDepots()
        && selectors.stream()
            .flatMap(selector -> selector.conditions().stream())
            .anyMatch(condition -> !condition.links().isEmpty());
  }
}
