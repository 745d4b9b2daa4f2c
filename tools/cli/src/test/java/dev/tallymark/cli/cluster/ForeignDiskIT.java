package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes find the data directories that their namesakes of another fleet have left. */
class ForeignDiskIT {
  @TempDir Path temp;

  @Test
  void neitherANodeNorABackupTakesThemAndTheFleetGoesOn() throws Exception {
    Cluster trial = stoppedWithOneScan("trial");
    try (Cluster real = stoppedWithOneScan("real")) {
      for (String name : List.of("t1", "d000-b")) {
        Path data = real.node(name).data();
        Files.move(data, temp.resolve("lost-" + name));
        Files.move(trial.node(name).data(), data);

        Shell.Outcome backup =
            tallymark("backup", "--dir", real.dir(), name, "--to", temp.resolve("backup-" + name));
        assertThat(backup.output()).contains("data of another fleet");
        Process node = real.node(name).start();
        Shell.eventually(name + " to refuse its disk", () -> !node.isAlive());
        assertThat(node.exitValue()).isEqualTo(1);
        assertThat(real.dir().resolve("logs/" + name + ".log"))
            .content()
            .contains("data of another fleet");
        Files.move(data, trial.node(name).data());
      }

      succeed(tallymark("up", "--dir", real.dir()));
      assertThat(real.node("d000-a").insist("GET", "/v1/facts/scan", "").is(200).text())
          .contains("real")
          .doesNotContain("trial");
    }
  }

  private Cluster stoppedWithOneScan(String name) throws Exception {
    try (Cluster cluster =
        Cluster.up(
            Files.createDirectory(temp.resolve(name)),
            "--depots",
            1,
            "--tallies",
            3,
            "--clock",
            "manual")) {
      cluster
          .node("d000-a")
          .insist("POST", "/v1/facts/scan", Cluster.scan(name, "d000", 1))
          .is(200);
      return cluster;
    }
  }
}
