package dev.tallymark.analyzer;

import dev.tallymark.analyzer.explain.Explainer;
import dev.tallymark.analyzer.explain.Explanation;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.function.Supplier;

/** The row of passes from source text to plan. */
public final class Compiler {
  /** Any number above one shows the keys, and none changes what an answer waits for. */
  private static final Layout SEVERAL_SHARDS = new Layout.Fleet(4);

  public record Explained(Plan plan, Explanation explanation) {}

  private Compiler() {}

  /** The same schema, source and layout give the same plan on every node. */
  public static Result<Plan> compile(Schema schema, Source source, Layout layout) {
    return Language.check(schema, source)
        .then(Analyzer::analyze)
        .then(analysis -> Planner.plan(analysis, layout));
  }

  /** What the program would wait for, send and keep on a fleet of several shards. */
  public static Result<Explanation> explain(Schema schema, Source source) {
    return explain(schema, source, SEVERAL_SHARDS);
  }

  /** Refuses what {@link #compile} does, and for a fleet also what takes too long to plan. */
  public static Result<Explanation> explain(Schema schema, Source source, Layout layout) {
    Supplier<Result<Explained>> passes =
        () -> compileAndExplain(Language.check(schema, source), layout);
    Result<Explained> both =
        layout instanceof Layout.Fleet ? new CompileBudget().limit(source, passes) : passes.get();
    return new Result<>(both.value().map(Explained::explanation), both.diagnostics());
  }

  /** Both, for the price of one. */
  public static Result<Explained> compileAndExplain(Result<Program> checked, Layout layout) {
    Result<Analysis> analyzed = checked.then(Analyzer::analyze);
    Result<Plan> planned = analyzed.then(analysis -> Planner.plan(analysis, layout));
    return new Result<>(
        planned
            .value()
            .map(
                plan ->
                    new Explained(
                        plan,
                        Explainer.explain(analyzed.orElseThrow(), plan, planned.diagnostics()))),
        planned.diagnostics());
  }
}
