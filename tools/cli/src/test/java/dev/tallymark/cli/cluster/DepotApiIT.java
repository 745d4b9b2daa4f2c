package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Every call at a depot, and every error. Tests that close a stream have their own depot. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DepotApiIT {
  private static final String SCANS = "/v1/facts/scan";
  private static final int LIMIT = 16 << 20;

  private Cluster cluster;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    cluster = Cluster.up(temp, "--depots", 3, "--tallies", 1, "--clock", "manual");
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @Test
  void everyCallChecksItsToken() throws Exception {
    Node depot = cluster.node("d000-a");
    Node tally = cluster.node("t0");
    var atDepots = List.of("POST " + SCANS, "GET " + SCANS, "POST /v1/close");
    var atTallies =
        List.of(
            "GET /v1/programs",
            "PUT /v1/programs/p",
            "GET /v1/programs/p",
            "DELETE /v1/programs/p",
            "GET /v1/programs/p/answers",
            "GET /v1/programs/p/waiting",
            "GET /v1/seals/s");
    for (Node node : List.of(depot, tally)) {
      node.as("").get("/v1/health").is(200);
      node.get("/v1/stats").is(403);
      assertThat(
              node.as(cluster.adminToken())
                  .get("/v1/stats")
                  .is(200)
                  .json()
                  .get("bytes")
                  .longValue())
          .isPositive();
      for (String line : Stream.concat(atDepots.stream(), atTallies.stream()).toList()) {
        String[] call = line.split(" ");
        node.as("").call(call[0], call[1], "").is(401);
        node.as("guess").call(call[0], call[1], "").is(401);
        node.as(atDepots.contains(line) ? tally.token() : depot.token())
            .call(call[0], call[1], "")
            .is(403);
        if (node == depot) {
          node.as(cluster.node("d001-a").token()).call(call[0], call[1], "").is(403);
        }
      }
    }
  }

  @Test
  void wrongPathsMethodsAndNodesAreProblemsToo() throws Exception {
    Node depot = cluster.node("d000-b");
    depot.get("/v2/facts").is(404);
    depot.call("POST", "/v1/facts/nothing", "").is(404);
    assertThat(depot.call("PUT", SCANS, "").is(405).response().headers().firstValue("Allow"))
        .hasValue("GET, POST");
    depot.call("POST", "/v1/facts/scan_late", "").is(400);
    depot.call("POST", SCANS + "?late=yes", "").is(400);
    depot.as(cluster.adminToken()).get("/v1/programs").is(404);
    cluster.node("t0").as(depot.token()).get(SCANS).is(404);
  }

  @Test
  void aBadLineStoresNothing() throws Exception {
    Node depot = cluster.node("d000-a");
    String good = scan("Refused", "d000", 1);
    Reply malformed =
        depot.call("POST", SCANS, good + "\r\n" + good.replace("\"at\"", "\"when\"")).is(400);
    assertThat(malformed.json().get("line").intValue()).isEqualTo(2);
    assertThat(malformed.text()).doesNotContain("Signer");
    depot.call("POST", SCANS, good + scan("Refused", "d001", 1)).is(403);
    depot.call("POST", SCANS, "").has("{\"acked\": 0}");
    assertThat(depot.get(SCANS).is(200).text()).doesNotContain("Refused");
  }

  @Test
  void theLimitIsExactlySixteenMebibytesHoweverTheBodyIsSent() throws Exception {
    Node depot = cluster.node("d000-b");
    var body = new StringBuilder();
    int facts = 0;
    while (body.length() < LIMIT - 200) {
      body.append(scan("Big" + facts++, "d000", facts));
    }
    byte[] largest = (body + " ".repeat(LIMIT - body.length())).getBytes(UTF_8);
    byte[] over = Arrays.copyOf(largest, LIMIT + 1);
    depot.send(depot.request(SCANS).POST(BodyPublishers.ofByteArray(over))).is(413);
    depot
        .send(
            depot
                .request(SCANS)
                .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(over))))
        .is(413);
    depot
        .send(depot.request(SCANS).expectContinue(true).POST(BodyPublishers.ofByteArray(over)))
        .is(413);
    assertThat(depot.get(SCANS).is(200).text()).doesNotContain("Big");

    var form =
        depot
            .request(SCANS)
            .expectContinue(true)
            .header("Content-Type", "application/x-www-form-urlencoded");
    depot.send(form.POST(BodyPublishers.ofByteArray(largest))).has("{\"acked\": " + facts + "}");
    assertThat(
            depot
                .get(SCANS)
                .is(200)
                .text()
                .lines()
                .filter(line -> line.contains("Big"))
                .distinct()
                .count())
        .isEqualTo(facts);
  }

  @Test
  void lateFactsAreRefusedOrKeptAndRetriesAreSafe() throws Exception {
    Node owner = cluster.node("d001-a");
    Node replica = cluster.node("d001-b");
    String held = scan("Held", "d001", 50);
    owner.call("POST", SCANS, held).has("{\"acked\": 1}");
    replica
        .call(
            "POST",
            "/v1/close",
            "{\"through\": \"1970-01-01T00:00:00.100Z\", \"streams\": [\"scan\"]}")
        .has("{\"through\": 100}");
    owner.call("POST", "/v1/close", "{\"through\": 10, \"streams\": [\"scan\"]}").is(200);
    replica.call("POST", SCANS, held).has("{\"acked\": 1}");

    String mixed = scan("Fresh", "d001", 101) + "\n" + scan("Late", "d001", 100);
    assertThat(replica.call("POST", SCANS, mixed).is(409).json().get("late")).hasToString("[2]");
    assertThat(owner.get(SCANS).is(200).text()).isEqualTo(held);
    for (Node member : List.of(owner, replica)) {
      member.call("POST", SCANS + "?late=keep", mixed).has("{\"acked\": 2, \"late\": [2]}");
    }
    assertThat(replica.get(SCANS).is(200).text().lines()).hasSize(2);
    assertThat(owner.get(SCANS + "_late").is(200).text().lines())
        .singleElement()
        .asString()
        .contains("\"Late\"", "\"recorded\":");
    owner
        .call(
            "POST",
            "/v1/facts/customs",
            "{\"parcel\": \"P\", \"depot\": \"d001\", \"at\": 1, \"action\": \"hold\"}")
        .is(200);
  }

  @Test
  void aMistakenCloseClosesNothingAndTheLastOneIsForEver() throws Exception {
    Node depot = cluster.node("d002-a");
    for (String body :
        List.of(
            "",
            "{}",
            "[9]",
            "{\"through\": 9.5}",
            "{\"through\": 9, \"stream\": [\"scan\"]}",
            "{\"through\": 9, \"streams\": [\"scan\", \"x\"]}",
            "{\"through\": 9, \"streams\": \"scan\"}",
            "{\"through\": 9223372036854775808}")) {
      depot.call("POST", "/v1/close", body).is(400);
    }
    depot.call("POST", SCANS, scan("P", "d002", 1)).is(200);
    String forEver = "{\"through\": " + Long.MAX_VALUE + "}";
    depot.as(cluster.adminToken()).call("POST", "/v1/close", forEver).has(forEver);
    depot.call("POST", SCANS, scan("P", "d002", 1L << 53)).is(409);
  }
}
