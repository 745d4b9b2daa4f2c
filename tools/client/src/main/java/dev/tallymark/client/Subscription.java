package dev.tallymark.client;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A program's answers, each once, and its progress, rising. It outlives connections: each of its
 * attachments resumes at the next node where it left off. The listener is called by one thread at a
 * time, and a slow one slows the nodes' sending. No two attachments share a node.
 *
 * <p>A node that is cut off still sends keep-alives. So while no attachment brings news, a scout
 * visits the other nodes in turn, and stays at one that has some. It sets out as soon as a progress
 * is overdue, so a paused node costs little.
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

  /** The positions of the nodes that the attachments are at. It is its own lock. */
  private final Set<Integer> occupied = new HashSet<>();

  private final Rhythm rhythm = new Rhythm();
  private long origin = Long.MIN_VALUE;
  private long resumeProgress = Long.MIN_VALUE;

  /** When an attachment, and not the scout, last brought something new. */
  private volatile long newsAt = System.nanoTime();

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
    attachments = new ArrayList<>();
    for (int index = 0; index < Math.min(options.attachments(), nodes.urls().size()); index++) {
      int first = index;
      occupied.add(first);
      attachments.add(Thread.ofVirtual().unstarted(() -> attach(() -> follow(first))));
    }
    if (occupied.size() < nodes.urls().size()) {
      attachments.add(Thread.ofVirtual().unstarted(() -> attach(this::scout)));
    }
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

  private interface Work {
    void run() throws Refused, InterruptedException;
  }

  private void attach(Work work) {
    try {
      work.run();
    } catch (Refused e) {
      end(e);
    } catch (RuntimeException e) {
      end(new IOException("an event could not be handed over", e));
    } catch (InterruptedException _) {
      // It has ended.
    }
  }

  private void follow(int first) throws Refused, InterruptedException {
    var place = new Place();
    for (int index = first, failures = 0; ; index = moveOn(index)) {
      try (Connection connection = connect(index, place)) {
        while (true) {
          if (take(connection.next(), connection, place)) {
            newsAt = System.nanoTime();
          }
          failures = 0;
        }
      } catch (Refused e) {
        throw e;
      } catch (IOException _) {
        nodes.pause(++failures);
      }
    }
  }

  /** Leaves a node for the next at which no other attachment is. */
  private int moveOn(int index) {
    synchronized (occupied) {
      occupied.remove(index);
      int next = nextFree(index);
      occupied.add(next);
      return next;
    }
  }

  private int nextFree(int index) {
    synchronized (occupied) {
      int next = index;
      do {
        next = (next + 1) % nodes.urls().size();
      } while (occupied.contains(next));
      return next;
    }
  }

  private void scout() throws Refused, InterruptedException {
    long quietNanos = nodes.patience().attempt().toNanos();
    long overdueNanos = Rhythm.OVERDUE.toNanos();
    // A node goes on from its own cursor at no cost, and from another's only by reading its log.
    var places = new HashMap<Integer, Place>();
    for (int index = 0, failures = 0; ; ) {
      long heard = newsAt;
      long patience = rhythm.isSteady() ? Math.min(quietNanos, overdueNanos) : quietNanos;
      long left = heard + patience - System.nanoTime();
      if (left > 0) {
        TimeUnit.NANOSECONDS.sleep(Math.min(left, overdueNanos));
        continue;
      }
      index = nextFree(index);
      Place place = places.computeIfAbsent(index, _ -> new Place());
      try (Connection connection = connect(index, place)) {
        long usefulAt = System.nanoTime();
        while (newsAt == heard && System.nanoTime() - usefulAt < quietNanos) {
          Optional<Event> event = connection.nextOrKeepAlive();
          if (event.isPresent()) {
            var _ = take(event.get(), connection, place);
            usefulAt = System.nanoTime();
          }
        }
      } catch (Refused e) {
        throw e;
      } catch (IOException _) {
        nodes.pause(++failures);
      }
    }
  }

  /** How far one attachment has come. */
  private final class Place {
    Optional<String> cursor = options.cursor();
    long progress = Long.MIN_VALUE;
  }

  private Connection connect(int index, Place place) throws IOException, InterruptedException {
    catchUp(place);
    var connection =
        new Connection(nodes.open(nodes.urls().get(index), path, place.cursor), place.cursor);
    try {
      requireSameProgram(connection.origin());
      return connection;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  private synchronized void catchUp(Place place) {
    if (place.progress < through) {
      place.cursor = resumeAt;
      place.progress = resumeProgress;
    }
  }

  /** A cursor names its program, but an attachment that has heard nothing yet has no cursor. */
  private synchronized void requireSameProgram(OptionalLong given) throws IOException {
    if (given.isEmpty()) {
      return;
    }
    if (given.getAsLong() < origin) {
      throw new IOException("the node still has an earlier program of this name");
    }
    if (given.getAsLong() > origin && origin != Long.MIN_VALUE) {
      throw new Refused(
          410,
          JsonMapper.shared()
              .createObjectNode()
              .put("detail", "The program has been removed, and another now has its name."));
    }
    origin = given.getAsLong();
  }

  /** Returns whether the event was news. */
  private boolean take(Event event, Connection connection, Place place)
      throws InterruptedException {
    boolean news = handOver(event);
    if (event instanceof Event.Progress progress) {
      place.progress = Math.max(place.progress, progress.through());
    }
    place.cursor = connection.cursor();
    passed(place.progress, place.cursor);
    return news;
  }

  // Any attachment's cursor is safe. That of one which is behind would only bring more repeats.
  private synchronized void passed(long progress, Optional<String> cursor) {
    if (ended == null && progress >= through) {
      resumeAt = cursor;
      resumeProgress = progress;
    }
  }

  // An attachment's progress holds for the whole, since all that came before it was handed over.
  private synchronized boolean handOver(Event event) throws InterruptedException {
    if (ended != null) {
      throw new InterruptedException();
    }
    boolean news = false;
    switch (event) {
      case Event.Answer answer -> {
        UUID digest = answer.digest("");
        // Noted afterwards: if the listener throws, another attachment must not pass this one by.
        if (!seen.contains(digest)) {
          listener.accept(answer);
          seen.add(digest);
          news = true;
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
      case Event.Progress(long time, _) -> {
        if (time > through) {
          listener.accept(event);
          through = time;
          news = true;
          rhythm.progressed();
          notifyAll();
        }
      }
    }
    return news;
  }

  private synchronized void end(IOException why) {
    if (ended == null) {
      ended = why;
      attachments.forEach(Thread::interrupt);
      notifyAll();
    }
  }
}
