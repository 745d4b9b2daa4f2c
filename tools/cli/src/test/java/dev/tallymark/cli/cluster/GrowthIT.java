package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fleet that is changed while it runs. */
class GrowthIT {
  private static final long DAY = 86_400_000;

  @Test
  void itGainsColumnsCertificatesAndHistory(@TempDir Path temp) throws Exception {
    try (var cluster =
        Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual", "--tls")) {
      Node tally = cluster.node("t0");
      Node admin = tally.as(cluster.adminToken());
      Node depot = cluster.node("d000-b");
      String founding = Files.readString(Cluster.SCHEMA);
      String grown =
          ".stream damage(parcel: symbol, depot: symbol owner, at: time clock)\n"
              + founding.replace(
                  "signer: symbol private", "signer: symbol private, weight: number = 0");
      String own =
          ".decl damage(p: symbol)\n.output damage\ndamage(p) :- scan(p, _, _, _, _, _, _).";
      String old = Cluster.scan("P1", "d000", 1000);
      tally.insist("PUT", "/v1/programs/own", own).is(201);
      tally.insist("PUT", "/v1/programs/missing", Cluster.program("missing")).is(201);
      depot.insist("POST", "/v1/facts/scan", old).is(200);
      depot.insist("POST", "/v1/facts/damage", "").is(404);

      try (Subscriber missing = tally.subscribe("missing")) {
        tally.call("PUT", "/v1/schema", grown).is(403);
        admin.insist("PUT", "/v1/schema", grown.replace(" = 0", "")).is(422);
        admin.insist("PUT", "/v1/schema", grown).is(200);
        depot
            .insist(
                "POST",
                "/v1/facts/scan",
                old + weighing(old, 0) + weighing(Cluster.scan("P2", "d000", 1000), 7))
            .is(200);
        depot.insist("POST", "/v1/facts/scan", old.replace("due", "height")).is(400);
        depot
            .insist(
                "POST",
                "/v1/facts/damage",
                "{\"parcel\": \"P2\", \"depot\": \"d000\", \"at\": 2000}")
            .is(200);
        admin.insist("PUT", "/v1/schema", founding).is(422);
        tally.insist("PUT", "/v1/programs/own", own).is(200);
        cluster.closeAll(2 * DAY);
        assertThat(missing.through(2 * DAY).column("parcel")).containsExactlyInAnyOrder("P1", "P2");
      }

      Shell.succeed(Shell.tallymark("down", "--dir", cluster.dir()));
      Shell.succeed(Shell.tallymark("up", "--dir", cluster.dir()));

      Shell.Outcome shown =
          Shell.tallymark(
              "schema",
              Files.writeString(temp.resolve("grown.dl"), grown),
              "--cluster",
              cluster.dir());
      assertThat(shown.output()).contains("Revision 1", "weight: number = 0");
      assertThat(
              depot
                  .insist("GET", "/v1/facts/scan", "")
                  .text()
                  .lines()
                  .map(line -> Json.MAPPER.readTree(line).get("weight").asInt()))
          .containsExactly(0, 7);
      String weights =
          ".decl w(p: symbol, n: number)\n.output w\nw(p, n) :- scan{parcel: p, weight: n, at: t}, !{ damage{parcel: p, at: u}, t < u, u <= t + 1h }.";
      tally.insist("PUT", "/v1/programs/weights", weights).is(201);
      try (Subscriber undamaged = tally.subscribe("weights")) {
        assertThat(undamaged.through(2 * DAY).column("n")).containsExactly("0");
        String seal = undamaged.answers().getFirst().at("/seal/id").asString();
        assertThat(
                tally
                    .insist("GET", "/v1/seals/" + seal, "")
                    .is(200)
                    .json()
                    .at("/marks/0/count")
                    .asInt())
            .isOne();
      }
      revokeAndRenew(cluster, depot);
      loadHistory(cluster, depot, temp.resolve("history"));
    }
  }

  private static void revokeAndRenew(Cluster cluster, Node depot) throws Exception {
    Path key = cluster.dir().resolve("keys/127.0.0.1/" + depot.name() + ".pem");
    String revoked = Files.readString(key);
    long process = depot.pid();
    depot.signal("STOP");
    Shell.succeed(Shell.tallymark("certify", "--dir", cluster.dir(), "--revoke", depot.name()));
    String renewed = Files.readString(key);
    Files.writeString(key, revoked);
    depot.signal("CONT");

    String scan = Cluster.scan("P3", "d000", 3 * DAY);
    Shell.eventually(
        "the node to be shut out",
        () ->
            depot.call("POST", "/v1/facts/scan", scan).status() == 503
                && depot.get("/v1/health").status() == 503);

    Files.writeString(key, renewed);
    depot.insist("POST", "/v1/facts/scan", scan).is(200);
    assertThat(depot.pid()).isEqualTo(process);
  }

  private static void loadHistory(Cluster cluster, Node depot, Path history) throws Exception {
    Path scans = Files.createDirectories(history.resolve("scan"));
    Files.writeString(scans.resolve("a.json"), Cluster.scan("P5", "d000", 9 * DAY));
    Files.writeString(scans.resolve("b.json"), Cluster.scan("P4", "d000", 5 * DAY));

    Shell.succeed(Shell.tallymark("ingest", "--history", history, "--cluster", cluster.dir()));

    assertThat(depot.insist("GET", "/v1/clock", "").json().get("mode").asString())
        .isEqualTo("wall");
    try (Subscriber missing = cluster.node("t0").subscribe("missing")) {
      assertThat(missing.through(20 * DAY).column("parcel"))
          .containsExactlyInAnyOrder("P1", "P2", "P3", "P4", "P5");
    }
  }

  private static String weighing(String scan, int weight) {
    return scan.replace("}", ",\"weight\":" + weight + "}");
  }
}
