package dev.tallymark.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Takes facts one at a time, from any thread, and sends them in batches: all that came while the
 * last batch was under way. So a lone fact does not wait, and a busy caller pays for few syncs.
 *
 * <p>A fact with a column that the depot does not know waits for the catalog. A second thread sends
 * those, so that the others do not become late behind them.
 */
public final class FactWriter implements AutoCloseable {
  private static final int MAX_QUEUED = 10_000;

  private record Queued(String fact, CompletableFuture<DepotClient.Fate> fate) {}

  private interface Step {
    void take(Offer offer) throws IOException, InterruptedException;
  }

  private final List<Queued> queue = new ArrayList<>();
  private final List<Queued> unconfirmed = new ArrayList<>();
  private final Function<List<String>, Offer> offers;
  private final Thread sender;
  private final Thread confirmer;
  private boolean closed;
  private boolean allSent;

  FactWriter(Function<List<String>, Offer> offers) {
    this.offers = offers;
    sender = Thread.ofVirtual().unstarted(this::sendAll);
    confirmer = Thread.ofVirtual().unstarted(this::confirmAll);
    sender.start();
    confirmer.start();
  }

  /**
   * Waits only if too many facts are queued. The future fails if the outcome is unknown, or if the
   * call itself was refused. Close a time only once the futures of its facts have succeeded.
   */
  public synchronized CompletableFuture<DepotClient.Fate> add(String fact)
      throws InterruptedException {
    // A future's callback runs on a sending thread, which must not wait for itself.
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
      confirmer.join();
    }
  }

  private boolean isSender() {
    return Thread.currentThread().equals(sender) || Thread.currentThread().equals(confirmer);
  }

  /** Empty once no more will come and all has been taken. */
  private synchronized List<Queued> takeAll(List<Queued> from, BooleanSupplier hasEnded)
      throws InterruptedException {
    while (from.isEmpty() && !hasEnded.getAsBoolean()) {
      wait();
    }
    List<Queued> taken = List.copyOf(from);
    from.clear();
    notifyAll();
    return taken;
  }

  private void sendAll() {
    try {
      for (List<Queued> batch; !(batch = takeAll(queue, () -> closed)).isEmpty(); ) {
        for (Queued one : send(batch, Offer::settleKnown)) {
          if (!putOff(one)) {
            one.fate.completeExceptionally(
                new IOException(
                    "not stored: it has a column that the depot does not know, and too many such facts wait for the catalog"));
          }
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      synchronized (this) {
        allSent = true;
        notifyAll();
      }
    }
  }

  private synchronized boolean putOff(Queued fact) {
    notifyAll();
    return unconfirmed.size() < MAX_QUEUED && unconfirmed.add(fact);
  }

  private void confirmAll() {
    try {
      for (List<Queued> batch; !(batch = takeAll(unconfirmed, () -> allSent)).isEmpty(); ) {
        var _ = send(batch, Offer::settleUnconfirmed);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns those whose fates the step has left open. */
  private List<Queued> send(List<Queued> batch, Step step) {
    Offer offer = offers.apply(batch.stream().map(Queued::fact).toList());
    try {
      step.take(offer);
    } catch (IOException | InterruptedException | RuntimeException e) {
      complete(batch, offer).forEach(one -> one.fate.completeExceptionally(e));
      return List.of();
    }
    return complete(batch, offer);
  }

  private static List<Queued> complete(List<Queued> batch, Offer offer) {
    var open = new ArrayList<Queued>();
    for (int i = 0; i < batch.size(); i++) {
      Queued one = batch.get(i);
      offer.fateOf(i).ifPresentOrElse(one.fate::complete, () -> open.add(one));
    }
    return open;
  }
}
