package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockIT {
  @Test
  void theClockTakesOverFromHistoryAndStaysAfterARestart(@TempDir Path temp) throws Exception {
    try (var cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node depot = cluster.node("d000-b");
      Node admin = depot.as(cluster.adminToken());
      depot.insist("POST", "/v1/facts/scan", scan("P1", "d000", 1000)).is(200);
      depot.call("PUT", "/v1/clock", "{\"mode\": \"wall\"}").is(403);
      for (String wrong :
          List.of(
              "{}",
              "{\"mode\": \"sundial\"}",
              "{\"mode\": \"wall\", \"allowance\": 1}",
              "{\"mode\": \"wall\", \"allowance_ms\": -1}")) {
        admin.call("PUT", "/v1/clock", wrong).is(400);
      }
      assertThat(depot.get("/v1/clock").is(200).json().get("mode").asString()).isEqualTo("manual");

      Node tally = cluster.node("t0");
      String source = Cluster.program("missing");
      assertThat(
              tally
                  .insist("PUT", "/v1/programs/before", source)
                  .is(201)
                  .json()
                  .get("start")
                  .isNull())
          .isTrue();

      Path file = cluster.dir().resolve("cluster.json");
      Shell.Outcome set =
          Shell.tallymark(
              "depot", "clock", "wall", "--all", "--allowance", "2s", "--cluster", file);
      Shell.succeed(set);
      assertThat(set.output()).contains("2s behind the clock");
      Shell.eventually(
          "the tally node to know the clock",
          () -> tally.get("/v1/schema").json().get("clock").asString().equals("wall"));
      long deployed = System.currentTimeMillis();
      assertThat(
              tally
                  .insist("PUT", "/v1/programs/after", source)
                  .is(201)
                  .json()
                  .get("start")
                  .asLong())
          .isGreaterThanOrEqualTo(deployed);

      cluster.node("d000-a").kill();
      depot.kill();
      long restarted = System.currentTimeMillis();
      Shell.succeed(Shell.tallymark("up", "--dir", cluster.dir()));
      Shell.eventually(
          "a close by the clock",
          () ->
              admin.get("/v1/counts/scan?through=1000ms").json().path("closed").asLong(0)
                  > restarted);
      assertThat(depot.get("/v1/schema").json().get("close_allowance_ms").asLong()).isEqualTo(2000);
      depot.insist("POST", "/v1/facts/scan?time_unit=ms", scan("P2", "d000", 2000)).is(409);
    }
  }
}
