package dev.tallymark.cli.remote;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads files ahead on a thread of its own, so that a slow pipe's rows do not wait for a full
 * batch. Senders are woken for a batch, and not for each row.
 */
final class Intake implements AutoCloseable {
  // Even at three bytes a character this is well below what a depot takes at once.
  static final int BATCH_CHARS = 2 << 20;
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Thread reader;
  private List<FactRow> batch = new ArrayList<>();
  private long batchChars;
  private long batchDueAt;
  private boolean ended;
  private @Nullable RuntimeException failure;

  Intake(List<String> files, StreamFiles stream) {
    reader = Thread.ofPlatform().daemon().unstarted(() -> readAll(files, stream));
    reader.start();
  }

  /** Empty at the end. A bad line is thrown in place of the batch that it is in. */
  synchronized List<FactRow> next() throws InterruptedException {
    while (!ended && batchChars < BATCH_CHARS) {
      long left = batchDueAt - System.nanoTime();
      if (batch.isEmpty()) {
        wait();
      } else if (left > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      } else {
        break;
      }
    }
    if (failure != null) {
      throw failure;
    }
    List<FactRow> taken = batch;
    batch = new ArrayList<>();
    batchChars = 0;
    notifyAll();
    return taken;
  }

  private synchronized void add(FactRow row) throws InterruptedException {
    while (batchChars >= BATCH_CHARS) {
      wait();
    }
    batchDueAt = batch.isEmpty() ? System.nanoTime() + LINGER_NANOS : batchDueAt;
    batch.add(row);
    batchChars += row.fact().length() + 1;
    if (batch.size() == 1 || batchChars >= BATCH_CHARS) {
      notifyAll();
    }
  }

  private void readAll(List<String> files, StreamFiles stream) {
    // A reader that dies of an Error must not pass for the end.
    RuntimeException outcome = new IllegalStateException("the reader died");
    try {
      for (String file : files) {
        stream.read(file, row -> add(stream.fact(file, row)));
      }
      outcome = null;
    } catch (RuntimeException e) {
      outcome = e;
    } catch (InterruptedException _) {
      // Nobody wants the rest.
    } finally {
      end(outcome);
    }
  }

  private synchronized void end(@Nullable RuntimeException outcome) {
    ended = true;
    failure = outcome;
    notifyAll();
  }

  /** Ends the rows, even while the reader waits for a pipe. */
  @Override
  public synchronized void close() {
    ended = true;
    notifyAll();
    reader.interrupt();
  }
}
