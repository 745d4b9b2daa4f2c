package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows "A site that is lost" in docs/runbook.md: a site is destroyed under load. */
class WriteOffIT {
  private static final String WRITE_OFF = "/v1/depots/d002/write-off";
  private static final String FIRE = "{\"reason\": \"a fire\"}";
  private static final String READS_EVERYTHING =
      ".decl both(depot: symbol) .output both both(d) :- scan{depot: d}, dispatch{next: d}.";

  @TempDir Path temp;
  private volatile boolean loading = true;

  @Test
  void alertsResumeAreLabeledAndAreTheSameAtEveryNode() throws Exception {
    try (Cluster cluster =
            Cluster.up(
                temp,
                "--depots",
                3,
                "--tallies",
                3,
                "--shards",
                2,
                "--allowance",
                "1s",
                "--proxy");
        ExecutorService scanners = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        destroyAndWriteOff(cluster, scanners);
      } finally {
        loading = false;
      }
      succeedTheSite(cluster);
    }
  }

  private void destroyAndWriteOff(Cluster cluster, ExecutorService scanners) throws Exception {
    Node admin = cluster.node("t0").as(cluster.adminToken());
    admin
        .call(
            "PUT",
            "/v1/programs/missing?priority=critical",
            program("missing").replace("24h", "2s"))
        .is(201);
    admin.call("PUT", "/v1/programs/both", READS_EVERYTHING).is(201);
    for (String depot : List.of("d000", "d001", "d002")) {
      scanners.execute(() -> load(cluster.node(depot + "-a"), depot));
    }
    try (Subscriber first = cluster.node("t0").subscribe("missing");
        Subscriber second = cluster.node("t1").subscribe("missing");
        Subscriber third = cluster.node("t2").subscribe("missing")) {
      Shell.eventually("alerts", () -> !first.answers().isEmpty());
      succeed(
          tallymark("backup", "--dir", cluster.dir(), "d002-b", "--to", temp.resolve("backup")));
      cluster.node("t0").call("POST", WRITE_OFF, FIRE).is(403);
      cluster.faults("{\"cut\": [\"d002\"]}");
      admin.call("POST", WRITE_OFF, FIRE).is(409);

      // The twins are left with different parts of what it was catching up with.
      cluster.faults("{\"seed\": 1, \"drop\": 0.1, \"delay_ms\": [0, 100]}");
      long lostAt = System.currentTimeMillis();
      first.through(lostAt - 1_000);
      cluster.node("d002-a").kill();
      cluster.node("d002-b").kill();
      cluster.faults("{}");
      Shell.eventually(
          "held alerts",
          () ->
              admin
                  .insist("GET", "/v1/programs/missing/held", "")
                  .text()
                  .contains("\"final\":false,\"awaits\":[\"d002\"]"));
      assertThat(tallymark("held", "-c", cluster.dir(), "missing").output())
          .contains("NOT FINAL", "d002");
      admin.insist("POST", WRITE_OFF, FIRE).is(200);

      long confirmed = System.currentTimeMillis();
      Shell.eventually("a labeled alert", () -> !labeled(first, Time.FOR_EVER).isEmpty());
      System.out.printf(
          "Alerts resumed %d ms after the write-off's 200.%n",
          System.currentTimeMillis() - confirmed);
      long end = confirmed + 3_000;
      for (Subscriber other : List.of(second, third)) {
        assertThat(labeled(other.through(end + 2_000), end))
            .isEqualTo(labeled(first.through(end + 2_000), end));
      }
      for (JsonNode answer : first.answers()) {
        if (answer.at("/row/last_seen").asLong() > confirmed) {
          assertThat(answer.at("/seal/written_off")).hasToString("[\"d002\"]");
        }
      }
      assertThat(first.answers().getFirst().get("seal").has("written_off")).isFalse();
      assertThat(
              first.events().stream()
                  .filter(event -> event.type().equals("progress"))
                  .toList()
                  .getLast()
                  .data()
                  .get("written_off"))
          .hasToString("[\"d002\"]");
      String seal = first.answers().getLast().at("/seal/id").asString();
      assertThat(
              cluster.node("t2").insist("GET", "/v1/seals/" + seal, "").is(200).json().get("marks"))
          .hasSize(2);
    }
    assertThat(
            admin
                .insist("PUT", "/v1/programs/both/priority", "{\"priority\": \"background\"}")
                .is(422)
                .text())
        .contains("d002");
    for (String call :
        List.of(
            "POST /v1/programs/both/resume?quotas=4", "PUT /v1/programs/later", "POST /v1/ask")) {
      String[] words = call.split(" ", 2);
      String source = call.contains("resume") ? "" : program("missing");
      assertThat(admin.insist(words[0], words[1], source).is(422).text())
          .contains("d002", "written off");
    }
    admin.insist("PUT", "/v1/programs/both", READS_EVERYTHING).is(200);
    admin.insist("PUT", "/v1/programs/later?since=0", program("missing")).is(201);
    assertThat(Files.readString(cluster.dir().resolve("logs/t0.audit.jsonl"))).contains("a fire");
    succeed(
        tallymark("depot", "write-off", "-c", cluster.dir(), "d002", "--reason", "again", "--yes"));
    assertThat(tallymark("status", "-c", cluster.dir()).output()).contains("written off: a fire");
  }

  private void succeedTheSite(Cluster cluster) throws Exception {
    succeed(tallymark("add-depot", "--dir", cluster.dir(), "d003"));
    succeed(tallymark("up", "--dir", cluster.dir()));
    cluster.node("d002-a").insist("POST", "/v1/facts/scan", scan("P", "d002", 1)).is(410);

    String saved =
        tallymark(
                "salvage",
                "--dir",
                cluster.dir(),
                "scan",
                "--from",
                temp.resolve("backup"),
                "--as",
                "d003")
            .output()
            .lines()
            .filter(line -> line.startsWith("{"))
            .collect(Collectors.joining("\n"));
    Node successor = new Cluster(cluster.dir()).node("d003-a");
    String ahead = scan("Unclosed", "d003", System.currentTimeMillis() + 600_000);
    Path file =
        Files.writeString(
            temp.resolve("ahead.jsonl"), ahead.replace("}", ",\"_salvaged_from\":\"d002\"}"));
    assertThat(
            successor.insist("POST", "/v1/facts/scan?late=keep", saved).is(200).json().get("late"))
        .isNotEmpty();
    succeed(tallymark("ingest", "scan", file, "--keep-late", "--cluster", cluster.dir()));
    assertThat(successor.insist("GET", "/v1/facts/scan_late", "").is(200).text())
        .contains("Unclosed");
  }

  /** Each parcel is scanned at every depot, and then never again. */
  private void load(Node node, String depot) {
    try {
      for (int batch = 0; loading; batch++) {
        long now = System.currentTimeMillis();
        var lines = new StringBuilder();
        for (int parcel = 0; parcel < 20; parcel++) {
          lines.append(scan("P" + batch + "-" + parcel, depot, now));
        }
        node.call("POST", "/v1/facts/scan?late=keep", lines.toString());
        Thread.sleep(50);
      }
    } catch (IOException | InterruptedException _) {
      // Its site has been destroyed.
    }
  }

  private static Set<JsonNode> labeled(Subscriber subscriber, long through) {
    return subscriber.answers().stream()
        .filter(
            answer ->
                answer.get("seal").has("written_off")
                    && answer.at("/row/last_seen").asLong() <= through)
        .map(answer -> answer.get("row"))
        .collect(Collectors.toSet());
  }
}
