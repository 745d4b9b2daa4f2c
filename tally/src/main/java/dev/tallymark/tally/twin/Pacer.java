package dev.tallymark.tally.twin;

import dev.tallymark.node.Leash;
import dev.tallymark.node.link.Pace;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how fast the depots may send for each program. It affects time and memory, never answers.
 */
final class Pacer {
  private static final Logger LOG = LoggerFactory.getLogger(Pacer.class);

  /** So many behind at once are the twin that catches up, and they must stay one pack. */
  private static final int CROWD = 32;

  /** A backfill that takes less than this may run as it likes, which saves many round trips. */
  private static final long SMALL_STATE_BYTES = 16 << 20;

  /** How far a depot's backfill may run ahead of the slowest, in event time. */
  private static final long LEAD_MILLIS = 120_000;

  private final Frontier frontier;
  private final Triage triage;
  private final Lobby lobby = new Lobby();
  private long lookedAt;
  private TreeMap<Long, Long> stops = new TreeMap<>();

  /** {@code roomBytes} is the memory that there is for tuples that wait in the engines. */
  Pacer(Frontier frontier, long roomBytes) {
    this.frontier = frontier;
    triage = new Triage(roomBytes);
  }

  /** Passes a depot's message on, now or when there is room. */
  void receive(String from, Forward message) {
    if (message instanceof Forward.Data data && !(triage.hasRoom() && lobby.isEmpty())) {
      lobby.add(from, data);
    } else {
      frontier.receive(from, message);
    }
  }

  /** Passes on one that has waited, and says whether there was room for any. */
  boolean admit() {
    if (lobby.isEmpty() || !triage.hasRoom()) {
      return false;
    }
    try {
      lobby.admitFirst(frontier::receive);
    } catch (In.Malformed e) {
      LOG.warn("dropped a malformed message", e);
    }
    return true;
  }

  long lookedAt() {
    return lookedAt;
  }

  /** Unless memory is short, it looks only at the programs that are busy, or were, or backfill. */
  void pace(Evaluations evaluations, boolean crowded, boolean starting, long now) {
    Set<Long> backfills = frontier.backfilling().size() < CROWD ? frontier.backfilling() : Set.of();
    var watched = new TreeSet<>(crowded ? evaluations.ids() : backfills);
    triage.busy().forEach(watched::add);
    evaluations.awake().forEach(watched::add);
    List<Evaluation> running =
        watched.stream().flatMap(program -> evaluations.get(program).stream()).toList();
    boolean catchingUp = 2 * frontier.backfilling().size() > evaluations.all().size();
    Set<Long> alone = catchingUp ? Set.of() : backfills;
    triage.look(
        running.stream().map(one -> loadOf(one, alone)).toList(), catchingUp || starting, now);
    lookedAt = now;
    frontier.terms().set(paceFor(running, backfills), triage.hasRoom() && lobby.isEmpty());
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
