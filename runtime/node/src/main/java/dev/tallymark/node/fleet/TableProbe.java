package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.TableReader;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Evaluates programs that read only tables.
 *
 * @param rows of a table, by the name that the program has for it. Empty if it has expired.
 */
public record TableProbe(Function<String, Optional<List<byte[]>>> rows) implements TableReader {
  private static final int MAX_ROWS = 1 << 20;
  private static final long STEPS_PER_SLICE = 100_000;
  private static final long MAX_STEPS = 200_000_000;
  private static final long MAX_STATE_BYTES = 256 << 20;

  @Override
  public Optional<List<List<Object>>> answers(Program program) {
    Plan plan =
        QuestionPlan.ofProbe(program, new Layout.OneProcess(), StartPoint.BEGINNING, Time.NEVER)
            .orElseThrow()
            .compiled()
            .plan();
    Stage stage = plan.stages().getFirst();
    var statics = new HashMap<String, List<byte[]>>();
    for (Table table : stage.tables()) {
      if (table.relation().kind() instanceof Relation.Static) {
        if (!(rows.apply(table.relation().name()).orElse(null) instanceof List<byte[]> kept)) {
          return Optional.of(List.of()); // no run can read it either
        }
        statics.put(table.relation().name(), kept);
      }
    }
    var found = new ArrayList<List<Object>>();
    Engine engine =
        Engines.create(
            new Engine.Setup(plan.schema(), stage, statics, 0),
            (_, tuple) -> found.add(Values.decode(tuple.values())));
    try {
      while (!engine.run(STEPS_PER_SLICE)) {
        if (engine.work() > MAX_STEPS
            || engine.stateBytes() > MAX_STATE_BYTES
            || found.size() > MAX_ROWS) {
          return Optional.empty();
        }
      }
    } catch (Runaway _) {
      return Optional.empty();
    }
    return Optional.of(found);
  }
}
