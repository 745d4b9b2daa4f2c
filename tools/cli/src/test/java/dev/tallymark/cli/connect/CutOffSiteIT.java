package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Node;
import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operations room goes on working while the line to d001 is down. */
class CutOffSiteIT {
  private static final long DAY = 86_400_000;
  private static final String SEEN =
      ".decl o(depot: symbol) .output o o(d) :- scan{parcel: \"lost\", depot: d}.";
  private static final String LATEST =
      """
      .decl o(parcel: symbol, at: time) .output o
      o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, u > t }.
      """;

  @Test
  void lookupsHeldRowsAndScansGoOn(@TempDir Path temp) throws Exception {
    try (var database = new Postgres();
        var cluster =
            Cluster.up(temp, "--depots", 2, "--tallies", 1, "--clock", "manual", "--proxy");
        var sink = sink(temp, cluster, database)) {
      Node tally = cluster.node("t0");
      Node away = cluster.node("d001-a");
      String scans = scan("lost", "d000", 1) + "\n" + scan("found", "d000", 2);
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scans).is(200);
      cluster.closeAll(10);
      assertThat(tally.insist("POST", "/v1/ask", Cluster.program("missing")).is(200).text())
          .isEqualToIgnoringWhitespace("{\"done\": true, \"waiting\": 2}");
      assertThat(tally.insist("POST", "/v1/ask?as_of=closed", LATEST).is(200).text().lines())
          .filteredOn(line -> line.contains("\"as_of\":10"))
          .hasSize(2);
      assertThat(tally.insist("POST", "/v1/ask?waiting=false", Cluster.program("missing")).text())
          .isEqualToIgnoringWhitespace("{\"done\": true}");
      tally.insist("POST", "/v1/ask?as_of=1&through=1", LATEST).is(400);
      tally.insist("POST", "/v1/ask?partial=yes", SEEN).is(400);

      cluster.faults("{\"cut\": [\"d001\"]}");
      away.insist(
              "POST", "/v1/facts/scan", scan("found", "d001", 20).replace("arrive", "delivered"))
          .is(200);
      cluster.closeAll(2 * DAY);

      String held = "select parcel || _awaits::text from tallymark.missing_held order by 1";
      Site.eventually(
          sink,
          "the held rows",
          () ->
              !database.query("select 1 from pg_class where relname = 'missing_held'").isEmpty()
                  && database.query(held).equals(List.of("found{d001}", "lost{d001}")));
      assertThat(database.query("select parcel from tallymark.missing")).isEmpty();
      assertThat(tally.insist("POST", "/v1/ask?partial=true", SEEN).is(200).text())
          .contains("\"d000\"")
          .endsWith("{\"done\":false,\"unreached\":[\"d001\"]}\n");
      Path question = Files.writeString(temp.resolve("seen.dl"), SEEN);
      Shell.Outcome partial = Shell.tallymark("ask", question, "--partial", "-c", cluster.dir());
      assertThat(partial.status()).isEqualTo(5);
      assertThat(partial.output()).contains("d000", "NOT REACHED: d001");
      tally
          .insist(
              "POST",
              "/v1/programs/missing/why",
              "{\"relation\": \"missing\", \"row\": {\"parcel\": \"lost\"}}")
          .is(200)
          .includes("{\"verdict\": \"waiting\", \"unreached\": [\"d001\"]}");
      Shell.eventually("its health", () -> away.call("GET", "/v1/health", "").status() == 503);
      away.call("GET", "/v1/health?for=ingest", "").is(200);
      away.call("GET", "/v1/health?for=lunch", "").is(400);

      cluster.faults("{}");
      Site.eventually(
          sink,
          "the answer in their place",
          () ->
              database.query(held).isEmpty()
                  && database
                      .query("select parcel from tallymark.missing")
                      .equals(List.of("lost")));
    }
  }

  private static Connector sink(Path temp, Cluster cluster, Postgres database) throws Exception {
    cluster.node("t0").insist("PUT", "/v1/programs/missing", Cluster.program("missing")).is(201);
    return new Connector(
        temp,
        "postgres",
        "-c",
        cluster.dir(),
        "--program",
        "missing",
        "--held",
        "--held-every",
        "500ms",
        "--to",
        database.url());
  }
}
