package dev.tallymark.client;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Sends a snapshot's lines in batches, a few at once, so that the file is read while the office
 * works. Each says where it lies, so their order does not matter.
 */
final class SnapshotBatches implements ReferenceClient.Sink, AutoCloseable {
  interface Post {
    /** {@code first} is how many lines come before these. */
    void send(long first, List<String> lines) throws IOException, InterruptedException;
  }

  /** The office looks at nothing else while it takes a batch, and its closes wait. */
  private static final int BATCH_CHARS = 256 << 10;

  private static final int MOST_UNDER_WAY = 4;

  private final Post post;
  private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
  private final Deque<Future<?>> underWay = new ArrayDeque<>();
  private List<String> batch = new ArrayList<>();
  private int chars;
  private long count;

  SnapshotBatches(Post post) {
    this.post = post;
  }

  @Override
  public void take(String line) throws IOException, InterruptedException {
    if (line.isBlank() || line.contains("\n") || !Nodes.isWhole(line)) {
      throw new ReferenceClient.BadRow(count, "is not one line of whole characters");
    }
    count++;
    batch.add(line);
    chars += line.length();
    if (chars >= BATCH_CHARS) {
      send();
      awaitAllBut(MOST_UNDER_WAY - 1);
    }
  }

  /** When it returns, the office has had every line. Returns how many they are. */
  long finish() throws IOException, InterruptedException {
    send();
    awaitAllBut(0);
    return count;
  }

  private void send() {
    List<String> lines = batch;
    long first = count - lines.size();
    underWay.add(
        senders.submit(
            () -> {
              post.send(first, lines);
              return lines.size();
            }));
    batch = new ArrayList<>();
    chars = 0;
  }

  private void awaitAllBut(int left) throws IOException, InterruptedException {
    while (underWay.size() > left) {
      try {
        var _ = underWay.removeFirst().get();
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case IOException failure -> throw failure;
          case RuntimeException failure -> throw failure;
          case null, default -> throw new IOException(e);
        }
      }
    }
  }

  @Override
  public void close() {
    senders.shutdownNow();
    senders.close();
  }
}
