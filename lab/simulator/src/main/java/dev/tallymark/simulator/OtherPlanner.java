package dev.tallymark.simulator;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.CompiledProgram;
import java.util.List;

/**
 * Stands for the planner of another version. Its plans mean the same as this build's, but number
 * their sends the other way round, so a node that ran its own plan would misread the tuples.
 */
final class OtherPlanner {
  private OtherPlanner() {}

  static CompiledProgram compile(Schema schema, int shards, Source source, StartPoint startPoint) {
    Compiler.Compiled own =
        Compiler.compile(schema, source, new Layout.Fleet(shards), startPoint).orElseThrow();
    Plan plan = own.plan();
    List<Stage> stages =
        plan.stages().stream()
            .map(s -> new Stage(s.tables(), s.strata(), s.sends().reversed(), s.stateless()))
            .toList();
    return CompiledProgram.of(source, plan.with(stages), own.lookBack()).orElseThrow();
  }
}
