package dev.tallymark.simulator;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.need.SteppedRanges;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/** Stores a plan as formats 6 did: minima wait for their bounds, and ranges for their limits. */
final class EarlierPlanner {
  private EarlierPlanner() {}

  static CompiledProgram compile(Genesis genesis, String text) {
    var source = new Source("p", text);
    Compiler.Explained made =
        Compiler.compileAndExplain(
                Language.check(genesis.schema(), source)
                    .then(rules -> Result.of(SteppedRanges.endingAtLimits(rules), List.of())),
                new Layout.Fleet(genesis.fleet().shards().size()).awaitingBounds())
            .orElseThrow();
    Plan own = made.plan();
    var plan =
        new Plan(
            own.schema(),
            own.stages(),
            own.outputs(),
            own.streams(),
            own.ticks(),
            own.emptyGroups(),
            false);
    CompiledProgram compiled = CompiledProgram.of(source, plan, made.lookBack()).orElseThrow();
    var out = new Out();
    compiled.lookBack().write(out);
    compiled.outline().write(out);
    out.fixed(compiled.plan().digest())
        .natural(genesis.schema().revision())
        .bytes(
            Squeeze.join(List.of(Squeeze.pack(PlanCodec.encode(plan)), Squeeze.pack(new byte[0]))));
    return CompiledProgram.read(new In(out.toBytes()));
  }
}
