package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change of priority does not make a running program wait for a depot that is switched off. */
class PriorityOnHolidayIT {
  private static final long DAY = 86_400_000;

  @TempDir Path temp;

  @Test
  void onlyAMoveThatWouldEndTheAnsweringRunIsRefused() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 2, "--tallies", 1, "--clock", "manual")) {
      Node admin = cluster.node("t0").as(cluster.adminToken());
      for (String name : List.of("moved", "scheduled", "raised")) {
        admin.call("PUT", "/v1/programs/" + name, program("missing")).is(201);
      }
      String longer = program("missing").replace("24h", "25h");
      admin.insist("PUT", "/v1/programs/scheduled?replace=true&start=" + 20 * DAY, longer).is(200);
      cluster.node("d001-a").insist("POST", "/v1/facts/scan", scan("Lost", "d001", 1)).is(200);
      Shell.succeed(
          Shell.tallymark(
              "depot", "close", "-c", cluster.dir(), "d001", "--ahead", "--through", 30 * DAY));
      cluster.node("d001-a").kill();
      cluster.node("d001-b").kill();

      admin.insist("PUT", "/v1/programs/moved/priority", priority("critical")).is(200);
      admin.call("PUT", "/v1/programs/moved/priority", priority("normal")).is(503);
      admin.call("PUT", "/v1/programs/scheduled/priority", priority("critical")).is(200);
      admin.call("POST", "/v1/programs/raised/resume?quotas=2", "").is(503);

      cluster.node("d000-a").insist("POST", "/v1/close", "{\"through\": " + 2 * DAY + "}").is(200);
      for (String name : List.of("moved", "scheduled", "raised")) {
        try (Subscriber missing = admin.subscribe(name)) {
          assertThat(missing.through(2 * DAY).column("parcel")).containsExactly("Lost");
        }
      }
    }
  }

  private static String priority(String lane) {
    return "{\"priority\": \"" + lane + "\"}";
  }
}
