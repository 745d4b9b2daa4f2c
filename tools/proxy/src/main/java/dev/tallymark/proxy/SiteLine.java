package dev.tallymark.proxy;

import java.util.ArrayDeque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * One direction of a site's line, which all of its nodes share. Like TCP, it keeps the order and
 * loses nothing: a message waits for those before it, takes its bytes' time, and then travels.
 */
final class SiteLine {
  /** A rate of 0 is unlimited. */
  record Shape(int delayMillis, int kbitPerSecond) {}

  private record Passage(long arrivesAt, Runnable arrive) {}

  /** About what TLS, TCP and IP add to a message. */
  private static final int HEADER_BYTES = 74;

  private final ScheduledExecutorService timer;
  private final ArrayDeque<Passage> underWay = new ArrayDeque<>();
  private long freeAt = System.nanoTime();

  SiteLine(ScheduledExecutorService timer) {
    this.timer = timer;
  }

  synchronized void carry(Shape shape, int bytes, Runnable arrive) {
    long now = System.nanoTime();
    long sending =
        shape.kbitPerSecond == 0 ? 0 : (bytes + HEADER_BYTES) * 8_000_000L / shape.kbitPerSecond;
    freeAt = Math.max(freeAt, now) + sending;
    underWay.add(new Passage(freeAt + TimeUnit.MILLISECONDS.toNanos(shape.delayMillis), arrive));
    if (underWay.size() == 1) {
      awaitFirst();
    }
  }

  private void awaitFirst() {
    long wait = underWay.getFirst().arrivesAt - System.nanoTime();
    var _ = timer.schedule(this::deliverFirst, wait, TimeUnit.NANOSECONDS);
  }

  private void deliverFirst() {
    Passage first;
    synchronized (this) {
      first = underWay.removeFirst();
      if (!underWay.isEmpty()) {
        awaitFirst();
      }
    }
    // The timer has one thread, so the next cannot overtake this.
    first.arrive.run();
  }
}
