package dev.tallymark.tally.copy;

import dev.tallymark.node.Clock;

/**
 * How long a borrower waits for a piece. A lender that is reading its disk cannot say so, and looks
 * like one that has died. If its piece comes after the borrower has given up, it was only slow, and
 * the next copy waits twice as long as that piece took.
 */
public final class Patience {
  /** It waits as long as the copy has taken so far, within these bounds. */
  private static final long LEAST_MILLIS = 6_000;

  private static final long MOST_MILLIS = 60_000;

  private static final long MOST_LEARNED_MILLIS = 600_000;

  private final Clock clock;
  private long learnedMillis;
  private boolean awaitsLatePiece;
  private long latePull;
  private long lateSince;

  public Patience(Clock clock) {
    this.clock = clock;
  }

  /** A copy of gigabytes must not begin again because its lender has paused for some seconds. */
  static long after(long copyMillis) {
    return Math.clamp(copyMillis, LEAST_MILLIS, MOST_MILLIS);
  }

  /** To be told of every piece, also while no copy is under way. */
  public void heard(Note note) {
    switch (note) {
      case Note.Piece piece -> heard(piece.name());
      case Note.FileList list -> heard(list.name());
      case Note.Bytes bytes -> heard(bytes.name());
      default -> {}
    }
  }

  private void heard(long reply) {
    if (awaitsLatePiece && reply == latePull) {
      awaitsLatePiece = false;
      learnedMillis = Math.min(2 * (clock.steadyMillis() - lateSince), MOST_LEARNED_MILLIS);
    }
  }

  long millisAfter(long copyMillis) {
    return Math.max(learnedMillis, after(copyMillis));
  }

  void gaveUp(long pull, long waitedMillis) {
    awaitsLatePiece = true;
    latePull = pull;
    lateSince = clock.steadyMillis() - waitedMillis;
  }

  void copyIsWhole() {
    learnedMillis = 0;
  }
}
