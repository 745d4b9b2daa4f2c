package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** On a wall clock no way in misreads a time, and none refuses one that has been settled. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TimesIT {
  private static final String SCHEMA =
      """
      .stream seen(who: symbol, depot: symbol owner, at: time clock, born: time)
      .static ends(route: symbol, at: time)
      """;
  private static final String RULES =
      ".decl o(who: symbol, born: time)\n.output o\no(w, b) :- seen{who: w, born: b}.\n";
  private static final String CAUSE = "outside the years 2000 to 2099";
  private static final long SECONDS = 1_799_055_000;

  private Path temp;
  private Cluster cluster;
  private Node depot;
  private Node tally;

  @BeforeAll
  void up(@TempDir Path dir) throws Exception {
    temp = dir;
    cluster =
        Cluster.up(dir, "--depots", 1, "--tallies", 1, "--schema", write("schema.dl", SCHEMA));
    depot = cluster.node("d000-a");
    tally = cluster.node("t0").as(cluster.adminToken());
    tally.insist("PUT", "/v1/programs/o?since=0", RULES).is(201);
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @Test
  void aFactsNumberMustLieInThisCenturyOrHaveItsUnit() throws Exception {
    long soon = System.currentTimeMillis() / 1000 + 3600;
    for (String bad :
        List.of(fact("bad", soon, 0), fact("bad", soon * 1000, 20829), fact("bad", 0, 0))) {
      assertThat(depot.insist("POST", "/v1/facts/seen?late=keep", bad).is(400).text())
          .contains(CAUSE);
    }
    depot.insist("POST", "/v1/facts/seen", fact("double", soon * 1000.0, -1)).is(200);
    depot.insist("POST", "/v1/facts/seen", fact("suffix", soon * 1000, "\"7ms\"")).is(200);
    depot.insist("POST", "/v1/facts/seen?time_unit=ms", fact("named", soon * 1000, 8)).is(200);
    depot.insist("POST", "/v1/facts/seen?time_unit=s", fact("seconds", soon, SECONDS)).is(200);
    depot.insist("POST", "/v1/facts/seen?time_unit=days", "").is(400);
    assertThat(depot.insist("GET", "/v1/facts/seen", "").text())
        .contains(
            fact("double", soon * 1000, -1),
            fact("suffix", soon * 1000, 7),
            fact("named", soon * 1000, 8),
            fact("seconds", soon * 1000, SECONDS * 1000))
        .doesNotContain("bad");
  }

  @Test
  void soMustEveryParameter() throws Exception {
    String trial = "{\"source\": \"\", \"through\": %s}".formatted(SECONDS);
    String why = "{\"relation\": \"o\", \"row\": {\"born\": %s}}".formatted(SECONDS);
    for (Reply reply :
        List.of(
            tally.insist("POST", "/v1/ask?through=" + SECONDS, RULES),
            tally.insist("POST", "/v1/ask?start=" + SECONDS, RULES),
            tally.insist("PUT", "/v1/programs/p?since=" + SECONDS, RULES),
            tally.insist("PUT", "/v1/statics/ends?from=" + SECONDS, "route,at\n"),
            tally.insist("PUT", "/v1/statics/ends", "R1\t" + SECONDS),
            tally.insist("GET", "/v1/programs/o/rows?where=born=20829", ""),
            tally.insist("POST", "/v1/programs/o/why", why),
            tally.insist("POST", "/v1/drafts/trial", trial),
            tally.insist("PUT", "/v1/revocations/d000-b", "{\"issued_before\": " + SECONDS + "}"),
            depot.as(cluster.adminToken()).insist("GET", "/v1/counts/seen?through=" + SECONDS, ""),
            depot.insist("POST", "/v1/close", "{\"through\": " + SECONDS + "}"))) {
      assertThat(reply.is(400).text()).contains(CAUSE);
    }
    tally.insist("POST", "/v1/ask?through=" + SECONDS + "ms", RULES).is(200);
    tally.insist("POST", "/v1/ask?time_unit=ms&through=" + SECONDS, RULES).is(200);
  }

  @Test
  void aCommandRefusesTheBareNumberAndPassesOnWhatItHasSettled() throws Exception {
    Path rules = write("q.dl", RULES);
    Path table = write("ends.csv", "route,at\nR1,4 Jan 1990\n");
    for (List<?> words :
        List.of(
            List.of("ask", rules, "--through"),
            List.of("deploy", rules, "--since"),
            List.of("tail", "o", "--through"),
            List.of("depot", "close", "d000", "--through"))) {
      assertThat(command("", words, SECONDS).output()).as("%s", words).contains(CAUSE);
      Shell.succeed(command("", words, "1990-01-04"));
    }
    assertThat(command("", List.of("static", "ends", table, "--from"), SECONDS).output())
        .contains(CAUSE);
    Shell.succeed(command("", List.of("static", "ends"), table));
    assertThat(command("", List.of("why", "o"), "born=" + SECONDS).output()).contains(CAUSE);
    assertThat(command("", List.of("why", "o"), "born=25h").output()).doesNotContain(CAUSE);
  }

  @Test
  void soDoesPython() throws Exception {
    String script =
        """
        import sys, time, warnings, tallymark
        fleet = tallymark.Client.from_cluster(sys.argv[1])
        warnings.simplefilter("error", tallymark.Incomplete)
        fleet.ask(sys.argv[2], start="1990-01-03T00:00:00Z", through="1990-01-04T00:00:00Z")
        for call in (lambda t: fleet.ask(sys.argv[2], through=t), lambda t: list(fleet.subscribe("o", t))):
            call("1990-01-04T00:00:00Z")
            call(time.time() * 1000 - 4000)
            try:
                call(time.time())
            except (tallymark.Refused, ValueError) as refusal:
                print(refusal)
        """;
    Outcome outcome =
        Shell.run(
            "env",
            "PYTHONPATH=" + Shell.HOME.resolve("tools/python"),
            "python3",
            "-B",
            "-c",
            script,
            cluster.dir(),
            RULES);
    Shell.succeed(outcome);
    assertThat(outcome.output().lines()).filteredOn(line -> line.contains(CAUSE)).hasSize(2);
  }

  @Test
  void aFileTakesItsUnitFromTheEnvironment() throws Exception {
    long soon = System.currentTimeMillis() / 1000 + 3600;
    Path facts = write("a.csv", "who,depot,at,born\nKim,d000,%d,1970-01-02\n".formatted(soon));
    assertThat(command("", List.of("ingest", "seen"), facts).output()).contains(CAUSE, "seconds");
    Shell.succeed(command("s", List.of("ingest", "seen"), facts));
    assertThat(depot.insist("GET", "/v1/facts/seen", "").text())
        .contains(fact("Kim", soon * 1000, 86_400_000));

    Path table = write("lengths.csv", "route,at\nR1,1209600000\n");
    assertThat(command("", List.of("static", "ends"), table).output()).contains(CAUSE);
    Shell.succeed(command("ms", List.of("static", "ends"), table));
    Shell.succeed(command("", List.of("static", "ends"), write("ends.facts", "R2\t86400000\n")));
  }

  @Test
  void soDoesAFoundingTable() throws Exception {
    Path statics = Files.createDirectories(temp.resolve("founding"));
    Files.writeString(statics.resolve("ends.facts"), "route,at\nR1," + SECONDS + "\n");
    Path dir = temp.resolve("other");
    var words =
        List.of(
            "up",
            "--no-start",
            "--dir",
            dir,
            "--depots",
            1,
            "--static",
            statics,
            "--schema",
            temp.resolve("schema.dl"));
    assertThat(tallymark("", words.stream()).output()).contains(CAUSE);
    Shell.succeed(tallymark("s", words.stream()));
    try (Stream<Path> files = Files.walk(dir)) {
      assertThat(files.filter(file -> file.endsWith("ends.facts")).findFirst().orElseThrow())
          .hasContent("R1\t" + SECONDS * 1000);
    }
  }

  private Outcome command(String unit, List<?> words, Object last) throws Exception {
    return tallymark(
        unit, Stream.concat(words.stream(), Stream.of(last, "--cluster", cluster.dir())));
  }

  private static Outcome tallymark(String unit, Stream<?> words) throws Exception {
    Stream<?> start =
        Stream.of("env", "TALLYMARK_TIME_UNIT=" + unit, Shell.HOME.resolve("bin/tallymark"));
    return Shell.run(Stream.concat(start, words).toArray());
  }

  private static String fact(String who, Object at, Object born) {
    return "{\"who\":\"%s\",\"depot\":\"d000\",\"at\":%s,\"born\":%s}".formatted(who, at, born);
  }

  private Path write(String name, String text) throws Exception {
    return Files.writeString(temp.resolve(name), text);
  }
}
