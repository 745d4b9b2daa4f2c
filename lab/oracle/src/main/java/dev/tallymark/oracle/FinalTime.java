package dev.tallymark.oracle;

/**
 * Bounds on the time through which depots must close before a derivation is final. They are equal
 * wherever the oracle can read the wait off the rule.
 */
public record FinalTime(long earliest, long latest) {
  /** That of a row which needs no fact and no close. */
  public static final FinalTime AT_ONCE = at(Event.NEVER);

  public static final FinalTime UNKNOWN = new FinalTime(Event.NEVER, Event.FOR_EVER);

  public static FinalTime at(long time) {
    return new FinalTime(time, time);
  }

  public FinalTime and(FinalTime other) {
    return new FinalTime(Math.max(earliest, other.earliest), Math.max(latest, other.latest));
  }

  public FinalTime orSooner() {
    return new FinalTime(Event.NEVER, latest);
  }

  public boolean isExact() {
    return earliest == latest;
  }

  public boolean isSurelyWithin(long after, long through) {
    return (after == Event.NEVER || after < earliest) && latest <= through;
  }

  public boolean mayBeWithin(long after, long through) {
    return after < through && (after == Event.NEVER || after < latest) && earliest <= through;
  }
}
