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
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.VersionDivider;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Shares a trial's answers out among the tables that are in force at their times, as for a
 * question.
 */
record TrialPeriods(
    Genesis genesis, Schema schema, Source source, Revisions revisions, Runnable poll) {
  /** Each is planned when its turn comes. {@code whole} is the plan for the founding tables. */
  List<Supplier<Trial.Period>> of(Plan whole, List<Trial.Fact> facts, long since, long through) {
    Set<String> reads = revisions.mayConcern(source.text()) ? staticsRead() : Set.of();
    if (reads.stream().allMatch(name -> revisions.tablesOf(name).isEmpty())) {
      return List.of(() -> new Trial.Period(whole, since, Tenure.FIRST));
    }
    long[] clocks = facts.stream().mapToLong(this::clockOf).sorted().toArray();
    long first = clocks.length > 0 ? clocks[0] : Math.min(through, System.currentTimeMillis());
    if (whole.ticks()) {
      first = Math.min(first, since == Time.NEVER ? 0 : since);
    }
    // A fact beyond the closes can give an answer at once.
    long last = clocks.length > 0 ? Math.max(through, clocks[clocks.length - 1]) : through;
    var divider = new VersionDivider(genesis, revisions, since);
    var text = ProgramVersion.ofText(source.text(), schema.revision());
    long after = first - 1;
    return dividing(() -> divider.underEachTable(text, reads, after, Math.max(last, after + 1) - 1))
        .periods()
        .stream()
        .<Supplier<Trial.Period>>map(
            one ->
                () ->
                    plan(
                        dividing(() -> divider.scopeOf(one, one.tenure().from(), List.of())),
                        one.tenure(),
                        since))
        .toList();
  }

  private static <T> T dividing(Supplier<T> work) {
    try {
      return work.get();
    } catch (VersionDivider.Refused refused) {
      throw new Problem(422, "The trial spans several tables, and " + refused.getMessage() + ".");
    }
  }

  private Trial.Period plan(RunScope scope, Tenure tenure, long since) {
    if (revisions.hasDroppedAny(scope.allTables())) {
      throw new Problem(
          422,
          "A table of that time has expired with its facts. Give the trial later facts, or a later `since`.");
    }
    var start =
        new StartPoint(
            tenure.from(),
            since == Time.NEVER ? OptionalLong.empty() : OptionalLong.of(since),
            scope);
    Compiler.Compiled compiled =
        within(
            scope.stretches().isEmpty() ? 3 : 6,
            () -> Compiler.compile(schema, source, new Layout.OneProcess(), start));
    long reads =
        tenure.from() == Time.NEVER ? since : Math.max(since, compiled.lookBack().earliest());
    return new Trial.Period(compiled.plan(), reads, tenure);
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
