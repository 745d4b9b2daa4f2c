package dev.tallymark.client;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/**
 * Takes a call from node to node until one gives a definite reply. The next call begins at that
 * node. Each node has at most one try of a call at a time.
 */
final class Retries {
  private static final long FIRST_PAUSE_MILLIS = 25;
  private static final long LONGEST_PAUSE_MILLIS = 1_000;

  /** Says when the next node is tried although a try is still under way. */
  @FunctionalInterface
  interface Hedge {
    void awaitOverdue(URI node) throws InterruptedException;
  }

  private final List<URI> urls;
  private final Duration patience;
  private volatile int lastToReply;

  Retries(List<URI> urls, Duration patience) {
    this.urls = urls;
    this.patience = patience;
  }

  /** Without a hedge, the tries run one after another on the caller's thread. */
  <T> T insist(
      Nodes.Attempt<T> attempt, Optional<Hedge> hedge, BiConsumer<URI, IOException> onFailure)
      throws IOException, InterruptedException {
    var call = new Call<>(attempt, hedge.filter(_ -> urls.size() > 1), onFailure);
    try {
      return call.run();
    } finally {
      call.underWay.values().forEach(loser -> loser.giveUp());
    }
  }

  /** Asks each node once at most, and gives nothing if none has a definite reply. */
  <T> Optional<T> oneRound(Nodes.Attempt<T> attempt) throws Refused, InterruptedException {
    int first = lastToReply;
    for (int tries = 0; tries < urls.size(); tries++) {
      int index = (first + tries) % urls.size();
      try {
        T reply = attempt.at(urls.get(index));
        lastToReply = index;
        return Optional.of(reply);
      } catch (Refused e) {
        lastToReply = index;
        throw e;
      } catch (IOException _) {
        // The next node may serve it.
      }
    }
    return Optional.empty();
  }

  /** After so many rounds have failed. It grows, and is random so that clients spread out. */
  static Duration pauseAfter(int rounds) {
    long most = Math.min(LONGEST_PAUSE_MILLIS, FIRST_PAUSE_MILLIS << Math.min(10, rounds));
    return Duration.ofMillis(ThreadLocalRandom.current().nextLong(most / 2, most));
  }

  private final class Call<T> {
    private final Nodes.Attempt<T> attempt;
    private final Optional<Hedge> hedge;
    private final BiConsumer<URI, IOException> onFailure;
    private final long deadline = System.nanoTime() + patience.toNanos();
    private final int first = lastToReply;

    /** By the index of the node. */
    private final Map<Integer, Try> underWay = new HashMap<>();

    /** The tries that have ended or become overdue. */
    private final BlockingQueue<Try> news = new LinkedBlockingQueue<>();

    private int turns;

    Call(Nodes.Attempt<T> attempt, Optional<Hedge> hedge, BiConsumer<URI, IOException> onFailure) {
      this.attempt = attempt;
      this.hedge = hedge;
      this.onFailure = onFailure;
    }

    T run() throws IOException, InterruptedException {
      Try newest = startNext();
      while (true) {
        Try changed = news.take();
        boolean hasTime = System.nanoTime() - deadline <= 0;
        if (changed.isDone() && underWay.remove(changed.index, changed)) {
          try {
            T reply = changed.reply();
            lastToReply = changed.index;
            return reply;
          } catch (Refused e) {
            lastToReply = changed.index;
            throw e;
          } catch (IOException e) {
            onFailure.accept(urls.get(changed.index), e);
            if (!hasTime && underWay.isEmpty()) {
              throw new IOException(
                  "none of " + urls + " gave a reply, so the outcome is unknown. Last: " + e, e);
            }
          }
        }
        boolean awaitsNewest = underWay.containsValue(newest) && !newest.overdue;
        if (hasTime && !awaitsNewest && underWay.size() < urls.size()) {
          newest = startNext();
        }
      }
    }

    /** At the next node that has no try, and after a pause if that begins a new round. */
    private Try startNext() {
      Duration pause = Duration.ZERO;
      int index;
      do {
        if (turns > 0 && turns % urls.size() == 0) {
          pause = pauseAfter(turns / urls.size());
        }
        index = (first + turns++) % urls.size();
      } while (underWay.containsKey(index));
      var next = new Try(index, pause);
      underWay.put(index, next);
      hedge.ifPresentOrElse(it -> Thread.startVirtualThread(() -> next.runWatched(it)), next);
      return next;
    }

    private final class Try extends FutureTask<T> {
      private final int index;
      private final Duration pause;
      private volatile boolean overdue;

      Try(int index, Duration pause) {
        super(
            () -> {
              Thread.sleep(pause);
              return attempt.at(urls.get(index));
            });
        this.index = index;
        this.pause = pause;
      }

      void runWatched(Hedge watch) {
        Thread watcher =
            Thread.startVirtualThread(
                () -> {
                  try {
                    Thread.sleep(pause);
                    watch.awaitOverdue(urls.get(index));
                    overdue = true;
                    news.add(this);
                  } catch (InterruptedException _) {
                    // The try has ended in time.
                  }
                });
        run();
        watcher.interrupt();
      }

      @Override
      protected void done() {
        news.add(this);
      }

      /** A reply that is read line by line would keep its node at work. */
      void giveUp() {
        if (!cancel(true) && state() == State.SUCCESS && resultNow() instanceof Lines lines) {
          lines.close();
        }
      }

      T reply() throws IOException, InterruptedException {
        try {
          return get();
        } catch (ExecutionException e) {
          switch (e.getCause()) {
            case IOException cause -> throw cause;
            case InterruptedException cause -> throw cause;
            case RuntimeException cause -> throw cause;
            case Error cause -> throw cause;
            case null, default -> throw new IllegalStateException(e);
          }
        }
      }
    }
  }
}
