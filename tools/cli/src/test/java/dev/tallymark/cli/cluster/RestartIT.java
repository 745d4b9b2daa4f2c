package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each role is killed and comes back, on whatever is left of its disk, in one long-lived fleet. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RestartIT {
  private static final long DAY = 86_400_000;

  private final List<String> lost = new ArrayList<>();
  private final List<String> acked = new ArrayList<>();
  private Cluster cluster;
  private long now;

  enum Disk {
    INTACT,
    DELETED,
    DAMAGED,
    TORN_LOG,
    TORN_MANIFEST,
    OLD
  }

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    cluster = Cluster.up(temp, "--depots", 2, "--clock", "manual");
    cluster.node("t0").call("PUT", "/v1/programs/missing", program("missing")).is(201);
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "d000-a, INTACT",
    "d000-b, INTACT",
    "t0, INTACT",
    "t2, INTACT",
    "d000-a, DELETED",
    "d000-b, DELETED",
    "t1, DELETED",
    "d000-a, DAMAGED",
    "t0, DAMAGED",
    "d000-a, TORN_LOG",
    "d000-b, TORN_MANIFEST",
    "d000-a, OLD",
    "d000-b, OLD",
    "t1, OLD"
  })
  void noFactIsLostAndNoAnswerChanges(String name, Disk disk) throws Exception {
    Node victim = cluster.node(name);
    if (disk == Disk.OLD) {
      victim.kill();
      Shell.succeed(Shell.run("cp", "-r", victim.data(), victim.data() + ".old"));
      victim.start();
      victim.awaitServing();
    }
    String parcel = name + "-" + disk;
    now += 3 * DAY;
    post("d000", scan(parcel, "d000", now) + scan("moving", "d000", now));
    lost.add(parcel);

    victim.kill();
    harm(victim.data(), disk);
    Process process = victim.start();
    victim.awaitServing();
    assertThat(victim.pid()).isEqualTo(process.pid());

    post("d001", scan("moving", "d001", now + 1).replace("arrive", "delivered"));
    cluster.closeAll(now + DAY);
    for (String member : List.of("d000-a", "d000-b")) {
      assertThat(cluster.node(member).insist("GET", "/v1/facts/scan", "").is(200).text().lines())
          .containsExactlyInAnyOrderElementsOf(acked);
    }
    for (String tally : List.of("t0", "t1", "t2")) {
      try (Subscriber subscriber = cluster.node(tally).subscribe("missing")) {
        assertThat(subscriber.through(now + DAY).column("parcel"))
            .containsExactlyInAnyOrderElementsOf(lost);
        cluster
            .node("t1")
            .get("/v1/seals/" + subscriber.answers().getFirst().at("/seal/id").stringValue())
            .is(200);
      }
    }
  }

  @Test
  void withOneMemberDownNothingIsAcked() throws Exception {
    Node replica = cluster.node("d001-b");
    String fact = scan("retried", "d001", 1_000 * DAY);
    replica.kill();
    Reply reply = cluster.node("d001-a").call("POST", "/v1/facts/scan", fact).is(503);
    assertThat(reply.response().headers().firstValue("Retry-After")).isPresent();
    replica.start();
    post("d001", fact);
  }

  @Test
  void aNodeThatWasPausedUntilItsConnectionsDiedComesBack() throws Exception {
    var paused = List.of(cluster.node("t0"), cluster.node("d000-b"));
    now += 3 * DAY;
    String fact = scan("paused", "d000", now);
    for (Node node : paused) {
      node.signal("STOP");
    }
    cluster.node("d000-a").call("POST", "/v1/facts/scan", fact).is(503);
    cluster.node("t1").insist("PUT", "/v1/programs/meanwhile", program("missing"));
    Thread.sleep(8_000);
    for (Node node : paused) {
      node.signal("CONT");
    }
    post("d000", fact);
    lost.add("paused");
    cluster.closeAll(now + DAY);
    cluster.node("t0").insist("GET", "/v1/programs/meanwhile", "").is(200);
    try (Subscriber subscriber = cluster.node("t0").subscribe("meanwhile")) {
      assertThat(subscriber.through(now + DAY).column("parcel"))
          .containsExactlyInAnyOrderElementsOf(lost);
    }
  }

  private void post(String depot, String facts) throws Exception {
    cluster.node(depot + "-a").insist("POST", "/v1/facts/scan", facts).is(200);
    if (depot.equals("d000")) {
      acked.addAll(facts.lines().toList());
    }
  }

  /** Cuts off the last third of the files of one kind, though it had been synced. */
  private static void tear(Path data, String kind) throws Exception {
    try (Stream<Path> files = Files.list(data.resolve("store"))) {
      for (Path file : files.filter(one -> one.toFile().getName().contains(kind)).toList()) {
        byte[] whole = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(whole, whole.length * 2 / 3));
      }
    }
  }

  private static void harm(Path data, Disk disk) throws Exception {
    switch (disk) {
      case INTACT -> {}
      case DELETED -> Shell.succeed(Shell.run("rm", "-r", data));
      case OLD -> {
        Shell.succeed(Shell.run("rm", "-r", data));
        Files.move(Path.of(data + ".old"), data);
      }
      case TORN_LOG -> tear(data, ".log");
      case TORN_MANIFEST -> tear(data, "MANIFEST-");
      case DAMAGED -> {
        try (Stream<Path> files = Files.list(data.resolve("store"))) {
          for (Path file : files.toList()) {
            Files.writeString(file, "x".repeat(100));
          }
        }
      }
    }
  }
}
