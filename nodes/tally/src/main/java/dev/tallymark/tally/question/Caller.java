package dev.tallymark.tally.question;

import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookup.LookupPlan;
import dev.tallymark.analyzer.lookup.LookupPlanner;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Depots;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the steps of one question are handed. They compile, so they run on a thread of their own,
 * and wait there for the node. Any of these methods throws once the caller has gone away.
 */
public interface Caller {
  /**
   * The node, on its own thread.
   *
   * @param catalog as this caller may change it
   * @param atEnd takes a task that is to run on the node's thread when the caller has gone
   */
  record Node(Tally tally, Catalog catalog, Consumer<Runnable> atEnd) {}

  /** Something to do on the node's thread, which calls back once. */
  @FunctionalInterface
  interface Call<T> {
    void make(Node node, Consumer<T> done);
  }

  record Accepted(
      QuestionPlan plan, CompiledProgram compiled, LocalWork localWork, Generation generation) {}

  /** The name of the person who asks. */
  String author();

  Genesis genesis();

  <T> T await(Call<T> call);

  /** Runs passes of the compiler, within its limits. Throws {@link QuestionFailed} if refused. */
  <T> T compute(Source source, Supplier<Result<T>> passes);

  /**
   * The same for a plan, which must also pass the checks that the fleet makes of any program.
   *
   * @param localWork empty if the estimates are to choose
   */
  Accepted accept(
      Source source, Optional<LocalWork> localWork, Function<Layout, Result<QuestionPlan>> planner);

  /** The node's own, which all its callers share. */
  LookupPlanner lookupPlanner();

  /** Empty unless the program is a lookup. {@code settings} are all that the planner depends on. */
  default Optional<LookupPlan> planLookup(
      Source source,
      Program program,
      Optional<LocalWork> localWork,
      Object settings,
      BiFunction<Program, Layout, Result<QuestionPlan>> planner) {
    boolean mayOffload = localWork.map(LocalWork::offloads).orElse(true);
    return compute(
            source, () -> Result.of(lookupPlanner().plan(program, settings, planner), List.of()))
        .filter(plan -> mayOffload || !plan.maySendKeysOfLocalJoins());
  }

  /** Whether the node's copy of the catalog now has every change that was made before. */
  default boolean refreshCatalog() {
    return this.<Boolean>await((node, done) -> node.catalog().refresh(done));
  }

  /** Returns if this caller may make these guesses, which then count as made. */
  default void charge(Guesses guesses) {}

  default Fleet fleet() {
    return await((node, done) -> done.accept(node.catalog().current()));
  }

  default DepotLogs pollSites(Depots asked, boolean withOffice) {
    return await((node, done) -> node.tally().questions().pollSites(asked, withOffice, done));
  }

  default DepotLogs pollDepots() {
    return await((node, done) -> node.tally().questions().pollDepots(done));
  }
}
