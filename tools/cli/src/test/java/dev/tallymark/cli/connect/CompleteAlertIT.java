package dev.tallymark.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The carrier's alert for a fleet with no office, with its answers in PostgreSQL. */
class CompleteAlertIT {
  private static final long HOUR = 3_600_000;
  private static final Path EXAMPLE = Shell.HOME.resolve("examples/carrier");

  @Test
  void lostAndFoundParcelsReachPostgres(@TempDir Path temp) throws Exception {
    Path tables = Files.createDirectory(temp.resolve("tables"));
    Files.writeString(
        tables.resolve("deadline.facts"), "d000\t%d\t%d\n".formatted(2 * HOUR, 75 * HOUR));
    Object[] options = {
      "--schema",
      EXAMPLE.resolve("schema.dl"),
      "--static",
      tables,
      "--depots",
      1,
      "--tallies",
      1,
      "--clock",
      "manual"
    };
    try (var database = new Postgres();
        var cluster = Cluster.up(temp, options)) {
      String source = Files.readString(EXAMPLE.resolve("lost.dl"));
      cluster.node("t0").insist("PUT", "/v1/programs/lost?start=0", source).is(201);
      String found = Files.readString(EXAMPLE.resolve("found.dl"));
      cluster.node("t0").insist("PUT", "/v1/programs/found?start=0", found).is(201);
      playAWeek(cluster);
      try (var sink =
          new Connector(
              temp,
              "postgres",
              "-c",
              cluster.dir(),
              "--program",
              "lost",
              "--program",
              "found",
              "--to",
              database.url())) {
        String complete =
            "select count(*) from tallymark._progress where complete_through >= '1970-01-08T00:00:00Z'";
        Shell.eventually(
            "both tables to be complete", () -> database.query(complete).equals(List.of("2")));
        sink.requireAlive();
      }
      assertThat(database.query("select parcel from tallymark.lost"))
          .containsExactlyInAnyOrder("voided", "strayed");
      assertThat(database.query("select parcel from tallymark.found")).containsExactly("strayed");
    }
  }

  private static void playAWeek(Cluster cluster) throws Exception {
    for (String parcel : List.of("uploaded late", "voided", "bagged", "strayed")) {
      scan(cluster, parcel, 1, "arrive");
    }
    scan(cluster, "over the weekend", 2, "arrive");
    scan(cluster, "voided", 3, "delivered");
    post(cluster, "voided", 4, "\"parcel\": \"voided\", \"scanned\": " + 3 * HOUR);
    post(cluster, "packed", 2, "\"item\": \"bagged\", \"container\": \"bag\"");
    post(cluster, "packed", 3, "\"item\": \"bag\", \"container\": \"trailer\"");
    scan(cluster, "trailer", 20, "trailer_in");
    cluster.closeAll(26 * HOUR);
    scan(cluster, "uploaded late", 22, "delivered");
    scan(cluster, "bagged", 40, "delivered");
    scan(cluster, "over the weekend", 70, "delivered");
    scan(cluster, "strayed", 100, "delivered");
    cluster.closeAll(7 * 24 * HOUR);
  }

  private static void scan(Cluster cluster, String parcel, long hour, String status)
      throws Exception {
    post(cluster, "scan", hour, "\"parcel\": \"%s\", \"status\": \"%s\"".formatted(parcel, status));
  }

  private static void post(Cluster cluster, String stream, long hour, String fields)
      throws Exception {
    String fact = "{\"depot\": \"d000\", \"at\": %d, %s}".formatted(hour * HOUR, fields);
    cluster.node("d000-a").insist("POST", "/v1/facts/" + stream, fact).is(200);
  }
}
