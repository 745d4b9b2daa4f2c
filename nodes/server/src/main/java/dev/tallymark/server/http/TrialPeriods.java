package dev.tallymark.server.http;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReportKey;
import dev.tallymark.tally.replace.Timeline;
import dev.tallymark.tally.replace.VersionAnalyses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Shares a trial's answers out among the tables that are in force at their times, as for a
 * question.
 */
record TrialPeriods(
    Genesis genesis, Schema schema, Source source, Revisions revisions, Runnable poll) {
  /** {@code keys} has those of each version's reports. */
  record Planned(
      List<Supplier<Optional<Trial.Period>>> periods, IntFunction<Map<String, ReportKey>> keys) {}

  /** Each is planned when its turn comes. {@code whole} is the plan for the founding tables. */
  Planned of(Plan whole, List<Trial.Fact> facts, long since, long through) {
    Set<String> reads = revisions.mayConcern(source.text()) ? staticsRead() : Set.of();
    if (reads.stream().allMatch(name -> revisions.tablesOf(name).isEmpty())) {
      return new Planned(
          List.of(() -> Optional.of(new Trial.Period(whole, since, Tenure.FIRST, false))),
          _ -> Map.of());
    }
    long[] clocks = facts.stream().mapToLong(this::clockOf).sorted().toArray();
    long first = clocks.length > 0 ? clocks[0] : Math.min(through, System.currentTimeMillis());
    if (whole.ticks()) {
      first = Math.min(first, since == Time.NEVER ? 0 : since);
    }
    // A fact beyond the closes can give an answer at once.
    long last = clocks.length > 0 ? Math.max(through, clocks[clocks.length - 1]) : through;
    long after = first - 1;
    Timeline timeline =
        Timeline.underEachTable(text(), reads, revisions, after, Math.max(last, after + 1) - 1);
    if (timeline.periods().size() > 1 && whole.outputs().stream().anyMatch(StateOutput::is)) {
      throw new Problem(
          422,
          "A static relation got a new table at %d, and a trial cannot follow a state across that. Give it later facts."
              .formatted(timeline.periods().getLast().tenure().from()));
    }
    var analyses = new VersionAnalyses(genesis, revisions);
    var periods = new ArrayList<Supplier<Optional<Trial.Period>>>();
    for (Timeline.Period one : timeline.periods()) {
      if (one.tenure().from() != Time.NEVER && one.tenure().from() <= through) {
        periods.add(() -> catchUp(analyses, timeline, one, since));
      }
      periods.add(() -> Optional.of(plan(analyses, timeline, one, since)));
    }
    return new Planned(periods, analyses.keysUnderEachTable(timeline));
  }

  private ProgramVersion text() {
    return ProgramVersion.ofText(source.text(), schema.revision());
  }

  private Trial.Period plan(
      VersionAnalyses analyses, Timeline timeline, Timeline.Period period, long since) {
    StartPoint start =
        startOf(
            period, since, analyses.scopeOf(timeline, period.version(), period.tenure().until()));
    Compiler.Compiled compiled =
        within(3, () -> Compiler.compile(schema, source, new Layout.OneProcess(), start));
    long reads =
        start.start() == Time.NEVER ? since : Math.max(since, compiled.lookBack().earliest());
    return new Trial.Period(compiled.plan(), reads, period.tenure(), false);
  }

  private Optional<Trial.Period> catchUp(
      VersionAnalyses analyses, Timeline timeline, Timeline.Period period, long since) {
    StartPoint start =
        startOf(period, since, analyses.scopeOf(timeline, period.version(), Time.FOR_EVER));
    var earlier = new Tenure(period.tenure().version(), Time.NEVER, period.tenure().from());
    return within(
            8,
            () ->
                analyses.catchUp(
                    timeline, period.version(), start, Time.NEVER, new Layout.OneProcess()))
        .map(
            made ->
                new Trial.Period(
                    made.plan(), Math.max(since, made.lookBack().earliest()), earlier, true));
  }

  private StartPoint startOf(Timeline.Period period, long since, RunScope scope) {
    if (revisions.hasDroppedAny(scope.allTables())) {
      throw new Problem(
          422,
          "A table of that time has expired with its facts. Give the trial later facts, or a later `since`.");
    }
    return new StartPoint(
        period.tenure().from(),
        since == Time.NEVER ? OptionalLong.empty() : OptionalLong.of(since),
        scope);
  }

  private Set<String> staticsRead() {
    return ScopedProgram.staticsReadBy(
        within(1, () -> Language.check(schema, source).then(Analyzer::analyze)));
  }

  private long clockOf(Trial.Fact fact) {
    return Values.number(
        fact.values(), schema.streams().get(fact.stream()).indexOf(Column.Role.CLOCK));
  }

  private <T> T within(long budgets, Supplier<Result<T>> work) {
    return Drafts.accepted(
        new CompileBudget(budgets * CompileBudget.STEPS, poll).limit(source, work));
  }
}
