package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Node;
import dev.tallymark.cli.cluster.Shell;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Questions, pages of answers, the Python package and the PostgreSQL sink, on one real fleet. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class AnalystToolsIT {
  private static final long DAY = 86_400_000;
  private static final int LOST = 600;
  private static final String MISSING = "/v1/programs/missing";
  private static final String WHERE =
      """
      .decl seen(depot: symbol, at: time)
      .output seen
      seen(d, t) :- scan{parcel: "found", depot: d, at: t}.
      """;

  @TempDir static Path temp;
  private static Cluster cluster;
  private static Node tally;

  @BeforeAll
  static void found() throws Exception {
    cluster = Cluster.up(temp, "--depots", 2, "--tallies", 3, "--clock", "manual");
    tally = cluster.node("t1");
    tally.insist("PUT", MISSING, program("missing")).is(201);
    send("d000", scan("found", "d000", 1_000) + lost("P", 0));
    send("d001", scan("found", "d001", 5_000).replace("arrive", "delivered"));
    cluster.closeAll(2 * DAY);
    Shell.eventually("the alerts", () -> page("").path("through").asLong(0) == 2 * DAY);
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  @Order(1)
  void askGivesLinesAndThenDone() throws Exception {
    assertThat(tally.insist("POST", "/v1/ask?through=4000", WHERE).is(200).text().lines())
        .satisfiesExactly(
            line ->
                assertThat(line)
                    .contains("\"row\":{\"depot\":\"d000\",\"at\":1000}", "\"final\":true"),
            line -> assertThat(line).isEqualTo("{\"done\":true}"));
    String leak = ".decl who(s: symbol) .output who who(s) :- scan{signer: s}.";
    assertThat(tally.insist("POST", "/v1/ask", leak).is(422).json().get("diagnostics"))
        .isNotEmpty();
    tally.insist("POST", "/v1/ask", WHERE.replace("at: t}", "at: t, signer: \"Ann\"}")).is(200);
    Shell.eventually(
        "the guess to be in the audit log",
        () ->
            Shell.run("grep", "-rqs", "guesses.*scan.signer", "--include=*audit*", cluster.dir())
                    .status()
                == 0);
    tally.insist("POST", "/v1/ask?thru=1", WHERE).is(400);
  }

  /** They are too long for one round of messages, and each must get its own rows. */
  @Test
  @Order(1)
  void manyLookupsAtOnceAreNotMixedUp() throws Exception {
    String padding = "x".repeat(3_000);
    try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      var replies = new ArrayList<Future<String>>();
      for (int i = 0; i < 100; i++) {
        String source =
            ".decl o(p: symbol) .output o o(p) :- scan{parcel: p, route: r}, p = \"P%d\", r != \"%s\"."
                .formatted(i, padding);
        replies.add(callers.submit(() -> tally.insist("POST", "/v1/ask", source).is(200).text()));
      }
      for (int i = 0; i < replies.size(); i++) {
        assertThat(replies.get(i).get())
            .hasLineCount(2)
            .contains("{\"p\":\"P" + i + "\"}", "\"done\"");
      }
    }
  }

  @Test
  @Order(2)
  void aQuestionIsNotListedAndEndsWhenItsCallerGoesAway() throws Exception {
    var request = tally.request("/v1/ask?through=" + 9 * DAY).POST(BodyPublishers.ofString(WHERE));
    try (var _ = tally.http().send(request.build(), BodyHandlers.ofInputStream()).body()) {
      Shell.eventually("the question to run", () -> mostProgramsOnATwin() == 2);
      for (String list : List.of("/v1/programs", "/v1/fleet/programs")) {
        assertThat(tally.insist("GET", list, "").json().get("programs").findValuesAsString("name"))
            .containsExactly("missing");
      }
    }
    Shell.eventually("the question to end", () -> mostProgramsOnATwin() == 1);
  }

  @Test
  @Order(3)
  void whyNamesTheFactThatRefutes() throws Exception {
    String row = "{\"relation\": \"missing\", \"row\": {\"parcel\": \"found\"}}";
    JsonNode why = tally.insist("POST", MISSING + "/why", row).is(200).json();
    assertThat(why.get("verdict").asString()).isEqualTo("refuted");
    assertThat(why.get("facts").toString())
        .isEqualTo(
            "[{\"parcel\":\"found\",\"depot\":\"d001\",\"at\":5000,\"route\":\"R1\",\"status\":\"delivered\",\"due\":0}]");
    assertThat(why.toString()).doesNotContain("Signer");
    tally.insist("POST", MISSING + "/why", row.replace("parcel", "signer")).is(400);
    tally.insist("POST", MISSING + "/why", row.replace("missing", "scan")).is(400);
  }

  @Test
  @Order(4)
  void pagesHaveEachAnswerThatPassesTheFilterOnce() throws Exception {
    String filter = "?limit=70&where=last_seen%3E=100&where=parcel!=P100";
    var parcels = new ArrayList<String>();
    for (JsonNode page = page(filter);
        ;
        page = page(filter + "&after=" + page.get("next").asString())) {
      assertThat(page.get("answers")).hasSizeLessThanOrEqualTo(70);
      parcels.addAll(page.get("answers").findValuesAsString("parcel"));
      if (!page.get("more").asBoolean()) {
        break;
      }
    }
    assertThat(parcels)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(101, LOST).mapToObj(i -> "P" + i).toList());
    JsonNode indexed = page("?where=parcel=P10");
    assertThat(indexed.get("answers").findValuesAsString("parcel")).containsExactly("P10");
    assertThat(indexed.get("more").asBoolean()).isFalse();
    assertThat(page("?where=parcel=P10&where=depot=elsewhere").get("answers")).isEmpty();
    tally.insist("GET", MISSING + "/rows?where=last_seen=soon", "").is(400);
  }

  @Test
  @Order(5)
  void theCommandLineAsksExplainsAndExports() throws Exception {
    Path question = Files.writeString(temp.resolve("where.dl"), WHERE);
    assertThat(command("ask", question, "--csv", "--start", 2_000))
        .contains("depot,at,written_off", "d001,1970-01-01T00:00:05Z,", "1 answer after");
    assertThat(command("why", "missing", "parcel=P7"))
        .contains("Derived.", "fact: scan  parcel=P7  depot=d000  at=1970-01-01T00:00:00.007Z");
    assertThat(command("export", "missing", "--where", "parcel=P7").lines())
        .containsExactly("parcel,depot,last_seen,written_off", "P7,d000,1970-01-01T00:00:00.007Z,");
  }

  @Test
  @Order(6)
  void soDoesPython() throws Exception {
    String script =
        """
        import sys, tallymark
        fleet = tallymark.Client.from_cluster(sys.argv[1])
        print(sorted(answer.row["depot"] for answer in fleet.ask(sys.argv[2])))
        fleet.deploy("where", sys.argv[2], start="1970-01-01T00:00:02Z")
        print([answer.row for answer in fleet.subscribe("where", through=5000)])
        fleet.delete("where")
        print(len(fleet.answers("missing", where="last_seen<10")))
        print(fleet.why("missing", "missing", {"parcel": "nobody's"})["verdict"])
        try:
            fleet.ask("p(")
        except tallymark.Refused as refusal:
            print(refusal.status)
        """;
    String path = "PYTHONPATH=" + Shell.HOME.resolve("tools/python");
    Shell.Outcome python = Shell.run("env", path, "python3", "-Bc", script, cluster.dir(), WHERE);
    assertThat(python.output().lines())
        .containsExactly(
            "['d000', 'd001']", "[{'depot': 'd001', 'at': 5000}]", "10", "no candidate", "422");
  }

  @Test
  @Order(6)
  void aShortSumIsRefusedWhereverItIsNew() throws Exception {
    String sum =
        ".decl r(n: number) .output r r(n) :- n = sum 1 : { scan{parcel: p, at: 1}, scan{parcel: p, at: 2} }.";
    for (String call :
        List.of("PUT /v1/programs/sum", "PUT " + MISSING + "?replace=true", "POST /v1/ask")) {
      String[] words = call.split(" ", 2);
      assertThat(tally.insist(words[0], words[1], sum).is(422).text())
          .contains("error[uncounted-wildcard]");
    }
  }

  @Test
  @Order(6)
  void warningsAndUndefinedResultsReachEveryCaller() throws Exception {
    String rules =
        """
        .decl r(n: number) .output r
        r(n) :- n = sum 8 / (t - 5000) : { scan{at: t}, t < 1d }.
        r(n) :- n = count : { scan{depot: d, at: t}, region(d, _), t < 1d }.
        """;
    String[] caveats = {"line 3: `count` does not tell apart", "undefined result"};
    assertThat(command("ask", Files.writeString(temp.resolve("r.dl"), rules))).contains(caveats);

    String program = "/v1/programs/skips";
    tally.insist("PUT", program, rules).is(201);
    Shell.eventually(
        "its answers",
        () -> tally.insist("GET", program + "/rows", "").json().path("through").asLong(0) > DAY);
    tally.insist("PUT", program + "?replace=true", rules.replace("t - 5000", "t + 1")).is(200);
    assertThat(command("export", "skips")).as("of an earlier version too").contains(caveats);

    String script =
        """
        import sys, tallymark
        fleet = tallymark.Client.from_cluster(sys.argv[1])
        for found in fleet.ask(sys.argv[2]), fleet.answers("skips"):
            print("has", len(found.warnings), found.undefined_results > 0)
        """;
    String path = "PYTHONPATH=" + Shell.HOME.resolve("tools/python");
    String said = Shell.run("env", path, "python3", "-Bc", script, cluster.dir(), rules).output();
    assertThat(said).contains(caveats).contains("has 1 True\nhas 1 True");
    tally.insist("DELETE", program, "").is(204);
  }

  @Test
  @Order(7)
  void postgresHasEachAnswerOnceWhateverCrashes() throws Exception {
    try (var database = new Postgres();
        var sink =
            new Connector(
                temp,
                "postgres",
                "-c",
                cluster.dir(),
                "--program",
                "missing",
                "--every",
                "20ms",
                "--to",
                database.url())) {
      awaitComplete(database, sink, 2, LOST);
      assertThat(
              database.query(
                  "select depot, last_seen, _seal->'needs'->0->>'through' from tallymark.missing where parcel = 'P7'"))
          .containsExactly("d000|1970-01-01 00:00:00.007+00|86400007");

      send("d000", lost("Q", 3 * DAY));
      cluster.closeAll(5 * DAY);
      sink.crashAndRestart();
      awaitComplete(database, sink, 5, 2 * LOST);
      database.crashAndRestart();
      cluster.node("t0").kill();
      send("d000", lost("R\u0000", 6 * DAY));
      cluster.closeAll(8 * DAY);
      awaitComplete(database, sink, 8, 3 * LOST);

      tally.insistIfMatch(tally.etagOf(MISSING), "DELETE", MISSING, "");
      tally.insist("PUT", MISSING, program("missing"));
      assertThat(sink.lastWords()).containsPattern("another program|no program|been removed");

      tally.insistIfMatch(tally.etagOf(MISSING), "DELETE", MISSING, "");
      tally.insist("PUT", MISSING, program("missing").replace("missing", "lost")).is(201);
      cluster.closeAll(9 * DAY);
      String claims =
          "select table_name from tallymark._progress where complete_through = to_timestamp(%d)"
              .formatted(9 * DAY / 1_000);
      try (var _ =
          new Connector(
              temp, "postgres", "-c", cluster.dir(), "--program=missing", "--to", database.url())) {
        Shell.eventually("the new program's progress", () -> !database.query(claims).isEmpty());
      }
      assertThat(database.query(claims))
          .as("the tables that are said to be complete")
          .containsExactly("missing_lost");
    }
  }

  /** Both are read in one statement, so the claim must be true at the moment when it is made. */
  private static void awaitComplete(Postgres database, Connector sink, int days, int answers)
      throws Exception {
    String sql =
        "select count(*), count(distinct parcel) from tallymark.missing having (select complete_through from tallymark._progress) = to_timestamp(%d)"
            .formatted(days * DAY / 1_000);
    var rows = new ArrayList<String>();
    Shell.eventually(
        "the sink to be complete through day " + days,
        () -> {
          sink.requireAlive();
          return rows.addAll(
              database.query(sql).stream().filter(it -> it.matches("\\d+\\|\\d+")).toList());
        });
    assertThat(rows).containsExactly(answers + "|" + answers);
  }

  private static String lost(String prefix, long from) {
    return IntStream.range(0, LOST)
        .mapToObj(i -> scan(prefix + i, "d000", from + i))
        .collect(joining());
  }

  private static void send(String depot, String scans) throws Exception {
    cluster.node(depot + "-a").insist("POST", "/v1/facts/scan", scans).is(200);
  }

  private static JsonNode page(String query) throws Exception {
    return tally.insist("GET", MISSING + "/rows" + query, "").is(200).json();
  }

  private static int mostProgramsOnATwin() throws Exception {
    JsonNode twins = tally.insist("GET", "/v1/fleet", "").json().get("twins");
    return twins.valueStream().mapToInt(twin -> twin.path("programs").asInt(0)).max().orElse(0);
  }

  private static String command(Object... arguments) throws Exception {
    var all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--cluster", cluster.dir()));
    Shell.Outcome outcome = Shell.tallymark(all.toArray());
    Shell.succeed(outcome);
    return outcome.output();
  }
}
