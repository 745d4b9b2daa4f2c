package dev.tallymark.cli.remote;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads files ahead on a thread of its own, so that a slow pipe's rows do not wait for a full
 * batch.
 */
final class Intake implements AutoCloseable {
  private static final int ROWS_AHEAD = 20_000;
  // Even at three bytes a character this is well below what a depot takes at once.
  private static final int BATCH_CHARS = 2 << 20;
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final FactRow END = new FactRow("", 0, "", "");

  private final BlockingQueue<FactRow> rows = new ArrayBlockingQueue<>(ROWS_AHEAD);
  private final Thread reader;

  /** Until the last row has been read, so that a reader that dies cannot pass for the end. */
  private volatile @Nullable RuntimeException failure =
      new IllegalStateException("the reader died");

  private boolean ended;

  Intake(List<String> files, StreamFiles stream) {
    reader = Thread.ofPlatform().daemon().unstarted(() -> readAll(files, stream));
    reader.start();
  }

  /** Empty at the end. A bad line is thrown in place of the batch that it is in. */
  synchronized List<FactRow> next() throws InterruptedException {
    var batch = new ArrayList<FactRow>();
    long due = 0;
    for (long chars = 0; !ended && chars < BATCH_CHARS; ) {
      FactRow row =
          batch.isEmpty() ? rows.take() : rows.poll(due - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (row == null) {
        break;
      }
      ended = row.equals(END);
      if (!ended) {
        due = batch.isEmpty() ? System.nanoTime() + LINGER_NANOS : due;
        batch.add(row);
        chars += row.fact().length() + 1;
      }
    }
    RuntimeException found = failure;
    if (ended && found != null) {
      throw found;
    }
    return batch;
  }

  private void readAll(List<String> files, StreamFiles stream) {
    try {
      try {
        for (String file : files) {
          stream.read(file, row -> rows.put(stream.fact(file, row)));
        }
        failure = null;
      } catch (RuntimeException e) {
        failure = e;
      } finally {
        rows.put(END);
      }
    } catch (InterruptedException _) {
      // Nobody wants the rest.
    }
  }

  @Override
  public void close() {
    reader.interrupt();
  }
}
