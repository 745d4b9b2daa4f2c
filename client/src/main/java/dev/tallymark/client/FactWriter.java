package dev.tallymark.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;

/**
 * Takes facts one at a time, from any thread, and sends them in batches: all that came while the
 * last batch was under way. So a lone fact does not wait, and a busy caller pays for few syncs.
 */
public final class FactWriter implements AutoCloseable {
  private static final int MAX_QUEUED = 10_000;

  private record Queued(String fact, CompletableFuture<DepotClient.Fate> fate) {}

  private final BlockingQueue<Optional<Queued>> queue = new ArrayBlockingQueue<>(MAX_QUEUED);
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
    if (closed) {
      throw new IllegalStateException("the writer is closed");
    }
    var fate = new CompletableFuture<DepotClient.Fate>();
    queue.put(Optional.of(new Queued(fact, fate)));
    return fate;
  }

  /** Returns when every future is complete. */
  @Override
  public void close() throws InterruptedException {
    synchronized (this) {
      if (!closed) {
        queue.put(Optional.empty());
        closed = true;
      }
    }
    sender.join();
  }

  private void run() {
    try {
      for (boolean last = false; !last; ) {
        var taken = new ArrayList<>(List.of(queue.take()));
        queue.drainTo(taken);
        last = taken.getLast().isEmpty();
        send(taken.stream().flatMap(Optional::stream).toList());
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
