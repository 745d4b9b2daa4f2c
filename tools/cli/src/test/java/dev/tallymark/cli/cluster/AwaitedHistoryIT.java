package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source that starts before a history's load closes nothing until the last load has ended. */
class AwaitedHistoryIT {
  private static final long DAY = 86_400_000;

  private final long now = System.currentTimeMillis();

  @TempDir Path temp;

  @Test
  void inAFleetThatWasFoundedForIt() throws Exception {
    try (var cluster = Cluster.up(temp, "--depots", 2, "--tallies", 2, "--history")) {
      Path dir = cluster.dir();
      Node loaded = cluster.node("d000-a");
      Node empty = cluster.node("d001-a");
      assertThat(closeAsSource(loaded)).isFalse();
      loaded.insist("PUT", "/v1/sources", "{\"claims\": {\"history\": null}}").is(403);

      succeed(tallymark("ingest", "--cluster", dir, "--history", archive(9), "--keep-open"));
      assertThat(closeAsSource(loaded)).isFalse();
      succeed(tallymark("ingest", "--cluster", dir, "--history", archive(8)));

      assertThat(loaded.insist("GET", "/v1/facts/scan", "").text().lines()).hasSize(2);
      // The close that was held back has been made.
      loaded.insist("POST", "/v1/facts/scan", Cluster.scan("Q", "d000", now)).is(409);
      assertThat(closeAsSource(loaded)).isTrue();
      assertThat(closeAsSource(empty)).isFalse();
      succeed(tallymark("depot", "end-history", "d001", "--cluster", dir));
      assertThat(closeAsSource(empty)).isTrue();
    }
  }

  @Test
  void suchAFleetRefusesSecondsAlsoIfSourcesGoOnClosingIt() throws Exception {
    try (var cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--history")) {
      assertThat(closeAsSource(cluster.node("d000-a"))).isFalse();
      succeed(tallymark("ingest", "--cluster", cluster.dir(), "--history", archive(9)));
      String question = ".decl o(at: time) .output o o(t) :- scan{at: t}.";

      cluster.node("t0").insist("POST", "/v1/ask?through=" + now / 1000, question).is(400);
      cluster
          .node("d000-a")
          .insist("POST", "/v1/facts/scan", Cluster.scan("S", "d000", now / 1000))
          .is(400);
    }
  }

  @Test
  void andAtADepotThatIsAddedForItToAFleetOnTheWallClock() throws Exception {
    try (var cluster = Cluster.up(temp, "--depots", 1, "--tallies", 2, "--clock", "wall")) {
      succeed(tallymark("depot", "add", "d001", "--history", "--dir", cluster.dir()));
      succeed(tallymark("up", "--dir", cluster.dir()));
      var grown = new Cluster(cluster.dir());
      Node added = grown.node("d001-a");

      assertThat(added.insist("GET", "/v1/clock", "").json().path("mode").asString())
          .isEqualTo("manual");
      assertThat(added.insist("GET", "/v1/sources", "").json().path("claims").has("history"))
          .isTrue();
      Node admin = added.as(grown.adminToken());
      assertThat(admin.insist("PUT", "/v1/clock", "{\"mode\": \"wall\"}").is(409).text())
          .contains("depot end-history")
          .doesNotContain("Kafka");
      assertThat(grown.node("d000-a").insist("GET", "/v1/sources", "").json().path("claims"))
          .isEmpty();
    }
  }

  @Test
  void theOfficeAwaitsNoneAndIsHandedToTheClockToo() throws Exception {
    Path schema =
        Files.writeString(
            temp.resolve("schema.dl"),
            Files.readString(Cluster.SCHEMA)
                + "\n.reference rate(kind: symbol key, at: time clock)\n");
    try (var cluster =
        Cluster.up(
            temp,
            "--depots",
            1,
            "--tallies",
            2,
            "--history",
            "--office",
            "--schema",
            schema,
            "--allowance",
            "10m")) {
      Node office = cluster.node("office-a");
      Node depot = cluster.node("d000-a");
      depot.insist("GET", "/v1/schema", "").includes("{\"clock\": \"manual\", \"live\": true}");
      depot.insist("POST", "/v1/close", "{\"through\": %d}".formatted(now + 365 * DAY)).is(400);
      assertThat(office.insist("GET", "/v1/sources", "").json().path("claims")).isEmpty();
      succeed(tallymark("up", "--dir", cluster.dir(), "--history", "--office"));

      succeed(tallymark("ingest", "--cluster", cluster.dir(), "--history", archive(8)));

      String founded = "{\"mode\": \"wall\", \"allowance_ms\": 600000}";
      office.insist("GET", "/v1/clock", "").includes(founded);
      cluster.node("d000-a").insist("GET", "/v1/clock", "").includes(founded);

      String own = "{\"mode\": \"wall\", \"allowance_ms\": 7000}";
      office.as(cluster.adminToken()).insist("PUT", "/v1/clock", own).is(200);
      succeed(
          tallymark("ingest", "--cluster", cluster.dir(), "--history", archive(7), "--keep-late"));
      office.insist("GET", "/v1/clock", "").includes(own);
    }
  }

  /** Whether the close has taken effect. */
  private boolean closeAsSource(Node depot) throws Exception {
    depot.insist("PUT", "/v1/sources", "{\"claims\": {\"live/scans\": \"*\"}}").is(200);
    String close = "{\"through\": %d, \"claims\": [\"live/scans\"]}".formatted(now);
    return depot.insist("POST", "/v1/close", close).is(200).json().path("through").asLong() == now;
  }

  private Path archive(int daysAgo) throws Exception {
    Path archive = temp.resolve("archive" + daysAgo);
    Path file = Files.createDirectories(archive.resolve("scan")).resolve("scans.ndjson");
    Files.writeString(file, Cluster.scan("P", "d000", now - daysAgo * DAY) + "\n");
    return archive;
  }
}
