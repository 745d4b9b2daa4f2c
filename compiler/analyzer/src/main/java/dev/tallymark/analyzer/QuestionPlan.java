package dev.tallymark.analyzer;

import dev.tallymark.analyzer.lookback.FirstFact;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RestrictedProgram;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/**
 * The plan of a one-off question.
 *
 * @param covered says which answers it gives. It is what was asked for, unless facts have expired.
 */
public record QuestionPlan(Compiler.Compiled compiled, StartPoint covered) {
  private static final int GROWTH = 16;

  /** These bring a start to within a sixteenth of a bucket of the earliest that will do. */
  private static final int HALVINGS = 8;

  /**
   * Plans for as many of these answers as the facts after {@code expiredThrough} can give. If they
   * can give none, the plan reads expired facts, and the catalog will refuse it.
   */
  public static Result<QuestionPlan> of(
      Program program, Layout layout, StartPoint asked, long expiredThrough) {
    return Compiler.analyze(program, asked)
        .then(run -> plan(run, layout, kept(run.analysis(), asked, expiredThrough)));
  }

  /** The same for rules that are parts of an accepted program, which may be rewritten further. */
  public static Result<QuestionPlan> ofProbe(
      Program parts, Layout layout, StartPoint asked, long expiredThrough) {
    return Compiler.analyze(parts, asked)
        .then(run -> plan(run.asProbe(), layout, kept(run.analysis(), asked, expiredThrough)));
  }

  /**
   * The same for such parts that may lack the wait for a tick. Their rows are true, but one that
   * rests on a tick may be missing when the question ends.
   */
  public static Result<QuestionPlan> withLooseTicks(
      Program parts, Layout layout, StartPoint asked, long expiredThrough) {
    return Analyzer.analyzeGuarded(ScopedProgram.of(parts, asked))
        .then(analysis -> Compiler.divided(analysis, asked.scope()))
        .then(run -> plan(run.asProbe(), layout, kept(run.analysis(), asked, expiredThrough)));
  }

  /**
   * The same, but of each of these outputs that the depots derive by themselves, each sends only so
   * many rows. No rule may read them.
   */
  public QuestionPlan sampling(Map<String, Integer> samples) {
    var stages = new ArrayList<>(compiled.plan().stages());
    Stage depots = stages.getFirst();
    List<Send> sends =
        depots.sends().stream()
            .map(
                send ->
                    send instanceof Send.ByKey(var relation, int stage, var key, int home, _)
                        ? new Send.ByKey(
                            relation, stage, key, home, samples.getOrDefault(relation, 0))
                        : send)
            .toList();
    stages.set(
        0,
        new Stage(
            depots.tables(), depots.strata(), sends, depots.stateless(), depots.compactions()));
    return new QuestionPlan(
        new Compiler.Compiled(
            compiled.analysis(),
            compiled.plan().with(List.copyOf(stages)),
            compiled.lookBack(),
            compiled.mayWaitLonger()),
        covered);
  }

  private static Result<QuestionPlan> plan(Compiler.Run run, Layout layout, StartPoint covered) {
    return Compiler.plan(run, layout, FirstFact.narrow(run.analysis(), covered))
        .then(compiled -> Result.of(new QuestionPlan(compiled, covered), List.of()));
  }

  private static StartPoint kept(Analysis analysis, StartPoint asked, long expiredThrough) {
    if (expiredThrough == Time.NEVER || firstRead(analysis, asked) > expiredThrough) {
      return asked;
    }
    LongFunction<StartPoint> at = start -> new StartPoint(start, asked.since(), asked.scope());
    long tooEarly = Math.max(asked.start(), expiredThrough);
    long start = tooEarly;
    for (long leastStep = 1; start <= LookBack.LAST_CLOCK; leastStep *= GROWTH) {
      long first = firstRead(analysis, at.apply(start));
      if (first > expiredThrough) {
        // The first step is exact for a window of a fixed length. Buckets need more.
        for (int i = 0; leastStep > GROWTH && i < HALVINGS; i++) {
          long middle = tooEarly + (start - tooEarly) / 2;
          if (firstRead(analysis, at.apply(middle)) > expiredThrough) {
            start = middle;
          } else {
            tooEarly = middle;
          }
        }
        return at.apply(start);
      }
      if (first <= asked.firstFact()) {
        break;
      }
      tooEarly = start;
      start += Math.max(expiredThrough + 1 - first, leastStep);
    }
    // It reads everything. If it waits for nothing, then fewer facts give only true answers.
    return analysis.points().stream().noneMatch(Analysis.Waits.class::isInstance)
        ? new StartPoint(asked.start(), OptionalLong.of(expiredThrough + 1), asked.scope())
        : asked;
  }

  private static long firstRead(Analysis analysis, StartPoint startPoint) {
    return RestrictedProgram.of(analysis, FirstFact.narrow(analysis, startPoint))
        .lookBack()
        .earliest();
  }
}
