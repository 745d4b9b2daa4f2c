package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A tally node joins a running fleet and takes over a shard, and answers expire. */
class MoveIT {
  private static final long DAY = 86_400_000;

  @TempDir Path temp;

  @Test
  void aNewNodeCopiesTheAnswersTakesOverAShardAndCarriesItAlone() throws Exception {
    try (Cluster founded =
        Cluster.up(temp, "--depots", 2, "--tallies", 2, "--shards", 1, "--clock", "manual")) {
      Node first = founded.node("t0");
      Node admin = first.as(founded.adminToken());
      first.call("PUT", "/v1/programs/missing", program("missing")).is(201);
      founded
          .node("d000-a")
          .call(
              "POST",
              "/v1/facts/scan",
              scan("Old", "d000", 1)
                  + scan("Early", "d000", 8 * DAY)
                  + scan("Pending", "d000", 10 * DAY))
          .is(200);
      founded.closeAll(10 * DAY);
      var seals = new HashMap<String, String>();
      try (Subscriber missing = first.subscribe("missing")) {
        missing
            .through(10 * DAY)
            .answers()
            .forEach(
                answer ->
                    seals.put(
                        answer.at("/row/parcel").asString(), answer.at("/seal/id").asString()));
      }
      admin
          .call("PUT", "/v1/retention", "{\"facts_ms\": null, \"answers_ms\": " + 3 * DAY + "}")
          .is(200);
      Shell.eventually(
          "an answer to expire", () -> first.get("/v1/seals/" + seals.get("Old")).status() == 410);

      admin.call("PUT", "/v1/shards/0", "{\"twins\": [\"t1\", \"t2\"]}").is(409);
      succeed(tallymark("add-tally", "--dir", founded.dir(), "t2"));
      succeed(tallymark("up", "--dir", founded.dir()));
      succeed(tallymark("move-shard", "--dir", founded.dir(), 0, "t1", "t2"));

      Node joined = new Cluster(founded.dir()).node("t2");
      assertThat(joined.get("/v1/tallies").is(200).json().at("/shards/0").toString())
          .isEqualTo("{\"shard\":0,\"twins\":[\"t1\",\"t2\"],\"leaving\":[]}");
      assertThat(Files.readString(Path.of(joined.entry().get("log").stringValue())))
          .contains("copied shard 0");
      try (Subscriber missing = joined.subscribe("missing")) {
        founded.node("t1").kill();
        founded.closeAll(11 * DAY);
        assertThat(missing.through(11 * DAY).column("parcel")).containsExactly("Early", "Pending");
        assertThat(missing.events()).anyMatch(event -> event.type().equals("expired"));
      }
      joined.get("/v1/seals/" + seals.get("Early")).is(200);
      joined.get("/v1/seals/" + seals.get("Old")).is(410);
    }
  }
}
