package dev.tallymark.oracle;

/** Something that runs a plan, and hands each answer to whom it was told. */
interface Runner {
  /** Takes an event, and perhaps does some of the work that follows. */
  void take(Event event);

  /** Says that nothing is closed yet, which is all that an empty need waits for. */
  void announce();

  /** Does all that is left to do. */
  void settle();
}
