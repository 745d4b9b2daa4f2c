package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What is offered to clients in other languages. A new route needs a call here. */
class OpenApiIT {
  private static final String MISSING = "/v1/programs/missing";

  private final OpenApi api = new OpenApi();

  OpenApiIT() throws IOException {}

  @Test
  void theDocumentHasEveryRouteAndNoOther() throws IOException {
    Set<String> routes =
        Files.readAllLines(Shell.HOME.resolve("tools/cli/src/test/resources/routes.txt")).stream()
            .filter(line -> line.matches("(both|depot|tally) .*"))
            .map(line -> line.split(" +", -1))
            .map(words -> words[1] + " " + words[2].replaceAll(":(\\w+)", "{$1}"))
            .collect(Collectors.toSet());
    assertThat(api.operations()).containsExactlyInAnyOrderElementsOf(routes);
  }

  @Test
  void thePythonExampleRunsAndEveryCallRepliesAsDocumented(@TempDir Path temp) throws Exception {
    try (var cluster =
        Cluster.up(temp, "--depots", 2, "--tallies", 2, "--clock", "manual", "--tls")) {
      Shell.Outcome python =
          Shell.run(
              "timeout",
              90,
              "python3",
              Shell.HOME.resolve("examples/python/missing.py"),
              cluster.dir().resolve("cluster.json"));
      Shell.succeed(python);
      assertThat(python.output().lines())
          .containsExactly(
              "P1 is missing, last seen at d000",
              "  d000 had 2 scans through 172800000",
              "  d001 had 1 scans through 172800000");

      Node tally = cluster.node("t0").as(cluster.adminToken());
      Node depot = cluster.node("d000-a").as(cluster.adminToken());
      for (String path :
          List.of(
              "/v1/health", "/v1/me", "/v1/schema", "/v1/stats", "/v1/stats/closes", "/metrics")) {
        api.call(tally, "GET", path, "", 200);
        api.call(depot, "GET", path, "", 200);
      }
      atADepot(depot, cluster.adminToken());
      programs(tally);
      answers(tally);
      api.call(tally, "POST", "/v1/depots/d001/write-off", "{\"reason\": \"a fire\"}", 409);
      cluster.node("d001-a").kill();
      cluster.node("d001-b").kill();
      api.call(tally, "POST", "/v1/depots/d001/write-off", "{\"reason\": \"a fire\"}", 200);
      theFleet(tally);
    }
    atTheOffice(Files.createDirectory(temp.resolve("with-an-office")));
    assertThat(api.succeeded()).containsExactlyElementsOf(api.operations());
  }

  private void atTheOffice(Path temp) throws Exception {
    Path schema =
        Files.writeString(
            temp.resolve("schema.dl"),
            """
            .stream scan(depot: symbol owner, at: time clock)
            .reference account(customer: symbol key, at: time clock, tier: symbol)
            """);
    try (var cluster =
        Cluster.up(
            temp,
            "--depots",
            1,
            "--tallies",
            1,
            "--clock",
            "manual",
            "--office",
            "--schema",
            schema)) {
      Node office = cluster.node("office-a").as(cluster.adminToken());
      String gold = "{\"customer\": \"ann\", \"tier\": \"gold\"}\n";
      String first = "/v1/facts/account/snapshots/the-first-snapshot";
      api.call(office, "POST", first, "", 202);
      api.call(office, "POST", first + "/end?rows=2", "", 410);
      api.call(office, "POST", first + "/rows?first=0", gold + gold.replace("gold", "basic"), 202);
      api.call(office, "POST", first + "/end?rows=2", "", 400);
      String second = first.replace("first", "second");
      api.call(office, "POST", second, "", 202);
      api.call(office, "POST", first + "/rows?first=0", gold, 409);
      api.call(office, "POST", second + "/rows?first=0", gold, 202);
      Shell.eventually(
          "the snapshot", () -> office.insist("POST", second + "/end?rows=1", "").status() == 200);
      api.call(office, "POST", second + "/end?rows=1", "", 200);
      api.call(office, "POST", "/v1/facts/account", gold, 200);
      api.call(office, "POST", "/v1/facts/account", gold, 200).includes("{\"superseded\": 1}");
    }
  }

  private void atADepot(Node depot, String adminToken) throws Exception {
    api.call(depot, "POST", "/v1/facts/scan", scan("P3", "d000", 200_000_000), 200);
    api.call(depot, "POST", "/v1/facts/scan", "{", 400);
    api.call(depot, "POST", "/v1/facts/scan", scan("P3", "d001", 1), 403);
    api.call(depot, "POST", "/v1/facts/scan", scan("P4", "d000", 1), 409);
    api.call(depot, "POST", "/v1/facts/scan?late=keep", scan("P4", "d000", 1), 200);
    api.call(depot.as(""), "POST", "/v1/close", "", 401);
    api.call(depot.as(adminToken), "PUT", "/v1/clock", "{\"mode\": \"manual\"}", 200);
    api.call(depot, "GET", "/v1/clock", "", 200);
    api.call(depot, "PUT", "/v1/sources", "{\"source\": \"g/t\", \"id\": \"x\"}", 200);
    String offsets = "{\"g/t/0\": {\"topic_id\": \"x\", \"offset\": 1, \"mark\": 0}}";
    api.call(depot, "POST", "/v1/close", "{\"through\": 0, \"after\": " + offsets + "}", 412);
    api.call(depot, "POST", "/v1/facts/scan?offsets=true", "{\"after\": " + offsets + "}", 412);
    api.call(depot, "PUT", "/v1/sources", "{\"offsets\": " + offsets + "}", 200);
    api.call(depot, "GET", "/v1/sources", "", 200);
    api.call(depot.as(adminToken), "GET", "/v1/disclosures", "", 200);
    api.call(depot, "POST", "/v1/snapshot", "", 200);
    api.call(depot.as(adminToken), "POST", "/v1/close", "{\"through\": 1, \"ahead\": true}", 200);
    api.call(depot, "GET", "/v1/counts/scan?through=5000", "", 200);
    api.call(
        depot,
        "POST",
        "/v1/close",
        "{\"through\": \"1970-01-01T00:00:01Z\", \"streams\": [\"scan\"]}",
        200);
    api.call(depot, "GET", "/v1/facts/scan", "", 200)
        .text()
        .lines()
        .forEach(line -> api.check("Row", Json.MAPPER.readTree(line)));
  }

  private void programs(Node tally) throws Exception {
    api.call(tally, "PUT", "/v1/programs/other?since=0", program("worst_depot"), 201);
    api.call(tally, "PUT", MISSING, program("missing"), 200);
    api.call(tally, "PUT", MISSING, program("reached"), 409);
    api.call(tally, "PUT", "/v1/programs/wrong", "p(x) :- q(x).", 422);
    api.call(tally, "GET", "/v1/programs", "", 200);
    api.call(tally, "GET", MISSING, "", 200);
    api.call(tally, "POST", MISSING + "/resume", "", 200);
    api.call(tally, "PUT", "/v1/programs/other/priority", "{\"priority\": \"background\"}", 200);
    api.call(tally, "PUT", "/v1/programs/other?replace=true", program("worst_depot") + "\n", 200);
    api.call(tally, "PUT", "/v1/programs/other?replace=true", program("missing"), 422);
    api.call(tally, "POST", "/v1/programs/other/versions/1/restore", "", 200);
    api.call(tally, "GET", "/v1/programs/other/versions", "", 200);
    api.call(tally, "PUT", "/v1/statics/region", "d000\tnorth\n", 200);
    api.call(tally, "GET", "/v1/statics/region", "", 200);
    api.call(tally, "PUT", "/v1/modules/numbers", ".decl n(x: number) n(1).", 201);
    api.call(tally, "GET", "/v1/modules", "", 200);
    api.call(tally, "GET", "/v1/modules/numbers", "", 200);
    api.call(tally, "DELETE", "/v1/modules/numbers", "", 204);

    api.call(tally, "PUT", "/v1/grants/customs", "{\"groups\": [\"finance\"]}", 200);
    api.call(tally, "GET", "/v1/grants", "", 200);
    api.call(tally, "GET", "/v1/grants/customs", "", 200);
    api.call(tally, "PUT", "/v1/grants/customs", "{\"groups\": null}", 200);
    api.call(tally, "PUT", "/v1/programs/missing/readers", "{\"groups\": null}", 200);
    api.call(tally, "GET", "/v1/programs/missing/readers", "", 200);
    api.call(tally, "GET", "/v1/fleet/programs", "", 200);
    api.call(tally, "DELETE", "/v1/programs/other", "", 204);
    api.call(tally, "GET", "/v1/programs/other", "", 404);
    api.call(tally, "POST", "/v1/drafts/analysis", program("missing"), 200);
    api.call(tally, "POST", "/v1/drafts/estimate?start=5", program("missing"), 200);
    api.call(tally, "POST", "/v1/drafts/analysis", "p(x) :- q(x).", 200);
    var trial = Json.object().put("source", program("missing"));
    api.call(tally, "POST", "/v1/drafts/programs/other", trial.toString(), 200);
    api.call(tally, "POST", "/v1/drafts/modules/few", "{\"source\": \".decl n(x: number)\"}", 200);
    trial.putObject("facts").putArray("scan").add(Json.MAPPER.readTree(scan("P1", "d000", 1)));
    assertThat(
            api.call(tally, "POST", "/v1/drafts/trial", trial.toString(), 200)
                .json()
                .get("answers"))
        .isNotEmpty();
  }

  private void answers(Node tally) throws Exception {
    Shell.eventually(
        "P3 to wait",
        () ->
            !api.call(tally, "GET", MISSING + "/waiting", "", 200).json().get("depots").isEmpty());
    api.call(tally, "GET", MISSING + "/held", "", 200);
    api.call(tally, "GET", MISSING + "/rows?where=depot=d000&limit=5", "", 200);
    api.call(tally, "POST", "/v1/ask?start=0", program("missing"), 200);
    String why = "{\"relation\": \"missing\", \"row\": {\"parcel\": \"P3\"}}";
    api.call(tally, "POST", MISSING + "/why", why, 200);
    var reply =
        tally.http().send(tally.request(MISSING + "/answers").build(), BodyHandlers.ofLines());
    api.check(
        "GET /v1/programs/{name}/answers",
        reply.statusCode(),
        reply.headers().firstValue("Content-Type").orElseThrow(),
        "");
    try (Stream<String> lines = reply.body()) {
      List<JsonNode> data =
          lines
              .filter(line -> line.startsWith("data:"))
              .limit(2)
              .map(line -> Json.MAPPER.readTree(line.substring(5)))
              .toList();
      api.check("Answer", data.getFirst());
      api.check("Through", data.getLast());
      api.call(tally, "GET", "/v1/seals/" + data.getFirst().at("/seal/id").asString(), "", 200);
    }
    api.call(tally, "GET", "/v1/seals/nothing", "", 404);
  }

  private void theFleet(Node tally) throws Exception {
    String id =
        api.call(
                tally,
                "POST",
                "/v1/tokens",
                "{\"name\": \"gate\", \"role\": \"depot\", \"depot\": \"d000\"}",
                201)
            .json()
            .get("id")
            .asString();
    api.call(tally, "PUT", "/v1/retention", "{\"facts_ms\": null, \"answers_ms\": 864000000}", 200);
    api.call(
        tally,
        "PUT",
        "/v1/depots/d002",
        "{\"nodes\": [\"d002-a\", \"d002-b\"], \"token_hash\": \"" + "0".repeat(64) + "\"}",
        201);
    api.call(tally, "PUT", "/v1/schema", "", 422);
    api.call(
        tally,
        "PUT",
        "/v1/schema",
        Files.readString(Cluster.SCHEMA) + ".static more(n: number = 1)",
        200);
    api.call(tally, "PUT", "/v1/blinding/caps", "{\"author\": \"ann\", \"values\": 9}", 200);
    JsonNode blinding = api.call(tally, "GET", "/v1/blinding", "", 200).json();
    api.call(
        tally,
        "PUT",
        "/v1/blinding/key",
        "{\"fingerprint\": " + blinding.get("fingerprint") + "}",
        200);
    api.call(tally, "PUT", "/v1/tallies/t2", "", 201);
    api.call(tally, "PUT", "/v1/shards/0", "{\"twins\": [\"t0\", \"t2\"]}", 202);
    api.call(tally, "PUT", "/v1/tallies/t3", "", 201);
    api.call(tally, "DELETE", "/v1/tallies/t0", "", 409);
    api.call(tally, "DELETE", "/v1/tallies/t2", "", 409);
    api.call(tally, "DELETE", "/v1/tallies/t3", "", 204);
    api.call(tally, "DELETE", "/v1/resharding", "", 200);
    api.call(tally, "PUT", "/v1/resharding", "{\"shards\": 2, \"twins\": [[\"t0\", \"t9\"]]}", 400);
    // Since t2 never starts, neither the old shard nor the new ones can be let go.
    api.call(tally, "PUT", "/v1/resharding", "{\"shards\": 2}", 202);
    api.call(tally, "PUT", "/v1/resharding", "{\"shards\": 2}", 200);
    api.call(tally, "PUT", "/v1/resharding", "{\"shards\": 3}", 409);
    api.call(tally, "GET", "/v1/resharding", "", 200);
    api.call(tally, "GET", "/v1/fleet", "", 200);
    api.call(tally, "DELETE", "/v1/resharding", "", 202);
    api.call(tally, "PUT", "/v1/depots/d002/spares/d002-c", "", 204);
    api.call(tally, "DELETE", "/v1/depots/d002/spares/d002-a", "", 409);
    api.call(tally, "DELETE", "/v1/depots/d002/spares/d002-c", "", 204);
    api.call(
        tally, "PUT", "/v1/revocations/t3", "{\"issued_before\": \"2999-01-01T00:00:00Z\"}", 400);
    api.call(tally, "PUT", "/v1/revocations/t3", "{\"issued_before\": 1000}", 204);
    for (String what :
        List.of("fleet", "fleet/lateness", "depots", "tallies", "retention", "tokens")) {
      api.call(tally, "GET", "/v1/" + what, "", 200);
    }
    api.call(tally, "DELETE", "/v1/tokens/" + id, "", 204);
    String page = api.call(tally, "GET", "/", "", 200).text();
    api.call(
        tally,
        "GET",
        Pattern.compile("/assets/[\\w.-]+")
            .matcher(page)
            .results()
            .findFirst()
            .orElseThrow()
            .group(),
        "",
        200);
  }
}
