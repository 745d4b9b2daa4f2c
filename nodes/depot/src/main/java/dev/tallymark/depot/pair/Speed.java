package dev.tallymark.depot.pair;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * What a machine would add to a commit, as its {@link SpeedMeter} has it.
 *
 * @param syncMillis what a sync usually takes
 * @param lateMillis how late a timer usually comes
 * @param lastingMillis the least that the two have added up to in any of the last seconds
 * @param asMemberMillis what they added up to when it last was a member, while that is held against
 *     it
 */
record Speed(long syncMillis, long lateMillis, long lastingMillis, long asMemberMillis) {
  static final Speed QUICK = new Speed(0, 0, 0, 0);

  // A difference must be this large in both ways, or noise would move pairs.
  static final long MARGIN_MILLIS = 25;
  static final int FACTOR = 3;

  long usualMillis() {
    return syncMillis + lateMillis;
  }

  /** What it would add as a member. */
  long expectedMillis() {
    return Math.max(usualMillis(), asMemberMillis);
  }

  boolean isFarBehind(long othersMillis) {
    return lastingMillis >= Math.max(othersMillis + MARGIN_MILLIS, FACTOR * othersMillis);
  }

  /** Any less would decide no comparison, so members that are in step do not send it. */
  boolean isWorthTelling() {
    return FACTOR * usualMillis() >= MARGIN_MILLIS;
  }

  void write(Out out) {
    out.natural(syncMillis).natural(lateMillis).natural(lastingMillis).natural(asMemberMillis);
  }

  static Speed read(In in) {
    return new Speed(in.natural(), in.natural(), in.natural(), in.natural());
  }
}
