package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.TestPorts;
import dev.tallymark.server.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Fleets that earlier builds wrote open whole, and go on as they did under those builds. {@code
 * lab/checks/stores/record.py} recorded them.
 */
class StoredFleetsIT {
  /** Less than the time from a fleet's stop to its last close. */
  private static final long KEPT_MILLIS = Duration.ofDays(3).toMillis();

  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2/all-facts",
        "2/expired-facts",
        "3/all-facts",
        "3/expired-facts",
        "4/all-facts",
        "4/expired-facts",
        "5/all-facts",
        "5/expired-facts",
        "6/all-facts",
        "6/expired-facts",
        "7/all-facts",
        "7/expired-facts",
        "8/all-facts",
        "8/expired-facts",
        "9/all-facts",
        "9/expired-facts",
        "10/all-facts",
        "10/expired-facts",
        "10/office"
      })
  void everyFactAnswerCursorAndProgramGoesOn(String name) throws Exception {
    checkThatAllGoesOn(name, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2/all-facts", "9/all-facts", "9/expired-facts", "10/office"})
  void allGoesOnAcrossAResharding(String name) throws Exception {
    checkThatAllGoesOn(name, true);
  }

  private void checkThatAllGoesOn(String name, boolean reshards) throws Exception {
    Path dir = unpack(name);
    JsonNode record = Json.MAPPER.readTree(dir.resolve("record.json"));
    if (Integer.parseInt(name.split("/")[0]) < 8) {
      adoptEveryStore(dir);
    }
    try {
      Shell.succeed(Shell.tallymark("up", "--dir", dir, "--tally-heap", "1g"));
      var cluster = new Cluster(dir);
      checkFacts(cluster, record);
      checkCatalogAndSeals(cluster.node("t0"), record);
      for (var program : record.get("programs").properties()) {
        try (var stream = cluster.node("t1").subscribe(program.getKey())) {
          assertThat(rows(stream.through(record.get("stopped_at").longValue()).answers().stream()))
              .as(program.getKey())
              .isEqualTo(rows(program.getValue().get("answers").valueStream()));
        }
      }
      if (reshards && name.endsWith("expired-facts")) {
        assertThat(Shell.tallymark("reshard", 3, "--no-wait", "--dir", dir).output())
            .contains("to facts that are gone: page_once, reached.");
        for (String ofAllHistory : List.of("page_once", "reached")) {
          Shell.succeed(
              Shell.tallymark("programs", "delete", ofAllHistory, "--admin", "--cluster", dir));
          record.withObject("programs").remove(ofAllHistory);
        }
      }
      if (reshards) {
        Shell.succeed(Shell.tallymark("reshard", 3, "--no-wait", "--dir", dir));
        Shell.eventually(
            "every run that can to move",
            () ->
                !cluster
                    .node("t0")
                    .as(cluster.adminToken())
                    .insist("GET", "/v1/resharding", "")
                    .is(200)
                    .text()
                    .matches("(?s).*\"(queued|backfilling)\".*"));
      }
      // Facts then expire while the later calls are worked through, which saves waiting for both.
      Node admin = cluster.node("t0").as(cluster.adminToken());
      String spans = "{\"answers_ms\": null, \"facts_ms\": " + KEPT_MILLIS + "}";
      admin.insistIfMatch(admin.etagOf("/v1/retention"), "PUT", "/v1/retention", spans).is(200);
      for (JsonNode call : record.get("later_calls")) {
        cluster
            .node(call.get(0).asString())
            .insist(call.get(1).asString(), call.get(2).asString(), call.get(3).asString())
            .is(200);
      }
      checkThatStoredFactsExpire(cluster, record);
      checkLaterAnswers(cluster.node("t0"), record);
    } finally {
      Shell.tallymark("down", "--dir", dir);
    }
  }

  /** A site's disk and a tally node's are first put into other nodes by mistake. */
  @Test
  void aStoreThatAnotherNodeWasToldToAdoptCanStillGoBackToItsOwn() throws Exception {
    Path dir = unpack("7/all-facts");
    Path data = dir.resolve("data");
    Files.move(data.resolve("d000-b"), temp.resolve("lost"));
    Files.move(data.resolve("d001-a"), temp.resolve("lost too"));
    Files.move(data.resolve("d000-a"), data.resolve("d001-a"));
    assertThat(Shell.tallymark("restore", "--dir", dir, "d001-a", "--adopt").output())
        .contains("data of d000, not of d001");
    Files.move(data.resolve("d001-a"), data.resolve("d000-a"));
    Shell.succeed(Shell.tallymark("restore", "--dir", dir, "d000-a", "--adopt"));
    Files.move(data.resolve("t2"), temp.resolve("t2"));
    Files.move(data.resolve("t1"), data.resolve("t2"));
    Shell.succeed(Shell.tallymark("restore", "--dir", dir, "t2", "--adopt"));
    Files.move(data.resolve("t2"), data.resolve("t1"));
    Files.move(temp.resolve("t2"), data.resolve("t2"));
    adoptEveryStore(dir);
    try {
      Shell.succeed(Shell.tallymark("up", "--dir", dir, "--tally-heap", "1g"));
      checkFacts(new Cluster(dir), Json.MAPPER.readTree(dir.resolve("record.json")));
    } finally {
      Shell.tallymark("down", "--dir", dir);
    }
  }

  @Test
  void aStoreWithNoStampIsRefusedWhereTheHostHasNoRecordOfIt() throws Exception {
    Path dir = unpack("7/all-facts");
    try {
      assertThat(Shell.tallymark("up", "--dir", dir, "--tally-heap", "1g").status()).isNotZero();
      assertThat(Shell.run("grep", "-r", "--", "--adopt", dir.resolve("logs")).status()).isZero();
    } finally {
      Shell.tallymark("down", "--dir", dir);
    }
  }

  /** The archives lack {@code run/}, which would say that each node last ran on its store. */
  private static void adoptEveryStore(Path dir) throws Exception {
    for (String node : dir.resolve("data").toFile().list()) {
      Shell.succeed(Shell.tallymark("restore", "--dir", dir, node, "--adopt"));
    }
  }

  private static void checkFacts(Cluster cluster, JsonNode record) throws Exception {
    for (var depot : record.get("facts").properties()) {
      for (var stream : depot.getValue().properties()) {
        Reply audit =
            cluster.node(depot.getKey() + "-a").insist("GET", "/v1/facts/" + stream.getKey(), "");
        assertThat(audit.is(200).text().lines().map(Json.MAPPER::readTree))
            .containsExactlyElementsOf(stream.getValue());
      }
    }
  }

  private static void checkCatalogAndSeals(Node tally, JsonNode record) throws Exception {
    tally.as(record.at("/tokens/issued").asString()).insist("GET", "/v1/programs", "").is(200);
    tally.as(record.at("/tokens/revoked").asString()).insist("GET", "/v1/programs", "").is(401);
    for (var seal : record.get("seals").properties()) {
      tally.insist("GET", "/v1/seals/" + seal.getKey(), "").has(seal.getValue().toString());
    }
    for (var program : record.get("programs").properties()) {
      Reply listed = tally.insist("GET", "/v1/programs/" + program.getKey() + "/versions", "");
      for (String field : List.of("version", "source", "from", "tables")) {
        assertThat(listed.is(200).json().get("versions").findValues(field))
            .as("%s of %s", field, program.getKey())
            .isEqualTo(program.getValue().get("versions").findValues(field));
      }
    }
  }

  /** Every tally node must outlive the expiry, and each depot drop what the earlier build wrote. */
  private static void checkThatStoredFactsExpire(Cluster cluster, JsonNode record)
      throws Exception {
    long stoppedAt = record.get("stopped_at").longValue();
    for (String tally : List.of("t0", "t1", "t2")) {
      Node node = cluster.node(tally);
      Shell.eventually(
          tally + " to know of the expiry",
          () ->
              node.insist("GET", "/v1/retention", "")
                      .is(200)
                      .json()
                      .path("expired_through")
                      .asLong(0)
                  >= stoppedAt);
    }
    for (String depot : List.of("d000", "d001")) {
      Node node = cluster.node(depot + "-a");
      Shell.eventually(
          "the stored facts of " + depot + " to expire",
          () ->
              node.insist("GET", "/v1/facts/scan", "")
                  .is(200)
                  .text()
                  .lines()
                  .allMatch(fact -> Json.MAPPER.readTree(fact).get("at").longValue() > stoppedAt));
    }
  }

  /** The cursor of the earlier build brings just the answers that came after it. */
  private static void checkLaterAnswers(Node tally, JsonNode record) throws Exception {
    for (var program : record.get("programs").properties()) {
      JsonNode recorded = program.getValue();
      var cursor = Optional.of(recorded.get("cursor").asString());
      try (var stream = tally.subscribe(program.getKey(), cursor)) {
        List<JsonNode> later = stream.through(record.get("end").longValue()).answers();
        assertThat(later).as(program.getKey()).isNotEmpty();
        assertThat(rows(Stream.concat(recorded.get("answers").valueStream(), later.stream())))
            .as(program.getKey())
            .isEqualTo(rows(recorded.get("all_answers").valueStream()));
      }
    }
  }

  private static List<String> rows(Stream<JsonNode> answers) {
    return answers.map(answer -> answer.get("version") + " " + answer.get("row")).sorted().toList();
  }

  /** Only the ports are changed, to ones that are free here. */
  private Path unpack(String name) throws Exception {
    Path dir = Files.createDirectory(temp.resolve("fleet"));
    Path archive =
        Shell.HOME.resolve("tools/cli/src/test/resources/store-version-" + name + ".tar.gz");
    Shell.succeed(Shell.run("tar", "--extract", "--file", archive, "--directory", dir));
    Path file = dir.resolve("config/fleet.json");
    JsonNode config = Json.MAPPER.readTree(file);
    for (JsonNode node : config.get("nodes")) {
      ((ObjectNode) node).put("httpPort", TestPorts.claim()).put("peerPort", TestPorts.claim());
    }
    Files.writeString(file, config.toString());
    return dir;
  }
}
