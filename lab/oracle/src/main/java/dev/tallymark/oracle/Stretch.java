package dev.tallymark.oracle;

/** The clocks that are above one time and at most another. */
public record Stretch(long after, long through) {
  public static final Stretch ALL = new Stretch(Event.NEVER, Event.FOR_EVER);

  /** Whether it has any of the clocks from the first to the last. */
  public boolean meets(long first, long last) {
    return after < through && after < last && first <= through;
  }
}
