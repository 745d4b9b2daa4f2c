package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Pages say enough for a reader to know that the last one came from a node that is behind. */
class CutOffPagesIT {
  private static final String ROWS = "/v1/programs/p/rows";
  private static final String RULES =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p}.
      """;

  @Test
  void theFirstPageNamesItsNodesProgressAndTheLastThatItIsCutOff(@TempDir Path temp)
      throws Exception {
    try (Cluster cluster =
        Cluster.up(temp, "--depots", 1, "--tallies", 3, "--clock", "manual", "--proxy")) {
      Node well = cluster.node("t0");
      Node cutOff = cluster.node("t2");
      well.insist("PUT", "/v1/programs/p", RULES);
      cluster.closeAll(5);
      Shell.eventually("progress", () -> cutOff.insist("GET", ROWS, "").json().has("through"));
      cluster.faults("{\"cut\": [\"t2\"]}");
      String scans = scan("P", "d000", 6) + scan("Q", "d000", 7);
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scans).is(200);
      cluster.closeAll(9);
      Shell.eventually(
          "the answers", () -> well.insist("GET", ROWS, "").json().path("through").asLong(0) == 9);

      JsonNode first = well.insist("GET", ROWS + "?limit=1", "").json();
      assertThat(first.path("node_through").asLong(0)).isEqualTo(9);
      assertThat(first.path("node_answers").asLong(-1)).isEqualTo(2);
      String rest =
          ROWS
              + "?after="
              + first.get("next").asString()
              + "&reach="
              + first.get("node_summary").asString();
      assertThat(well.insist("GET", rest, "").json().path("reached")).hasSize(1);
      assertThat(well.insist("GET", rest, "").json().has("cut_off")).isFalse();
      Shell.eventually(
          "a page that says so", () -> cutOff.insist("GET", rest, "").json().has("cut_off"));
      assertThat(cutOff.insist("GET", rest, "").json().path("node_answers").asLong(-1)).isZero();
      assertThat(cutOff.insist("GET", rest, "").json().has("reached")).isFalse();
    }
  }
}
