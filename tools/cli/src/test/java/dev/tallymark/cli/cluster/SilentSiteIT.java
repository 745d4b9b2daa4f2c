package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Under a wall clock: how late scans are, and a depot that closes ahead and is switched off. */
class SilentSiteIT {
  @TempDir Path temp;

  @Test
  void statusAdvisesAnAllowanceAndADepotThatClosedAheadHoldsNobodyBack() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 2, "--tallies", 2, "--allowance", "1s")) {
      Node tally = cluster.node("t0");
      Node open = cluster.node("d000-a");
      tally.call("PUT", "/v1/programs/missing", program("missing").replace("24h", "2s")).is(201);

      long now = System.currentTimeMillis();
      open.insist(
              "POST",
              "/v1/facts/scan?late=keep",
              scan("Early", "d000", now + 3_600_000) + scan("Late", "d000", now - 600_000))
          .is(200);
      Shell.eventually(
          "the report",
          () -> tally.get("/v1/fleet/lateness").json().at("/depots/0/facts").asLong(0) == 2);
      assertThat(needed(tally, "0.5")).isEqualTo(1);
      assertThat(needed(tally, "0.999")).isBetween(600_000L, 800_000L);
      assertThat(tallymark("status", "-c", cluster.dir(), "--keep", 99).output())
          .contains("would keep 99% of the facts at every depot; d000 needs the most, and has 1s");

      String ahead = "{\"through\": %d, \"ahead\": true}".formatted(now + 86_400_000);
      cluster.node("d001-a").call("POST", "/v1/close", ahead).is(403);
      succeed(
          tallymark(
              "depot",
              "close",
              "-c",
              cluster.dir(),
              "d001",
              "--ahead",
              "--through",
              now + 86_400_000));
      for (String name : List.of("d001-a", "d001-b", "t0", "t1")) {
        cluster.node(name).kill();
      }
      cluster.node("t0").start();
      cluster.node("t1").start();
      tally.awaitServing();
      cluster.node("t1").awaitServing();

      long at = scanInTime(open);
      try (Subscriber missing = tally.subscribe("missing")) {
        assertThat(missing.through(at + 2_000).column("parcel")).containsExactly("Lost");
      }
      Shell.Outcome status = tallymark("status", "-c", cluster.dir());
      succeed(status);
      assertThat(status.output()).contains("closed ahead, through");
      assertThat(tally.get("/v1/fleet").json().at("/depots/0/behind_ms").asLong()).isZero();
    }
  }

  /** Gives the scan's clock. If the machine stalls until that is closed, it sends a later one. */
  private static long scanInTime(Node depot) throws Exception {
    for (int tries = 1; ; tries++) {
      long at = System.currentTimeMillis() + 3_000;
      Reply reply = depot.insist("POST", "/v1/facts/scan", scan("Lost", "d000", at));
      boolean rightlyLate = reply.status() == 409 && System.currentTimeMillis() >= at + 1_000;
      if (!rightlyLate || tries == 3) {
        reply.is(200);
        return at;
      }
    }
  }

  private static long needed(Node tally, String share) throws Exception {
    return tally
        .get("/v1/fleet/lateness?keep=" + share)
        .is(200)
        .json()
        .at("/depots/0/allowance_needed_ms")
        .asLong();
  }
}
