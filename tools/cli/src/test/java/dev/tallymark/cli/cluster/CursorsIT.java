package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A node takes every cursor of its own, and none of another program or fleet. */
class CursorsIT {
  private static final String PROGRAM = "/v1/programs/seen";
  private static final String SEEN =
      ".decl seen(p: symbol)\n.output seen\nseen(p) :- scan{parcel: p}.\n";
  private static final int ANSWERS = 900;

  @Test
  void aCursorServesItsOwnProgramAndNoOther(@TempDir Path temp) throws Exception {
    String cursor;
    try (Cluster trial = found(temp.resolve("trial"))) {
      Node tally = trial.node("t0");
      // With so few to a page, a node once spent each page on what it reads again.
      var parcels = new HashSet<String>();
      JsonNode page = tally.insist("GET", PROGRAM + "/rows?limit=1", "").is(200).json();
      for (int pages = 0; pages < 2 * ANSWERS && parcels.size() < ANSWERS; pages++) {
        page.get("answers").forEach(answer -> parcels.add(answer.at("/row/p").asString()));
        page =
            tally
                .insist("GET", PROGRAM + "/rows?limit=1&after=" + page.get("next").asString(), "")
                .is(200)
                .json();
      }
      assertThat(parcels).hasSize(ANSWERS);
      cursor = page.get("next").asString();

      tally.insist("DELETE", PROGRAM, "");
      tally.insist("PUT", PROGRAM, SEEN);
      tally.insist("GET", PROGRAM + "/rows?after=" + cursor, "").is(410);
    }
    try (Cluster real = found(temp.resolve("real"))) {
      real.node("t0").insist("GET", PROGRAM + "/rows?after=" + cursor, "").is(400);
    }
  }

  private static Cluster found(Path directory) throws Exception {
    Cluster cluster =
        Cluster.up(
            Files.createDirectories(directory), "--depots", 1, "--tallies", 1, "--clock", "manual");
    try {
      Node tally = cluster.node("t0");
      tally.insist("PUT", PROGRAM, SEEN);
      cluster
          .node("d000-a")
          .insist(
              "POST",
              "/v1/facts/scan",
              IntStream.range(0, ANSWERS)
                  .mapToObj(i -> Cluster.scan("P" + i, "d000", 1 + i))
                  .collect(Collectors.joining()))
          .is(200);
      Shell.eventually(
          "the answers",
          () ->
              tally.insist("GET", PROGRAM + "/rows", "").json().path("answers").size() == ANSWERS);
      return cluster;
    } catch (Exception | AssertionError e) {
      cluster.close();
      throw e;
    }
  }
}
