package dev.tallymark.catalog;

/**
 * When a voter replaces its log by a snapshot. A snapshot costs as much as the whole catalog, so a
 * large catalog has one seldom. But an entry can hold a whole table, and a rejoin sends them all,
 * so large entries bring one soon.
 */
final class SnapshotSchedule {
  /** MicroRaft itself takes one at each multiple of this. */
  static final int MOST_ENTRIES = 256;

  /** MicroRaft may keep a tenth of that many entries from before a snapshot, so it needs more. */
  static final int FEWEST_ENTRIES = 32;

  private static final long SMALL_BYTES = 256 << 10;
  private static final int SNAPSHOT_BYTES_PER_ENTRY_BYTE = 4;

  private long snapshotIndex;
  private long snapshotBytes;
  private long appliedIndex;
  private long entryBytes;
  private boolean isOwed;
  private boolean wantsPadding;

  /** The entries so far must leave the log, however few and small they are. */
  void owe() {
    isOwed = true;
    wantsPadding = true;
  }

  /** How many empty entries a leader must add, so that every voter can take what it owes. */
  int takePadding() {
    int entries = wantsPadding ? 2 * FEWEST_ENTRIES : 0;
    wantsPadding = false;
    return entries;
  }

  void applied(long index, int bytes) {
    appliedIndex = index;
    entryBytes += bytes;
  }

  void taken(long index, int bytes) {
    snapshotIndex = index;
    snapshotBytes = bytes;
    entryBytes = 0;
    isOwed = false;
  }

  boolean isDue() {
    return appliedIndex - snapshotIndex >= FEWEST_ENTRIES
        && MOST_ENTRIES - appliedIndex % MOST_ENTRIES >= FEWEST_ENTRIES
        && (isOwed
            || snapshotBytes <= Math.max(SMALL_BYTES, SNAPSHOT_BYTES_PER_ENTRY_BYTE * entryBytes));
  }
}
