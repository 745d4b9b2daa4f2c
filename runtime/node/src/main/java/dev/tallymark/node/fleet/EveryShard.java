package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Steps;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;

/**
 * Finds the sends whose tuples follow from ticks and static relations alone. Every shard derives
 * all of those, so each need only keep its own share.
 */
final class EveryShard {
  private EveryShard() {}

  /** Positions in the stage's sends. */
  static BitSet derives(Stage stage) {
    var differing = new HashSet<String>();
    stage.tables().stream()
        .filter(Table::received)
        .forEach(table -> differing.add(table.relation().name()));
    List<Step> steps = stage.strata().stream().flatMap(List::stream).toList();
    for (int before = -1; before != differing.size(); ) {
      before = differing.size();
      for (Step step : steps) {
        if (!Collections.disjoint(Steps.inputs(step), differing)) {
          differing.add(step.head().relation());
        }
      }
    }
    var alike = new BitSet();
    for (int send = 0; send < stage.sends().size(); send++) {
      alike.set(send, !differing.contains(stage.sends().get(send).relation()));
    }
    return alike;
  }
}
