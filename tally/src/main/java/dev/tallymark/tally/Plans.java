package dev.tallymark.tally;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The plans of a node's programs. New ones are compiled on a thread of their own before the twins
 * hear of them, so that no answer waits for the compiler.
 */
final class Plans {
  private final Genesis genesis;
  private final Clock node;
  private final Clock compiler;
  private final Map<Long, Planned> plans = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Fleet> newest = new AtomicReference<>();

  Plans(Host host, Genesis genesis) {
    this.genesis = genesis;
    node = host.clock();
    compiler = host.threads().start("plans").clock();
  }

  /** From any thread. */
  Planned of(Deployment program) {
    Planned known = plans.get(program.id());
    return known != null
        ? known
        : plans.computeIfAbsent(program.id(), _ -> Planned.of(program, genesis));
  }

  /** Calls back on the node's thread, in order, but not for a version that is overtaken first. */
  void follow(Fleet fleet, Consumer<Fleet> compiled) {
    if (newest.getAndSet(fleet) == null) {
      compiler.after(0, () -> compile(requireNonNull(newest.getAndSet(null)), compiled));
    }
  }

  private void compile(Fleet fleet, Consumer<Fleet> compiled) {
    plans.keySet().removeIf(fleet.removed()::test);
    fleet.programs().values().forEach(this::of);
    node.after(0, () -> compiled.accept(fleet));
  }
}
