package dev.tallymark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A program's answers, each once, and its progress, rising. It outlives connections: each of its
 * attachments resumes at the next node where it left off. The listener is called by one thread at a
 * time, and a slow one slows the nodes' sending.
 *
 * <p>To know repeats it keeps a 128-bit digest of every answer, so its memory grows with them.
 */
public final class Subscription implements AutoCloseable {
  private final Nodes nodes;
  private final String path;
  private final Consumer<Event> listener;
  private final List<Thread> attachments;
  private final Set<UUID> seen = new HashSet<>();
  private long through = Long.MIN_VALUE;
  private @Nullable IOException ended;

  Subscription(Nodes nodes, String path, int count, Consumer<Event> listener) {
    this.nodes = nodes;
    this.path = path;
    this.listener = listener;
    attachments =
        IntStream.range(0, count)
            .mapToObj(first -> Thread.ofVirtual().unstarted(() -> attach(first)))
            .toList();
    attachments.forEach(Thread::start);
  }

  /** The greatest progress so far. */
  public synchronized long through() {
    return through;
  }

  /**
   * Waits until the listener has been told of progress through a time.
   *
   * @return false if that takes longer than the limit
   * @throws IOException if it never will be: the program is gone, say, or the listener threw
   */
  public synchronized boolean await(long time, Duration limit)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (through < time) {
      long left = deadline - System.nanoTime();
      if (ended != null) {
        throw ended;
      }
      if (left <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    return true;
  }

  /** The listener is not called after this. */
  @Override
  public void close() {
    end(new IOException("the subscription was closed"));
  }

  private void attach(int first) {
    try {
      follow(first);
    } catch (Refused e) {
      end(e);
    } catch (RuntimeException e) {
      end(new IOException("an event could not be handed over", e));
    } catch (InterruptedException _) {
      // It has ended.
    }
  }

  private void follow(int first) throws Refused, InterruptedException {
    Optional<String> cursor = Optional.empty();
    for (int index = first, failures = 0; ; index = (index + 1) % nodes.urls().size()) {
      try (var connection =
          new Connection(nodes.open(nodes.urls().get(index), path, cursor), cursor)) {
        while (true) {
          handOver(connection.next());
          cursor = connection.cursor();
          failures = 0;
        }
      } catch (Refused e) {
        throw e;
      } catch (IOException _) {
        nodes.pause(++failures);
      }
    }
  }

  // An attachment's progress holds for the whole, since all that came before it was handed over.
  private synchronized void handOver(Event event) throws InterruptedException {
    if (ended != null) {
      throw new InterruptedException();
    }
    switch (event) {
      case Event.Answer answer -> {
        if (seen.add(UUID.nameUUIDFromBytes((answer.relation() + answer.row()).getBytes(UTF_8)))) {
          listener.accept(answer);
        }
      }
      case Event.Expired(long time) -> {
        if (time > through) {
          listener.accept(event);
        }
      }
      case Event.Progress(long time) -> {
        if (time > through) {
          listener.accept(event);
          through = time;
          notifyAll();
        }
      }
    }
  }

  private synchronized void end(IOException why) {
    if (ended == null) {
      ended = why;
      attachments.forEach(Thread::interrupt);
      notifyAll();
    }
  }
}
