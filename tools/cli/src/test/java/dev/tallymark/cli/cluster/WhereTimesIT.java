package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WhereTimesIT {
  private static final long SECONDS = 1_767_519_000;
  private static final String ROWS = "/v1/programs/p/rows?where=at%3C=";

  @Test
  void underAManualClockANumberIsMillisecondsWhereverThatStands(@TempDir Path temp)
      throws Exception {
    try (var cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node tally = cluster.node("t0").as(cluster.adminToken());
      tally.insist("PUT", "/v1/programs/p", ".decl o(at: time) .output o o(t) :- scan{at: t}.");
      String scans = Cluster.scan("P", "d000", SECONDS) + Cluster.scan("P", "d000", SECONDS * 1000);
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scans).is(200);
      Shell.eventually("both answers", () -> count(tally, SECONDS + "000") == 2);
      assertThat(count(tally, "" + SECONDS)).isOne();

      cluster.closeAll(SECONDS * 1000);
      Shell.eventually(
          "the progress",
          () -> tally.insist("GET", ROWS + 0, "").json().path("through").asLong(0) > SECONDS);

      assertThat(count(tally, "" + SECONDS)).isOne();
      assertThat(count(tally, "20260104")).isZero();
      assertThat(count(tally, SECONDS + "ms")).isOne();
      assertThat(count(tally, "1814400000")).as("21 days").isOne();
      assertThat(count(tally, SECONDS + "000")).isEqualTo(2);
      assertThat(count(tally, "2026-01-05")).isEqualTo(2);
    }
  }

  private static int count(Node tally, String through) throws Exception {
    return tally.insist("GET", ROWS + through, "").is(200).json().get("answers").size();
  }
}
