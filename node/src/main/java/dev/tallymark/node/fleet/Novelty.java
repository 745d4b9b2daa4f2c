package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.share.Outline;
import java.util.Optional;

/** What the catalog can hold that a build of version 2 of the formats would misread or halt on. */
public final class Novelty {
  private Novelty() {}

  /** Whether the change would put such a thing into the catalog. */
  public static boolean isIn(Change change) {
    return switch (change) {
      case Change.ByCaller asked -> isIn(asked.change());
      case Change.AddProgram add -> isIn(add.options());
      case Change.ResumeProgram resume -> resume.compiled().filter(Novelty::isIn).isPresent();
      case Change.SetPriority set -> set.compiled().filter(Novelty::isIn).isPresent();
      case Change.ReplanProgram replan -> isIn(replan.compiled());
      case Change.ScheduleRuns runs -> runs.schedules().stream().anyMatch(one -> isIn(one.draft()));
      case Change.ShrinkTables _ -> true;
      default -> false;
    };
  }

  public static boolean isIn(Deployment program) {
    return isIn(program.options());
  }

  public static boolean isIn(StaticTable table) {
    return table.rows().form() != StaticTable.Form.WHOLE;
  }

  private static boolean isIn(ProgramOptions options) {
    return options.outline().filter(Outline::mayNameWaitTime).isPresent()
        || options.lookBack().filter(it -> isIn(it.startPoint())).isPresent()
        || options.versions().stored().stream()
            .anyMatch(version -> version.cause() == ProgramVersion.Cause.REPLACED_WITHOUT_HANDOVER)
        || isIn(options.previous())
        || options.versions().earlier().stream().anyMatch(run -> isIn(run.options()));
  }

  private static boolean isIn(Optional<PreviousRun> previous) {
    return previous.filter(run -> isIn(run.options())).isPresent();
  }

  private static boolean isIn(CompiledProgram compiled) {
    return compiled.outline().mayNameWaitTime() || isIn(compiled.lookBack().startPoint());
  }

  private static boolean isIn(StartPoint startPoint) {
    return !startPoint.scope().predecessors().isEmpty();
  }
}
