package dev.tallymark.cli.remote;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Sends each depot its rows from a queue of its own. The others go on closing while one is silent,
 * so their rows must not wait for it.
 */
final class DepotQueues {
  /** Minutes of the busiest hub's scans. Reading waits once so much is queued. */
  private static final long MAX_CHARS = 64 << 20;

  private static final int MAX_CALLS = 192;

  @FunctionalInterface
  interface Sender {
    void send(List<FactRow> ofOneDepot) throws IOException, InterruptedException;
  }

  private static final class Queue {
    final ArrayDeque<FactRow> rows = new ArrayDeque<>();
    int senders;
    boolean hasFailed;
  }

  private final Sender sender;
  private final int sendersEach;
  private final Runnable onFailure;
  private final Map<String, Queue> queues = new HashMap<>();
  private final Semaphore calls = new Semaphore(MAX_CALLS);
  private long chars;
  private int senders;
  private @Nullable Throwable failure;

  /** With one sender for each depot, its rows arrive in order. */
  DepotQueues(Sender sender, int sendersEach, Runnable onFailure) {
    this.sender = sender;
    this.sendersEach = sendersEach;
    this.onFailure = onFailure;
  }

  /** Returns false if a depot has failed, so that no more should be read. */
  synchronized boolean add(List<FactRow> rows) throws InterruptedException {
    while (chars >= MAX_CHARS && failure == null) {
      wait();
    }
    for (FactRow row : rows) {
      queues.computeIfAbsent(row.depot(), _ -> new Queue()).rows.add(row);
      chars += charsOf(row);
    }
    for (Queue queue : queues.values()) {
      if (!queue.rows.isEmpty() && queue.senders < sendersEach) {
        queue.senders++;
        senders++;
        Thread.startVirtualThread(() -> drain(queue));
      }
    }
    return failure == null;
  }

  /** Waits until every depot has its rows or has failed, and then throws the first failure. */
  synchronized void finish() throws IOException, InterruptedException {
    while (senders > 0) {
      wait();
    }
    switch (failure) {
      case null -> {}
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      default -> throw new IllegalStateException(failure);
    }
  }

  private void drain(Queue queue) {
    for (List<FactRow> batch = next(queue); !batch.isEmpty(); batch = next(queue)) {
      calls.acquireUninterruptibly();
      try {
        sender.send(batch);
      } catch (Throwable e) { // An Error must not pass for rows that were sent.
        failed(queue, e);
        onFailure.run();
      } finally {
        calls.release();
      }
    }
  }

  /** A sender that is given no rows has ended. */
  private synchronized List<FactRow> next(Queue queue) {
    var batch = new ArrayList<FactRow>();
    long taken = 0;
    while (!queue.hasFailed && !queue.rows.isEmpty() && taken < Intake.BATCH_CHARS) {
      batch.add(queue.rows.remove());
      taken += charsOf(batch.getLast());
    }
    chars -= taken;
    if (batch.isEmpty()) {
      queue.senders--;
      senders--;
    }
    notifyAll();
    return batch;
  }

  private synchronized void failed(Queue queue, Throwable cause) {
    queue.hasFailed = true;
    failure = failure == null ? cause : failure;
  }

  private static int charsOf(FactRow row) {
    return row.fact().length() + 1;
  }
}
