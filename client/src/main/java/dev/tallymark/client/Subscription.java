package dev.tallymark.client;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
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
 * <p>To know repeats it keeps a 128-bit digest of each answer, so its memory grows with them, up to
 * {@link Options#remembered}.
 */
public final class Subscription implements AutoCloseable {
  /**
   * @param attachments to how many nodes at once
   * @param cursor an earlier subscription's. Answers since that one's last progress may come again.
   * @param remembered how many of the latest answers it knows again. An older one is handed over
   *     twice if a node is that far behind.
   */
  public record Options(int attachments, Optional<String> cursor, int remembered) {
    public Options {
      if (attachments < 1 || remembered < 1) {
        throw new IllegalArgumentException(
            "a subscription needs at least one node, and some memory");
      }
    }
  }

  private final Nodes nodes;
  private final Options options;
  private final String path;
  private final Consumer<Event> listener;
  private final List<Thread> attachments;
  private final SequencedSet<UUID> seen = new LinkedHashSet<>();

  // Written under the lock, and read without it, since a slow listener holds that.
  private volatile long through = Long.MIN_VALUE;
  private volatile Optional<String> resumeAt;
  private volatile @Nullable IOException ended;

  Subscription(Nodes nodes, String path, Options options, Consumer<Event> listener) {
    this.options = options;
    resumeAt = options.cursor();
    this.nodes = nodes;
    this.path = path;
    this.listener = listener;
    attachments =
        IntStream.range(0, Math.min(options.attachments(), nodes.urls().size()))
            .mapToObj(first -> Thread.ofVirtual().unstarted(() -> attach(first)))
            .toList();
    attachments.forEach(Thread::start);
  }

  /** The greatest progress so far. */
  public long through() {
    return through;
  }

  /** Where to resume so that nothing is lost: the listener has returned from all before it. */
  public Optional<String> cursor() {
    return resumeAt;
  }

  /** Why it has ended, if it has. */
  public Optional<IOException> failure() {
    return Optional.ofNullable(ended);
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
    Optional<String> cursor = options.cursor();
    long own = Long.MIN_VALUE;
    for (int index = first, failures = 0; ; index = (index + 1) % nodes.urls().size()) {
      try (var connection =
          new Connection(nodes.open(nodes.urls().get(index), path, cursor), cursor)) {
        while (true) {
          Event event = connection.next();
          own = event instanceof Event.Progress(long time) ? Math.max(own, time) : own;
          handOver(event);
          cursor = connection.cursor();
          passed(own, cursor);
          failures = 0;
        }
      } catch (Refused e) {
        throw e;
      } catch (IOException _) {
        nodes.pause(++failures);
      }
    }
  }

  // Any attachment's cursor is safe. That of one which is behind would only bring more repeats.
  private synchronized void passed(long progress, Optional<String> cursor) {
    if (ended == null && progress >= through) {
      resumeAt = cursor;
    }
  }

  // An attachment's progress holds for the whole, since all that came before it was handed over.
  private synchronized void handOver(Event event) throws InterruptedException {
    if (ended != null) {
      throw new InterruptedException();
    }
    switch (event) {
      case Event.Answer answer -> {
        UUID digest = answer.digest("");
        // Noted afterwards: if the listener throws, another attachment must not pass this one by.
        if (!seen.contains(digest)) {
          listener.accept(answer);
          seen.add(digest);
        }
        if (seen.size() > options.remembered()) {
          seen.removeFirst();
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
