package dev.tallymark.node.fleet;

import static dev.tallymark.node.fleet.Transition.changed;
import static dev.tallymark.node.fleet.Transition.unchanged;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The changes that take a fleet from one generation of shards to the next. Each run first gets a
 * {@linkplain Deployment#successor successor} in the new generation, and answers for its program
 * until that takes over. So a successor may be given up at any time.
 */
public final class Resharding {
  private Resharding() {}

  /** Whether each shard has two different tally nodes, or one in a fleet that has no more. */
  public static boolean isPlacement(List<List<String>> shards, Fleet fleet) {
    int copies = Math.min(2, fleet.tallies().size());
    return !shards.isEmpty()
        && shards.size() <= Generation.MOST_SHARDS
        && shards.stream()
            .allMatch(
                twins ->
                    twins.size() == copies
                        && twins.stream().distinct().count() == copies
                        && fleet.tallies().containsAll(twins));
  }

  /** Twins do not hear a site that is being written off, so they may have had different facts. */
  public static boolean isOutdated(Deployment successor, WrittenOffSites lost) {
    return lost.newest().filter(last -> last.round() > successor.id()).isPresent();
  }

  /** Whether new shards must work the run's state out from facts. */
  public static boolean needsHistory(Deployment run) {
    return !QuestionName.isQuestion(run.name())
        && !run.isStranded()
        && run.options().suspension().isEmpty();
  }

  /**
   * Whether the expiry would take the first of the facts that a run {@linkplain #keepingFacts may
   * need}. Those who propose and admit an expiry ask this, and not the transition, since a stored
   * log must replay as it did.
   */
  public static boolean isHinderedBy(Change.Expire expiry, Fleet fleet) {
    return fleet.generations().leaving().isPresent()
        && keepingFacts(fleet)
            .anyMatch(
                run ->
                    run.firstRead() <= expiry.through()
                        || (!expiry.onlyPurges() && run.since() <= expiry.through()));
  }

  /** The runs that have yet to move, have all their facts, and might never move without them. */
  public static Stream<Deployment> keepingFacts(Fleet fleet) {
    return fleet
        .restartable()
        .filter(run -> !run.generation().equals(fleet.generation()) && needsHistory(run))
        .filter(run -> !fleet.generations().movable().contains(run.id()))
        .filter(run -> MissingFacts.ofRun(fleet, run).isEmpty());
  }

  /** Whether all that the lane runs could be given up, with no loss to any program. */
  public static boolean runsOnlySuccessors(Fleet fleet, Lane lane) {
    return fleet.generations().leaving().isPresent()
        && fleet.generation().equals(lane.generation())
        && fleet
            .restartable()
            .noneMatch(
                run ->
                    run.lane().equals(lane)
                        || (run.successor().isEmpty()
                            && run.previousRun()
                                .filter(old -> old.lane().equals(lane))
                                .isPresent()));
  }

  /** The fleet as it would be if no fact up to that time were left. */
  public static Fleet supposingExpiry(Fleet fleet, long through) {
    Retention now = fleet.retention();
    return fleet.with(fleet.version(), now.expiring(Math.max(through, now.expiredThrough())));
  }

  static Transition noteMovable(Fleet fleet, List<Long> runs) {
    Generations both = fleet.generations();
    return both.leaving().isEmpty() || both.movable().containsAll(runs)
        ? unchanged(fleet, true)
        : changed(fleet.with(fleet.version() + 1, fleet.shards(), both.withMovable(runs)));
  }

  static Transition begin(Fleet fleet, List<List<String>> shards) {
    if (shards.size() == fleet.shards().size()) {
      return unchanged(fleet, true);
    }
    if (fleet.generations().leaving().isPresent()
        || !isPlacement(shards, fleet)
        || WrittenOffSites.of(fleet).isUnderWay()) {
      return unchanged(fleet, false);
    }
    var next = new Generation(fleet.version() + 1, shards.size());
    return changed(
        fleet.with(next.id(), shards, fleet.generations().turningTo(next, fleet.shards())));
  }

  static Transition turn(Fleet fleet, Generation to) {
    if (fleet.generation().equals(to) || !fleet.generations().has(to)) {
      return unchanged(fleet, fleet.generation().equals(to));
    }
    Fleet next = fleet.inGeneration(to);
    for (long id :
        fleet
            .restartable()
            .filter(run -> run.successor().isPresent())
            .map(Deployment::id)
            .toList()) {
      Deployment run = next.withId(id).orElseThrow();
      next = next.withRun(fleet.version(), run, run.withoutSuccessor());
    }
    return changed(next.with(fleet.version() + 1, next.shards(), next.generations()));
  }

  /** Each successor takes a version of the catalog for its id. */
  static Transition addSuccessors(Fleet fleet, Change.AddSuccessors change, long reign) {
    if (!fleet.generation().equals(change.generation()) || WrittenOffSites.of(fleet).isUnderWay()) {
      return unchanged(fleet, false);
    }
    Fleet next = fleet;
    for (Change.Successor wanted : change.successors()) {
      if (next.withId(wanted.of()).orElse(null) instanceof Deployment run
          && !run.generation().equals(change.generation())
          && succeeded(next, run, wanted, reign).orElse(null) instanceof Deployment made) {
        next = next.withRun(next.version() + 1, run, made);
      }
    }
    return next.version() > fleet.version() ? changed(next) : unchanged(fleet, false);
  }

  /** The run with its successor, or in its place one that is never evaluated. */
  private static Optional<Deployment> succeeded(
      Fleet fleet, Deployment run, Change.Successor wanted, long reign) {
    ProgramOptions options =
        Transition.optionsOf(run, wanted.compiled())
            .withGeneration(fleet.generation())
            .withPrevious(Optional.empty());
    long id = fleet.version() + 1;
    if (run.isStranded()) {
      return Optional.of(run.with(options).withId(id, reign));
    }
    if (!(wanted.compiled().orElse(null) instanceof CompiledProgram plan)) {
      return Optional.empty();
    }
    Deployment successor = run.withSince(plan.lookBack().earliest()).withId(id, reign);
    if (wanted.suspension().isPresent()) {
      return Optional.of(successor.with(options.withSuspension(wanted.suspension())));
    }
    return Optional.of(successor.with(options))
        .filter(_ -> run.previousRun().isEmpty() && run.options().suspension().isEmpty())
        .filter(made -> MissingFacts.ofRun(fleet, made).isEmpty())
        .map(made -> run.with(run.options().withPrevious(Optional.of(PreviousRun.of(made)))));
  }

  /** A change of versions that is being agreed on goes first, since it names the runs by id. */
  static Transition takeOver(Fleet fleet, List<Change.Takeover> takeovers) {
    WrittenOffSites lost = WrittenOffSites.of(fleet);
    Fleet next = fleet;
    for (Change.Takeover one : takeovers) {
      if (next.withId(one.run()).orElse(null) instanceof Deployment run
          && run.successor().orElse(null) instanceof Deployment successor
          && successor.id() == one.successor()
          && !isOutdated(successor, lost)
          && fleet.revisions().fences().values().stream()
              .noneMatch(fence -> fence.origins().contains(run.origin()))) {
        next =
            next.withRun(
                fleet.version() + 1,
                run,
                successor.with(successor.options().withVersions(run.options().versions())));
      }
    }
    return next.version() > fleet.version() ? changed(next) : unchanged(fleet, false);
  }

  static Transition end(Fleet fleet, Generation leaving) {
    if (!fleet.generations().leaving().equals(Optional.of(leaving))) {
      return unchanged(fleet, !fleet.generations().has(leaving));
    }
    return leaving.lanes().stream().anyMatch(fleet::hasRunsIn)
            || WrittenOffSites.of(fleet).isUnderWay()
        ? unchanged(fleet, false)
        : changed(
            fleet.with(fleet.version() + 1, fleet.shards(), Generations.only(fleet.generation())));
  }
}
