package dev.tallymark.analyzer;

import dev.tallymark.analyzer.lookback.FirstFact;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RestrictedProgram;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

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
    return Compiler.analyze(program, layout, asked)
        .then(run -> plan(run, layout, kept(run.analysis(), asked, expiredThrough)));
  }

  /** The same for rules that are parts of an accepted program, which may be rewritten further. */
  public static Result<QuestionPlan> ofProbe(
      Program parts, Layout layout, StartPoint asked, long expiredThrough) {
    return ofProbe(parts, layout, asked, expiredThrough, expiredThrough);
  }

  /** The references' past may be gone through a later time than the facts are. */
  public static Result<QuestionPlan> ofProbe(
      Program parts, Layout layout, StartPoint asked, long expiredThrough, long purgedThrough) {
    return Compiler.analyze(parts, layout, asked)
        .then(
            run ->
                plan(
                    run.asProbe(),
                    layout,
                    kept(run.analysis(), asked, expiredThrough, purgedThrough)));
  }

  /**
   * The same for such parts that may lack the wait for a tick. Their rows are true, but one that
   * rests on a tick may be missing when the question ends.
   */
  public static Result<QuestionPlan> withLooseTicks(
      Program parts, Layout layout, StartPoint asked, long expiredThrough) {
    return Analyzer.analyzeGuarded(ScopedProgram.of(parts, asked))
        .then(analysis -> Compiler.scoped(analysis, asked))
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
    return with(compiled.plan().with(List.copyOf(stages)));
  }

  /**
   * A trial of this plan. Each depot sends only its first so many rows of these relations, and
   * nothing else. They are the answers.
   */
  public QuestionPlan trialOf(List<String> sent, int sample) {
    Plan plan = compiled.plan();
    var sends = new ArrayList<Send>();
    var answers = new ArrayList<Send>();
    var tables = new ArrayList<Table>();
    List<Wait> never =
        plan.streams().stream()
            .<Wait>map(stream -> new Wait.Close(stream, new Wait.Every(), List.of()))
            .toList();
    Stage depots = plan.stages().getFirst();
    for (Table table : depots.tables()) {
      String name = table.relation().name();
      if (sent.contains(name)) {
        sends.add(new Send.ByKey(name, 1, List.of(), 0, sample));
        answers.add(new Send.Answer(name, tables.size()));
        tables.add(new Table(table.relation(), true, table.row(), never, List.of()));
      }
    }
    return with(
        new Plan(
            plan.schema(),
            List.of(
                new Stage(
                    depots.tables(),
                    depots.strata(),
                    sends,
                    depots.stateless(),
                    depots.compactions()),
                new Stage(tables, List.of(), answers, false)),
            tables.stream().map(Table::relation).toList(),
            plan.streams(),
            plan.ticks()));
  }

  private QuestionPlan with(Plan other) {
    return new QuestionPlan(
        new Compiler.Compiled(
            compiled.analysis(), other, compiled.lookBack(), compiled.mayWaitLonger()),
        covered);
  }

  private static Result<QuestionPlan> plan(Compiler.Run run, Layout layout, StartPoint covered) {
    return Compiler.plan(run, layout, FirstFact.narrow(run.analysis(), covered))
        .then(compiled -> Result.of(new QuestionPlan(compiled, covered), List.of()));
  }

  private static StartPoint kept(Analysis analysis, StartPoint asked, long goneThrough) {
    return kept(analysis, asked, goneThrough, it -> Math.min(it.earliest(), it.firstRead()));
  }

  private static StartPoint kept(
      Analysis analysis, StartPoint asked, long expiredThrough, long purgedThrough) {
    StartPoint ofFacts = kept(analysis, asked, expiredThrough);
    return purgedThrough > expiredThrough
        ? kept(analysis, ofFacts, purgedThrough, LookBack::firstRead)
        : ofFacts;
  }

  private static StartPoint kept(
      Analysis analysis, StartPoint asked, long expiredThrough, ToLongFunction<LookBack> reads) {
    if (expiredThrough == Time.NEVER) {
      return asked;
    }
    StartPoint narrow = FirstFact.narrow(analysis, asked);
    if (reads.applyAsLong(lookBack(analysis, narrow, asked.start())) > expiredThrough) {
      return asked;
    }
    long start = Math.max(asked.start(), expiredThrough);
    // Where the last step would have ended, had it only made up for the shortfall.
    long least = start;
    for (long leastStep = 1; start <= LookBack.LAST_CLOCK; leastStep *= GROWTH) {
      long first = reads.applyAsLong(lookBack(analysis, narrow, start));
      if (first > expiredThrough) {
        for (int i = 0; least < start && i < HALVINGS; i++) {
          long middle = least + (start - least) / 2;
          if (reads.applyAsLong(lookBack(analysis, narrow, middle)) > expiredThrough) {
            start = middle;
          } else {
            least = middle + 1;
          }
        }
        return new StartPoint(start, asked.since(), asked.scope());
      }
      // Only the time of a read of a reference can lie before the first fact.
      if (first == asked.firstFact() || first == Time.NEVER) {
        break;
      }
      // That is exact for a window of a fixed length. Buckets need longer steps.
      least = start + expiredThrough + 1 - first;
      start = Math.max(least, start + leastStep);
    }
    // It reads everything. If it waits for nothing, then fewer facts give only true answers.
    return analysis.points().stream().noneMatch(Analysis.Waits.class::isInstance)
        ? new StartPoint(asked.start(), OptionalLong.of(expiredThrough + 1), asked.scope())
        : asked;
  }

  private static LookBack lookBack(Analysis analysis, StartPoint facts, long start) {
    return RestrictedProgram.of(analysis, new StartPoint(start, facts.since(), facts.scope()))
        .lookBack();
  }
}
