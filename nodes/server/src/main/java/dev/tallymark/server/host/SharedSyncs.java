package dev.tallymark.server.host;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The syncs of one store, which all of a node's threads ask for and one thread runs. A sync serves
 * all who asked before it began, so a lane waits for two at most, however many others are queued.
 */
final class SharedSyncs {
  private final Store store;
  private final AtomicLong begun = new AtomicLong();

  /** The number of the last that succeeded. Touched on the disk's thread only. */
  private long finished;

  SharedSyncs(Store store) {
    this.store = store;
  }

  Store store() {
    return store;
  }

  /**
   * On any thread. Once the task has run on the disk's, all that was written before this call is
   * durable.
   */
  Runnable request() {
    long earlier = begun.get();
    return () -> {
      if (finished <= earlier) {
        long number = begun.incrementAndGet();
        store.sync();
        finished = number;
      }
    };
  }
}
