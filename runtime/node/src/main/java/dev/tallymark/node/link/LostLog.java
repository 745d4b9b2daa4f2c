package dev.tallymark.node.link;

/**
 * How an office's new log lies to the one that it has lost. Each begins an era of positions of its
 * own, with the closes and counts that the last one ended with.
 */
public final class LostLog {
  /** More entries than any log has. */
  private static final long ERA = 1L << 32;

  private LostLog() {}

  public static long eraOf(long position) {
    return position / ERA;
  }

  /** If the lost log's last closes are unknown it leaves an era out, so that no twin goes on. */
  public static long startAfter(long seen, boolean knowsTheCloses) {
    return (eraOf(seen) + (knowsTheCloses ? 1 : 2)) * ERA;
  }

  /** Whether a log that starts here has all its entries since it began anew. */
  public static boolean isFreshStart(long position) {
    return position > 0 && position % ERA == 0;
  }

  /** Whether the one who has come so far has all the closed changes that the new log counts on. */
  public static boolean leadsTo(Reach reach, Reach restart, int stream) {
    return reach.position() > 0
        && eraOf(reach.position()) + 1 == eraOf(restart.position())
        && reach.mark(stream).count() == restart.mark(stream).count()
        && reach.mark(stream).through() <= restart.mark(stream).through();
  }
}
