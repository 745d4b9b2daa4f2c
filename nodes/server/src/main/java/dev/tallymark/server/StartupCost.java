package dev.tallymark.server;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.arrange.StandaloneStage;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.KnownStatics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Refuses a plan that nodes would take too long to start. A node fits a stage to its depot, builds
 * its queries and batch operators and loads its static relations without a pause, on a thread that
 * other programs need. So they are built once here, where the steps can be counted.
 */
public final class StartupCost {
  /** For all the stages of one program. It is some tenths of a second of one core. */
  public static final long STEPS = 22_000_000;

  /** Each fact at each depot may be tried against each extract, before any quota applies. */
  private static final int MAX_EXTRACTS = 500;

  /** The stages' atoms may name this many times the rows of all the static relations. */
  private static final long MAX_STATIC_PASSES = 64;

  private static final long FREE_STATIC_ROWS = 2_000_000;

  private final Schema schema;
  private final KnownStatics statics;
  private final Source source;
  private final CompileBudget budget;

  public StartupCost(Genesis genesis, Source source, CompileBudget budget) {
    this(genesis.schema(), genesis.knownStatics(), source, budget);
  }

  private StartupCost(Schema schema, KnownStatics statics, Source source, CompileBudget budget) {
    this.schema = schema;
    this.statics = statics;
    this.source = source;
    this.budget = budget;
  }

  /** Refuses what every fleet with the plan's schema would, whatever rows its tables have. */
  public static Result<Plan> checkWithoutTables(Source source, Plan plan, Outline outline) {
    return new StartupCost(
            plan.schema(), new KnownStatics(Map.of()), source, new CompileBudget(STEPS, () -> {}))
        .check(plan, outline);
  }

  /** For a plan that is laid out for a fleet. */
  Result<Plan> check(Plan plan, Outline outline) {
    if (outline.extracts().size() > MAX_EXTRACTS) {
      return refused(
          "depots would send more than " + MAX_EXTRACTS + " relations for this program",
          "make several programs of it");
    }
    var stages = new ArrayList<>(plan.stages().subList(1, plan.stages().size()));
    outline.extracts().forEach(extract -> stages.add(extract.form().stage(schema)));
    outline.remainder().ifPresent(left -> stages.add(left.form().stage(schema)));
    return check(plan, stages);
  }

  /** For a plan that is laid out for one process. */
  public Result<Plan> check(Plan plan) {
    return check(plan, plan.stages());
  }

  private Result<Plan> check(Plan plan, List<Stage> stages) {
    long allRows =
        schema.statics().stream().mapToLong(one -> statics.newest(one.name()).size()).sum();
    if (stages.stream().mapToLong(this::staticRowsRead).sum()
        > FREE_STATIC_ROWS + MAX_STATIC_PASSES * allRows) {
      return refused(
          "this program reads its static relations too many times",
          "join with a large static relation in fewer rules");
    }
    return budget.limit(
        source,
        () -> {
          stages.forEach(this::rehearse);
          return Result.of(plan, List.of());
        });
  }

  private long staticRowsRead(Stage stage) {
    return atoms(stage).stream().mapToLong(atom -> statics.newest(atom.relation()).size()).sum();
  }

  private void rehearse(Stage stage) {
    // To fit a stage, a depot looks at each rule of a relation for each atom that names it.
    Map<String, Long> rules =
        steps(stage).stream()
            .collect(Collectors.groupingBy(step -> step.head().relation(), Collectors.counting()));
    for (Literal.Atom atom : atoms(stage)) {
      CompileBudget.spend(rules.getOrDefault(atom.relation(), 0L) * atom.arguments().size());
    }
    var _ = new StandaloneStage(new Engine.Setup(schema, stage, Map.of(), 0), (_, _) -> {});
  }

  private static List<Step> steps(Stage stage) {
    return stage.strata().stream().flatMap(List::stream).toList();
  }

  private static List<Literal.Atom> atoms(Stage stage) {
    return steps(stage).stream().flatMap(step -> Steps.atoms(step).stream()).toList();
  }

  private Result<Plan> refused(String message, String help) {
    return Result.refused(
        List.of(Diagnostic.error("too-large", message, new Span(source, 0, 0), "").help(help)));
  }
}
