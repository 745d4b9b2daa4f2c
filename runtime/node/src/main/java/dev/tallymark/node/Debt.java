package dev.tallymark.node;

/** How much more of something a program has used than it has earned. */
final class Debt {
  private final long perInput;
  private final long perMilli;
  private long owed;

  /** What it has drawn on the rows that are stored for it, and has not given back. */
  private long drawn;

  Debt(long perInput, long perMilli) {
    this.perInput = perInput;
    this.perMilli = perMilli;
  }

  long owed() {
    return owed;
  }

  void spend(long amount) {
    owed += amount;
  }

  void resumeWith(long saved) {
    owed = saved;
  }

  void earn(long inputs) {
    owed -= inputs * perInput;
  }

  /**
   * Stored rows earn when they are found, which may be long after they came. But all that are
   * stored earn only once between them, however often they are found.
   */
  void draw(long inputs, long stored, long dropped) {
    drawn = Math.max(0, drawn - worth(dropped));
    long amount = Math.clamp(worth(stored) - drawn, 0, worth(inputs));
    drawn += amount;
    owed -= amount;
  }

  private long worth(long inputs) {
    return Math.min(inputs, (1L << 61) / Math.max(1, perInput)) * perInput;
  }

  /**
   * Idleness pays debts too. Savings are capped, or a long good life would buy a long bad one. What
   * was earned for inputs that still wait is kept beyond the cap, but idleness does not add to it.
   */
  void idle(long millis, long maxSavings, long waitingInputs) {
    long kept = Math.max(owed, -maxSavings - waitingInputs * perInput);
    // What it did not need goes back to the stored rows.
    drawn = Math.max(0, drawn - (kept - owed));
    owed = Math.min(kept, Math.max(owed - millis * perMilli, -maxSavings));
  }
}
