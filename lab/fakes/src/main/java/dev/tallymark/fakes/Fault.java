package dev.tallymark.fakes;

/** The kinds of fault that a {@link World} counts, each time that one really takes effect. */
public enum Fault {
  DELAYED,
  REORDERED,
  DUPLICATED,
  DROPPED,
  CORRUPTED,
  /** A message was lost to a cut. */
  CUT_OFF,
  CRASH,
  POWER_CUT,
  /** A batch that had not been synced was lost to a power cut. */
  WRITE_LOST,
  PAUSE,
  CLOCK_JUMP,
  EMPTY_DISK,
  OLD_DISK,
  CORRUPT_BLOCK,
  FULL_DISK,
  /** A node went down before it had recovered from the last time. Counted by whoever can tell. */
  DURING_RECOVERY
}
