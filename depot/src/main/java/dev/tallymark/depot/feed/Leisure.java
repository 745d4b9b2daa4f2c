package dev.tallymark.depot.feed;

/**
 * The time that a depot has for twins that replay its log while their siblings are live. No answer
 * waits for those, and every depot replays for a returning node at the same moment.
 */
final class Leisure {
  private static final int REST_A_MILLI_OF_WORK = 3;

  /** Answers wait for a close. */
  private static final long AFTER_CLOSE_MILLIS = 100;

  /** However little time there is, a replay reads so many entries for each that is written. */
  private static final int LEAST_GAIN = 3;

  /** Where a replay was, and the log's end, when it began. */
  record Outset(long position, long length) {
    boolean isOnTime(long positionNow, long lengthNow) {
      return positionNow - position >= LEAST_GAIN * (lengthNow - length);
    }
  }

  private long restUntil = Long.MIN_VALUE;
  private long quietUntil = Long.MIN_VALUE;

  /** Closes that follow each other closely do not put a replay off for ever. */
  void closed(long now) {
    if (now - AFTER_CLOSE_MILLIS > quietUntil) {
      quietUntil = now + AFTER_CLOSE_MILLIS;
    }
  }

  /** Zero if a replay may go on. */
  long waitMillis(long now, boolean onTime) {
    return Math.max(now, onTime ? Math.max(restUntil, quietUntil) : quietUntil) - now;
  }

  void worked(long from, long until) {
    restUntil = until + REST_A_MILLI_OF_WORK * (until - from);
  }
}
