package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write-off that would leave every answer waiting for a tally node is not begun (W12). */
class WriteOffBesideSilentNodeIT {
  private static final String WRITE_OFF = "/v1/depots/d001/write-off";
  private static final String FIRE = "{\"reason\": \"a fire\"}";

  @TempDir Path temp;

  @Test
  void itIsRefusedUntilTheNodeIsBack() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 2, "--tallies", 3, "--shards", 1)) {
      Node admin = cluster.node("t0").as(cluster.adminToken());
      Node withoutTwin = cluster.node("t2");
      withoutTwin.signal("STOP");
      try {
        cluster.node("d001-a").kill();
        cluster.node("d001-b").kill();
        Shell.eventually(
            "a refusal that names the node",
            () -> {
              Reply reply = admin.call("POST", WRITE_OFF, FIRE);
              assertThat(reply.status()).isIn(409, 503);
              return reply.text().contains("No word came from t2,");
            });
      } finally {
        withoutTwin.signal("CONT");
      }

      admin.insist("POST", WRITE_OFF, FIRE).is(200);
    }
  }
}
