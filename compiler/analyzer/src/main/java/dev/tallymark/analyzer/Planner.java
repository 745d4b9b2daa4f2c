package dev.tallymark.analyzer;

import dev.tallymark.analyzer.blind.Blinding;
import dev.tallymark.analyzer.blind.CompareWithMatchedValue;
import dev.tallymark.analyzer.blind.SeededStates;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.offsite.OffsiteStay;
import dev.tallymark.analyzer.place.Placement;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.privacy.LeakCheck;
import dev.tallymark.analyzer.privacy.Privacy;
import dev.tallymark.analyzer.rewrite.AlignWindows;
import dev.tallymark.analyzer.rewrite.AnyInsertBefore;
import dev.tallymark.analyzer.rewrite.AskBackwards;
import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.ComputeDeadlineTicks;
import dev.tallymark.analyzer.rewrite.Draft;
import dev.tallymark.analyzer.rewrite.DropUnused;
import dev.tallymark.analyzer.rewrite.LatestBefore;
import dev.tallymark.analyzer.rewrite.LinearizeClosures;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.NecessaryCounts;
import dev.tallymark.analyzer.rewrite.NegateZeroCounts;
import dev.tallymark.analyzer.rewrite.NumberFacts;
import dev.tallymark.analyzer.rewrite.PartialAggregates;
import dev.tallymark.analyzer.rewrite.PushDemand;
import dev.tallymark.analyzer.rewrite.RecentInsertsInPlace;
import dev.tallymark.analyzer.rewrite.ReferenceReads;
import dev.tallymark.analyzer.rewrite.SplitAtPoints;
import dev.tallymark.analyzer.rewrite.SplitLateUnions;
import dev.tallymark.analyzer.rewrite.SplitMeans;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.analyzer.rewrite.StreamThresholds;
import dev.tallymark.analyzer.rewrite.UnfoldNegations;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Turns an analyzed program into a plan, by a row of rewrites and then placement. */
public final class Planner {
  private Planner() {}

  public static Result<Plan> plan(Analysis analysis, Layout layout) {
    return plan(analysis, layout, () -> SeededStates.areIn(analysis), false);
  }

  /**
   * For rules that were made from a program, of which {@code isAccepted} says whether it has a
   * plan.
   *
   * @param keepsWaitsWhole see {@link SplitLateUnions#apply}
   */
  static Result<Plan> plan(
      Analysis analysis, Layout layout, BooleanSupplier isAccepted, boolean keepsWaitsWhole) {
    Result<Plan> plan =
        Result.of(analysis, files(analysis.program(), layout))
            .then(
                _ ->
                    Order.remembering(
                        () -> planWithLateFacts(analysis, layout, isAccepted, keepsWaitsWhole)))
            .then(OffsiteStay::check);
    // A depot's own work stays there if the shards may not do it.
    return plan.value().isEmpty()
            && layout instanceof Layout.Fleet fleet
            && fleet.localWork().offloads()
        ? plan(analysis, fleet.with(LocalWork.AT_DEPOTS), isAccepted, keepsWaitsWhole)
        : plan;
  }

  private static Result<Plan> planWithLateFacts(
      Analysis analysis, Layout layout, BooleanSupplier isAccepted, boolean keepsWaitsWhole) {
    Result<Plan> plan =
        Blinding.plan(
            withLateUnionsSplit(withDeadlineTicksComputed(analysis), keepsWaitsWhole),
            layout,
            Planner::planOnValues,
            isAccepted);
    if (plan.value().isPresent() || !LateUnions.areIn(analysis.program())) {
      return plan;
    }
    // A refusal would be given again for each copy of its rule.
    Result<Plan> written =
        Analyzer.analyzeGuarded(LateUnions.asWritten(analysis.program()))
            .then(plain -> Blinding.plan(plain, layout, Planner::planOnValues, isAccepted));
    return written.value().isEmpty() ? written : plan;
  }

  private static Analysis withDeadlineTicksComputed(Analysis analysis) {
    UnaryOperator<Program> rewrite = rules -> ComputeDeadlineTicks.apply(rules, analysis.needs());
    return rewrite.apply(analysis.program()).rules().size() == analysis.program().rules().size()
        ? analysis
        : Analyzer.analyzeRewritten(analysis, rewrite).value().orElse(analysis);
  }

  private static Analysis withLateUnionsSplit(Analysis analysis, boolean keepsWaitsWhole) {
    return LateUnions.areIn(analysis.program())
        ? Analyzer.analyzeRewritten(
                analysis, rules -> SplitLateUnions.apply(rules, analysis.needs(), keepsWaitsWhole))
            .value()
            .orElse(analysis)
        : analysis;
  }

  private static Result<Plan> planOnValues(Analysis analysis, Layout layout) {
    Program program = analysis.program();
    var names = new Namespace(program);
    List<Clause> clauses =
        program.rules().stream()
            .map(rule -> new Clause(rule, rule, analysis.strata().order(rule)))
            .map(clause -> CompareWithMatchedValue.apply(clause, names))
            .toList();
    Draft aligned = AlignWindows.apply(new Draft(clauses, List.of(), Map.of()), names);
    Draft plain = SplitMeans.apply(NegateZeroCounts.apply(aligned), names);
    if (layout instanceof Layout.Fleet fleet && fleet.localWork().offloads()) {
      Namespace trial = names.copy();
      Draft sifted = NecessaryCounts.apply(plain, analysis, trial);
      if (!sifted.clauses().equals(plain.clauses())) {
        Result<Plan> plan = planWithPrivacy(sifted, analysis, layout, trial);
        if (plan.value().filter(Planner::recomputesItsRanks).isPresent()) {
          return plan;
        }
      }
    }
    return planWithPrivacy(plain, analysis, layout, names);
  }

  /** If not, an engine keeps all that a threshold counts. */
  private static boolean recomputesItsRanks(Plan plan) {
    return plan.stages().stream()
        .allMatch(
            stage ->
                stage.strata().stream()
                    .flatMap(List::stream)
                    .filter(step -> step instanceof Step.Rank && !NumberFacts.isNumbering(step))
                    .allMatch(
                        rank ->
                            stage.compactions().stream()
                                .anyMatch(
                                    one ->
                                        one instanceof Compaction.Recomputed keyed
                                            && keyed.tables().contains(rank.head().relation()))));
  }

  private static Result<Plan> planWithPrivacy(
      Draft plain, Analysis analysis, Layout layout, Namespace names) {
    // One process has no depots to work for it, but it refuses what a fleet would refuse.
    return Privacy.enforce(
            NumberFacts.apply(
                PartialAggregates.apply(plain, analysis, layout, names), layout, names),
            analysis.needs(),
            names)
        .then(
            forDepots -> {
              Draft draft = layout instanceof Layout.OneProcess ? plain : forDepots;
              return LeakCheck.check(plan(draft, analysis, layout, names));
            });
  }

  private static Plan plan(Draft draft, Analysis analysis, Layout layout, Namespace names) {
    Program program = analysis.program();
    Draft recent =
        layout instanceof Layout.Fleet fleet
            ? RecentInsertsInPlace.apply(draft, analysis.needs(), fleet.localWork(), names)
            : draft;
    Draft unfolded = UnfoldNegations.apply(recent, analysis.needs(), names);
    Draft monotone = StreamThresholds.apply(unfolded, analysis, names);
    Draft linear = ReferenceReads.apply(LinearizeClosures.apply(monotone, names), names);
    Draft demanded = PushDemand.apply(AskBackwards.apply(linear, names), names);
    Draft searched =
        AnyInsertBefore.apply(LatestBefore.apply(demanded, analysis.needs(), layout, names), names);
    var steps = new ArrayList<>(SplitAtPoints.apply(searched, analysis.needs(), names));
    var answers = new ArrayList<String>();
    for (String output : program.outputs()) {
      if (program.relation(output).kind() instanceof Relation.Derived) {
        answers.add(output);
      } else {
        answers.add(names.declareLike(output + "/output", output));
        steps.add(Steps.copy(answers.getLast(), output, names));
      }
    }
    List<Stage> stages = Placement.stages(DropUnused.apply(steps, answers), answers, layout, names);
    List<Relation> held =
        stages.stream().flatMap(stage -> stage.tables().stream()).map(Table::relation).toList();
    // A need may name a stream that no step reads, as beneath `count : { ... } >= 0`.
    List<String> awaited =
        stages.stream()
            .flatMap(stage -> stage.strata().stream())
            .flatMap(List::stream)
            .flatMap(
                step ->
                    step instanceof Step.Decide decide ? decide.need().stream() : Stream.empty())
            .flatMap(
                wait ->
                    wait instanceof Wait.Close close ? Stream.of(close.stream()) : Stream.empty())
            .toList();
    boolean ticks = held.stream().anyMatch(relation -> relation.kind() instanceof Relation.Tick);
    return new Plan(
        program.schema(),
        stages,
        program.outputs().stream().map(program::relation).toList(),
        program.schema().streams().stream()
            .filter(stream -> held.contains(stream) || awaited.contains(stream.name()))
            .map(Relation::name)
            .toList(),
        ticks,
        dependsOnEmptyGroups(stages, ticks),
        false);
  }

  /**
   * A whole table with no rows stands for every depot, and a later stage must wait as long. And an
   * earlier stage on the shards must say how far it has made the ticks of rows that wait for
   * nobody.
   */
  private static boolean dependsOnEmptyGroups(List<Stage> stages, boolean ticks) {
    boolean mayPassTicksOn = ticks && stages.size() > 2;
    for (Stage stage : stages) {
      for (Step step : stage.strata().stream().flatMap(List::stream).toList()) {
        if (step instanceof Step.Decide decide
            && decide.need().stream()
                .anyMatch(
                    wait ->
                        wait instanceof Wait.Close close
                            && (mayPassTicksOn
                                ? close.mayNameNoDepot()
                                : awaitsWholeTable(close, decide)))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean awaitsWholeTable(Wait.Close close, Step.Decide decide) {
    return close.owners() instanceof Wait.Group group
        && Wait.Group.isWholeTable(group.body(), decide.candidate().arguments()::contains);
  }

  /** A fleet has no files to read. */
  private static List<Diagnostic> files(Program program, Layout layout) {
    return program.relations().values().stream()
        .filter(r -> layout instanceof Layout.Fleet && r.kind() instanceof Relation.Input)
        .map(
            relation ->
                Diagnostic.error(
                        "input-in-fleet",
                        "`.input` works only in `eval`",
                        relation.span(),
                        "`" + relation.name() + "` would be read from a file")
                    .help(
                        "write its tuples as facts in the program, or have the operator add it to"
                            + " the schema as `.static`"))
        .toList();
  }
}
