package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Pace;
import dev.tallymark.seal.Time;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides how fast the depots may send for each program. It affects time and memory, never answers.
 */
final class Pacer {
  /** Tuples that a program has yet to work through. */
  private static final long MAX_BACKLOG = 100_000;

  private static final long MAX_BUSY_MILLIS = 1_000;

  /** A backfill that takes less than this may run as it likes, which saves many round trips. */
  private static final long SMALL_STATE_BYTES = 16 << 20;

  /** How far a depot's backfill may run ahead of the slowest, in event time. */
  private static final long LEAD_MILLIS = 120_000;

  private final Frontier frontier;
  private final Map<Long, Long> busySince = new HashMap<>();
  private final Set<Long> held = new TreeSet<>();
  private TreeMap<Long, Long> stops = new TreeMap<>();

  Pacer(Frontier frontier) {
    this.frontier = frontier;
  }

  /** Unless memory is short, it looks only at the programs that are busy, or were, or backfill. */
  Pace paceFor(Evaluations evaluations, boolean crowded, long now) {
    var watched = new TreeSet<>(crowded ? evaluations.ids() : frontier.backfilling());
    watched.addAll(busySince.keySet());
    evaluations.awake().forEach(watched::add);
    return paceFor(
        watched.stream().flatMap(program -> evaluations.get(program).stream()).toList(), now);
  }

  private Pace paceFor(Collection<Evaluation> evaluations, long now) {
    var limits = new TreeMap<Long, Long>();
    stops = new TreeMap<>();
    for (Evaluation evaluation : evaluations) {
      long program = evaluation.program().id();
      if (evaluation.hasRested()) {
        forget(program);
      } else if (now - busySince.computeIfAbsent(program, _ -> now) > MAX_BUSY_MILLIS
          || evaluation.backlog() > MAX_BACKLOG) {
        held.add(program);
      }
      // It can forget nothing until the slowest depot has closed, and the others' logs will keep.
      if (evaluation.leash().crowds()) {
        long slowest = frontier.slowest(program);
        if (slowest < Time.FOR_EVER - LEAD_MILLIS) {
          stops.put(program, slowest + LEAD_MILLIS);
        }
      }
      if (frontier.isBackfilling() && evaluation.stateBytes() > SMALL_STATE_BYTES) {
        frontier
            .slowestBackfill(program)
            .ifPresent(
                horizon ->
                    limits.put(
                        program, Math.min(horizon, Time.FOR_EVER - LEAD_MILLIS) + LEAD_MILLIS));
      }
    }
    return new Pace(List.copyOf(held), limits, stops, 0);
  }

  boolean waitsForMemory(long program) {
    return stops.containsKey(program);
  }

  void forget(long program) {
    busySince.remove(program);
    held.remove(program);
  }
}
