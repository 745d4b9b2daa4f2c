package dev.tallymark.server.host;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/**
 * Sends a disk the large files that are being written to it, a stretch at a time, and holds their
 * writers back while it is behind. The system alone would gather gigabytes and write them at once,
 * and each sync of the node's log would wait behind those. For any thread.
 */
final class EarlySyncs {
  static final long STRETCH_BYTES = 16 << 20;

  /** A shorter end of a file is left to the system. */
  static final long LEAST_BYTES = 2 << 20;

  /** They overlap, so a disk whose every sync is slow still gets its full rate. */
  static final int MOST_UNDER_WAY = 16;

  @FunctionalInterface
  interface Work {
    void run() throws IOException;
  }

  /** One that no thread has begun is done by whoever waits for it. */
  static final class Sync extends FutureTask<Boolean> {
    private Sync(Work work) {
      super(
          () -> {
            work.run();
            return true;
          });
    }

    /** The system reports a failed write only once, so a file's last sync must ask all earlier. */
    void await() throws IOException {
      run();
      try {
        var _ = get();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException(e);
      }
    }
  }

  private final Queue<Sync> underWay = new ArrayDeque<>();

  Sync begin(Work work, Executor threads) {
    var sync = new Sync(work);
    synchronized (underWay) {
      underWay.removeIf(Sync::isDone);
      underWay.add(sync);
    }
    threads.execute(sync);
    return sync;
  }

  /** Returns once there is room for another. */
  void keepUp() throws IOException {
    while (true) {
      Sync oldest;
      synchronized (underWay) {
        underWay.removeIf(Sync::isDone);
        if (underWay.size() < MOST_UNDER_WAY) {
          return;
        }
        oldest = underWay.element();
      }
      oldest.await();
    }
  }
}
