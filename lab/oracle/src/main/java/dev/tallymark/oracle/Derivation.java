package dev.tallymark.oracle;

/**
 * What the division between versions needs to know of one way to derive a row.
 *
 * <p>Its <i>positive facts</i> are the facts and ticks that it reaches through positive atoms, at
 * any depth, the witnesses of a min or a max, and the members of a threshold that streams. The
 * oracle cannot always tell whether an aggregate streams, so some facts are only perhaps positive.
 *
 * @param place whether some positive fact is in the stretch that was asked about
 * @param lastClock of the facts that are surely positive. A tick lasts for its whole period
 * @param lastFact of those that may be. Here a tick counts as its first millisecond
 * @param hasAnEvent whether one that is surely positive is no tick
 */
public record Derivation(
    Place place, long lastClock, long lastFact, FinalTime finalTime, boolean hasAnEvent) {
  public enum Place {
    OUTSIDE,
    PERHAPS_INSIDE,
    INSIDE
  }

  public static Derivation withNoFact(FinalTime finalTime) {
    return new Derivation(Place.OUTSIDE, Event.NEVER, Event.NEVER, finalTime, false);
  }

  /** A fact, or a tick with the first and last milliseconds of its period. */
  public static Derivation ofFact(long first, long last, Stretch stretch, boolean isAnEvent) {
    Place place = stretch.meets(first, last) ? Place.INSIDE : Place.OUTSIDE;
    return new Derivation(place, last, first, FinalTime.at(first), isAnEvent);
  }

  public Derivation and(Derivation other) {
    return new Derivation(
        place.compareTo(other.place) > 0 ? place : other.place,
        Math.max(lastClock, other.lastClock),
        Math.max(lastFact, other.lastFact),
        finalTime.and(other.finalTime),
        hasAnEvent || other.hasAnEvent);
  }

  /** What it adds to a derivation that may or may not use it. */
  public Derivation perhaps() {
    Place weaker = place == Place.INSIDE ? Place.PERHAPS_INSIDE : place;
    return new Derivation(weaker, Event.NEVER, lastFact, finalTime.orSooner(), false);
  }

  public boolean surelyHasAFact() {
    return lastClock != Event.NEVER;
  }

  public boolean mayHaveAFact() {
    return lastFact != Event.NEVER;
  }
}
