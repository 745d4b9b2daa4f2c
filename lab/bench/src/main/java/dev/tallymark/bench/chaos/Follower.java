package dev.tallymark.bench.chaos;

import dev.tallymark.bench.play.Clients;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.client.Connection;
import dev.tallymark.client.Event;
import dev.tallymark.client.Patience;
import dev.tallymark.client.Refused;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;

/**
 * A subscriber that records all that it is sent. It resumes at another node when its own fails, and
 * now and then for no reason.
 */
final class Follower implements AutoCloseable {
  private static final Patience HASTY =
      new Patience(Duration.ofSeconds(5), Duration.ZERO, Duration.ofSeconds(15));
  private static final long LONGEST_STAY_MICROS = 30_000_000;

  private final String program;
  private final String name;
  private final Clients clients;
  private final List<Cluster.Node> nodes;
  private final Logbook logbook;
  private final Consumer<String> seals;
  private final Random random;
  private final Thread thread = Thread.ofVirtual().unstarted(this::follow);
  private Optional<String> cursor = Optional.empty();
  private volatile long through = Long.MIN_VALUE;

  Follower(
      String program,
      String name,
      Cluster cluster,
      List<Cluster.Node> nodes,
      Logbook logbook,
      Consumer<String> seals,
      long seed) {
    this.program = program;
    this.name = name;
    this.nodes = nodes;
    this.logbook = logbook;
    this.seals = seals;
    clients = new Clients(cluster, HASTY);
    random = new Random(seed);
    thread.start();
  }

  long through() {
    return through;
  }

  /** Nothing is recorded after this. */
  @Override
  public void close() {
    Crew.stop(thread);
  }

  private void follow() {
    try {
      int first = random.nextInt(nodes.size());
      for (int connection = 0; ; connection++) {
        try {
          stayAt(nodes.get((first + connection) % nodes.size()), connection);
        } catch (Refused e) {
          logbook.complain("a subscription to " + program + " was refused: " + e.getMessage());
          Thread.sleep(1_000);
        } catch (IOException _) {
          Thread.sleep(100);
        }
      }
    } catch (InterruptedException _) {
      // It was closed.
    } catch (RuntimeException e) {
      logbook.complain("an event of " + program + " could not be read: " + e);
    }
  }

  private void stayAt(Cluster.Node node, int number) throws IOException, InterruptedException {
    var line = new Logbook.Line(program, name, number, node.name());
    long until = logbook.now() + random.nextLong(LONGEST_STAY_MICROS);
    try (Connection connection = clients.analystAt(List.of(node)).connect(program, cursor)) {
      // Another node starts again from the last progress, so it stays for one at least.
      for (boolean progressed = false;
          !progressed || nodes.size() == 1 || logbook.now() < until; ) {
        Event event = connection.next();
        logbook.heard(line, event);
        cursor = connection.cursor();
        switch (event) {
          case Event.Answer answer -> answer.seal().ifPresent(seals);
          case Event.Expired _ -> {}
          case Event.Progress progress -> {
            through = Math.max(through, progress.through());
            progressed = true;
          }
        }
      }
    }
  }
}
