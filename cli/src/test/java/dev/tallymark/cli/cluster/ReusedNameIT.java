package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A program is removed, and another is added under its name, while a tally node is cut off. */
class ReusedNameIT {
  private static final String PROGRAM = "/v1/programs/p";
  private static final String RULES =
      """
      .decl seen(parcel: symbol, by: symbol)
      .output seen
      seen(p, "%s") :- scan{parcel: p}.
      """;

  @Test
  void thatNodeDoesNotGiveTheEarlierProgramsAnswers(@TempDir Path temp) throws Exception {
    try (Cluster cluster =
        Cluster.up(temp, "--depots", 1, "--tallies", 3, "--clock", "manual", "--proxy")) {
      Node others = cluster.node("t0");
      Node cutOff = cluster.node("t2");
      others.insist("PUT", PROGRAM, RULES.formatted("earlier"));
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scan("P", "d000", 1)).is(200);
      Shell.eventually(
          "the answer", () -> cutOff.get(PROGRAM + "/rows").text().contains("earlier"));

      cluster.faults("{\"cut\": [\"t2\"]}");
      others.insist("DELETE", PROGRAM, "");
      others.insist("PUT", PROGRAM, RULES.formatted("later"));

      assertThat(cutOff.get(PROGRAM + "/rows").text())
          .as("the answers under that name")
          .doesNotContain("earlier");
    }
  }
}
