package dev.tallymark.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes facts one at a time, from any thread, and sends them in batches: all that came while the
 * last batch was under way. So a lone fact does not wait, and a busy caller pays for few syncs.
 */
public final class FactWriter implements AutoCloseable {
  private static final int MAX_QUEUED = 10_000;

  private record Queued(String fact, CompletableFuture<DepotClient.Fate> fate) {}

  private final List<Queued> queue = new ArrayList<>();
  private final DepotClient depot;
  private final String stream;
  private final DepotClient.Late policy;
  private final Thread sender;
  private boolean closed;

  FactWriter(DepotClient depot, String stream, DepotClient.Late policy) {
    this.depot = depot;
    this.stream = stream;
    this.policy = policy;
    sender = Thread.ofVirtual().start(this::run);
  }

  /**
   * Waits only if too many facts are queued. The future fails if the outcome is unknown, or if the
   * call itself was refused. Close a time only once the futures of its facts have succeeded.
   */
  public synchronized CompletableFuture<DepotClient.Fate> add(String fact)
      throws InterruptedException {
    // A future's callback runs on the sender's thread, which must not wait for itself.
    while (queue.size() >= MAX_QUEUED && !closed && !isSender()) {
      wait();
    }
    if (closed) {
      throw new IllegalStateException("the writer is closed");
    }
    var fate = new CompletableFuture<DepotClient.Fate>();
    queue.add(new Queued(fact, fate));
    notifyAll();
    return fate;
  }

  /** Returns when every future is complete, or at once if a future's callback calls it. */
  @Override
  public void close() throws InterruptedException {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    if (!isSender()) {
      sender.join();
    }
  }

  private boolean isSender() {
    return Thread.currentThread().equals(sender);
  }

  /** Empty once the writer is closed and all has been taken. */
  private synchronized List<Queued> takeAll() throws InterruptedException {
    while (queue.isEmpty() && !closed) {
      wait();
    }
    List<Queued> taken = List.copyOf(queue);
    queue.clear();
    notifyAll();
    return taken;
  }

  private void run() {
    try {
      for (List<Queued> batch = takeAll(); !batch.isEmpty(); batch = takeAll()) {
        send(batch);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void send(List<Queued> batch) {
    try {
      List<DepotClient.Fate> fates =
          depot.offer(stream, batch.stream().map(Queued::fact).toList(), policy);
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).fate.complete(fates.get(i));
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      batch.forEach(one -> one.fate.completeExceptionally(e));
    }
  }
}
