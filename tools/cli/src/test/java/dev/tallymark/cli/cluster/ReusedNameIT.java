package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A program is removed, and another is added under its name, while a tally node is cut off. */
class ReusedNameIT {
  private static final String PROGRAM = "/v1/programs/p";
  private static final String RULES =
      """
      .decl seen(parcel: symbol, by: symbol)
      .output seen
      seen(p, "%s") :- scan{parcel: p}.
      """;

  @Test
  void thatNodeDoesNotGiveTheEarlierProgramsAnswers(@TempDir Path temp) throws Exception {
    try (Cluster cluster =
        Cluster.up(temp, "--depots", 1, "--tallies", 3, "--clock", "manual", "--proxy")) {
      Node others = cluster.node("t0");
      Node cutOff = cluster.node("t2");
      others.insist("PUT", PROGRAM, RULES.formatted("earlier"));
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scan("P", "d000", 1)).is(200);
      Shell.eventually(
          "the answer", () -> cutOff.get(PROGRAM + "/rows").text().contains("earlier"));

      cluster.faults("{\"cut\": [\"t2\"]}");
      others.insist("DELETE", PROGRAM, "");
      others.insist("PUT", PROGRAM, RULES.formatted("later"));

      assertThat(cutOff.get(PROGRAM + "/rows").text())
          .as("the answers under that name")
          .doesNotContain("earlier");
    }
  }

  @Test
  void aLoneNodeServesAfterARestartButNotOnAnOldDisk(@TempDir Path temp) throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 3, "--clock", "manual")) {
      Node first = cluster.node("t0");
      Node lone = cluster.node("t1"); // It runs a twin of the only shard.
      List<Node> voters = List.of(first, cluster.node("t2"), lone);
      List<Node> site = List.of(cluster.node("d000-a"), cluster.node("d000-b"));
      first.insist("PUT", PROGRAM, RULES.formatted("earlier"));
      site.getFirst().insist("POST", "/v1/facts/scan", scan("P", "d000", 1)).is(200);
      Shell.eventually("the answer", () -> lone.get(PROGRAM + "/rows").text().contains("earlier"));
      // The depots confirm their copies of the catalog in the background.
      Path vouched = cluster.dir().resolve("run/d000-a.witness/VOUCHED");
      Shell.eventually("a witness that vouches", () -> Files.exists(vouched));

      kill(voters);
      Shell.succeed(Shell.run("cp", "-a", lone.data(), temp.resolve("old")));
      lone.start();
      lone.awaitServing();
      lone.insist("GET", PROGRAM + "/rows", "").is(200);

      start(voters.subList(0, 2));
      first.insist("GET", PROGRAM, "").is(200);
      kill(site);
      first.insist("DELETE", PROGRAM, "");
      first.insist("PUT", PROGRAM, RULES.formatted("later")).is(201);

      kill(voters);
      Shell.succeed(Shell.run("rm", "-r", lone.data()));
      Files.move(temp.resolve("old"), lone.data());
      start(site);
      lone.start();
      lone.awaitServing();
      lone.get(PROGRAM + "/rows").is(503);
    }
  }

  private static void kill(List<Node> nodes) throws Exception {
    for (Node node : nodes) {
      node.kill();
    }
  }

  private static void start(List<Node> nodes) throws Exception {
    for (Node node : nodes) {
      node.start();
    }
  }
}
