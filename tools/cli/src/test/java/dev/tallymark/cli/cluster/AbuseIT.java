package dev.tallymark.cli.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** What a caller with a valid token must not be able to do. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class AbuseIT {
  private static final String HEAD = ".decl o(t: time, s: symbol)\n.output o\n";
  private static final String FOR_EVER = "{\"through\": " + Long.MAX_VALUE + "}";

  private Cluster cluster;
  private Node admin;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    Path schema = Shell.HOME.resolve("examples/northgate/schema.dl");
    cluster =
        Cluster.up(temp, "--depots", 3, "--tallies", 1, "--clock", "manual", "--schema", schema);
    admin = cluster.node("t0").as(cluster.adminToken());
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @Test
  void guessesAtPrivateValuesAreBoundedAcrossProgramsAndQuestions() throws Exception {
    Node eve = admin.as(token("eve", "\"analyst\""));
    admin.insist("PUT", "/v1/blinding/caps", "{\"author\": \"eve\", \"guesses\": 100}").is(200);

    assertThat(eve.insist("PUT", "/v1/programs/pins", pins(0, 64)).status()).isIn(200, 201);
    eve.insist("PUT", "/v1/programs/more", pins(64, 128)).is(403);
    eve.insist("PUT", "/v1/programs/pins?replace=true", pins(64, 128)).is(403);
    eve.insist("DELETE", "/v1/programs/pins", "").is(204);
    eve.insist("POST", "/v1/ask", pins(64, 128)).is(403);
    eve.insist("POST", "/v1/ask", pins(36, 100)).is(200);
    assertThat(admin.get("/v1/blinding").is(200).json().get("guesses").valueStream())
        .filteredOn(one -> one.get("author").asString().equals("eve"))
        .map(one -> one.get("made").asInt())
        .containsExactly(100);

    admin.insist("PUT", "/v1/blinding/caps", "{\"author\": \"eve\", \"guesses\": null}").is(200);
    eve.insist("POST", "/v1/ask", pins(64, 128)).is(200);
  }

  @Test
  void aReplacementThatIsRefusedCostsNoGuesses() throws Exception {
    Node kim = admin.as(token("kim", "\"analyst\""));
    admin.insist("PUT", "/v1/blinding/caps", "{\"author\": \"kim\", \"guesses\": 70}").is(200);
    kim.insist("PUT", "/v1/programs/seen", HEAD + "o(t, d) :- scan{depot: d, at: t}.").is(201);
    cluster.node("d000-a").insist("POST", "/v1/facts/scan", Cluster.scan("P", "d000", 500)).is(200);
    Shell.eventually(
        "an answer", () -> kim.insist("GET", "/v1/programs/seen/rows", "").text().contains("d000"));

    kim.insist("PUT", "/v1/programs/seen?replace=true&start=100", pins(0, 64)).is(409);

    kim.insist("POST", "/v1/ask", pins(64, 128)).is(200);
  }

  @Test
  void withNoCapEveryRecordShowsWhatRulesCanLearn() throws Exception {
    Node sam = admin.as(token("sam", "\"analyst\""));
    String prefix = HEAD + "o(t, \"\") :- scan{parcel: p, at: t}, substr(p, 0, 1) = \"P\".";
    sam.insist("PUT", "/v1/programs/prefix", prefix).is(201);
    String neverRuns = ".decl x(t: time) .output x x(t) :- scan{parcel: \"P7\", at: t}.";
    sam.insist("PUT", "/v1/programs/prefix?replace=true", neverRuns).is(422);
    sam.insist("DELETE", "/v1/programs/prefix", "").is(204);
    String listed = HEAD + "o(t, n) :- scan{parcel: p, at: t}, region(p, n), p != \"P1\".";
    sam.insist("POST", "/v1/ask", listed).is(200);
    sam.insist("POST", "/v1/ask", listed).is(200);

    String all = "\"takes_apart\":true,\"open_values\":true,\"constants\":1";
    Node depot = cluster.node("d000-a").as(cluster.adminToken());
    Shell.eventually(
        "the ledger",
        () ->
            depot
                .insist("GET", "/v1/disclosures", "")
                .json()
                .at("/authors/sam")
                .toString()
                .contains(all));
    assertThat(Shell.tallymark("residency", "-c", cluster.dir()).output())
        .containsPattern("prefix .* any blinded value")
        .containsPattern("sam .* any blinded value");
    assertThat(audit("t0"))
        .anyMatch(
            line -> line.contains("programs/prefix") && line.contains("\"takes_apart\":true"));
  }

  @Test
  void underACapBlindedValuesAreOnlyUsedWhole() throws Exception {
    Node ann = admin.as(token("ann", "\"analyst\""));
    String letters = HEAD + "o(t, substr(p, i, 1)) :- scan{parcel: p, at: t}, i = range(0, 16).";
    ann.insist("POST", "/v1/ask", letters).is(200);
    admin.insist("PUT", "/v1/blinding/caps", "{\"author\": \"ann\", \"values\": 40}").is(200);

    ann.insist("POST", "/v1/ask", letters).is(403);
    ann.insist("PUT", "/v1/programs/letters", letters).is(403);
    ann.insist("POST", "/v1/ask", HEAD + "o(t, p) :- scan{parcel: p, at: t}.").is(200);
  }

  @Test
  void aScannersGuessesAtAPrivateValueAreBounded() throws Exception {
    Node depot = cluster.node("d002-a");
    String guesser = token("guesser", "\"scanner\", \"depot\": \"d002\"");
    var fact = (ObjectNode) Json.MAPPER.readTree(Cluster.scan("P", "d002", 1));
    String real = fact.put("signer", "64").toString();
    depot.insist("POST", "/v1/facts/scan", real).is(200);
    depot.insist("POST", "/v1/close", "{\"through\": 1}").is(200);
    String guesses =
        IntStream.range(0, 2_000)
            .mapToObj(pin -> fact.put("signer", "" + pin) + "\n")
            .collect(joining());

    for (String member : List.of("d002-a", "d002-b")) {
      Node scanner = cluster.node(member).as(guesser);
      var reply = scanner.insist("POST", "/v1/facts/scan?late=refuse", guesses);

      assertThat(reply.json().path("late").size()).as("lines that look wrong").isEqualTo(2_000);
      scanner.insist("POST", "/v1/facts/scan?late=refuse", real).is(409);
    }
    depot.insist("POST", "/v1/facts/scan?late=refuse", real).is(200);
  }

  @Test
  void butItsRetryUnderAKeyIsRecognized() throws Exception {
    String token = token("handheld", "\"scanner\", \"depot\": \"d002\"");
    Node scanner = cluster.node("d002-b").as(token);
    var fact = (ObjectNode) Json.MAPPER.readTree(Cluster.scan("R", "d002", 2));
    String real = fact.put("signer", "kim").toString();
    String key = UUID.randomUUID().toString();
    scanner.insistUnderKey("short", "/v1/facts/scan", real).is(400);
    scanner.insistUnderKey(key, "/v1/facts/scan", real).is(200);
    cluster.node("d002-a").insist("POST", "/v1/close", "{\"through\": 2}").is(200);
    String variants =
        IntStream.range(0, 99).mapToObj(i -> fact.put("signer", "" + i) + "\n").collect(joining());
    scanner.insist("POST", "/v1/facts/scan?late=refuse", variants).is(409);

    scanner.insist("POST", "/v1/facts/scan?late=refuse", real).is(409);
    scanner.insistUnderKey(key, "/v1/facts/scan?late=refuse", real).is(200);
  }

  @Test
  void aScannerCannotEndItsDepot() throws Exception {
    Node depot = cluster.node("d001-a");
    Node scanner = depot.as(token("scanner-7", "\"depot\", \"depot\": \"d001\""));
    scanner.insist("POST", "/v1/close", FOR_EVER).is(403);
    Node operator = depot.as(cluster.adminToken());
    operator.insist("PUT", "/v1/clock", "{\"mode\": \"wall\", \"allowance_ms\": 60000}").is(200);
    depot.insist("POST", "/v1/close", FOR_EVER).is(403);

    scanner
        .insist("POST", "/v1/facts/scan", Cluster.scan("P", "d001", System.currentTimeMillis()))
        .is(200);
    assertThat(audit("d001-a"))
        .anyMatch(line -> line.contains("scanner-7") && line.contains("403"));
    operator.insist("POST", "/v1/close", FOR_EVER).is(200);
  }

  @Test
  void norPassForTheFoundingTokenByItsName() throws Exception {
    String body = "{\"name\": \"%s\", \"role\": \"depot\", \"depot\": \"d000\", \"expires\": null}";
    admin.insist("POST", "/v1/tokens", body.formatted("d000")).is(400);
    admin.insist("POST", "/v1/tokens", body.formatted("d000-scanners")).is(201);
  }

  @Test
  void norCloseItFarAheadUnderAManualClock() throws Exception {
    Node depot = cluster.node("d000-a");
    Node scanner = depot.as(token("scanner-8", "\"depot\", \"depot\": \"d000\""));
    String through = "{\"through\": %d, \"streams\": [\"customs\"]}";
    long now = System.currentTimeMillis();
    for (long days : List.of(2L, 300_000L)) {
      scanner.insist("POST", "/v1/close", through.formatted(now + days * 86_400_000)).is(400);
    }
    scanner.insist("POST", "/v1/close", through.formatted(now + 3_600_000)).is(200);
  }

  @Test
  void forbiddenCallsTakeLittleOfTheAuditLog() throws Exception {
    Node monitor = admin.as(token("flood", "\"monitor\""));
    for (int i = 0; i < 20; i++) {
      monitor.call("DELETE", "/v1/programs/" + "x".repeat(4_000), "").is(403);
    }

    assertThat(audit("t0"))
        .filteredOn(line -> line.contains("xxxx"))
        .isNotEmpty()
        .allMatch(line -> line.length() < 1_000);
  }

  @Test
  void underAManualClockTheFoundingTokenCannotEndItsDepotEither() throws Exception {
    Node founder = cluster.node("d002-a");
    long inACentury = System.currentTimeMillis() + TimeUnit.DAYS.toMillis(36_500);

    founder.insist("POST", "/v1/close", FOR_EVER).is(403);
    founder.insist("POST", "/v1/close", "{\"through\": " + inACentury + "}").is(400);

    founder.insist("POST", "/v1/facts/scan", Cluster.scan("P", "d002", 1_000)).is(200);
  }

  @Test
  void aScannersTokenAppendsAtItsDepotAndDoesNothingElse(@TempDir Path temp) throws Exception {
    String token = token("gate-3", "\"scanner\", \"depot\": \"d002\"");
    Node scanner = cluster.node("d002-a").as(token);
    Path scans = Files.writeString(temp.resolve("scans.ndjson"), Cluster.scan("Q", "d002", 2_000));

    Shell.succeed(Shell.tallymark("ingest", "scan", scans, "-c", cluster.dir(), "--token", token));

    assertThat(cluster.node("d002-a").get("/v1/facts/scan").text()).contains("\"Q\"");
    assertThat(scanner.get("/v1/me").is(200).json().get("role").asString()).isEqualTo("scanner");
    for (String path : List.of("facts/scan", "counts/scan?through=1", "clock", "sources")) {
      scanner.get("/v1/" + path).is(403);
    }
    scanner.call("POST", "/v1/close", "{\"through\": 1}").is(403);
    scanner.call("POST", "/v1/facts/scan?offsets=true", "{\"reached\": {}}").is(403);
    scanner.call("POST", "/v1/snapshot", "").is(403);
    cluster
        .node("d000-a")
        .as(token)
        .insist("POST", "/v1/facts/scan", Cluster.scan("R", "d000", 1))
        .is(403);
    admin.as(token).get("/v1/programs").is(403);
    admin.insist("POST", "/v1/tokens", "{\"name\": \"x\", \"role\": \"scanner\"}").is(400);
    admin
        .insist("POST", "/v1/tokens", "{\"name\": \"x\", \"role\": \"scanner\", \"depot\": \"d9\"}")
        .is(409);
  }

  @Test
  void aCapAlsoStopsAProgramThatWasRunningBeforeIt() throws Exception {
    Node bob = admin.as(token("bob", "\"analyst\""));
    bob.insist(
        "PUT", "/v1/programs/early", HEAD + "o(t, substr(p, 0, 1)) :- scan{parcel: p, at: t}.");
    admin.insist("PUT", "/v1/blinding/caps", "{\"author\": \"bob\", \"values\": 1000}").is(200);

    Shell.eventually(
        "its suspension", () -> bob.get("/v1/programs/early").is(200).json().has("suspended"));
    // Its rules must not run as a probe either.
    bob.insist("POST", "/v1/programs/early/why", why("N")).is(403);
  }

  @Test
  void aCapAlsoEndsAQuestionThatWasWaitingBeforeIt() throws Exception {
    Node dan = admin.as(token("dan", "\"analyst\""));
    String source =
        HEAD + "o(t, \"7\") :- scan{parcel: p, at: t, signer: \"x\"}, substr(p, 0, 1) = \"7\".";
    var question =
        new FutureTask<>(() -> dan.insist("POST", "/v1/ask?through=" + (1L << 53), source));
    Thread.ofVirtual().start(question);
    Shell.eventually("its guess", () -> admin.get("/v1/blinding").text().contains("dan"));

    admin.insist("PUT", "/v1/blinding/caps", "{\"author\": \"dan\", \"values\": 0}").is(200);
    assertThat(question.get(60, TimeUnit.SECONDS).text()).contains("A cap bounds");
  }

  @Test
  void underACapTheRowOfAWhyIsAGuess() throws Exception {
    String source = HEAD + "o(t, p) :- scan{parcel: p, at: t, status: \"lost\"}.";
    assertThat(admin.insist("PUT", "/v1/programs/lost", source).status()).isIn(200, 201);
    Node cat = admin.as(token("cat", "\"analyst\""));
    admin.insist("PUT", "/v1/blinding/caps", "{\"author\": \"cat\", \"guesses\": 2}").is(200);
    cat.insist("POST", "/v1/programs/lost/why", why("P0")).is(200);
    admin.insist("PUT", "/v1/blinding/caps", "{\"author\": \"cat\", \"values\": 0}").is(200);

    cat.insist("POST", "/v1/programs/lost/why", why("P1")).is(200);
    cat.insist("POST", "/v1/programs/lost/why", why("P2")).is(200);
    cat.insist("POST", "/v1/programs/lost/why", why("P3")).is(403);
    cat.insist("POST", "/v1/programs/lost/why", why("P1")).is(200);
    cat.insist("POST", "/v1/programs/lost/why", "{\"relation\": \"o\", \"row\": {\"t\": 7}}")
        .is(200);
  }

  private static String why(String symbol) {
    return "{\"relation\": \"o\", \"row\": {\"s\": \"%s\"}}".formatted(symbol);
  }

  private List<String> audit(String node) throws Exception {
    return Files.readAllLines(cluster.dir().resolve("logs/" + node + ".audit.jsonl"));
  }

  private String token(String name, String role) throws Exception {
    String body = "{\"name\": \"%s\", \"role\": %s}".formatted(name, role);
    return admin.insist("POST", "/v1/tokens", body).is(201).json().get("token").asString();
  }

  private static String pins(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(pin -> "o(t, \"%d\") :- scan{at: t, signer: \"%d\"}.\n".formatted(pin, pin))
        .collect(joining("", HEAD, ""));
  }
}
