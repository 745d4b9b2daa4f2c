package dev.tallymark.tally;

/** A copy that had no room is tried again after a pause, which doubles while the want lasts. */
final class NoRoomPause {
  private static final long FIRST_MILLIS = 15_000;
  private static final long LONGEST_MILLIS = 120_000;

  /** The pause ends once the disk has so much more room. */
  private static final long MORE_ROOM_BYTES = 16 << 20;

  private long nextMillis = FIRST_MILLIS;
  private long until = Long.MIN_VALUE;
  private long tooLittleFreeBytes;
  private boolean isWanting;

  /** A copy that began with so many bytes free has found them too few. */
  void begin(long now, long freeBytes) {
    until = now + nextMillis;
    nextMillis = Math.min(2 * nextMillis, LONGEST_MILLIS);
    tooLittleFreeBytes = freeBytes;
    isWanting = true;
  }

  boolean lasts(long now, long freeBytes) {
    return now < until && isTooLittle(freeBytes);
  }

  void tryAgain(long freeBytes) {
    isWanting &= isTooLittle(freeBytes);
  }

  /** Whether the last copy had no room, and none has begun with more. */
  boolean isWanting() {
    return isWanting;
  }

  void copied() {
    nextMillis = FIRST_MILLIS;
    isWanting = false;
  }

  private boolean isTooLittle(long freeBytes) {
    return freeBytes - MORE_ROOM_BYTES < tooLittleFreeBytes;
  }
}
