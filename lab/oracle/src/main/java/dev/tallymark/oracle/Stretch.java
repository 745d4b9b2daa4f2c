package dev.tallymark.oracle;

/**
 * The clocks that are above one time and at most another.
 *
 * @param lastTick for ticks it reaches this far, if that is further
 */
public record Stretch(long after, long through, long lastTick) {
  public static final Stretch ALL = new Stretch(Event.NEVER, Event.FOR_EVER, Event.NEVER);

  public Stretch forTicks() {
    return new Stretch(after, Math.max(through, lastTick), lastTick);
  }

  /** Whether it has any of the clocks from the first to the last. */
  public boolean meets(long first, long last) {
    return after < through && after < last && first <= through;
  }
}
