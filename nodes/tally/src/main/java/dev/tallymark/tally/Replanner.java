package dev.tallymark.tally;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Puts this node's plan in the catalog for each program whose stored plan it cannot run, as after
 * an upgrade. Every node may try at once: the first plan wins, and the program then starts again.
 */
final class Replanner {
  private static final int MAX_UNDER_WAY = 16;
  private static final long RETRY_MILLIS = 1_000;

  private final Clock clock;
  private final Catalog catalog;
  private final ProgramRestarts restarts;
  private final Alarm retry;
  private final SortedMap<Long, CompiledProgram> waiting = new TreeMap<>();

  /** Under way, done, or refused. */
  private final Set<Long> proposed = new HashSet<>();

  /** Those that lack first facts or a plan. They may still go on from their last progress. */
  private final Set<Long> refused = new HashSet<>();

  private int underWay;

  Replanner(Clock clock, Catalog catalog, ProgramRestarts restarts) {
    this.restarts = restarts;
    retry = new Alarm(clock, this::restartRefused);
    this.clock = clock;
    this.catalog = catalog;
  }

  /** Takes all the runs that need a new plan now, by id. One with none needs a new version. */
  void follow(Map<Long, Optional<CompiledProgram>> replacements) {
    proposed.retainAll(replacements.keySet());
    refused.retainAll(proposed);
    waiting.clear();
    replacements.forEach(
        (id, plan) -> plan.ifPresentOrElse(it -> waiting.put(id, it), () -> restartSoon(id)));
    waiting.keySet().removeAll(proposed);
    proposeMore();
  }

  private void proposeMore() {
    while (underWay < MAX_UNDER_WAY && !waiting.isEmpty()) {
      Map.Entry<Long, CompiledProgram> next = waiting.pollFirstEntry();
      proposed.add(next.getKey());
      underWay++;
      propose(new Change.ReplanProgram(next.getKey(), next.getValue()));
    }
  }

  private void propose(Change.ReplanProgram change) {
    catalog.propose(
        change,
        outcome -> {
          if (outcome == Catalog.Outcome.UNKNOWN) {
            clock.after(RETRY_MILLIS, () -> propose(change));
          } else {
            if (outcome == Catalog.Outcome.REFUSED && proposed.contains(change.id())) {
              restartSoon(change.id());
            }
            underWay--;
            proposeMore();
          }
        });
  }

  private void restartSoon(long id) {
    proposed.add(id);
    refused.add(id);
    retry.within(RETRY_MILLIS);
  }

  private void restartRefused() {
    if (!refused.isEmpty()) {
      catalog
          .current()
          .restartable()
          .filter(program -> refused.contains(program.id()))
          .forEach(restarts::replan);
      retry.within(RETRY_MILLIS);
    }
  }
}
