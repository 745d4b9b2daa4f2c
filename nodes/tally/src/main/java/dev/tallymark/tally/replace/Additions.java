package dev.tallymark.tally.replace;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.Replacements.Added;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;

/** Adds programs, each with a version for every table that is in force after its start. */
record Additions(Genesis genesis, Workers workers, NameGuard names) {
  /**
   * The name is looked at again afterwards, since it may have been given up just before the change.
   */
  void add(Catalog catalog, Change.AddProgram add, Consumer<Added> done) {
    Runnable plan =
        () ->
            plan(
                catalog,
                add,
                added -> {
                  if (added.outcome() == Catalog.Outcome.CHANGED
                      || added.outcome() == Catalog.Outcome.ALREADY_SO) {
                    onceFree(add.name(), done, () -> done.accept(added));
                  } else {
                    done.accept(added);
                  }
                });
    if (catalog.current().programs().containsKey(add.name())) {
      plan.run();
    } else {
      onceFree(add.name(), done, plan);
    }
  }

  private void onceFree(String name, Consumer<Added> otherwise, Runnable then) {
    names.awaitFree(
        name,
        uninformed -> {
          if (uninformed.isEmpty()) {
            then.run();
          } else {
            otherwise.accept(new Added(Catalog.Outcome.UNKNOWN, Optional.empty(), uninformed));
          }
        });
  }

  private void plan(Catalog catalog, Change.AddProgram add, Consumer<Added> done) {
    Fleet fleet = catalog.current();
    Consumer<Change.AddProgram> propose =
        change ->
            catalog.propose(
                change,
                outcome -> {
                  if (outcome == Catalog.Outcome.REFUSED
                      && isOutdated(fleet, catalog.current(), add)) {
                    plan(catalog, add, done);
                  } else {
                    done.accept(new Added(outcome, Optional.empty()));
                  }
                });
    if (!fleet.revisions().mayConcern(add.source()) || fleet.programs().containsKey(add.name())) {
      propose.accept(add);
      return;
    }
    var program =
        new Deployment(
            Deployment.NO_ID,
            add.name(),
            add.source(),
            add.since(),
            // With a `since`, it is planned as one that was accepted after every write-off.
            add.startPoint().since().isPresent() ? fleet.version() + 1 : Deployment.NO_ID,
            1,
            add.author(),
            0,
            add.options());
    RunPlanner.inBackground(
        workers,
        genesis,
        planner ->
            planner.plan(
                program, firstVersions(program, fleet, planner), List.of(), Time.NEVER, fleet),
        draft ->
            propose.accept(
                new Change.AddProgram(
                    add.name(),
                    add.source(),
                    draft.since(),
                    add.exactSince(),
                    add.author(),
                    draft.options(),
                    add.readers())),
        reason -> done.accept(new Added(Catalog.Outcome.REFUSED, Optional.of(reason))));
  }

  /** Whether it would be planned otherwise now. */
  private static boolean isOutdated(Fleet then, Fleet now, Change.AddProgram add) {
    return now.revisions().mayConcern(add.source())
        && !now.programs().containsKey(add.name())
        && (then.programs().containsKey(add.name())
            || then.revisions().tables().size() != now.revisions().tables().size()
            || !then.retention().equals(now.retention()));
  }

  /** Each begins with the tables that it reads, so that no early answer comes from them. */
  private static Timeline firstVersions(Deployment program, Fleet fleet, RunPlanner planner) {
    ProgramVersion plain = program.history().getFirst();
    Set<String> reads = planner.reads(plain);
    SortedMap<String, String> tables =
        fleet.revisions().tablesAfter(program.requestedStart().start(), reads);
    var first =
        new ProgramVersion(
            1,
            Time.NEVER,
            plain.cause(),
            plain.source(),
            plain.schemaRevision(),
            plain.localWork(),
            tables,
            plain.author(),
            plain.madeAt());
    return new Timeline(List.of())
        .with(first, reads, fleet.revisions(), program.requestedStart().start());
  }
}
