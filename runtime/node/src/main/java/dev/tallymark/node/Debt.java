package dev.tallymark.node;

/** How much more of something a program has used than it has earned. */
final class Debt {
  private final long perInput;
  private final long perMilli;
  private long owed;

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

  void earn(long inputs) {
    owed -= inputs * perInput;
  }

  /**
   * Idleness pays debts too. Savings are capped, or a long good life would buy a long bad one. What
   * was earned for inputs that still wait is kept beyond the cap, but idleness does not add to it.
   */
  void idle(long millis, long maxSavings, long waitingInputs) {
    long kept = Math.max(owed, -maxSavings - waitingInputs * perInput);
    owed = Math.min(kept, Math.max(owed - millis * perMilli, -maxSavings));
  }
}
