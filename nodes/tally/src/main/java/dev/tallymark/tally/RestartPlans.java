package dev.tallymark.tally;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import java.util.LinkedHashMap;
import java.util.Optional;

/**
 * Plans runs that go on from a progress. One that cannot go on asks again and again, so the last
 * few plans are kept. For one thread.
 */
final class RestartPlans {
  private static final int KEPT = 16;

  private record Request(Deployment run, StartPoint start) {}

  private final Genesis genesis;
  private final LinkedHashMap<Request, Optional<CompiledProgram>> made = new LinkedHashMap<>();

  RestartPlans(Genesis genesis) {
    this.genesis = genesis;
  }

  Optional<CompiledProgram> of(Deployment run, StartPoint start) {
    Optional<CompiledProgram> plan =
        made.computeIfAbsent(
            new Request(run, start), _ -> CompiledProgram.compile(run, genesis, start));
    if (made.size() > KEPT) {
      made.pollFirstEntry();
    }
    return plan;
  }
}
