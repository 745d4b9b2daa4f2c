package dev.tallymark.tally;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.Resharding;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.replace.Replacements;
import dev.tallymark.tally.replace.Workers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Finds the programs whose state exists only on their present shards. They read facts that are
 * gone, however late they begin, and no new version could take their waits over. A resharding away
 * from those shards would never end.
 */
record ImmovablePrograms(
    Genesis genesis, Catalog catalog, Answers answers, Replacements replacements, Workers workers) {

  /** Gives the names of those among some generations, in order. */
  void find(Predicate<Generation> leaving, Consumer<List<String>> done) {
    find(leaving, new HashMap<>(), done);
  }

  /** Facts may expire and programs come meanwhile, so it ends only when nothing is new. */
  private void find(
      Predicate<Generation> leaving, Map<Long, Boolean> isStuck, Consumer<List<String>> done) {
    Fleet fleet = catalog.current();
    List<Deployment> runs =
        fleet
            .restartable()
            .filter(run -> leaving.test(run.generation()) && Resharding.needsHistory(run))
            .filter(run -> MissingFacts.ofRun(fleet, run).isPresent() && !answers.hasStopped(run))
            .toList();
    List<Deployment> news = runs.stream().filter(run -> !isStuck.containsKey(run.id())).toList();
    if (news.isEmpty()) {
      var names = new TreeSet<String>();
      runs.stream()
          .filter(run -> isStuck.getOrDefault(run.id(), false))
          .forEach(run -> names.add(run.name()));
      done.accept(List.copyOf(names));
      return;
    }
    workers.map(
        news.stream().map(run -> testOf(run, fleet)).toList(),
        BooleanSupplier::getAsBoolean,
        verdicts -> {
          for (int i = 0; i < news.size(); i++) {
            isStuck.put(news.get(i).id(), verdicts.get(i));
          }
          find(leaving, isStuck, done);
        });
  }

  /** Says for each run whether it would be one of them, were the facts gone that it has read. */
  void foretell(List<Deployment> runs, Consumer<List<Boolean>> done) {
    Fleet fleet = catalog.current();
    workers.map(
        runs.stream()
            .map(run -> testOf(run, Resharding.supposingExpiry(fleet, readThrough(run))))
            .toList(),
        BooleanSupplier::getAsBoolean,
        done);
  }

  /** A time that covers the first fact and the first row of a reference that the run reads. */
  private long readThrough(Deployment run) {
    return LongStream.of(0, run.since(), run.firstRead(), answers.progress(run))
        .filter(time -> time < LookBack.LAST_CLOCK)
        .max()
        .orElseThrow();
  }

  /** The test is for a worker's thread. A run with an end stays until then, and needs no move. */
  private BooleanSupplier testOf(Deployment run, Fleet fleet) {
    if (!(fleet.programs().get(run.name()) instanceof Deployment program
        && program.id() == run.id())) {
      return () -> false;
    }
    long progress = answers.progress(run);
    BooleanSupplier mayChange = replacements.testOfChanges(program, fleet);
    return () ->
        !mayChange.getAsBoolean()
            && (!run.canBePlannedAgain()
                || new SuccessorPlanner(genesis, fleet).after(run, progress)
                    instanceof SuccessorPlanner.Blocked);
  }
}
