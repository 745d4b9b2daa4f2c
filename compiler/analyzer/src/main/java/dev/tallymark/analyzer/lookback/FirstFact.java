package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.seal.Time;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Finds the time before which no fact matters to a program, going by the constants in its rules.
 */
public final class FirstFact {
  private FirstFact() {}

  /** The same answers, for which depots read less of their logs if the rules name a time. */
  public static StartPoint narrow(Analysis analysis, StartPoint asked) {
    long first = neededFor(analysis, new StartPoint(Time.NEVER, asked.since(), asked.scope()));
    // Ticks begin at a `since`, and otherwise at 0.
    return first > Math.max(asked.firstFact(), asked.firstTick())
        ? new StartPoint(asked.start(), OptionalLong.of(first), asked.scope())
        : asked;
  }

  /**
   * The least clock or tick that the answers after the start depend on. A reference's rows do not
   * count, since no `since` hides them and the current ones never expire.
   */
  public static long neededFor(Analysis analysis, StartPoint from) {
    return neededFor(analysis, from, input -> !input.isReference());
  }

  /** The same, of those streams and ticks that count. */
  static long neededFor(Analysis analysis, StartPoint from, Predicate<Relation> counts) {
    Program program = analysis.program();
    if (program.outputs().stream()
        .anyMatch(output -> LookBackAnalysis.clockOf(program.relation(output)) >= 0)) {
      return from.start() == Time.NEVER
          ? Time.NEVER
          : Math.min(from.start() + 1, neededByRules(analysis, from, counts));
    }
    return neededByRules(analysis, from, counts);
  }

  private static long neededByRules(
      Analysis analysis, StartPoint from, Predicate<Relation> counts) {
    long start = Math.max(from.start(), -LookBack.LAST_CLOCK - 1);
    return LookBackAnalysis.of(
            analysis.program(), analysis.needs(), new StartPoint(start, from.since(), from.scope()))
        .flatMap(
            needed ->
                needed.inputAtoms().entrySet().stream()
                    .filter(
                        read -> counts.test(analysis.program().relation(read.getKey().relation())))
                    .map(Map.Entry::getValue)
                    .min(Long::compare))
        .map(first -> Math.min(first, LookBack.LAST_CLOCK))
        .orElse(Time.NEVER);
  }
}
