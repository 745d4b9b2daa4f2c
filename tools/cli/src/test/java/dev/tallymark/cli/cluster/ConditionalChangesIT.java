package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.client.Patience;
import dev.tallymark.client.TallyClient;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** {@code ETag}, {@code If-Match}, 412 and 428, as docs/api.md has them (F5, P3). */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class ConditionalChangesIT {
  private static final String RULES =
      ".decl o(t: time)\n.output o\no(t) :- scan{at: t, route: \"%s\"}.\n";
  private static final String A = RULES.formatted("a");
  private static final String B = RULES.formatted("b");
  private static final String WALL = "{\"mode\": \"wall\", \"allowance_ms\": %d}";

  private static final Path SCHEMA = Shell.HOME.resolve("examples/northgate/schema.dl");

  private Cluster cluster;
  private Node tally;
  private Node depot;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    cluster =
        Cluster.up(temp, "--depots", 2, "--tallies", 2, "--clock", "manual", "--schema", SCHEMA);
    tally = cluster.node("t0").as(cluster.adminToken());
    depot = cluster.node("d001-b").as(cluster.adminToken());
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @Test
  void aRetrySucceedsButALateTryUndoesNothing() throws Exception {
    String program = "/v1/programs/changed";
    tally.insist("PUT", program, A);
    String retention = "{\"facts_ms\": null, \"answers_ms\": %s}";
    String priority = "{\"priority\": \"%s\"}";

    changeAndUndo(tally, program, program + "?replace=true&start=1000", B, A);
    // Two versions now run, and each is moved by a step of its own.
    changeAndUndo(
        tally,
        program,
        program + "/priority",
        priority.formatted("background"),
        priority.formatted("normal"));
    changeAndUndo(
        tally,
        "/v1/tallies",
        "/v1/shards/0",
        "{\"twins\": [\"t1\", \"t0\"]}",
        "{\"twins\": [\"t0\", \"t1\"]}");
    changeAndUndo(tally, "/v1/statics/region", "/v1/statics/region", "d000\tx\n", "d000\ty\n");
    changeAndUndo(
        tally,
        "/v1/retention",
        "/v1/retention",
        retention.formatted(86_400_000),
        retention.formatted("null"));
    changeAndUndo(
        tally, "/v1/blinding", "/v1/blinding/caps", "{\"values\": 5}", "{\"values\": null}");
    changeAndUndo(
        depot, "/v1/clock", "/v1/clock", WALL.formatted(60_000), "{\"mode\": \"manual\"}");
    String note = "{\"source\": \"g/t\", \"id\": \"%s\"}";
    changeAndUndo(
        cluster.node("d001-b"),
        "/v1/sources",
        "/v1/sources",
        note.formatted("x"),
        note.formatted(""));
  }

  @Test
  void aCallThatWasGivenUpCannotShortenARetentionThatWasConfirmedSince() throws Exception {
    String path = "/v1/retention";
    String month = "{\"facts_ms\": 2592000000, \"answers_ms\": 2592000000}";
    String dayOfFacts = "{\"facts_ms\": 86400000, \"answers_ms\": 2592000000}";
    String dayOfAnswers = "{\"facts_ms\": 2592000000, \"answers_ms\": 86400000}";
    String givenUp = tally.insistIfMatch(tally.etagOf(path), "PUT", path, month).is(200).etag();
    String confirmed = tally.insist("PUT", path, month).is(200).etag();

    for (String late : List.of(dayOfFacts, dayOfAnswers)) {
      assertThat(tally.insist("PUT", path, late).is(428).etag()).isEqualTo(confirmed);
      tally.insistIfMatch("*", "PUT", path, late).is(428);
      tally.insistIfMatch(givenUp, "PUT", path, late).is(412);
    }
    tally.insist("GET", path, "").includes(month);
    tally.insistIfMatch(confirmed, "PUT", path, dayOfFacts).is(200);
    tally.insist("PUT", path, "{\"facts_ms\": null, \"answers_ms\": null}").is(200);
  }

  @Test
  void aStaleTagIsNeverTakenForAnUnknownName() throws Exception {
    String revocation = "{\"issued_before\": 1000}";
    String stale = tally.etagOf("/v1/tokens");
    tally.insist("POST", "/v1/tokens", "{\"name\": \"ann\", \"role\": \"analyst\"}").is(201);

    String current =
        tally.insistIfMatch(stale, "PUT", "/v1/revocations/d000-a", revocation).is(412).etag();
    tally.insistIfMatch(current, "PUT", "/v1/revocations/nobody", revocation).is(404);
    tally.insistIfMatch(current, "PUT", "/v1/revocations/d000-a", revocation).is(204);

    String roster = tally.etagOf("/v1/depots");
    tally.insistIfMatch("\"0\"", "DELETE", "/v1/depots/d009/spares/d009-c", "").is(412);
    assertThat(tally.etagOf("/v1/depots")).isEqualTo(roster);
  }

  private static void changeAndUndo(
      Node node, String resource, String path, String change, String undo) throws Exception {
    int changed = path.startsWith("/v1/shards/") ? 202 : 200;
    String first = node.etagOf(resource);
    String second = node.insistIfMatch(first, "PUT", path, change).is(changed).etag();
    String retried = node.insistIfMatch(first, "PUT", path, change).is(200).etag();
    // Each call for a retention voids those before it, so it alone gets a new tag.
    assertThat(retried.equals(second)).isEqualTo(!path.equals("/v1/retention"));
    String third = node.insistIfMatch(retried, "PUT", path, undo).is(changed).etag();

    assertThat(node.insistIfMatch(first, "PUT", path, change).is(412).etag()).isEqualTo(third);
    assertThat(node.etagOf(resource)).isEqualTo(third);
    assertThat(List.of(first, second, third)).doesNotHaveDuplicates();
  }

  @Test
  void onlyANameThatHasHeldAnotherProgramNeedsATag() throws Exception {
    String program = "/v1/programs/reused";
    String free = tally.insist("GET", program, "").is(404).etag();
    String earlier = tally.insistIfMatch(free, "PUT", program, A).is(201).etag();
    tally.insist("PUT", program + "?replace=true", B).is(200);
    tally.insist("DELETE", program, "").is(204);
    tally.insist("DELETE", program, "").is(404);
    tally.insistIfMatch(tally.etagOf(program), "DELETE", program, "").is(404);
    tally.insistIfMatch(free, "PUT", program, A).is(412);
    tally.insist("PUT", program, A).is(201);
    String present =
        tally.insist("PUT", program + "/priority", "{\"priority\": \"background\"}").is(200).etag();

    assertThat(cluster.node("t1").etagOf(program)).isEqualTo(present);
    assertThat(tally.insist("DELETE", program, "").is(428).etag()).isEqualTo(present);
    tally.insist("PUT", program + "?replace=true", B).is(428);
    tally.insist("POST", program + "/versions/1/restore", "").is(428);
    tally.insistIfMatch("*", "DELETE", program, "").is(428);
    for (String stale : List.of(earlier, free, "W/" + present, present.replace("\"", ""))) {
      tally.insistIfMatch(stale, "DELETE", program, "").is(412);
    }
    tally.insistIfMatch(earlier, "POST", program + "/resume?quotas=2", "").is(412);
    tally.insistIfMatch(earlier + ", " + present, "DELETE", program, "").is(204);
    tally.insistIfMatch(present, "DELETE", program, "").is(204);
  }

  @Test
  void listsThatOnlyGrowHaveTagsToo() throws Exception {
    String token = "{\"name\": \"ann\", \"role\": \"analyst\"}";
    String stale = tally.etagOf("/v1/tokens");
    Reply issued = tally.insistIfMatch(stale, "POST", "/v1/tokens", token).is(201);
    String anns = "/v1/tokens/" + issued.json().get("id").asString();

    tally.insistIfMatch(stale, "POST", "/v1/tokens", token).is(412);
    tally.insistIfMatch(stale, "PUT", "/v1/tallies/t9", "").is(412);
    tally.insistIfMatch(stale, "PUT", "/v1/depots/d000/spares/d000-x", "").is(412);
    tally.insistIfMatch(stale, "DELETE", anns, "").is(412);
    tally.insistIfMatch(issued.etag(), "DELETE", anns, "").is(204);
    tally.insistIfMatch(issued.etag(), "DELETE", anns, "").is(204);
    tally.insistIfMatch(tally.etagOf("/v1/tokens"), "DELETE", anns, "").is(404);
  }

  @Test
  void soHasTheSchema() throws Exception {
    String grown = Files.readString(SCHEMA) + "\n.static extra(name: symbol)\n";
    String read = tally.etagOf("/v1/schema");

    tally.insistIfMatch(read, "PUT", "/v1/schema", grown).is(200);
    tally.insistIfMatch(read, "PUT", "/v1/schema", grown).is(200);
    tally.insistIfMatch(read, "PUT", "/v1/schema", grown + ".static more(name: symbol)\n").is(412);
  }

  @Test
  void ofRacingChangesWithOneTagOnlyOneIsMade() throws Exception {
    String clock = depot.etagOf("/v1/clock");
    String caps = tally.etagOf("/v1/blinding");
    String cap = "{\"program\": \"raced\", \"values\": %d}";

    assertThat(
            atOnce(
                i ->
                    () ->
                        depot
                            .insistIfMatch(clock, "PUT", "/v1/clock", WALL.formatted(9_000 + i))
                            .status()))
        .containsOnlyOnce(200)
        .containsOnly(200, 412);
    assertThat(
            atOnce(
                i ->
                    () ->
                        tally
                            .insistIfMatch(caps, "PUT", "/v1/blinding/caps", cap.formatted(i))
                            .status()))
        .containsOnlyOnce(200)
        .containsOnly(200, 412);
  }

  @Test
  void clientsThatSetDifferentCapsAtOnceAllSucceed() throws Exception {
    var client = new TallyClient(List.of(URI.create(tally.url())), tally.token(), Patience.DEFAULT);

    List<String> authors =
        atOnce(
            i ->
                () -> {
                  client.capAuthor("author" + i, OptionalLong.of(i));
                  return "author" + i;
                });

    assertThat(tally.insist("GET", "/v1/blinding", "").json().findValuesAsString("author"))
        .containsAll(authors);
  }

  private static <T> List<T> atOnce(IntFunction<Callable<T>> call) throws Exception {
    var results = new ArrayList<T>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var result : threads.invokeAll(IntStream.range(0, 8).mapToObj(call).toList())) {
        results.add(result.get());
      }
    }
    return results;
  }
}
