package dev.tallymark.bench.contrast;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A whole plan on one engine, over a script. Work is counted in steps: the engine's probes and
 * tuples, to the nearest hundred after each close.
 *
 * @param worst the most steps that one close and the facts before it took
 */
record OneEngine(Set<List<Object>> answers, long steps, long worst) {
  private static final long FUEL = 100;

  static OneEngine run(Setting setting, Source source) {
    Genesis genesis = setting.genesis();
    Plan plan = Compiler.compile(genesis.schema(), source, new Layout.OneProcess()).orElseThrow();
    var answers = new HashSet<List<Object>>();
    Engine engine =
        Engines.create(
            new Engine.Setup(genesis.schema(), plan.stages().getFirst(), genesis.statics(), 0),
            (_, tuple) -> answers.add(Values.decode(tuple.values())));
    var roster = new Roster(setting.depots());
    var uploads = new ArrayDeque<>(setting.script().uploads());
    long total = 0;
    long worst = 0;
    for (int close = 0; close <= setting.script().seconds(); close++) {
      while (!uploads.isEmpty() && uploads.element().moment() < Script.momentOf(close)) {
        Script.Upload upload = uploads.remove();
        upload.rows().forEach(row -> engine.fact(upload.stream(genesis.schema()), row));
      }
      engine.advance(Cut.level(roster, genesis.schema().streams().size(), Script.through(close)));
      long steps = 0;
      while (!engine.run(FUEL)) {
        steps += FUEL;
      }
      total += steps;
      worst = Math.max(worst, steps);
    }
    return new OneEngine(answers, total, worst);
  }
}
