package dev.tallymark.tally.twin;

import dev.tallymark.node.Leash;
import dev.tallymark.node.link.Pace;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides how fast the depots may send for each program. It affects time and memory, never answers.
 */
final class Pacer {
  /** So many behind at once are the twin that catches up, and they must stay one pack. */
  private static final int CROWD = 32;

  /** A backfill that takes less than this may run as it likes, which saves many round trips. */
  private static final long SMALL_STATE_BYTES = 16 << 20;

  /** How far a depot's backfill may run ahead of the slowest, in event time. */
  private static final long LEAD_MILLIS = 120_000;

  private final Frontier frontier;
  private final Triage triage = new Triage();
  private TreeMap<Long, Long> stops = new TreeMap<>();

  Pacer(Frontier frontier) {
    this.frontier = frontier;
  }

  /** Unless memory is short, it looks only at the programs that are busy, or were, or backfill. */
  void pace(Evaluations evaluations, boolean crowded, long now) {
    Set<Long> backfills = frontier.backfilling().size() < CROWD ? frontier.backfilling() : Set.of();
    var watched = new TreeSet<>(crowded ? evaluations.ids() : backfills);
    triage.busy().forEach(watched::add);
    evaluations.awake().forEach(watched::add);
    List<Evaluation> running =
        watched.stream().flatMap(program -> evaluations.get(program).stream()).toList();
    triage.look(running.stream().map(one -> loadOf(one, backfills)).toList(), now);
    frontier.terms().set(paceFor(running, backfills), triage.hasRoom());
  }

  private static Triage.Load loadOf(Evaluation evaluation, Set<Long> backfills) {
    long program = evaluation.program().id();
    Leash leash = evaluation.leash();
    // One that floods may wait for a receiver that is away, and the pack must not wait with it.
    boolean apart =
        backfills.contains(program) || leash.isInDebt() || (leash.floods() && leash.strains());
    return new Triage.Load(
        program, evaluation.hasRested(), evaluation.backlog(), evaluation.workSinceRest(), apart);
  }

  private Pace paceFor(List<Evaluation> evaluations, Set<Long> backfills) {
    var limits = new TreeMap<Long, Long>();
    stops = new TreeMap<>();
    for (Evaluation evaluation : evaluations) {
      long program = evaluation.program().id();
      // It can forget nothing until the slowest depot has closed, and the others' logs will keep.
      if (evaluation.leash().crowds()) {
        long slowest = frontier.slowest(program);
        if (slowest < Time.FOR_EVER - LEAD_MILLIS) {
          stops.put(program, slowest + LEAD_MILLIS);
        }
      }
      if (backfills.contains(program) && evaluation.stateBytes() > SMALL_STATE_BYTES) {
        frontier
            .slowestBackfill(program)
            .ifPresent(
                horizon ->
                    limits.put(
                        program, Math.min(horizon, Time.FOR_EVER - LEAD_MILLIS) + LEAD_MILLIS));
      }
    }
    return new Pace(triage.held(), limits, stops, 0);
  }

  boolean waitsForMemory(long program) {
    return stops.containsKey(program);
  }

  void forget(long program) {
    triage.forget(program);
  }
}
