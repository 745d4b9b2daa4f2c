package dev.tallymark.bench.run;

/**
 * More traffic than the rate.
 *
 * @param afterSeconds the measured second at which it begins, or 0 if it begins with the warm-up
 */
public record Peak(int times, int afterSeconds) {
  public static final Peak NONE = new Peak(1, 0);

  /** Whether a moment lies in a peak that has followed some calm measured seconds. */
  boolean isTimedApartAt(long moment, Timetable timetable) {
    return afterSeconds > 0 && moment >= start(timetable);
  }

  long start(Timetable timetable) {
    return afterSeconds == 0 ? 0 : timetable.measuredFrom() + afterSeconds * Timetable.SECOND;
  }
}
