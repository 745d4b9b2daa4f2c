package dev.tallymark.analyzer.waits;

import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.lookback.TakenWaits;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.waits.PlanWays.Placed;
import dev.tallymark.language.core.Literal.Atom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Where a running plan can hold something that rests on a fact which the next run leaves out, and
 * that may yet give a row.
 *
 * @param joined the tables whose rows wait for later facts to join them
 * @param hidesAtDepots whether it can also be at the depot of that fact
 * @param hidesAtShards whether it can be on a shard that would not find it
 */
public record PlanWaits(
    List<WaitingStep> steps,
    List<JoinedTable> joined,
    boolean hidesAtDepots,
    boolean hidesAtShards) {
  public boolean hidesSome() {
    return hidesAtDepots || hidesAtShards;
  }

  /** {@code clockColumn} has the clock of the oldest fact in any row that it joins. */
  public record JoinedTable(int stage, Table table, int clockColumn) {}

  /** For a plan that has worked through a progress. */
  public static PlanWaits of(Plan plan, TakenWaits next, long progress) {
    var ways = new PlanWays(plan);
    long age = progress - (next.first() - 1);
    List<WaitingStep> steps = WaitingStep.in(ways);
    List<WaitingStep> lasting =
        steps.stream().filter(one -> !one.trails() && one.longestMillis() > age).toList();
    boolean atDepots = lasting.stream().anyMatch(one -> one.stage() == 0);
    boolean atShards = false;
    var joined = new ArrayList<JoinedTable>();
    for (Placed placed : ways.steps()) {
      if (placed.step() instanceof Step.Rank) {
        atShards |= next.ofAllRules();
      } else if (placed.step() instanceof Step.Join join
          && ways.inputsOf(join).size() > 1
          && !ways.fetchesWhatWasFound(join)) {
        Optional<Atom> oldest = ways.oldestInputOf(join);
        boolean isUnordered = oldest.isEmpty() && next.ofAllRules();
        atDepots |= isUnordered && placed.stage() == 0;
        atShards |= isUnordered && placed.stage() > 0;
        for (Atom input : oldest.map(List::of).orElse(ways.inputsOf(join))) {
          Table table = tableOf(input, plan, placed.stage());
          Optional<Integer> clock = ways.clockColumnOf(input);
          if (clock.filter(column -> isKeptLonger(table, column, age)).isPresent()) {
            atDepots |= placed.stage() == 0;
            atShards |= placed.stage() > 0 && (oldest.isEmpty() || table.arranged().isPresent());
            joined.add(new JoinedTable(placed.stage(), table, clock.orElseThrow()));
          }
        }
      }
    }
    // A candidate that moves between shards could be missed at both. After a short wait, those of
    // old facts have all moved.
    for (WaitingStep later : lasting) {
      Set<String> before = ways.beneath(List.of(later.step().candidate().relation()));
      atShards |=
          later.crossesStages()
              && (lasting.stream().anyMatch(one -> before.contains(one.step().head().relation()))
                  || joined.stream().anyMatch(one -> before.contains(one.table.relation().name())));
    }
    return new PlanWaits(steps, List.copyOf(joined), atDepots, atShards);
  }

  private static Table tableOf(Atom input, Plan plan, int stage) {
    return plan.stages().get(stage).tables().stream()
        .filter(table -> table.relation().name().equals(input.relation()))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isKeptLonger(Table table, int clockColumn, long millis) {
    return RetentionLag.of(table.spent(), table.row().get(clockColumn)).stream()
        .anyMatch(lag -> lag.millis() > millis);
  }
}
