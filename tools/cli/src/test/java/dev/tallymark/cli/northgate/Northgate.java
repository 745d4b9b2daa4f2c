package dev.tallymark.cli.northgate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.bench.play.Clients;
import dev.tallymark.bench.play.Inbox;
import dev.tallymark.bench.play.OneMachine;
import dev.tallymark.bench.play.Player;
import dev.tallymark.bench.run.Workload;
import dev.tallymark.bench.traffic.NorthgateSchema;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.TrafficFiles;
import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Shell;
import dev.tallymark.client.Patience;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A fleet of real processes with two shards, its traffic, its subscribers, and one machine to
 * compare it with.
 */
final class Northgate implements AutoCloseable {
  static final long HOUR = 3_600_000;

  final Traffic traffic;
  final Cluster cluster;
  final Clients clients;
  final OneMachine oneMachine;
  final Player player;

  private final Map<String, String> sources = new LinkedHashMap<>();
  private final Map<String, Inbox> inboxes = new LinkedHashMap<>();

  Northgate(Path temp, long seed, int depots) throws Exception {
    this(temp, seed, depots, NorthgateSchema.file(Shell.HOME));
  }

  Northgate(Path temp, long seed, int depots, Path schema) throws Exception {
    traffic = new Traffic(Profile.of(seed, depots, 2_000).withLateShare(0.02));
    Path statics = temp.resolve("static");
    TrafficFiles.writeStatics(statics, traffic.geography());
    cluster =
        Cluster.up(
            temp,
            "--schema",
            schema,
            "--static",
            statics,
            "--depots",
            depots,
            "--shards",
            2,
            "--clock",
            "manual",
            "--proxy");
    clients =
        new Clients(
            dev.tallymark.bench.run.Cluster.read(cluster.dir().resolve("cluster.json")),
            Patience.DEFAULT);
    oneMachine = new OneMachine(schema, traffic.geography(), temp.resolve("one machine"));
    player = new Player(traffic, clients, oneMachine);
  }

  void addAllPrograms() throws Exception {
    for (String name : Workload.NORTHGATE) {
      add(name, Cluster.program(name));
    }
  }

  void add(String name, String source) throws Exception {
    clients.analyst().add(name, source);
    follow(name, source);
  }

  /** Collects the answers of a program that has been added. */
  void follow(String name, String source) throws Exception {
    sources.put(name, source);
    inboxes.put(name, new Inbox(clients.analyst(), name, 1 + inboxes.size() % 2));
  }

  Inbox inbox(String program) {
    return requireNonNull(inboxes.get(program));
  }

  /** Plays from one hour to another, in steps, and returns the last close. */
  long play(int fromHour, int toHour, int step) throws Exception {
    long closed = 0;
    for (int hour = fromHour + step; hour <= toHour; hour += step) {
      closed = player.play(hour * HOUR);
      player.drain();
    }
    return closed;
  }

  Set<List<String>> expected(String program, long through) throws IOException {
    return oneMachine.answers(requireNonNull(sources.get(program)), through);
  }

  /** Closes through this hour, and holds each program against one machine. */
  void finishAndCompare(int hour) throws Exception {
    player.finish(hour * HOUR);
    for (String program : sources.keySet()) {
      Set<List<String>> expected = expected(program, hour * HOUR);
      assertThat(expected).as("what one machine gives for " + program).isNotEmpty();
      assertSame(program, inbox(program).await(hour * HOUR).rows(), expected);
    }
  }

  /** AssertJ's own comparison in any order is quadratic. */
  static <T> void assertSame(String what, Set<T> actual, Set<T> expected) {
    assertThat(actual.stream().filter(row -> !expected.contains(row)))
        .as("wrong in " + what)
        .isEmpty();
    assertThat(expected.stream().filter(row -> !actual.contains(row)))
        .as("absent from " + what)
        .isEmpty();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    try (cluster) {
      player.close();
      inboxes.values().forEach(Inbox::close);
    }
  }
}
