package dev.tallymark.tally;

import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.StoredPlan;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.Witnesses;
import dev.tallymark.tally.twin.SwitchedOffDepots.Debt;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a new plan, from its last progress on, to each run that an earlier build may have planned
 * wrongly. That build could not read the new plan, so this waits until every node is upgraded. A
 * run whose answers could be false is suspended until then, and for good if it can get no new plan.
 */
final class OutdatedPlans {
  private static final Logger LOG = LoggerFactory.getLogger(OutdatedPlans.class);
  private static final long LOOK_MILLIS = 1_000;

  private static final String UNSAFE =
      "an earlier version of Tallymark planned it with waits that may be too short. It goes on with a"
          + " new plan once every node is upgraded, unless facts that it needs have expired or are"
          + " written off. Then add it again with a later `start`, or with a `since`";

  /** A run keeps this when it is resumed or moved with the same plan. */
  private record Planning(long origin, int version, long start, Optional<StoredPlan> plan) {
    static Planning of(Deployment run) {
      return new Planning(
          run.origin(), run.tenure().version(), run.startPoint().start(), run.options().plan());
    }
  }

  private final Genesis genesis;
  private final Catalog catalog;
  private final Witnesses witnesses;
  private final ProgramRestarts restarts;
  private final Alarm looking;
  private final BiConsumer<Deployment, String> stopEverywhere;
  private final Alarm stopping;
  private final Set<Planning> outdated = new HashSet<>();
  private final Set<Planning> unsafe = new HashSet<>();

  /** The ids of the runs that keep their plans, of which the log has been told. */
  private final Set<Long> kept = new HashSet<>();

  /** The depots that have left and have not replied. They may be switched off. */
  private final Set<String> silent = new HashSet<>();

  OutdatedPlans(
      Clock clock,
      Genesis genesis,
      Catalog catalog,
      Witnesses witnesses,
      ProgramRestarts restarts,
      BiConsumer<Deployment, String> stopEverywhere) {
    this.stopEverywhere = stopEverywhere;
    stopping = new Alarm(clock, this::stopUnsafeRuns);
    this.genesis = genesis;
    this.catalog = catalog;
    this.witnesses = witnesses;
    this.restarts = restarts;
    looking = new Alarm(clock, this::replan);
  }

  void add(Deployment run, boolean isUnsafe) {
    LOG.warn(
        "{} has the plan of an earlier build, which may give wrong answers or miss some."
            + " It gets a new one once every node is upgraded and has replied",
        run.name());
    if (outdated.isEmpty()) {
      for (Site site : catalog.current().sites().values()) {
        if (site.hasLeft() && silent.add(site.depot())) {
          witnesses.awaitSite(site.depot(), () -> silent.remove(site.depot()));
        }
      }
      witnesses.awaitEveryNode(this::replan);
    }
    outdated.add(Planning.of(run));
    if (isUnsafe) {
      unsafe.add(Planning.of(run));
      stopping.within(0);
    }
  }

  /** It is repeated, since an order can be lost, and a run can be resumed with the same plan. */
  private void stopUnsafeRuns() {
    List<Deployment> runs =
        catalog.current().runs().filter(run -> unsafe.contains(Planning.of(run))).toList();
    runs.forEach(run -> stopEverywhere.accept(run, UNSAFE));
    if (!runs.isEmpty()) {
      stopping.within(LOOK_MILLIS);
    }
  }

  private void replan() {
    Fleet fleet = catalog.current();
    List<Deployment> runs =
        fleet.restartable().filter(run -> outdated.contains(Planning.of(run))).toList();
    for (Deployment run : runs) {
      restarts.replan(
          run,
          this::needsNoSilentDepot,
          () ->
              warnOnce(
                  run,
                  "the facts that it needs have expired or are at a depot that has left and is"
                      + " off, or the catalog is full"));
    }
    if (runs.isEmpty()) {
      outdated.clear();
    } else {
      looking.within(LOOK_MILLIS);
    }
  }

  /** The old run may have all of such a depot's log, and a new one would wait for it. */
  private boolean needsNoSilentDepot(CompiledProgram compiled) {
    if (silent.isEmpty()) {
      return true;
    }
    Schema schema = genesis.atRevision(compiled.plan().schemaRevision()).schema();
    Debt debt =
        Debt.of(compiled.plan().decode(schema).orElseThrow(), compiled.lookBack().earliest());
    return catalog.current().sites().values().stream()
        .filter(site -> silent.contains(site.depot()))
        .allMatch(
            site ->
                site.status()
                    .closedAhead()
                    .filter(log -> log.through() == Time.FOR_EVER)
                    .filter(log -> debt.isSettledBy(site.depot(), log))
                    .isPresent());
  }

  private void warnOnce(Deployment run, String reason) {
    if (kept.add(run.id())) {
      LOG.warn(
          "{} keeps the plan of an earlier build, since {}. Add it again with a later `start`",
          run.name(),
          reason);
    }
  }
}
