package dev.tallymark.tally;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import java.util.HashSet;
import java.util.Map;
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

  /**
   * Those that lack first facts or earlier tables. They may still go on from their last progress.
   */
  private final Set<Long> refused = new HashSet<>();

  private int underWay;

  Replanner(Clock clock, Catalog catalog, ProgramRestarts restarts) {
    this.restarts = restarts;
    retry = new Alarm(clock, this::restartRefused);
    this.clock = clock;
    this.catalog = catalog;
  }

  /** Takes the new plans for all the programs that need one now, by id. */
  void follow(Map<Long, CompiledProgram> replacements) {
    proposed.retainAll(replacements.keySet());
    refused.retainAll(proposed);
    if (!replacements.isEmpty()) {
      catalog
          .current()
          .restartable()
          .filter(run -> replacements.containsKey(run.id()) && run.lacksEarlierTables())
          .forEach(run -> restartSoon(run.id()));
    }
    waiting.clear();
    waiting.putAll(replacements);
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
