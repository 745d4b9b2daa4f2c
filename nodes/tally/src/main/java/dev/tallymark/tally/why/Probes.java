package dev.tallymark.tally.why;

import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookup.LookupPlan;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Token;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.PlanConventions;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.question.Caller;
import dev.tallymark.tally.question.DepotLogs;
import dev.tallymark.tally.question.KeptFacts;
import dev.tallymark.tally.question.Lookup;
import dev.tallymark.tally.question.Question;
import dev.tallymark.tally.question.QuestionRun;
import dev.tallymark.tally.question.RunningLookup;
import dev.tallymark.tally.question.RunningQuestion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Runs the probes for one program on the fleet.
 *
 * @param facts the {@code since} and the static tables that the program sees
 * @param conventions makes the probes stamp a row as the program does
 */
record Probes(
    Caller caller,
    Deployment program,
    Source source,
    StartPoint facts,
    HiddenValues hidden,
    PlanConventions conventions) {
  Probes(Caller caller, Deployment program, Source source, StartPoint facts, HiddenValues hidden) {
    this(caller, program, source, facts, hidden, PlanConventions.of(program, caller.genesis()));
  }

  /**
   * @param logs empty if the probe was ended before it was complete
   * @param mayWaitLonger whether it may lack rows that its rules, as written, would have given
   */
  record Outcome(
      ProbeRows rows, Optional<DepotLogs> logs, StartPoint covered, boolean mayWaitLonger) {}

  /** All that the plan of a probe depends on, besides its rules. */
  private record Settings(
      StartPoint facts, long expiredThrough, PlanConventions conventions, boolean hasLooseTicks) {
    Result<QuestionPlan> plan(Program probe, Layout layout) {
      return conventions.during(
          () ->
              hasLooseTicks
                  ? QuestionPlan.withLooseTicks(probe, layout, facts, expiredThrough)
                  : QuestionPlan.ofProbe(probe, layout, facts, expiredThrough));
    }
  }

  /** Runs work that reads the program's rules, within the compiler's limits. */
  <T> T compute(Supplier<T> work) {
    return caller.compute(source, () -> Result.of(conventions.during(work), List.of()));
  }

  /**
   * Runs the probe until it is complete, or has given enough.
   *
   * @param expiredThrough the probe leaves out the answers that would read facts up to this time
   */
  Outcome run(Program probe, long expiredThrough, Predicate<ProbeRows> enough) {
    return run(probe, new Settings(facts, expiredThrough, conventions, false), enough);
  }

  /** For a probe that lacks the wait for some tick. That a row is missing then shows nothing. */
  Outcome runWithLooseTicks(Program probe, long expiredThrough, Predicate<ProbeRows> enough) {
    return run(probe, new Settings(facts, expiredThrough, conventions, true), enough);
  }

  private QuestionRun start(Program probe, Settings settings) {
    // A probe's source has no rules. Nothing may take the program's own for it.
    // Once the program is removed, no depot discloses on its account but for the probe itself.
    boolean isDeployed =
        caller.fleet().programs().get(program.name()) instanceof Deployment now
            && now.origin() == program.origin();
    String text = isDeployed ? QuestionName.UNDISCLOSED_PROBE : "";
    Optional<LocalWork> localWork = program.options().localWork().forQuestions();
    Supplier<QuestionRun> deploy =
        () -> {
          Caller.Accepted plan =
              caller.accept(source, localWork, layout -> settings.plan(probe, layout));
          return RunningQuestion.start(
              caller,
              KeptFacts.WITHOUT_LOST_SITES,
              program.name(),
              text,
              plan,
              OptionalLong.empty());
        };
    if (isDeployed
        && caller.planLookup(source, probe, localWork, settings, settings::plan).orElse(null)
            instanceof LookupPlan plan
        && caller.refreshCatalog()) {
      return new RunningLookup(
          caller,
          KeptFacts.WITHOUT_LOST_SITES,
          new Lookup(plan, program.name(), OptionalLong.empty()),
          deploy);
    }
    return deploy.get();
  }

  private Outcome run(Program probe, Settings settings, Predicate<ProbeRows> enough) {
    QuestionRun run = start(probe, settings);
    var rows = new ProbeRows();
    Optional<DepotLogs> logs = Optional.empty();
    while (logs.isEmpty() && !enough.test(rows)) {
      Question.Batch batch = run.next();
      batch.answers().stream()
          .filter(answer -> answer.stamp() <= facts.scope().until())
          .forEachOrdered(
              answer -> rows.add(answer.relation().name(), rowOf(answer), answer.stamp()));
      if (batch.state() instanceof Question.Complete complete) {
        logs = complete.logs();
      }
    }
    run.close();
    return new Outcome(rows, logs, run.covered(), run.mayWaitLonger());
  }

  static List<Term> rowOf(Tally.Answer answer) {
    var row = new ArrayList<Term>();
    for (Object value : Values.decode(answer.values())) {
      row.add(
          value instanceof Long bits
              ? new Term.Numeric(bits, answer.relation().columns().get(row.size()).type())
              : value instanceof Token token
                  ? HiddenValues.termOf(token)
                  : new Term.Symbol((String) value));
    }
    return row;
  }
}
