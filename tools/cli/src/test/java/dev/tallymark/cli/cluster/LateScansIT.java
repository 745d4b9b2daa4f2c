package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Patience;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Late scans on a fleet of real processes, as docs/language.md describes them. */
class LateScansIT {
  private static final long HOUR = 3_600_000;
  private static final String FACTS = "/v1/facts/scan";

  @Test
  void aRunningFleetGainsALateness(@TempDir Path temp) throws Exception {
    Path schema = Shell.HOME.resolve("examples/northgate/schema.dl");
    try (var cluster =
        Cluster.up(temp, "--schema", schema, "--depots", 1, "--tallies", 2, "--clock", "manual")) {
      Node tally = cluster.node("t0").as(cluster.adminToken());
      Node depot = cluster.node("d000-a");
      String missing = Cluster.program("missing");
      tally.insist("PUT", "/v1/programs/old?start=0", missing).is(201);
      depot.insist("POST", FACTS, scan("kept", 1, "out") + scan("overdue", 1, "out")).is(200);
      close(depot, 5);
      depot.insist("POST", FACTS, scan("kept", 2, "delivered")).is(409);

      String late = Files.readString(schema).replace("private)", "private) late 6h");
      tally.insist("PUT", "/v1/schema", late).is(200);
      tally.insist("PUT", "/v1/schema", late.replace("6h", "7h")).is(422);
      tally.insist("PUT", "/v1/programs/new?start=0", missing).is(201);
      tally.insist("PUT", "/v1/programs/since?start=0&since=" + 4 * HOUR, missing).is(201);
      depot.insist("GET", "/v1/schema?confirm=true", "").is(200);
      sendLateScans(depot);
      tally.insist("POST", "/v1/programs/old/resume?quotas=2", "").is(200);

      close(depot, 30);
      assertThat(parcels(tally, "new", 30)).isEmpty();
      close(depot, 40);
      assertThat(parcels(tally, "new", 40)).containsExactlyInAnyOrder("overdue", "lost");
      assertThat(parcels(tally, "old", 40)).containsExactlyInAnyOrder("kept", "overdue");
      assertThat(parcels(tally, "since", 40)).isEmpty();
      checkWhy(tally);
      checkIngest(cluster, temp);
      checkClient(depot);
    }
  }

  private static void sendLateScans(Node depot) throws Exception {
    String inTime = scan("kept", 2, "delivered") + scan("lost", 3, "pickup");
    depot.insist("POST", FACTS + "?late=refuse", inTime).is(409);
    depot
        .insist("POST", FACTS, inTime)
        .is(200)
        .has("{\"acked\": 2, \"late\": [0, 1], \"too_late\": []}");
    close(depot, 20);
    String retryAndMore = inTime + scan("overdue", 2, "delivered") + scan("unseen", 2, "pickup");
    depot
        .insist("POST", FACTS, retryAndMore)
        .is(200)
        .has("{\"acked\": 4, \"late\": [0, 1, 2, 3], \"too_late\": [2, 3]}");
  }

  private static void checkWhy(Node tally) throws Exception {
    JsonNode overdue = why(tally, "overdue");
    assertThat(overdue.path("verdict").asString()).isEqualTo("derived");
    assertThat(overdue.at("/tree/0/because/0/relation").asString()).isEqualTo("scan");
    assertThat(overdue.at("/too_late/0/row/status").asString()).isEqualTo("delivered");
    assertThat(overdue.at("/too_late/0/row/recorded").asLong()).isEqualTo(20 * HOUR + 1);
    assertThat(overdue.has("incomplete")).isFalse();

    JsonNode kept = why(tally, "kept");
    assertThat(kept.path("verdict").asString()).isEqualTo("refuted");
    assertThat(kept.at("/facts/0/recorded").asLong()).isEqualTo(5 * HOUR + 1);
    assertThat(kept.has("too_late")).isFalse();

    JsonNode unseen = why(tally, "unseen");
    assertThat(unseen.path("verdict").asString()).isEqualTo("no candidate");
    assertThat(unseen.at("/too_late/0/row/parcel").asString()).isEqualTo("unseen");
  }

  private static void checkIngest(Cluster cluster, Path temp) throws Exception {
    Path rows = Files.writeString(temp.resolve("rows.ndjson"), scan("a", 39, "out"));
    assertThat(InProcess.run("ingest", "scan", rows, "--cluster", cluster.dir()).exits(0))
        .contains("1 kept as late");
    Files.writeString(rows, scan("a", 39, "out") + scan("b", 30, "out"));
    assertThat(InProcess.run("ingest", "scan", rows, "--cluster", cluster.dir()).exits(5))
        .contains("rows.ndjson:2: kept, but too late to count");
  }

  private static void checkClient(Node depot) throws Exception {
    var client = new DepotClient(List.of(URI.create(depot.url())), depot.token(), Patience.DEFAULT);
    List<String> rows = List.of(scan("c", 39, "out").strip(), scan("d", 30, "out").strip());
    assertThat(client.offer("scan", rows, DepotClient.Late.DROP))
        .allMatch(DepotClient.Fate.Rejected.class::isInstance);
    assertThat(client.offer("scan", rows, DepotClient.Late.KEEP))
        .containsExactly(new DepotClient.Fate.KeptLate(), new DepotClient.Fate.TooLate());
  }

  private static JsonNode why(Node tally, String parcel) throws Exception {
    String row = "{\"relation\": \"missing\", \"row\": {\"parcel\": \"%s\"}}".formatted(parcel);
    return tally.insist("POST", "/v1/programs/new/why", row).is(200).json();
  }

  private static List<String> parcels(Node tally, String program, long hours) throws Exception {
    try (Subscriber subscriber = tally.subscribe(program)) {
      return subscriber.through(hours * HOUR).column("parcel");
    }
  }

  /** It does not name the companion. */
  private static void close(Node depot, long hours) throws Exception {
    depot
        .insist(
            "POST",
            "/v1/close",
            "{\"through\": %d, \"streams\": [\"scan\"]}".formatted(hours * HOUR))
        .is(200);
  }

  private static String scan(String parcel, long hours, String status) {
    return """
        {"parcel": "%s", "depot": "d000", "at": %d, "route": "R", "status": "%s", "due": 0, "signer": ""}
        """
        .formatted(parcel, hours * HOUR, status);
  }
}
