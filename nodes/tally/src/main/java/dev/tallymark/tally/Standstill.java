package dev.tallymark.tally;

import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.QuestionName;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Notices that answers have stopped, whatever the cause. In a fleet that follows the time of day
 * every program's progress moves with the closes, so this watches each critical program's, and the
 * normal lane's as a whole. One of those may be slow by its own fault, and the background may wait.
 */
final class Standstill {
  /** Longer than a failover, and than the grace after it. */
  private static final long PATIENCE_MILLIS = 20_000;

  private record Place(long progress, long since) {}

  private final Clock clock;
  private final Genesis genesis;

  /** By a program's origin. */
  private Map<Long, Place> places = Map.of();

  private Optional<String> warning = Optional.empty();

  Standstill(Clock clock, Genesis genesis) {
    this.clock = clock;
    this.genesis = genesis;
  }

  /** To be called every second or so. */
  void look(Fleet fleet, ToLongFunction<Deployment> progressOf, Set<Long> suspended) {
    long now = clock.steadyMillis();
    boolean areClosesDue = ClosingClock.allowanceOf(fleet, genesis).isPresent();
    var newer = new HashMap<Long, Place>();
    long critical = 0;
    long normal = Long.MAX_VALUE;
    int stopped = 0;
    for (Deployment program : fleet.programs().values()) {
      long progress = progressOf.applyAsLong(program);
      if (QuestionName.isQuestion(program.name())) {
        continue;
      } else if (suspended.contains(program.id())) {
        stopped++;
      } else if (areClosesDue && progress < clock.wallMillis()) {
        Place place =
            places.get(program.origin()) instanceof Place last && last.progress == progress
                ? last
                : new Place(progress, now);
        newer.put(program.origin(), place);
        long still = now - place.since;
        critical = program.priority() == Priority.CRITICAL ? Math.max(critical, still) : critical;
        normal = program.priority() == Priority.NORMAL ? Math.min(normal, still) : normal;
      }
    }
    places = newer;
    warning = describe(critical, normal == Long.MAX_VALUE ? 0 : normal, stopped);
  }

  /** Anybody may read it, so it names no program. */
  Optional<String> warning() {
    return warning;
  }

  private static Optional<String> describe(long criticalMillis, long normalMillis, int suspended) {
    if (Math.max(criticalMillis, normalMillis) > PATIENCE_MILLIS) {
      boolean isCritical = criticalMillis > PATIENCE_MILLIS;
      return Optional.of(
          "The progress of %s%s%d s. `tallymark waiting` says for what."
              .formatted(
                  isCritical ? "a critical program" : "every normal program",
                  Tally.STANDS_STILL,
                  (isCritical ? criticalMillis : normalMillis) / 1_000));
    }
    return Optional.of(
            "%d %s suspended. `tallymark programs` says why."
                .formatted(suspended, suspended == 1 ? "program is" : "programs are"))
        .filter(_ -> suspended > 0);
  }
}
