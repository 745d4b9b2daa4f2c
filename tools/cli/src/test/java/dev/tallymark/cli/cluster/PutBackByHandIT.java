package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.host.MemoryWitness;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site runs on old copies of both its disks, while it hears no tally node. */
class PutBackByHandIT {
  private static final List<String> SITE = List.of("d000-a", "d000-b");
  private static final String SCANS = "/v1/facts/scan";

  @TempDir Path temp;

  @Test
  void copiesThatWerePutBackByHandTakeNothingButARestartedSiteDoes() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node owner = cluster.node("d000-a");
      owner.insist("POST", SCANS, scan("Before", "d000", 1)).is(200);
      cluster.node("t0").kill();
      killSite(cluster);
      for (String node : SITE) {
        succeed(Shell.run("cp", "-a", cluster.node(node).data(), temp.resolve(node)));
      }
      startSite(cluster);
      owner.insist("POST", SCANS, scan("After", "d000", 2)).is(200);

      killSite(cluster);
      for (String node : SITE) {
        succeed(Shell.run("rm", "-r", cluster.node(node).data()));
        Files.move(temp.resolve(node), cluster.node(node).data());
      }
      startSite(cluster);

      Shell.eventually(
          "a site that waits for the tally nodes",
          () -> owner.listens() && owner.get("/v1/health").text().contains("was restored"));
      owner.call("POST", SCANS, scan("Refused", "d000", 3)).is(503);
    }
  }

  /** Follows "Facts that an old copy took" in docs/runbook.md. */
  @Test
  void whatOldMachinesTookIsGivenToTheSiteThatReplacedThem() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node owner = cluster.node("d000-a");
      Path dir = cluster.dir();
      Path backup = temp.resolve("backup");
      owner.insist("POST", SCANS, scan("Before", "d000", 1)).is(200);
      succeed(tallymark("backup", "--dir", dir, "d000-b", "--to", backup));
      changeMachines(cluster, "old", "none");
      succeed(tallymark("restore", "--dir", dir, "d000-a", "--from", backup));
      startSite(cluster);
      cluster.closeAll(10);

      cluster.node("t0").kill();
      changeMachines(cluster, "new", "old");
      startSite(cluster);
      owner.insist("POST", SCANS, scan("Closed", "d000", 5)).is(200);
      owner.insist("POST", SCANS, scan("Open", "d000", 20)).is(200);
      killSite(cluster);

      Path saved = temp.resolve("saved");
      succeed(tallymark("backup", "--dir", dir, "d000-a", "--to", saved));
      Shell.Outcome salvaged =
          tallymark("salvage", "--dir", dir, "scan", "--from", saved, "--as", "d000");
      succeed(salvaged);
      String facts =
          salvaged
              .output()
              .lines()
              .filter(line -> line.startsWith("{"))
              .collect(Collectors.joining("\n"));
      changeMachines(cluster, "old", "new");
      succeed(tallymark("up", "--dir", dir));
      for (int time = 0; time < 2; time++) {
        owner.insist("POST", SCANS + "?late=keep", facts).is(200);
      }

      assertThat(owner.insist("GET", SCANS, "").is(200).text())
          .containsOnlyOnce("\"Before\"")
          .containsOnlyOnce("\"Open\"");
      assertThat(owner.insist("GET", SCANS + "_late", "").is(200).text())
          .containsOnlyOnce("\"Closed\"")
          .doesNotContain("Before");

      // One old disk comes back alone, as in "Facts that a node has set aside".
      Node replica = cluster.node("d000-b");
      replica.kill();
      Files.move(replica.data(), temp.resolve("taken out"));
      Files.move(temp.resolve("old " + replica.data().getFileName()), replica.data());
      replica.start();
      Shell.eventually(
          "a warning",
          () -> replica.listens() && replica.get("/v1/health").text().contains("--set-aside"));
      Path later = temp.resolve("later");
      succeed(tallymark("backup", "--dir", dir, "d000-b", "--to", later));
      Shell.Outcome setAside =
          tallymark(
              "salvage", "--dir", dir, "scan", "--set-aside", "--from", later, "--as", "d000");
      succeed(setAside);
      assertThat(setAside.output()).contains("\"Closed\"", "\"Open\"").doesNotContain("Before");
    }
  }

  /** All that a machine keeps is renamed, so no node can tell that it was away. */
  private void changeMachines(Cluster cluster, String leaving, String coming) throws Exception {
    killSite(cluster);
    for (String node : SITE) {
      Path witness = cluster.dir().resolve("run").resolve(node + ".witness");
      // The other machine's memory has no trace of this one.
      succeed(Shell.run("rm", "-rf", new MemoryWitness(witness).directory()));
      for (Path kept : List.of(cluster.node(node).data(), witness)) {
        Files.move(kept, temp.resolve(leaving + " " + kept.getFileName()));
        if (Files.exists(temp.resolve(coming + " " + kept.getFileName()))) {
          Files.move(temp.resolve(coming + " " + kept.getFileName()), kept);
        }
      }
    }
  }

  private static void killSite(Cluster cluster) throws Exception {
    for (String node : SITE) {
      if (cluster.node(node).listens()) {
        cluster.node(node).kill();
      }
    }
  }

  private static void startSite(Cluster cluster) throws Exception {
    for (String node : SITE) {
      cluster.node(node).start();
    }
  }
}
