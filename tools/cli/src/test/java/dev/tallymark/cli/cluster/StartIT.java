package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Programs that are deployed in the middle of a history. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StartIT {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final long EVENING = 2 * DAY + 21 * HOUR;
  private static final long END = 5 * DAY;
  private static final String DAILY =
      """
      .decl daily(day: time, scans: number) .output daily
      daily(w, n) :- tick(1d, w), n = count : { scan{at: t}, bucket(t, 1d) = w }, n > 0.""";
  private static final String PARCELS =
      """
      .decl seen(parcel: symbol, depot: symbol, day: time)
      seen(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 1d).
      .decl volume(depot: symbol, day: time, n: number) .output volume
      volume(d, w, n) :- seen(_, d, w), n = count : { seen(_, d, w) }.""";
  private static final String RETURNING =
      """
      .state known(parcel: symbol)
      +known(p) @ t :- scan{parcel: p, at: t}.
      .decl again(parcel: symbol) .output again
      again(p) :- scan{parcel: p, at: t}, known(p) @ t.""";

  private Cluster cluster;
  private Node tally;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    cluster = Cluster.up(temp, "--depots", 1, "--tallies", 2, "--clock", "manual");
    tally = cluster.node("t0");
    List<String> scans =
        List.of(
            scan("old", "d000", HOUR),
            scan("regular", "d000", 2 * HOUR),
            scan("under way", "d000", 2 * DAY + HOUR),
            scan("morning", "d000", 2 * DAY + 9 * HOUR),
            scan("regular", "d000", EVENING + HOUR));
    cluster.node("d000-a").insist("POST", "/v1/facts/scan", String.join("\n", scans)).is(200);
    cluster.closeAll(END);
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @Test
  void aDailyCountThatStartsInTheEveningCountsTheWholeDay() throws Exception {
    JsonNode added = put("daily?start=" + EVENING, DAILY).is(201).json();
    assertThat(added.get("start").longValue()).isEqualTo(EVENING);
    assertThat(added.at("/reads_from/scan").longValue()).isEqualTo(2 * DAY);
    try (Subscriber daily = tally.subscribe("daily")) {
      assertThat(daily.through(END).column("scans")).containsExactly("3");
      assertThat(daily.answers().getFirst().get("seal").has("since")).isFalse();
    }
    assertThat(put("daily", DAILY).is(200).json()).isEqualTo(added);
    put("daily?start=" + EVENING, DAILY).is(200);
    put("daily?start=1", DAILY).is(409);
    put("daily?since=0", DAILY).is(409);
    put("other?start=soon", DAILY).is(400);
  }

  @Test
  void missingKnowsOfTheParcelsThatAreUnderWay() throws Exception {
    JsonNode added = put("missing?start=" + EVENING, program("missing")).is(201).json();
    assertThat(added.at("/reads_from/scan").longValue()).isEqualTo(EVENING - DAY + 1);
    try (Subscriber missing = tally.subscribe("missing")) {
      assertThat(missing.through(END).column("parcel"))
          .containsExactlyInAnyOrder("under way", "morning", "regular");
    }
  }

  @Test
  void aStateRemembersAllOfHistory() throws Exception {
    JsonNode added = put("again?start=" + EVENING, RETURNING).is(201).json();
    assertThat(added.at("/reads_from/scan").isNull()).isTrue();
    try (Subscriber again = tally.subscribe("again")) {
      assertThat(again.through(END).column("parcel")).containsExactly("regular");
    }
  }

  @Test
  void aDepotsOwnCountIsTheSameOnTheShardsAndTheReplySaysWhatLeaves() throws Exception {
    // No other program of its lane has the scans sent.
    JsonNode local = put("local?priority=background&start=" + EVENING, PARCELS).is(201).json();
    JsonNode moved = put("moved?local_work=shards&start=" + EVENING, PARCELS).is(201).json();
    assertThat(local.get("local_work").asString()).isEqualTo("depots");
    assertThat(local.get("leaves").toString()).doesNotContain("parcel");
    assertThat(moved.get("leaves").toString()).contains("parcel");
    assertThat(tally.call("GET", "/v1/programs/moved", "").json().get("leaves"))
        .isEqualTo(moved.get("leaves"));
    assertThat(put("moved", PARCELS).is(200).json()).isEqualTo(moved);
    put("moved?local_work=depots", PARCELS).is(409);
    try (Subscriber atDepot = tally.subscribe("local");
        Subscriber onShard = tally.subscribe("moved")) {
      assertThat(atDepot.through(END).column("n")).containsExactly("3");
      assertThat(onShard.through(END).column("n")).containsExactly("3");
      assertThat(onShard.answers().getFirst().at("/seal/needs"))
          .isEqualTo(atDepot.answers().getFirst().at("/seal/needs"));
    }
  }

  @Test
  void anEditOfACommentMovesNoWorkAndMakesNoVersion() throws Exception {
    // No other test reads this stream, so its rows do not leave yet.
    String daily = PARCELS.replace("scan{", "customs{");
    assertThat(put("commented", daily).is(201).json().get("local_work").asString())
        .isEqualTo("depots");
    put("sender?local_work=shards", daily).is(201);

    JsonNode reply = put("commented?replace=true", "// Parcels a day.\n" + daily).is(200).json();

    assertThat(reply.get("local_work").asString()).isEqualTo("depots");
    assertThat(reply.get("version").asInt()).isEqualTo(1);
    for (String name : List.of("commented", "sender")) {
      tally.insist("DELETE", "/v1/programs/" + name, "").is(204);
    }
  }

  @Test
  void thePlaceOfTheWorkLastsThroughAReplacementAndARestore() throws Exception {
    String edited =
        PARCELS.replace("n = count : { seen(_, d, w) }", "n = count : { seen(_, d, w) }, n > 1");
    put("sends?local_work=shards", PARCELS).is(201);
    assertThat(put("follows", edited).is(201).json().get("local_work").asString())
        .isEqualTo("shards");
    put("stays?local_work=depots", PARCELS).is(201);
    JsonNode replaced = put("stays?replace=true", edited).is(200).json();
    JsonNode restored =
        tally.insist("POST", "/v1/programs/stays/versions/1/restore", "").is(200).json();
    for (JsonNode reply : List.of(replaced, restored)) {
      assertThat(reply.get("local_work").asString()).isEqualTo("depots");
      assertThat(reply.get("leaves").toString()).doesNotContain("parcel");
    }
    String filter =
        ".decl volume(depot: symbol, day: time, n: number) .output volume\n"
            + "volume(d, t, 1) :- scan{depot: d, at: t, route: \"x\"}.";
    put("free", filter).is(201);
    put("free?local_work=depots", filter).is(409);
    assertThat(put("free?replace=true", edited).is(200).json().get("local_work").asString())
        .as("nobody had named the depots")
        .isEqualTo("shards");
    for (String name : List.of("sends", "follows", "stays", "free")) {
      tally.insist("DELETE", "/v1/programs/" + name, "").is(204);
    }
  }

  @Test
  void sinceStillHidesFactsAndSaysSo() throws Exception {
    JsonNode added = put("cut?since=" + EVENING, program("missing")).is(201).json();
    assertThat(added.get("warnings").toString()).contains("`since` cuts a window");
    try (Subscriber cut = tally.subscribe("cut")) {
      assertThat(cut.through(END).column("parcel")).containsExactly("regular");
      assertThat(cut.answers().getFirst().at("/seal/since").longValue()).isEqualTo(EVENING);
    }
  }

  @Test
  void explainEstimatesTheBackfillFromWhatTheDepotReports(@TempDir Path temp) throws Exception {
    Shell.eventually(
        "the depot's report",
        () ->
            tally
                    .call("POST", "/v1/drafts/estimate", RETURNING)
                    .is(200)
                    .json()
                    .get("backfill_facts")
                    .asLong()
                == 5);
    Path file = Files.writeString(temp.resolve("again.dl"), RETURNING);
    Shell.Outcome explained =
        Shell.tallymark(
            "explain",
            "--estimate",
            "--schema",
            Cluster.SCHEMA,
            "--url",
            tally.url(),
            "--token",
            cluster.analystToken(),
            file);
    Shell.succeed(explained);
    assertThat(explained.output()).contains("all of scan", "backfill  5 facts");
  }

  private Reply put(String nameAndQuery, String source) throws Exception {
    return tally.call("PUT", "/v1/programs/" + nameAndQuery, source);
  }
}
