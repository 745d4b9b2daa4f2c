package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.lookback.Candidates.Candidate;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The old version's open deadlines whose ticks are up to the clock, and what a change does to them.
 */
final class OpenTurns {
  private final Set<Candidate> open = new LinkedHashSet<>();
  private final Set<Candidate> moved = new LinkedHashSet<>();
  private final Set<Candidate> unclear = new LinkedHashSet<>();
  private final Set<Candidate> withoutHeirs = new LinkedHashSet<>();
  private final Set<Candidate> stayed = new LinkedHashSet<>();
  private final Set<Candidate> added;
  private final long at;
  private final long clock;
  private boolean goOn;

  /**
   * Both versions' candidates are in the order of their deadlines.
   *
   * @param pairing pairs the old version's off with those that it is given
   */
  OpenTurns(
      Set<Candidate> had,
      Set<Candidate> has,
      long at,
      long clock,
      Function<Set<Candidate>, DeadlinePairs> pairing) {
    this.at = at;
    this.clock = clock;
    added = new LinkedHashSet<>(has);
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
    if (!withoutHeirs.isEmpty()) {
      pairTheRest(pairing);
    }
  }

  Set<Candidate> open() {
    return open;
  }

  Set<Candidate> movedIntoThePast() {
    return moved;
  }

  /** Those that may have moved into the past, and may as well have been put off or cancelled. */
  Set<Candidate> unclear() {
    return unclear;
  }

  /** Whether some are still open in the next version. */
  boolean goOn() {
    return goOn;
  }

  /** A turn lives on in one with its tick, or in a timetable's deadline that shows its times. */
  private void compare(List<Candidate> had, List<Candidate> has) {
    Map<Object, List<Candidate>> turns = DeadlinePairs.grouped(has, OpenTurns::keyOf);
    Map<Object, List<Candidate>> bySeries =
        DeadlinePairs.grouped(has, one -> List.of(one.series(), keyOf(one)));
    for (Candidate turn : had) {
      if (turn.tick() == Candidates.NO_TIME) {
        continue;
      }
      List<Candidate> heirs =
          turns.getOrDefault(turn.tick(), turns.getOrDefault(turn.shownTimes(), List.of()));
      if (!heirs.isEmpty()
          && bySeries.get(List.of(turn.series(), keyOf(heirs.getFirst())))
              instanceof List<Candidate> own) {
        own.forEach(added::remove);
        stayed.add(turn);
      }
      if (clock < turn.tick() || turn.deadline() <= at) {
        continue;
      }
      open.add(turn);
      if (heirs.isEmpty()) {
        withoutHeirs.add(turn);
      } else if (!heirs.contains(turn) && heirs.stream().anyMatch(one -> one.deadline() <= at)) {
        moved.add(turn);
      } else {
        goOn = true;
      }
    }
  }

  private static Object keyOf(Candidate one) {
    return one.tick() == Candidates.NO_TIME ? one.shownTimes() : one.tick();
  }

  /** Any other may live on in a new one, as a table's deadline may. */
  private void pairTheRest(Function<Set<Candidate>, DeadlinePairs> pairing) {
    DeadlinePairs pairs =
        pairing.apply(
            Stream.concat(stayed.stream(), added.stream())
                .sorted(Comparator.comparingLong(Candidate::deadline))
                .collect(Collectors.toCollection(LinkedHashSet::new)));
    withoutHeirs.stream().filter(pairs.movedIntoThePast()::contains).forEach(moved::add);
    withoutHeirs.stream().filter(pairs.unclear()::contains).forEach(unclear::add);
    goOn |=
        !moved.containsAll(withoutHeirs)
            && added.stream()
                .anyMatch(
                    one ->
                        Candidates.NO_TIME < one.tick()
                            && one.tick() <= clock
                            && at < one.deadline());
  }
}
