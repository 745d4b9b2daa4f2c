package dev.tallymark.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.cli.remote.Rows.Row;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads files ahead on a thread of its own, so that a slow pipe's rows do not wait for a full
 * batch.
 */
final class Intake implements AutoCloseable {
  private static final int ROWS_AHEAD = 20_000;
  // Even at three bytes a character this is well below what a depot takes at once.
  private static final int BATCH_CHARS = 2 << 20;
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final Row END = new Row("", 0, "", "");

  private final BlockingQueue<Row> rows = new ArrayBlockingQueue<>(ROWS_AHEAD);
  private final Rows.NewestColumns newest;
  private final Thread reader;

  /** Until the last row has been read, so that a reader that dies cannot pass for the end. */
  private volatile @Nullable RuntimeException failure =
      new IllegalStateException("the reader died");

  private boolean ended;

  Intake(List<String> files, JsonNode columns, Rows.NewestColumns newest, char delimiter) {
    this.newest = newest;
    reader = Thread.ofPlatform().daemon().unstarted(() -> readAll(files, columns, delimiter));
    reader.start();
  }

  /** Empty at the end. A bad line is thrown once the rows before it have been handed over. */
  List<Row> next() throws InterruptedException {
    var batch = new ArrayList<Row>();
    long due = 0;
    for (long chars = 0; !ended && chars < BATCH_CHARS; ) {
      Row row =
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
    if (batch.isEmpty() && found != null) {
      throw found;
    }
    return batch;
  }

  private void readAll(List<String> files, JsonNode columns, char delimiter) {
    try {
      try {
        for (String file : files) {
          read(file, columns, delimiter);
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

  private void read(String file, JsonNode columns, char delimiter) throws InterruptedException {
    try (InputStream bytes = file.equals("-") ? System.in : Files.newInputStream(Path.of(file))) {
      new Rows(file.equals("-") ? "stdin" : file, columns, newest, rows::put)
          .read(new BufferedReader(new InputStreamReader(bytes, UTF_8.newDecoder())), delimiter);
    } catch (IOException e) {
      throw Failure.ofFile(file, e);
    }
  }

  @Override
  public void close() {
    reader.interrupt();
  }
}
