package dev.tallymark.tally.twin;

import dev.tallymark.node.Kennel;
import dev.tallymark.node.Leash;
import dev.tallymark.node.link.Pace;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowPace;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Decides which programs the depots should leave behind for now, so that the rest of the lane goes
 * on (I6). It affects time and memory, never answers.
 *
 * <p>A program is held until it next rests if it has overrun its budget of work since it last did.
 * If the twin falls behind and one author's programs are most of the backlog, those are held too. A
 * program that crowds the memory is stopped a little ahead of the slowest depot that is still
 * sending its past. It waits for one that has nothing to send, or is silent, only when the
 * alternative is to be suspended, since that holds back answers which do not need that depot (I5).
 */
final class ProgramBudgets {
  /** About half a second. */
  private static final long WORK_BETWEEN_RESTS = 10_000_000;

  /** Live messages that have waited this long show that the twin is overloaded. */
  private static final long OVERLOAD_MILLIS = 250;

  private final Evaluations evaluations;
  private final Frontier frontier;
  private final Kennel kennel;
  private final Set<Long> held = new TreeSet<>();
  private Pace pace = Pace.FREE;

  ProgramBudgets(Evaluations evaluations, Frontier frontier, Kennel kennel) {
    this.evaluations = evaluations;
    this.frontier = frontier;
    this.kennel = kennel;
  }

  /**
   * Says whether the terms have changed.
   *
   * @param waitedMillis how long the oldest message of a live depot has waited for room
   */
  boolean review(long waitedMillis) {
    held.removeIf(program -> evaluations.get(program).map(Evaluation::hasRested).orElse(true));
    List<Evaluation> busy =
        evaluations.awake().flatMap(program -> evaluations.get(program).stream()).toList();
    busy.stream().filter(ProgramBudgets::isOverBudget).forEach(this::hold);
    if (waitedMillis > OVERLOAD_MILLIS) {
      holdDominantAuthor(busy);
    }
    var stops = new TreeMap<Long, Long>();
    var byStream = new TreeMap<Long, SortedMap<Long, Long>>();
    if (kennel.isCrowded()) {
      // It can forget nothing until the slowest depot has closed, and the others' logs will keep.
      boolean forAll = kennel.isNearlyFull();
      evaluations.all().stream()
          .filter(one -> one.leash().crowds() && !isHeld(one.program().id()))
          .forEach(one -> byStream.put(one.program().id(), stopsOf(one, forAll)));
      byStream.values().removeIf(Map::isEmpty);
      byStream.forEach((program, some) -> stops.put(program, Collections.max(some.values())));
    }
    held.forEach(program -> stops.put(program, Pace.HELD));
    var newer = new Pace(stops, byStream, RowPace.FREE);
    boolean changed = !newer.stopsProgramsAs(pace);
    pace = newer;
    frontier.terms().set(pace);
    return changed;
  }

  /** For each stream that the program reads, unless there is no depot to wait for. */
  private SortedMap<Long, Long> stopsOf(Evaluation evaluation, boolean forAll) {
    long program = evaluation.program().id();
    var stops = new TreeMap<Long, Long>();
    for (int stream : evaluation.planned().streams()) {
      long slowest =
          forAll ? frontier.slowest(program, stream) : frontier.slowestCatchingUp(program, stream);
      stops.put((long) stream, OldestFirst.leadOf(slowest));
    }
    stops.values().removeIf(stop -> stop == Time.FOR_EVER);
    return stops;
  }

  boolean needsReview() {
    return !evaluations.areAtRest() || !pace.stops().isEmpty() || kennel.isCrowded();
  }

  boolean isHeld(long program) {
    return held.contains(program);
  }

  /** The programs that have no memory for what a depot has after this part of its log. */
  Stream<Long> stoppedAt(Reach reach) {
    return pace.stops().keySet().stream()
        .filter(
            program -> !isHeld(program) && !pace.allows(program, reach.horizon(), reach.marks()));
  }

  boolean waitsForMemory(long program) {
    return pace.stops().containsKey(program) && !isHeld(program);
  }

  private static boolean isOverBudget(Evaluation evaluation) {
    Leash leash = evaluation.leash();
    // One that floods may wait for a receiver that is away, and the others must not wait with it.
    return evaluation.workSinceRest() > WORK_BETWEEN_RESTS
        || leash.isInDebt()
        || (leash.floods() && leash.strains());
  }

  private void holdDominantAuthor(List<Evaluation> busy) {
    var backlogs = new TreeMap<String, Long>();
    busy.stream()
        .filter(one -> !isHeld(one.program().id()))
        .forEach(one -> backlogs.merge(one.program().author(), one.backlog(), Long::sum));
    long total = backlogs.values().stream().mapToLong(Long::longValue).sum();
    backlogs.forEach(
        (author, backlog) -> {
          if (2 * backlog > total
              && evaluations.all().stream().anyMatch(one -> !isBy(author, one))) {
            busy.stream().filter(one -> isBy(author, one) && one.backlog() > 0).forEach(this::hold);
          }
        });
  }

  private static boolean isBy(String author, Evaluation evaluation) {
    return evaluation.program().author().equals(author);
  }

  private void hold(Evaluation evaluation) {
    if (held.add(evaluation.program().id())) {
      var _ = evaluation.hasRested(); // Only a rest from now on releases it.
    }
  }
}
