package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Every call at a tally node, and every error. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TallyApiIT {
  private static final long DAY = 86_400_000;
  private static final String SEEN =
      ".decl seen(parcel: symbol)\n.output seen\nseen(p) :- scan{parcel: p}.";

  private Cluster cluster;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    cluster = Cluster.up(temp, "--depots", 2, "--clock", "manual", "--proxy");
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @Test
  void aChangeAtOneNodeIsSeenAtOnceAtTheOthers() throws Exception {
    Node t0 = cluster.node("t0");
    Node t1 = cluster.node("t1").as(cluster.adminToken());
    Node t2 = cluster.node("t2");
    JsonNode added =
        t0.call("PUT", "/v1/programs/m?since=1970-01-01T01:00:07+01:00", program("missing"))
            .is(201)
            .json();
    assertThat(added.get("since").longValue()).isEqualTo(7_000);
    assertThat(added.at("/outputs/missing/coordination").stringValue()).isEqualTo("fleet");
    assertThat(t1.get("/v1/programs/m").is(200).json().get("source").stringValue())
        .isEqualTo(program("missing"));
    assertThat(t2.get("/v1/programs").is(200).json().get("programs").findValuesAsString("name"))
        .contains("m");

    assertThat(t2.call("PUT", "/v1/programs/m", program("missing")).is(200).json())
        .isEqualTo(added);
    t1.call("PUT", "/v1/programs/m?since=7000", program("missing")).is(200);
    t1.call("PUT", "/v1/programs/m?since=8", program("missing")).is(409);
    t1.call("PUT", "/v1/programs/m", SEEN).is(409);

    try (Subscriber subscriber = t0.subscribe("m")) {
      t2.insistIfMatch(t2.etagOf("/v1/programs/m"), "DELETE", "/v1/programs/m", "").is(204);
      for (String path : List.of("", "/answers", "/waiting")) {
        t1.get("/v1/programs/m" + path).is(404);
      }
      Shell.eventually("the subscription to end", subscriber::ended);
    }
    t0.call("DELETE", "/v1/programs/m", "").is(404);
    assertThat(t0.call("PUT", "/v1/programs/m", SEEN).is(201).json().get("since").longValue())
        .isZero();
  }

  @Test
  void aRefusedProgramSaysWhereAndIsNotKept() throws Exception {
    Node tally = cluster.node("t1");
    String head = ".decl r(x: symbol)\n.output r\n";
    for (String line :
        List.of(
            "r(x) :- scan(.",
            "r(x) :- scan{signer: x}.",
            "r(x) :- scan{parcel: x}, !dispatch{parcel: x}.",
            ".decl i(x: symbol) .input i")) {
      JsonNode diagnostics =
          tally.call("PUT", "/v1/programs/bad", head + line).is(422).json().get("diagnostics");
      assertThat(diagnostics.findValuesAsString("line")).as(line).contains("3");
    }
    tally.call("PUT", "/v1/programs/bad?since=soon", SEEN).is(400);
    tally.call("PUT", "/v1/programs/no%20spaces", SEEN).is(400);
    tally.call("PUT", "/v1/programs/bad", SEEN + " ".repeat(1 << 20)).is(413);
    tally.get("/v1/programs/bad").is(404);
    tally.get("/v1/seals/made-up").is(404);
  }

  @Test
  void theMainJobWaitsForACutOffDepotAndForNothingElse() throws Exception {
    Node t0 = cluster.node("t0");
    Node t2 = cluster.node("t2");
    Path tap = cluster.dir().resolve("tap");
    ObjectNode faults = Json.object().put("tap", tap.toString());
    cluster.faults(faults.toString());
    t0.call("PUT", "/v1/programs/missing", program("missing")).is(201);
    t0.call("PUT", "/v1/programs/seen", SEEN).is(201);
    try (Subscriber missing = t2.subscribe("missing");
        Subscriber seen = t0.subscribe("seen")) {
      faults.putArray("cut").add("d001");
      cluster.faults(faults.toString());
      cluster
          .node("d000-a")
          .call(
              "POST", "/v1/facts/scan", scan("Lost", "d000", 1_000) + scan("Found", "d000", 1_000))
          .is(200);
      cluster.node("d001-b").call("POST", "/v1/facts/scan", scan("Found", "d001", 5_000)).is(200);
      cluster.closeAll(DAY + 1_000);

      Shell.eventually("monotone answers", () -> seen.answers().size() == 2);
      assertThat(seen.answers().getFirst().get("seal")).hasToString("{\"id\":null,\"needs\":[]}");
      String holdup =
          "{\"depots\":[{\"depot\":\"d001\",\"stream\":\"scan\",\"through\":-1,\"needed\":86401000}]}";
      Shell.eventually(
          "d001 to be named",
          () -> t2.get("/v1/programs/missing/waiting").text().strip().equals(holdup));
      assertThat(missing.answers()).isEmpty();

      faults.remove("cut");
      cluster.faults(faults.toString());
      assertThat(missing.through(DAY + 1_000).answers()).hasSize(1);
      seen.through(DAY + 1_000);
      checkAlert(missing.answers().getFirst());
      checkResumption(missing.events().getLast().id());
      checkRemoval(missing.answers().getFirst());
    }
    assertThat(Files.readString(tap)).contains("Lost").doesNotContain("Signer");
    assertThat(cluster.proxy().get("/stats").is(200).json().get("seals").longValue()).isPositive();
  }

  private void checkAlert(JsonNode alert) throws Exception {
    String id = alert.at("/seal/id").stringValue();
    assertThat(alert)
        .isEqualTo(
            Json.MAPPER.readTree(
                """
                {"relation": "missing", "row": {"parcel": "Lost", "depot": "d000", "last_seen": 1000}, "version": 1, "final": true,
                 "seal": {"id": "%s", "needs": [{"stream": "scan", "through": 86401000, "depots": "all"}]}}
                """
                    .formatted(id)));
    for (String tally : List.of("t0", "t1", "t2")) {
      assertThat(cluster.node(tally).get("/v1/seals/" + id).is(200).json().get("marks"))
          .isEqualTo(
              Json.MAPPER.readTree(
                  """
                  [{"depot": "d000", "stream": "scan", "through": 86401000, "count": 2},
                   {"depot": "d001", "stream": "scan", "through": 86401000, "count": 1}]
                  """));
    }
  }

  private void checkResumption(String cursor) throws Exception {
    Node other = cluster.node("t1");
    other
        .send(other.request("/v1/programs/missing/answers").header("Last-Event-ID", "made-up"))
        .is(400);
    cluster.closeAll(2 * DAY);
    try (Subscriber resumed = other.subscribe("missing", Optional.of(cursor))) {
      assertThat(resumed.through(2 * DAY).column("parcel")).containsExactly("Found");
    }
  }

  private void checkRemoval(JsonNode alert) throws Exception {
    cluster.node("t0").call("DELETE", "/v1/programs/missing", "").is(204);
    cluster.node("t1").get("/v1/seals/" + alert.at("/seal/id").stringValue()).is(410);
  }
}
