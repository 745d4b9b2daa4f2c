package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Engine;
import dev.tallymark.node.Clock;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.RunawayGuard;
import dev.tallymark.node.link.Pace;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowPace;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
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
 * If the twin falls behind and one author's programs are most of the backlog, those are held too.
 * So are a few programs that alone keep the depots waiting, however little work they are charged: a
 * step may wait for the disk. A program that crowds the memory is stopped a little ahead of the
 * slowest depot that is still sending its past. It waits for one that has nothing to send, or is
 * silent, only when there is no room left, since that holds back answers which do not need that
 * depot (I5).
 */
final class ProgramBudgets {
  /** About half a second. */
  private static final long WORK_BETWEEN_RESTS = 10_000_000;

  /** Live messages that have waited this long show that the twin is overloaded. */
  private static final long OVERLOAD_MILLIS = 250;

  /** So long may a minority of the programs keep the depots of all from sending. */
  private static final long OBSTRUCTION_MILLIS = 500;

  /** A program has this long to forget what it kept for a depot that has now caught up. */
  private static final long FORGETTING_MILLIS = 60_000;

  private final Evaluations evaluations;
  private final Frontier frontier;
  private final MemoryPool pool;
  private final Set<Long> held = new TreeSet<>();
  private final DiskRoom disk;
  private final Clock clock;
  private final ReadWindowReview readWindows;

  /** By program, when some depot was last far behind another while room was short. */
  private final Map<Long, Long> delayedAt = new TreeMap<>();

  /** Those for which some depot is stopped, because there is no room at all. */
  private final Set<Long> withoutRoom = new TreeSet<>();

  /** Until this time the programs that were restored count as delayed, as they may have been. */
  private long restoredAreDelayedUntil;

  private long obstructedSince = Long.MAX_VALUE;
  private Pace pace = Pace.FREE;

  ProgramBudgets(
      Evaluations evaluations, Frontier frontier, MemoryPool pool, DiskRoom disk, Clock clock) {
    this.evaluations = evaluations;
    this.frontier = frontier;
    this.pool = pool;
    this.disk = disk;
    this.clock = clock;
    readWindows = new ReadWindowReview(evaluations, frontier, clock);
    restoredAreDelayedUntil = clock.steadyMillis() + FORGETTING_MILLIS;
  }

  /**
   * Says whether the terms have changed.
   *
   * @param waitedMillis how long the oldest message of a live depot has waited for room
   * @param lacksRoom whether the programs have too much from the depots to take more
   */
  boolean review(long waitedMillis, boolean lacksRoom) {
    held.removeIf(program -> evaluations.get(program).map(Evaluation::hasRested).orElse(true));
    List<Evaluation> busy =
        evaluations.awake().flatMap(program -> evaluations.get(program).stream()).toList();
    busy.stream().filter(ProgramBudgets::isOverBudget).forEach(this::hold);
    if (waitedMillis > OVERLOAD_MILLIS) {
      holdDominantAuthor(busy);
    }
    holdObstructors(lacksRoom ? busy : List.of());
    var stops = new TreeMap<Long, Long>();
    var byStream = new TreeMap<Long, SortedMap<Long, Long>>();
    withoutRoom.clear();
    boolean forAll = pool.isFull() || disk.isNearlyFull();
    if (isCrowded()) {
      // It can forget nothing until the slowest depot has closed, and the others' logs will keep.
      evaluations.all().stream()
          .filter(one -> one.guard().isLarge())
          .forEach(one -> byStream.put(one.program().id(), restrain(one, forAll)));
      byStream.keySet().removeAll(held);
      byStream.values().removeIf(Map::isEmpty);
      byStream.forEach((program, some) -> stops.put(program, Collections.max(some.values())));
    }
    readWindows.run(forAll);
    endDelays();
    held.forEach(program -> stops.put(program, Pace.HELD));
    var newer = new Pace(stops, byStream, RowPace.FREE);
    boolean changed = !newer.stopsProgramsAs(pace);
    pace = newer;
    frontier.pace(pace);
    return changed;
  }

  private SortedMap<Long, Long> restrain(Evaluation evaluation, boolean forAll) {
    long program = evaluation.program().id();
    SortedMap<Long, Long> behindSlowest = stopsOf(evaluation, true);
    if (frontier.stopsAnyDepot(program, behindSlowest)) {
      delayedAt.put(program, clock.steadyMillis());
      evaluation.guard().setDelayed(true);
      if (forAll) {
        withoutRoom.add(program);
      }
    }
    return forAll ? behindSlowest : stopsOf(evaluation, false);
  }

  private void endDelays() {
    if (pool.isOverrun()) {
      return;
    }
    for (long program : List.copyOf(delayedAt.keySet())) {
      if (clock.steadyMillis() - requireNonNull(delayedAt.get(program)) > FORGETTING_MILLIS) {
        delayedAt.remove(program);
        evaluations.get(program).ifPresent(one -> one.guard().setDelayed(false));
      }
    }
  }

  /** To be called now and then. */
  void endDelaysOfRestored() {
    if (clock.steadyMillis() > restoredAreDelayedUntil && !pool.isOverrun()) {
      restoredAreDelayedUntil = Long.MAX_VALUE;
      evaluations.all().stream()
          .filter(one -> !delayedAt.containsKey(one.program().id()))
          .forEach(one -> one.guard().setDelayed(false));
    }
  }

  /** The depots that all of the program waits for, because it has no room to go on without them. */
  List<Engine.Holdup> holdups(Evaluation evaluation) {
    long program = evaluation.program().id();
    Cut cut = frontier.cuts().of(program);
    var streams = new TreeSet<Integer>();
    frontier.streamsWithoutRoom(program).forEach(streams::add);
    if (withoutRoom.contains(program)) {
      for (int stream : evaluation.planned().streams()) {
        streams.add(stream);
      }
    }
    var holdups = new ArrayList<Engine.Holdup>();
    for (int stream : streams.headSet(cut.streams())) {
      long slowest = cut.through(stream);
      List<String> open =
          cut.roster().names().stream()
              .filter(depot -> cut.through(stream, depot) != Time.FOR_EVER)
              .toList();
      if (open.stream().anyMatch(depot -> cut.through(stream, depot) > slowest)) {
        open.stream()
            .filter(depot -> cut.through(stream, depot) == slowest)
            .forEach(
                depot -> holdups.add(new Engine.Holdup(depot, stream, Math.max(0, slowest + 1))));
      }
    }
    return holdups;
  }

  private boolean isCrowded() {
    return pool.isCrowded() || disk.isNearlyFull();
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
    return !evaluations.areAtRest()
        || !pace.stops().isEmpty()
        || !delayedAt.isEmpty()
        || !evaluations.limitedReaders().isEmpty()
        || isCrowded();
  }

  boolean isHeld(long program) {
    return held.contains(program);
  }

  /** The programs that have no memory for what a depot has after this part of its log. */
  Stream<Long> stoppedAt(Reach reach) {
    return pace.byStream().keySet().stream()
        .filter(program -> !pace.allows(program, reach.horizon(), reach.marks()));
  }

  boolean waitsForMemory(long program) {
    return pace.stops().containsKey(program) && !isHeld(program);
  }

  private static boolean isOverBudget(Evaluation evaluation) {
    RunawayGuard guard = evaluation.guard();
    // One that floods may wait for a receiver that is away, and the others must not wait with it.
    return evaluation.workSinceRest() > WORK_BETWEEN_RESTS
        || guard.isInDebt()
        || (guard.floods() && guard.strains());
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

  private void holdObstructors(List<Evaluation> suspects) {
    List<Evaluation> fed =
        suspects.stream()
            .filter(one -> one.depotBacklog() > 0 && !isHeld(one.program().id()))
            .toList();
    long now = clock.steadyMillis();
    boolean areFew = !fed.isEmpty() && 2 * fed.size() <= evaluations.all().size();
    obstructedSince = areFew ? Math.min(obstructedSince, now) : Long.MAX_VALUE;
    if (now - OBSTRUCTION_MILLIS > obstructedSince) {
      fed.forEach(this::hold);
    }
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
