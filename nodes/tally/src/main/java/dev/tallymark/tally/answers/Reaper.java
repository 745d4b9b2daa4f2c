package dev.tallymark.tally.answers;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.RetentionTime;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Expires answers and thins out evidence, if the operator has asked for that. An answer expires
 * when its program's progress has passed its stamp by the time asked for. Progress counts only up
 * to the {@link RetentionTime}.
 */
final class Reaper {
  /** It goes by the progress of its previous look, so a subscriber has this long after any leap. */
  private static final long LOOK_MILLIS = 10_000;

  /** A log is read through this often in the time for which its answers are kept. */
  private static final int SWEEPS = 8;

  private static final int ITEMS_A_TURN = 512;

  private final Answers answers;
  private final EvidenceStore evidence;
  private final ErasureSweeps erasure;
  private final Alarm look;
  private final Alarm turn;

  /** Each does a little, and says whether there is more. */
  private final Deque<BooleanSupplier> sweeps = new ArrayDeque<>();

  /** By program: how far its log has been searched for a first answer to expire. */
  private final Map<Long, Long> searchedThrough = new HashMap<>();

  private Map<Long, Long> progressSeen = new HashMap<>();
  private long thinnedThrough = Time.NEVER;

  Reaper(Clock clock, Answers answers, EvidenceStore evidence, ErasureSweeps erasure) {
    this.erasure = erasure;
    this.answers = answers;
    this.evidence = evidence;
    look = new Alarm(clock, this::look);
    turn = new Alarm(clock, this::turn);
    look.within(LOOK_MILLIS);
  }

  private void look() {
    OptionalLong keep = answers.keptMillis();
    if (keep.isPresent() && sweeps.isEmpty()) {
      expire(keep.getAsLong());
      turn.within(0);
    }
    look.within(LOOK_MILLIS);
  }

  private void expire(long keep) {
    var seen = new HashMap<Long, Long>();
    long latest = Time.NEVER;
    long fleetTime = answers.retentionTime();
    Set<Long> questions = answers.questions();
    for (AnswerLog log : answers.byOrigin().values()) {
      if (questions.contains(log.program())) {
        // Its answers are about the past, and go as soon as its caller has read them.
        continue;
      }
      long progress = progressSeen.getOrDefault(log.program(), Time.NEVER);
      // When every depot has left, time stands still.
      seen.put(log.program(), log.progress() == Time.FOR_EVER ? progress : log.progress());
      long now = Math.min(progress, fleetTime);
      long through = now < Time.NEVER + keep ? Time.NEVER : now - keep;
      latest = Math.max(latest, through);
      long done =
          Math.max(log.expiredThrough(), searchedThrough.getOrDefault(log.program(), Time.NEVER));
      if (isDue(through, done, keep)) {
        expireIfAnyIsOld(log, through);
      } else if (erasure.isDueAgain(log)) {
        sweeps.add(erasure.sweep(log, ITEMS_A_TURN));
      }
    }
    erasure.keepOnly(seen.keySet());
    searchedThrough.keySet().retainAll(seen.keySet());
    progressSeen = seen;
    if (isDue(latest, thinnedThrough, keep)) {
      thinnedThrough = latest;
      sweeps.add(evidence.thin(latest, ITEMS_A_TURN));
    }
  }

  /** Readers are told of an expiry, so there is none until it takes a program's first answer. */
  private void expireIfAnyIsOld(AnswerLog log, long through) {
    Runnable expire =
        () -> {
          log.expireThrough(through);
          sweeps.add(erasure.sweep(log, ITEMS_A_TURN));
        };
    if (log.expiredThrough() == Time.NEVER) {
      searchedThrough.put(log.program(), through);
      sweeps.add(log.findAnswerThrough(through, ITEMS_A_TURN, expire));
    } else {
      expire.run();
    }
  }

  private static boolean isDue(long through, long done, long keep) {
    return through > done + keep / SWEEPS;
  }

  private void turn() {
    if (!sweeps.isEmpty()) {
      if (!sweeps.getFirst().getAsBoolean()) {
        sweeps.removeFirst();
      }
      turn.within(1);
    }
  }
}
