package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A running process is forbidden to grow any file, which to RocksDB is a disk with no room. */
@EnabledOnOs(OS.LINUX)
class FullDiskIT {
  private static final String SEEN =
      ".decl seen(parcel: symbol)\n.output seen\nseen(p) :- scan{parcel: p}.";

  @TempDir Path temp;

  @Test
  void aNodeWithNoRoomConfirmsNothingAndRecoversByItselfOnTheSameData() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node owner = cluster.node("d000-a");
      Node tally = cluster.node("t0");
      tally.call("PUT", "/v1/programs/seen", SEEN).is(201);
      for (Node victim : cluster.nodes()) {
        long pid = victim.pid();
        String fact = scan(victim.name(), "d000", 1);
        limitFiles(victim, "0");
        owner.call("POST", "/v1/facts/scan", fact).is(victim.name().equals("t0") ? 200 : 503);
        Shell.eventually(
            "the node to say so", () -> victim.get("/v1/health").text().contains("disk is full"));
        limitFiles(victim, "unlimited");
        owner.insist("POST", "/v1/facts/scan", fact).is(200);
        victim.awaitServing();
        assertThat(victim.pid()).isEqualTo(pid);
        assertThat(victim.data().toFile().list()).containsExactly("store");
      }
      cluster.closeAll(1);
      try (Subscriber seen = tally.subscribe("seen")) {
        assertThat(seen.through(1).column("parcel"))
            .containsExactlyInAnyOrder("d000-a", "d000-b", "t0");
      }
    }
  }

  private static void limitFiles(Node node, String bytes) throws Exception {
    Shell.succeed(Shell.run("prlimit", "--pid", node.pid(), "--fsize=" + bytes + ":"));
  }
}
