package dev.tallymark.tally.arrange;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;

/** Schedules the work that a twin's arrangements need between its programs' turns. */
public final class ArrangementUpkeep {
  /** Rows that come within this time are sifted together. A cut has them sifted at once. */
  private static final long POLL_MILLIS = 5;

  /** Rows are dropped for about this long at a time, and in no more steps than so many. */
  private static final long DROP_MILLIS = 2;

  private static final int DROP_STEPS = 32;

  /** A step that had to wait for the disk is followed by a rest of this many times its length. */
  private static final int DROP_REST = 3;

  private static final long LONGEST_REST_MILLIS = 2_000;

  private static final long REVIEW_MILLIS = 200;

  /** Polls and reviews visit every reader, so among many programs they are further apart. */
  private static final int PROGRAMS_PER_POLL_MILLI = 25;

  /** Answers that wait for no close wait for a poll. */
  private static final long LONGEST_POLL_MILLIS = 125;

  /** Programs whose answers wait for closes are shown new rows after so long for each program. */
  private static final long PUT_OFF_MILLIS_A_PROGRAM = 4;

  private static final long LEAST_PUT_OFF_MILLIS = 40;

  /**
   * And at this point of each second. Depots close on the second, and the cut then leaves the
   * programs only the last rows to sift.
   */
  private static final long BEFORE_CLOSE_MILLIS = 900;

  private static final int PROGRAMS_PER_REVIEW_MILLI = 2;

  /** How long a review gives way to programs that have work, as they have at a close. */
  private static final long PATIENCE_MILLIS = 300;

  private final Arrangements arrangements;
  private final Clock clock;
  private final Alarm turn;
  private long pollDue;
  private long fullPollDue;
  private long reviewDue;
  private long dropDue = Long.MIN_VALUE;
  private boolean dropping;

  /** {@code turn} leads to a call of {@link #step}. */
  public ArrangementUpkeep(Arrangements arrangements, Clock clock, Alarm turn) {
    this.arrangements = arrangements;
    this.clock = clock;
    this.turn = turn;
  }

  public void step(int programs, boolean areAtRest) {
    long now = clock.steadyMillis();
    boolean hasNewRows = arrangements.intake().hasNewRows();
    if ((hasNewRows || arrangements.hasPutOffReaders()) && now >= fullPollDue) {
      poll(programs);
    } else if (hasNewRows && now >= pollDue) {
      arrangements.pollStreaming();
      pollDue = clock.steadyMillis() + pollMillis(programs);
    }
    if (arrangements.intake().hasNewRows()) {
      turn.by(Math.min(pollDue, fullPollDue));
    } else if (arrangements.hasPutOffReaders()) {
      turn.by(fullPollDue);
    }
    if (now >= reviewDue + (areAtRest ? 0 : PATIENCE_MILLIS)) {
      arrangements.review();
      reviewDue = now + Math.max(REVIEW_MILLIS, programs / PROGRAMS_PER_REVIEW_MILLI);
      dropping = true;
    }
    arrangements.releaseGathered().ifPresent(turn::by);
    if (dropping && now >= dropDue) {
      drop();
    }
    if (dropping) {
      turn.by(dropDue);
    }
  }

  /** Shows the readers all rows so far: see {@link Arrangements#poll}. */
  public void poll(int programs) {
    arrangements.poll();
    long now = clock.steadyMillis();
    pollDue = now + pollMillis(programs);
    long untilBeforeClose = 1_000 - Math.floorMod(clock.wallMillis() - BEFORE_CLOSE_MILLIS, 1_000);
    fullPollDue =
        now
            + Math.min(
                LEAST_PUT_OFF_MILLIS + PUT_OFF_MILLIS_A_PROGRAM * programs, untilBeforeClose);
  }

  /** The least time between two polls that no cut asks for. */
  public static long pollMillis(int programs) {
    return Math.min(POLL_MILLIS + programs / PROGRAMS_PER_POLL_MILLI, LONGEST_POLL_MILLIS);
  }

  private void drop() {
    long start = clock.steadyMillis();
    long spent = 0;
    for (int step = 0; dropping && step < DROP_STEPS && spent < DROP_MILLIS; step++) {
      dropping = arrangements.dropSome();
      spent = clock.steadyMillis() - start;
    }
    dropDue =
        start + spent + 1 + Math.clamp(DROP_REST * (spent - DROP_MILLIS), 0, LONGEST_REST_MILLIS);
  }
}
