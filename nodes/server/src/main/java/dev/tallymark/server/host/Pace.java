package dev.tallymark.server.host;

/** Whether a store is being written to heavily. It says so at once, and takes it back slowly. */
final class Pace {
  private static final long BUSY_BYTES = 512 << 10;
  private static final long WINDOW_MILLIS = 10_000;
  private static final int QUIET_WINDOWS = 6;

  private long window;
  private long bytes;
  private long busyWindow;
  private boolean busy;

  boolean busy() {
    return busy;
  }

  /** Notes a write, and says whether {@link #busy} has changed. */
  boolean changesWith(long written, long steadyMillis) {
    long now = Math.floorDiv(steadyMillis, WINDOW_MILLIS);
    bytes = written + (now == window ? bytes : 0);
    window = now;
    boolean before = busy;
    if (bytes >= BUSY_BYTES) {
      busyWindow = now;
      busy = true;
    } else if (now - busyWindow > QUIET_WINDOWS) {
      busy = false;
    }
    return busy != before;
  }
}
