package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a command, "every depot" does not include the office. */
class EveryDepotIT {
  @Test
  void aCancellationIsStillTakenWhenEveryDepotHasClosed(@TempDir Path temp) throws Exception {
    Path schema =
        Files.writeString(
            temp.resolve("schema.dl"),
            """
            .stream booked(parcel: symbol, depot: symbol owner, at: time clock)
            .reference cancelled(parcel: symbol key, at: time clock)
            """);
    try (var cluster =
        Cluster.up(
            temp,
            "--depots",
            1,
            "--tallies",
            1,
            "--office",
            "--clock",
            "manual",
            "--schema",
            schema)) {
      Path dir = cluster.dir();
      Shell.succeed(
          Shell.tallymark("depot", "close", "--all", "--through", "2026-06-01", "--cluster", dir));
      Shell.succeed(Shell.tallymark("depot", "clock", "wall", "--all", "--cluster", dir));

      Node office = cluster.node("office-a");
      office
          .insist("POST", "/v1/facts/cancelled", "{\"parcel\": \"P\", \"at\": \"2026-05-01\"}")
          .is(200);
      assertThat(office.get("/v1/clock").is(200).json().get("mode").asString()).isEqualTo("manual");
      assertThat(cluster.node("d000-a").get("/v1/clock").is(200).json().get("mode").asString())
          .isEqualTo("wall");
    }
  }
}
