package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Depots join and leave a running fleet. */
class RosterIT {
  private static final long DAY = 86_400_000;

  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(strings = {"--shards=1", "--proxy"})
  void answersWaitForADepotThatHasJoinedAndNotForOneThatHasLeft(String option) throws Exception {
    try (Cluster founded =
        Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual", option)) {
      Node tally = founded.node("t0");
      Node old = founded.node("d000-a");
      tally.call("PUT", "/v1/programs/missing", program("missing")).is(201);
      founded.closeAll(100);
      tally.call("PUT", "/v1/depots/d001", "{}").is(403);
      tally.as(founded.adminToken()).call("PUT", "/v1/depots/d001", "{}").is(400);
      for (int times = 0; times < 2; times++) {
        succeed(tallymark("add-depot", "--dir", founded.dir(), "d001"));
      }
      succeed(tallymark("up", "--dir", founded.dir()));
      Node joined = new Cluster(founded.dir()).node("d001-b");
      assertThat(tally.get("/v1/depots").is(200).json().at("/depots/1/joined_at").longValue())
          .isEqualTo(100);
      joined.call("POST", "/v1/facts/scan", scan("Before", "d001", 100)).is(409);

      old.call("POST", "/v1/facts/scan", scan("Lost", "d000", 1_000) + scan("Found", "d000", 1_000))
          .is(200);
      old.as(founded.adminToken())
          .call("POST", "/v1/close", "{\"through\": " + Long.MAX_VALUE + "}")
          .is(200);
      Shell.eventually(
          "d001 to be named",
          () -> tally.get("/v1/programs/missing/waiting").text().contains("d001"));
      joined.call("POST", "/v1/facts/scan", scan("Found", "d001", 2_000)).is(200);
      joined.call("POST", "/v1/close", "{\"through\": " + 2 * DAY + "}").is(200);
      try (Subscriber missing = tally.subscribe("missing")) {
        assertThat(missing.through(2 * DAY).column("last_seen"))
            .containsExactlyInAnyOrder("1000", "2000");
        assertThat(missing.column("parcel")).containsExactlyInAnyOrder("Lost", "Found");
      }
    }
  }
}
