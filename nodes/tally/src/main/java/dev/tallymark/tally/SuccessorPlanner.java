package dev.tallymark.tally;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.TableBounds;
import dev.tallymark.seal.Time;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Plans runs for the fleet's current generation of shards. A stored plan has its number of shards
 * built in, so it is never taken along. The new one has the run's own text, schema, tables and
 * stamps. Any thread may use it.
 */
record SuccessorPlanner(Genesis genesis, Fleet fleet) {
  /** Facts expire in steps of a sixteenth of the retention, and the next may come at any moment. */
  private static final int PART_OF_RETENTION = 8;

  sealed interface Verdict {}

  record Plan(CompiledProgram compiled) implements Verdict {}

  record Blocked(String reason) implements Verdict {}

  private static final Blocked UNPLANNABLE =
      new Blocked("it cannot be planned for that many shards. Replace it or remove it");

  /** For a run that is not going to be evaluated. */
  Verdict fromItsOwnStart(Deployment run) {
    return compile(run, run.startPoint()).<Verdict>map(Plan::new).orElse(UNPLANNABLE);
  }

  /**
   * From the run's own start, from its progress, or from the first time that needs no lost fact.
   */
  Verdict after(Deployment run, long progress) {
    Optional<CompiledProgram> plan =
        Optional.of(progress)
            .filter(reached -> reached > run.startPoint().start())
            .flatMap(reached -> from(run, reached))
            .filter(later -> run.readsMoreThan(later) || MissingFacts.ofRun(fleet, run).isPresent())
            .or(() -> compile(run, run.startPoint()));
    if (!(plan.flatMap(it -> missing(run, it)).orElse(null) instanceof MissingFacts missing)) {
      return plan.<Verdict>map(Plan::new).orElse(UNPLANNABLE);
    }
    long margin =
        missing.areWrittenOff() ? 0 : fleet.retention().factsMillis().orElse(0) / PART_OF_RETENTION;
    // References may have been purged further than facts have expired.
    long gone =
        Math.max(
            missing.through(), fleet.retention().goneThrough(run.firstRead() != Time.FOR_EVER));
    long lost = Math.clamp(gone, -LookBack.LAST_CLOCK, LookBack.LAST_CLOCK - margin) + margin;
    var start = new AtomicLong();
    new StartSearch(
            lost,
            (tried, firstRead) ->
                firstRead.accept(
                    from(run, tried).map(SuccessorPlanner::firstRead).orElse(Time.NEVER)),
            start::set)
        .run();
    if (!(from(run, Math.max(start.get(), progress)).orElse(null)
        instanceof CompiledProgram later)) {
      return UNPLANNABLE;
    }
    return missing(run, later).isEmpty()
        ? new Plan(later)
        : new Blocked(
            "its rules look back without a bound, and facts %s. If it only waits for each fact's own deadline, resume it, which makes a new version. Otherwise replace it or remove it"
                .formatted(missing.describe()));
  }

  private Optional<MissingFacts> missing(Deployment run, CompiledProgram plan) {
    return MissingFacts.ofRun(
        fleet, run.origin(), plan.lookBack().earliest(), plan.lookBack().firstRead());
  }

  private static long firstRead(CompiledProgram plan) {
    return Math.min(plan.lookBack().earliest(), plan.lookBack().firstRead());
  }

  private Optional<CompiledProgram> from(Deployment run, long start) {
    return compile(run, new TableBounds(genesis).startAfter(run, start, fleet));
  }

  private Optional<CompiledProgram> compile(Deployment run, StartPoint start) {
    return CompiledProgram.compile(
        run.with(run.options().withGeneration(fleet.generation())), genesis, start);
  }
}
