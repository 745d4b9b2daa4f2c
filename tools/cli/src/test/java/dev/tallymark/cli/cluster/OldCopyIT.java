package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site is put back to an earlier moment while the whole fleet is down. */
class OldCopyIT {
  private static final long DAY = 86_400_000;

  @TempDir Path temp;

  @Test
  void tallyNodesServeWhatTheyHaveAndEverythingNamesTheSite() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 2, "--tallies", 2, "--clock", "manual")) {
      Node tally = cluster.node("t0");
      List<Node> site = List.of(cluster.node("d001-a"), cluster.node("d001-b"));
      tally.call("PUT", "/v1/programs/missing", program("missing")).is(201);
      cluster
          .node("d000-a")
          .insist("POST", "/v1/facts/scan", scan("Lost", "d000", 1) + scan("Found", "d000", 1))
          .is(200);
      cluster.closeAll(10);
      for (Node member : site) {
        member.kill();
        succeed(
            Shell.run(
                "cp", "-a", member.data().toString(), temp.resolve(member.name()).toString()));
      }
      succeed(tallymark("up", "--dir", cluster.dir()));
      site.getFirst().insist("POST", "/v1/facts/scan", scan("Found", "d001", DAY)).is(200);
      cluster.closeAll(DAY + 1);
      try (Subscriber missing = tally.subscribe("missing")) {
        assertThat(missing.through(DAY + 1).column("parcel")).containsExactly("Lost");
      }

      succeed(tallymark("down", "--dir", cluster.dir()));
      for (Node member : site) {
        Files.move(member.data(), temp.resolve("newer-" + member.name()));
        Files.move(temp.resolve(member.name()), member.data());
      }
      succeed(tallymark("up", "--dir", cluster.dir()));

      tally.awaitServing();
      Shell.eventually(
          "d001 to be named", () -> tally.get("/v1/health").text().contains("old_copy"));
      assertThat(site.getFirst().get("/v1/health").is(503).text()).contains("old copy");
      assertThat(
              tally
                  .get("/v1/programs/missing/waiting")
                  .is(200)
                  .json()
                  .at("/troubles/0/depot")
                  .asString())
          .isEqualTo("d001");
      assertThat(tally.as(cluster.adminToken()).get("/metrics").text())
          .contains("tallymark_depot_trouble{depot=\"d001\",cause=\"old_copy\"} 1");
      Shell.Outcome status = tallymark("status", "-c", cluster.dir().resolve("cluster.json"));
      assertThat(status.status()).isEqualTo(1);
      assertThat(status.output()).contains("d001: Its disks are an old copy");
      try (Subscriber missing = tally.subscribe("missing")) {
        Shell.eventually("the answer", () -> !missing.answers().isEmpty());
        assertThat(missing.column("parcel")).containsExactly("Lost");
      }
    }
  }
}
