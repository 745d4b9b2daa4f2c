package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.lookback.Candidates.Candidate;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The old version's open deadlines whose ticks are up to the clock, and what a change does to them.
 */
final class OpenTurns {
  private final Set<Candidate> open = new LinkedHashSet<>();
  private final Set<Candidate> moved = new LinkedHashSet<>();
  private final long at;
  private final long clock;
  private boolean goOn;

  /** Both versions' candidates are in the order of their deadlines. */
  OpenTurns(Set<Candidate> had, Set<Candidate> has, long at, long clock) {
    this.at = at;
    this.clock = clock;
    Map<Object, List<Candidate>> earlier = DeadlinePairs.grouped(had, Candidate::name);
    Map<Object, List<Candidate>> later = DeadlinePairs.grouped(has, Candidate::name);
    Map<Object, List<Candidate>> renamed =
        DeadlinePairs.grouped(
            has.stream().filter(one -> !earlier.containsKey(one.name())).toList(),
            Candidate::subject);
    earlier.forEach(
        (name, own) ->
            compare(
                own,
                later.getOrDefault(
                    name, renamed.getOrDefault(own.getFirst().subject(), List.of()))));
  }

  Set<Candidate> open() {
    return open;
  }

  Set<Candidate> movedIntoThePast() {
    return moved;
  }

  /** Whether some are still open in the next version. */
  boolean goOn() {
    return goOn;
  }

  /** A turn lives on in one with its tick, or that shows its times, or else in any new one. */
  private void compare(List<Candidate> had, List<Candidate> has) {
    Map<Object, List<Candidate>> turns =
        DeadlinePairs.grouped(
            has, one -> one.tick() == Candidates.NO_TIME ? one.shownTimes() : one.tick());
    var unpaired = new HashMap<>(turns);
    for (Candidate one : had) {
      unpaired.remove(one.tick());
      unpaired.remove(one.shownTimes());
    }
    List<Candidate> added =
        unpaired.values().stream()
            .flatMap(List::stream)
            .filter(one -> had.getFirst().deadline() <= one.deadline())
            .toList();
    for (Candidate turn : had) {
      if (turn.tick() == Candidates.NO_TIME || clock < turn.tick() || turn.deadline() <= at) {
        continue;
      }
      open.add(turn);
      List<Candidate> heirs =
          turns.getOrDefault(turn.tick(), turns.getOrDefault(turn.shownTimes(), added));
      if (!heirs.contains(turn) && heirs.stream().anyMatch(one -> one.deadline() <= at)) {
        moved.add(turn);
      } else {
        goOn |= !heirs.isEmpty();
      }
    }
  }
}
