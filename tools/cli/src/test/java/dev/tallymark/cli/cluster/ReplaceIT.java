package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** New versions of a program and of a static relation, over HTTP and from the command line. */
class ReplaceIT {
  private static final long HOUR = 3_600_000;
  private static final String MISSING = "/v1/programs/missing";
  private static final String PLACED =
      """
      .decl placed(parcel: symbol, region: symbol, at: time) .output placed
      placed(p, r, t) :- scan{parcel: p, depot: d, at: t}, region(d, r).""";

  @Test
  void answersAreSplitAtTheTimeOfEachChange(@TempDir Path temp) throws Exception {
    try (var cluster = Cluster.up(temp, "--depots", 1, "--tallies", 2, "--clock", "manual")) {
      Node tally = cluster.node("t0").as(cluster.adminToken());
      String quick = program("missing").replace("24h }", "2h }");
      tally.insist("PUT", MISSING, program("missing")).is(201);
      tally.insist("PUT", "/v1/statics/region", "d000\tnorth\n").is(200);
      tally.insist("PUT", "/v1/programs/placed", PLACED).is(201);
      try (Subscriber missing = cluster.node("t1").subscribe("missing");
          Subscriber placed = cluster.node("t1").subscribe("placed")) {
        send(cluster, "A", HOUR);
        send(cluster, "B", 10 * HOUR);
        cluster.closeAll(26 * HOUR);
        missing.through(26 * HOUR);
        placed.through(26 * HOUR);

        tally.insist("PUT", MISSING + "?replace=true&start=5", program("reached")).is(422);
        tally.insist("PUT", MISSING + "?replace=true&start=5", quick).is(409);
        JsonNode replaced = tally.insist("PUT", MISSING + "?replace=true", quick).is(200).json();
        assertThat(replaced.get("start").longValue()).isEqualTo(26 * HOUR);
        assertThat(replaced.at("/divided_at/missing").longValue()).isEqualTo(26 * HOUR);
        assertThat(replaced.get("retention_for_changes").longValue()).isEqualTo(2 * HOUR);
        assertThat(
                tally
                    .insist("PUT", MISSING + "?replace=true", quick)
                    .is(200)
                    .json()
                    .get("version")
                    .intValue())
            .isEqualTo(2);
        JsonNode again =
            tally
                .insist("POST", MISSING + "/versions/2/restore?start=" + 27 * HOUR, "")
                .is(200)
                .json();
        assertThat(again.get("version").intValue()).isEqualTo(2);
        assertThat(again.get("start").longValue()).isEqualTo(26 * HOUR);
        tally.insist("PUT", "/v1/statics/region?from=5", "d000\tsouth\n").is(409);
        tally.insist("PUT", "/v1/statics/region", "d000\n").is(400);
        tally.insist("PUT", "/v1/statics/region", "").is(400);
        tally.insist("PUT", "/v1/statics/region?header=absent", "").is(400);
        tally.insist("PUT", "/v1/statics/region?header=unknown", "Site\tArea\nd000\tx\n").is(400);
        Path table = Files.writeString(temp.resolve("south.facts"), "d000\tsouth\n");
        assertThat(command(cluster, "static", "region", table, "--from", "28h"))
            .contains("version 3", "1 program");

        send(cluster, "C", 27 * HOUR);
        send(cluster, "D", 29 * HOUR);
        cluster.closeAll(40 * HOUR);
        // The old rules were still waiting on B, so the new ones catch up on it.
        assertThat(rows(missing, "depot"))
            .containsExactly("A d000 1", "B d000 2", "C d000 2", "D d000 2");
        assertThat(rows(placed, "region"))
            .containsExactly("A north 1", "B north 1", "C north 1", "D south 2");
        assertThat(missing.answers())
            .map(one -> one.has("catch_up"))
            .containsExactly(false, true, false, false);
        assertThat(
                command(cluster, "export", "missing", "--json")
                    .lines()
                    .filter(line -> line.contains("\"catch_up\":true")))
            .singleElement()
            .asString()
            .contains("\"B\"");
        tally.get("/v1/seals/" + missing.answers().getFirst().at("/seal/id").asString()).is(200);
      }
      tally.insist("PUT", "/v1/programs/later", PLACED).is(201);
      try (Subscriber later = tally.subscribe("later")) {
        assertThat(rows(later, "region"))
            .containsExactly("A north 1", "B north 1", "C north 1", "D south 2");
      }
      assertThat(command(cluster, "programs", "restore", "missing", 1)).contains("version 3");
      assertThat(command(cluster, "programs", "versions", "missing", "--diff"))
          .contains("+++ version 2", "+++ version 3", "t + 2h }.");
      Path file = Files.writeString(temp.resolve("missing.dl"), quick);
      assertThat(command(cluster, "programs", "compare", "missing", file))
          .contains("+ missing {\"parcel\":\"C\"", "2 added, 0 removed, 2 the same");
      assertThat(command(cluster, "deploy", file, "--replace", "--start", "50h"))
          .contains("version 4");
    }
  }

  /** The second version counts whole facts, so it reads the column that the first cannot see. */
  @Test
  void anEarlierTextMayComeBackAfterTheSchemaHasGrown(@TempDir Path temp) throws Exception {
    String count =
        """
        .decl scans(from: time, n: number) .output scans
        scans(w, n) :- scan{at: t}, w = bucket(t, %1$s), n = count : { scan{depot: "d000", at: u}, bucket(u, %1$s) = w }.""";
    String path = "/v1/programs/scans";
    String grown =
        Files.readString(Cluster.SCHEMA)
            .replace("signer: symbol private)", "signer: symbol private, grams: number = 0)");
    try (var cluster = Cluster.up(temp, "--depots", 1, "--tallies", 2, "--clock", "manual")) {
      Node tally = cluster.node("t0").as(cluster.adminToken());
      tally.insist("PUT", path, count.formatted("2h")).is(201);
      // It counts whole scans, so the added column gives it its second version.
      tally.insist("PUT", "/v1/schema", grown).is(200);
      tally.insist("PUT", path + "?replace=true&start=" + 24 * HOUR, count.formatted("1d")).is(200);
      tally.insist("PUT", path + "?replace=true&start=" + 30 * HOUR, count.formatted("2h")).is(200);
      send(cluster, "A", 24 * HOUR + 1);
      cluster.closeAll(50 * HOUR);

      try (Subscriber scans = tally.subscribe("scans")) {
        assertThat(scans.through(50 * HOUR).answers())
            .map(one -> one.at("/row/n").intValue() + " from version " + one.get("version"))
            .containsExactly("1 from version 4");
      }

      tally.insist("PUT", path + "?handover=false", count.formatted("1h")).is(400);
      tally.insist("PUT", path + "?replace=true&handover=false", count.formatted("1h")).is(200);
      assertThat(
              tally
                  .insist("GET", path + "/versions", "")
                  .is(200)
                  .json()
                  .get("versions")
                  .valueStream())
          .map(one -> one.get("cause").asString() + " " + one.get("handover"))
          .endsWith("replaced true", "replaced false");
    }
  }

  @Test
  void aComparisonReadsTheRunningRulesUnderTheirOwnSchema(@TempDir Path temp) throws Exception {
    String count =
        """
        .decl scans(region: symbol, n: number) .output scans
        scans(r, n) :- region{depot: "d000", name: r}, scan{at: t}, w = bucket(t, 1h), n = count : { scan{at: u}, bucket(u, 1h) = w }.""";
    String grown =
        Files.readString(Cluster.SCHEMA)
            .replace(
                "signer: symbol private)", "signer: symbol private, grams: number = 0) late 1m")
            .replace("name: symbol)", "name: symbol, rank: number = 0)");
    try (var cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node tally = cluster.node("t0").as(cluster.adminToken());
      tally.insist("PUT", "/v1/programs/scans", count).is(201);
      tally.insist("PUT", "/v1/schema", grown).is(422);
      String accepting = "/v1/schema?handover=false";
      assertThat(tally.insist("PUT", accepting, grown).is(200).json().get("warnings").toString())
          .as("a new version would have another lateness too, so it keeps its schema")
          .contains("`scans` counts rows once");
      Path table = Files.writeString(temp.resolve("region.facts"), "d000\tsouth\t7\n");
      command(cluster, "static", "region", table, "--from", "2h");
      for (long at : List.of(1L, 3 * HOUR)) {
        String light = Cluster.scan("A", "d000", at);
        String heavy = light.replace("}", ", \"grams\": 5}");
        cluster.node("d000-a").insist("POST", "/v1/facts/scan", light + heavy).is(200);
      }
      cluster.closeAll(5 * HOUR);

      Path file = Files.writeString(temp.resolve("scans.dl"), count);
      assertThat(command(cluster, "programs", "compare", "scans", file))
          .contains(
              "- scans {\"region\":\"north\",\"n\":1}",
              "+ scans {\"region\":\"south\",\"n\":2}",
              "2 added, 2 removed, 0 the same");
      tally.insist("POST", "/v1/ask?schema_of=nobody", count).is(422);

      for (int again = 0; again < 2; again++) {
        assertThat(
                tally
                    .insist("PUT", "/v1/programs/scans?replace=true", count)
                    .is(200)
                    .json()
                    .get("version")
                    .intValue())
            .as("its own text brings what the comparison showed, once")
            .isEqualTo(3);
      }
    }
  }

  @Test
  void aVersionIsRestoredWhileRulesOfALaterSchemaStillWait(@TempDir Path temp) throws Exception {
    String quiet =
        """
        .decl quiet(parcel: symbol, at: time) .output quiet
        quiet(p, t) :- scan{parcel: p, at: t%s}, %s.""";
    String none = "!{ scan{parcel: p, at: u}, t < u, u <= t + %s }";
    String few = "count : { scan{parcel: p, at: u}, t < u, u <= t + 2h } < 2";
    String grown =
        Files.readString(Cluster.SCHEMA)
            .replace("signer: symbol private)", "signer: symbol private, grams: number = 0)");
    try (var cluster = Cluster.up(temp, "--depots", 1, "--tallies", 2, "--clock", "manual")) {
      Node tally = cluster.node("t0").as(cluster.adminToken());
      tally.insist("PUT", "/v1/programs/plain", quiet.formatted("", none.formatted("2h"))).is(201);
      tally.insist("PUT", "/v1/programs/counts", quiet.formatted("", few)).is(201);
      tally.insist("PUT", "/v1/schema", grown).is(200);
      String weighed = quiet.formatted(", grams: 0", none.formatted("24h"));
      for (String name : List.of("plain", "counts")) {
        tally
            .insist("PUT", "/v1/programs/" + name + "?replace=true&start=" + HOUR, weighed)
            .is(200);
      }
      String restore = "/v1/programs/%s/versions/1/restore?start=" + 20 * HOUR;
      tally.insist("POST", restore.formatted("plain"), "").is(200);
      tally.insist("POST", restore.formatted("counts"), "").is(200);
      send(cluster, "A", 10 * HOUR);
      cluster.closeAll(40 * HOUR);

      try (Subscriber plain = tally.subscribe("plain")) {
        assertThat(rows(plain, "parcel")).containsExactly("A A 3");
      }
    }
  }

  private static void send(Cluster cluster, String parcel, long at) throws Exception {
    cluster.node("d000-a").insist("POST", "/v1/facts/scan", scan(parcel, "d000", at)).is(200);
  }

  private static List<String> rows(Subscriber subscriber, String column) throws Exception {
    return subscriber.through(40 * HOUR).answers().stream()
        .map(
            one ->
                String.join(
                    " ",
                    one.at("/row/parcel").asString(),
                    one.at("/row/" + column).asString(),
                    one.get("version").asString()))
        .sorted()
        .toList();
  }

  private static String command(Cluster cluster, Object... arguments) throws Exception {
    Stream<Object> fleet = Stream.of("--admin", "--cluster", cluster.dir().resolve("cluster.json"));
    Shell.Outcome outcome = Shell.tallymark(Stream.concat(Stream.of(arguments), fleet).toArray());
    Shell.succeed(outcome);
    return outcome.output();
  }
}
