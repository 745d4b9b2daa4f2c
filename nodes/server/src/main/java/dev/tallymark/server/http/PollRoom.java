package dev.tallymark.server.http;

import java.util.LinkedHashSet;

/**
 * Bounds the answers that one lane's subscribers have read, and that wait for the disk before they
 * may be written. One close can wake thousands at once. Those that find no room wait their turn,
 * and hold nothing meanwhile.
 */
final class PollRoom {
  private final long limit;
  private final LinkedHashSet<Runnable> waiting = new LinkedHashSet<>();
  private long used;

  PollRoom(long limit) {
    this.limit = limit;
  }

  /** Whether a subscriber may poll now. If not, {@code poll} is run once it may. */
  boolean admits(Runnable poll) {
    if (used >= limit) {
      waiting.add(poll);
    }
    return used < limit;
  }

  void hold(long bytes) {
    used += bytes;
  }

  /** The subscriber neither holds nor awaits anything any more. */
  void release(Runnable poll, long bytes) {
    waiting.remove(poll);
    used -= bytes;
    while (bytes > 0 && used < limit && !waiting.isEmpty()) {
      waiting.removeFirst().run();
    }
  }
}
