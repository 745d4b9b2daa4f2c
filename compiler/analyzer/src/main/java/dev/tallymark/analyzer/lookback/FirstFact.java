package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.language.core.Program;
import dev.tallymark.seal.Time;
import java.util.OptionalLong;

/**
 * Finds the time before which no fact matters to a program, going by the constants in its rules.
 */
public final class FirstFact {
  private FirstFact() {}

  /** The same answers, for which depots read less of their logs if the rules name a time. */
  public static StartPoint narrow(Analysis analysis, StartPoint asked) {
    long first = of(analysis);
    // Ticks begin at a `since`, and otherwise at 0.
    return first > Math.max(asked.firstFact(), asked.firstTick())
        ? new StartPoint(asked.start(), OptionalLong.of(first), asked.scope())
        : asked;
  }

  private static long of(Analysis analysis) {
    Program program = analysis.program();
    if (program.outputs().stream()
        .anyMatch(output -> LookBackAnalysis.clockOf(program.relation(output)) >= 0)) {
      return Time.NEVER;
    }
    return LookBackAnalysis.of(program, analysis.needs(), -LookBack.LAST_CLOCK - 1)
        .flatMap(needed -> needed.inputAtoms().values().stream().min(Long::compare))
        .map(first -> Math.min(first, LookBack.LAST_CLOCK))
        .orElse(Time.NEVER);
  }
}
