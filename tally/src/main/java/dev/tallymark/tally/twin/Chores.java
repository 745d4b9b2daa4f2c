package dev.tallymark.tally.twin;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;

/** Has what the programs share tidied, in short steps, and when that is in nobody's way. */
final class Chores {
  private static final long STEP_MILLIS = 2;
  private static final long ROUND_MILLIS = 200;

  /** A round visits every program, so among many the rounds are further apart. */
  private static final int PROGRAMS_A_MILLI = 4;

  /** How long a new round gives way to programs that have work, as they have at a close. */
  private static final long PATIENCE_MILLIS = 300;

  private final Evaluations evaluations;
  private final Clock clock;
  private final Alarm turn;
  private long due;
  private boolean inRound;

  Chores(Evaluations evaluations, Clock clock, Alarm turn) {
    this.evaluations = evaluations;
    this.clock = clock;
    this.turn = turn;
  }

  void step() {
    long start = inRound || evaluations.areAtRest() ? due : due + PATIENCE_MILLIS;
    if (clock.steadyMillis() >= start || (!inRound && evaluations.sharing().mayHaveGrown())) {
      inRound = evaluations.sharing().tidy();
      long rest = Math.max(ROUND_MILLIS, evaluations.all().size() / PROGRAMS_A_MILLI);
      due = clock.steadyMillis() + (inRound ? STEP_MILLIS : rest);
    }
    if (inRound) {
      turn.by(due);
    }
  }
}
