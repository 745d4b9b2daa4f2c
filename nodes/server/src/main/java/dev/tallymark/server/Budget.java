package dev.tallymark.server;

import java.util.concurrent.atomic.AtomicLong;

/** A bound on the bytes that many holders keep in memory between them. For any thread. */
public final class Budget {
  private final long limit;
  private final AtomicLong held = new AtomicLong();

  public Budget(long limit) {
    this.limit = limit;
  }

  /** A share of the heap. */
  public static Budget ofHeap(double fraction) {
    return new Budget((long) (Runtime.getRuntime().maxMemory() * fraction));
  }

  public long limit() {
    return limit;
  }

  public boolean hasRoomFor(long bytes) {
    return held.get() + bytes <= limit;
  }

  public void take(long bytes) {
    held.addAndGet(bytes);
  }

  public void release(long bytes) {
    held.addAndGet(-bytes);
  }
}
