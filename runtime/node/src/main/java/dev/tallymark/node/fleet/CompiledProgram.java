package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;

/**
 * All that one node's compiler made of a program, for the catalog to keep. The three parts are
 * right only together, so they are stored and replaced together.
 */
public record CompiledProgram(LookBack lookBack, Outline outline, StoredPlan plan) {
  /** Before it is compressed. The largest of the examples takes about a hundredth of this. */
  private static final int MAX_PLAN_BYTES = 2 << 20;

  /** A catch-up copies the rules for each of its tests, and a new version may hold open waits. */
  private static final int MAX_CATCH_UP_BYTES = 3 * MAX_PLAN_BYTES;

  /** The guards of a start or an end may cost several times a draft. */
  public static final long STEPS_FOR_A_VERSION = 8L * CompileBudget.STEPS;

  /** The compiler's budget for a run of a program whose draft was accepted. */
  public static long stepsFor(StartPoint startPoint) {
    return startPoint.equals(StartPoint.BEGINNING)
        ? CompileBudget.STEPS
        : STEPS_FOR_A_VERSION * (startPoint.scope().keptFrom() == Time.NEVER ? 1 : 3);
  }

  /** Refuses a plan that the nodes could not read back. */
  public static Result<CompiledProgram> of(Source source, Plan plan, LookBack lookBack) {
    byte[] encoded = PlanCodec.encode(plan);
    var stored = StoredPlan.ofThisBuild(encoded, plan);
    RunScope scope = lookBack.startPoint().scope();
    boolean isOfAChange = scope.catchUp().isPresent() || scope.hasTakenWaits();
    if (encoded.length > (isOfAChange ? MAX_CATCH_UP_BYTES : MAX_PLAN_BYTES)
        || stored.decode(plan.schema()).isEmpty()) {
      var start = new Span(source, 0, 0);
      return Result.refused(
          List.of(
              Diagnostic.error("too-large", "this program's plan is too large to store", start, "")
                  .help("have long tables added to the schema, or make several programs of it")));
    }
    return Result.of(new CompiledProgram(lookBack, FindExtracts.in(plan), stored), List.of());
  }

  public static Result<CompiledProgram> compile(
      Schema schema, int shards, Source source, StartPoint startPoint) {
    return compile(schema, new Layout.Fleet(shards), source, startPoint);
  }

  public static Result<CompiledProgram> compile(
      Schema schema, Layout.Fleet layout, Source source, StartPoint startPoint) {
    return Compiler.compile(schema, source, layout, startPoint)
        .then(compiled -> of(source, compiled.plan(), compiled.lookBack()));
  }

  /** This build's plan for a deployed program and a start point, unless its compiler refuses. */
  public static Optional<CompiledProgram> compile(
      Deployment program, Genesis genesis, StartPoint startPoint) {
    return new PlanLoader(program, genesis).compile(startPoint).value();
  }

  /** For tests: the same plan, as an earlier build would have stored it. */
  public CompiledProgram asOfAnEarlierBuild(Schema schema) {
    byte[] encoded = PlanCodec.encode(plan.decode(schema).orElseThrow());
    return new CompiledProgram(lookBack, outline, StoredPlan.of(encoded, plan.schemaRevision()));
  }

  public void write(Out out) {
    lookBack.write(out);
    outline.write(out);
    plan.write(out);
  }

  public static CompiledProgram read(In in) {
    return new CompiledProgram(LookBack.read(in), Outline.read(in), StoredPlan.read(in));
  }
}
