package dev.tallymark.seal;

/** The two ends of event time, as the limits of a close. */
public final class Time {
  /** Closed through nothing yet. */
  public static final long NEVER = Long.MIN_VALUE;

  /** Closed for ever. */
  public static final long FOR_EVER = Long.MAX_VALUE;

  private Time() {}
}
