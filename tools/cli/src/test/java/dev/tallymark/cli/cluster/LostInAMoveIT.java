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

/** A site is destroyed, so no move can end, and a tally node is lost in the middle of one. */
class LostInAMoveIT {
  private static final long DAY = 86_400_000;

  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNodeIsRemovedAndTheSiteWrittenOff(boolean wasLeaving) throws Exception {
    try (Cluster founded =
        Cluster.up(
            temp,
            "--depots",
            2,
            "--tallies",
            2,
            "--shards",
            1,
            "--spares",
            0,
            "--clock",
            "manual")) {
      Node first = founded.node("t0");
      Node admin = first.as(founded.adminToken());
      first.call("PUT", "/v1/programs/missing", program("missing")).is(201);
      founded.node("d000-a").call("POST", "/v1/facts/scan", scan("Lost", "d000", 1)).is(200);
      succeed(tallymark("add-tally", "--dir", founded.dir(), "t2"));
      succeed(tallymark("up", "--dir", founded.dir()));
      if (wasLeaving) {
        succeed(tallymark("move-shard", "--dir", founded.dir(), 0, "t0", "t2"));
      }
      founded.node("d001-a").kill();
      founded.node("d001-b").kill();
      String twins = wasLeaving ? "[\"t0\", \"t1\"]" : "[\"t2\", \"t0\"]";
      admin.call("PUT", "/v1/shards/0", "{\"twins\": " + twins + "}").is(202);
      new Cluster(founded.dir()).node("t2").kill();

      succeed(tallymark("remove-node", "--dir", founded.dir(), "t2"));

      assertThat(admin.get("/v1/tallies").is(200).json().at("/shards/0").toString())
          .isEqualTo("{\"shard\":0,\"twins\":[\"t0\",\"t1\"],\"leaving\":[]}");
      admin.insist("POST", "/v1/depots/d001/write-off", "{\"reason\": \"fire\"}").is(200);
      founded.node("d000-a").insist("POST", "/v1/close", "{\"through\": " + 2 * DAY + "}").is(200);
      try (Subscriber missing = first.subscribe("missing")) {
        assertThat(missing.through(2 * DAY).column("parcel")).containsExactly("Lost");
      }
    }
  }
}
