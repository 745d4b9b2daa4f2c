package dev.tallymark.tally.why;

import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookup.LookupPlan;
import dev.tallymark.analyzer.offsite.SentValues;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Token;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.question.AwaitedSites;
import dev.tallymark.tally.question.Caller;
import dev.tallymark.tally.question.DepotLogs;
import dev.tallymark.tally.question.KeptFacts;
import dev.tallymark.tally.question.Lookup;
import dev.tallymark.tally.question.Question;
import dev.tallymark.tally.question.QuestionFailed;
import dev.tallymark.tally.question.QuestionRun;
import dev.tallymark.tally.question.RunningLookup;
import dev.tallymark.tally.question.RunningQuestion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Runs the probes for one program on the fleet.
 *
 * @param facts the {@code since} and the static tables that the program sees
 * @param allowed what the program itself lets leave the depots
 * @param layout of the program, so that the probes stamp and count as it does
 */
record Probes(
    Caller caller,
    Deployment program,
    Source source,
    StartPoint facts,
    HiddenValues hidden,
    SentValues allowed,
    Layout.Fleet layout) {
  /** So many rows of a relation may leave with values that the program keeps at the depots. */
  static final int FEW_ROWS = 50;

  Probes over(StartPoint other) {
    return new Probes(caller, program, source, other, hidden, allowed, layout);
  }

  /**
   * @param logs empty if the probe was ended before it was complete
   * @param mayWaitLonger whether it may lack rows that its rules, as written, would have given
   */
  record Outcome(
      ProbeRows rows, Optional<DepotLogs> logs, StartPoint covered, boolean mayWaitLonger) {}

  /**
   * All that the plan of a probe depends on, besides its rules.
   *
   * @param trial if present, the plan gives only a sample of what the probe would send besides
   *     these
   */
  private record Settings(
      StartPoint facts,
      long expiredThrough,
      long factsExpiredThrough,
      Layout.Fleet ofProgram,
      boolean hasLooseTicks,
      Map<String, Integer> samples,
      Optional<SentValues> trial) {
    Settings asTrialAgainst(SentValues allowed) {
      return new Settings(
          facts,
          expiredThrough,
          factsExpiredThrough,
          ofProgram,
          hasLooseTicks,
          samples,
          Optional.of(allowed));
    }

    Result<QuestionPlan> plan(Program probe, Layout asked) {
      // During a resharding, the program may be on other shards than its probes.
      Layout layout =
          asked instanceof Layout.Fleet fleet
              ? ofProgram.with(fleet.localWork()).on(fleet.shards())
              : asked;
      if (expiredThrough != Time.NEVER) {
        // It gets a start, whose guards copy its rules as they do a version's.
        CompileBudget.allow(CompiledProgram.STEPS_FOR_A_VERSION);
      }
      return (hasLooseTicks
              ? QuestionPlan.withLooseTicks(probe, layout, facts, expiredThrough)
              : QuestionPlan.ofProbe(probe, layout, facts, factsExpiredThrough, expiredThrough))
          .then(plan -> Result.of(limited(plan.sampling(samples)), List.of()));
    }

    private QuestionPlan limited(QuestionPlan plan) {
      return trial
          .map(allowed -> plan.trialOf(allowed.exceededBy(plan.compiled().plan()), FEW_ROWS + 1))
          .orElse(plan);
    }
  }

  /** The place of the program's local work. A selection of facts always stays at the depots. */
  LocalWork localWork() {
    return program.options().localWork().offloads() ? LocalWork.ON_SHARDS : LocalWork.AT_DEPOTS;
  }

  /** A plan that is only looked at, within {@link #compute}. Empty if the compiler refuses it. */
  Optional<Plan> draft(Program probe) {
    return QuestionPlan.withLooseTicks(
            probe,
            new Layout.Fleet(1, localWork(), layout.awaitsBounds(), layout.numbersFacts()),
            facts,
            Time.NEVER)
        .value()
        .map(made -> made.compiled().plan());
  }

  /** Runs work that reads the program's rules, within the compiler's limits. */
  <T> T compute(Supplier<T> work) {
    return caller.compute(source, () -> Result.of(work.get(), List.of()));
  }

  /**
   * Runs the probe until it is complete, or has given enough.
   *
   * @param expiredThrough the probe leaves out the answers that would read facts up to this time
   */
  Outcome run(Program probe, long expiredThrough, Predicate<ProbeRows> enough) {
    var settings = settings(expiredThrough, false, Map.of());
    return run(probe, settings, localWork().forQuestions(), enough);
  }

  /** Of each of these outputs that a depot derives by itself, it sends only so many rows. */
  Outcome sample(
      Program probe,
      Map<String, Integer> samples,
      LocalWork where,
      long expiredThrough,
      Predicate<ProbeRows> enough) {
    var settings = settings(expiredThrough, false, samples);
    return run(probe, settings, Optional.of(where), enough);
  }

  /** For a probe that lacks the wait for some tick. That a row is missing then shows nothing. */
  Outcome runWithLooseTicks(Program probe, long expiredThrough, Predicate<ProbeRows> enough) {
    var settings = settings(expiredThrough, true, Map.of());
    return run(probe, settings, localWork().forQuestions(), enough);
  }

  private Settings settings(long goneThrough, boolean hasLooseTicks, Map<String, Integer> samples) {
    long ofFacts = Math.min(goneThrough, caller.fleet().retention().expiredThrough());
    return new Settings(
        facts, goneThrough, ofFacts, layout, hasLooseTicks, samples, Optional.empty());
  }

  private QuestionRun start(Program probe, Settings settings, Optional<LocalWork> localWork) {
    Fleet fleet = caller.fleet();
    boolean isListed =
        fleet.programs().get(program.name()) instanceof Deployment now
            && now.origin() == program.origin();
    if (!isListed && fleet.version() >= program.id()) {
      throw new QuestionFailed(
          QuestionFailed.Kind.REFUSED, "The program was removed while it was being explained.");
    }
    // A probe's source has no rules. Nothing may take the program's own for it.
    String text = QuestionName.UNDISCLOSED_PROBE;
    Supplier<QuestionRun> deploy =
        () -> {
          // An estimate must not move work to the shards that the program does at the depots.
          Optional<LocalWork> where =
              localWork().offloads() ? localWork : Optional.of(LocalWork.AT_DEPOTS);
          Caller.Accepted plan =
              caller.accept(source, where, layout -> settings.plan(probe, layout));
          requireFewRows(probe, settings, plan.plan().compiled().plan(), plan.localWork());
          return RunningQuestion.start(
              caller,
              KeptFacts.WITHOUT_LOST_SITES,
              program.name(),
              text,
              plan,
              OptionalLong.empty(),
              AwaitedSites.EVERY);
        };
    if (caller.planLookup(source, probe, localWork, settings, settings::plan).orElse(null)
            instanceof LookupPlan plan
        && caller.refreshCatalog()) {
      requireFewRows(probe, settings, plan.plan(), LocalWork.AT_DEPOTS);
      return new RunningLookup(
          caller,
          KeptFacts.WITHOUT_LOST_SITES,
          new Lookup(plan, program.name(), OptionalLong.empty()),
          deploy);
    }
    return deploy.get();
  }

  /** Every probe passes here, however its rules were made and planned (I1). */
  private void requireFewRows(Program probe, Settings settings, Plan plan, LocalWork where) {
    if (settings.trial().isPresent() || compute(() -> allowed.exceededBy(plan)).isEmpty()) {
      return;
    }
    Predicate<ProbeRows> areMany = rows -> rows.mostOfOneOutput() > FEW_ROWS;
    if (areMany.test(
        run(probe, settings.asTrialAgainst(allowed), Optional.of(where), areMany).rows())) {
      throw new QuestionFailed(
          QuestionFailed.Kind.REFUSED,
          "To explain this row, over %d rows would have to leave with values that the program keeps at the depots. Give more of its columns, or read the facts with `ask`."
              .formatted(FEW_ROWS));
    }
  }

  private Outcome run(
      Program probe, Settings settings, Optional<LocalWork> where, Predicate<ProbeRows> enough) {
    QuestionRun run = start(probe, settings, where);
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
