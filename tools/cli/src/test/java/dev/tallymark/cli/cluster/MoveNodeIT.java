package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A fleet with TLS whose machines are directories, each with an address of the loopback network.
 */
class MoveNodeIT {
  private static final String OWNER = "127.9.7.1";
  private static final String REPLICA = "127.9.7.2";
  private static final String TALLY = "127.9.7.3";

  @TempDir Path temp;
  private final List<Path> machines = new ArrayList<>();

  @AfterEach
  void stop() throws Exception {
    for (Path machine : machines) {
      tallymark("down", "--dir", machine);
    }
  }

  @Test
  void aMoveToTheSameHostShutsOutTheOldMachineAndARepeatNeverTheNewOne() throws Exception {
    succeed(
        tallymark(
            "configure",
            "--dir",
            dir(),
            "--schema",
            Cluster.SCHEMA,
            "--static",
            Cluster.statics(temp),
            "--depots=1",
            "--tallies=1",
            "--spares=0",
            "--clock=manual",
            "--tls",
            "--hosts=" + OWNER + "," + REPLICA,
            "--tally-hosts=" + TALLY));
    Path old = install("old", REPLICA);
    Path tally = install("tally", TALLY);
    start(old, REPLICA);
    start(install("owner", OWNER), OWNER);
    start(tally, TALLY);
    takesAScan("before");
    succeed(tallymark("down", "--dir", old));
    succeed(tallymark("down", "--dir", tally));

    Endpoint replica = new FleetDir(dir()).config().process("d000-b");
    try (var _ = new ServerSocket(replica.httpPort(), 50, InetAddress.ofLiteral(REPLICA))) {
      Shell.Outcome ofPaused = move();
      assertThat(ofPaused.output()).contains("its port takes connections");
      assertThat(ofPaused.status()).isEqualTo(1);
    }

    // No tally node is up, so the move stays unfinished.
    assertThat(move().output()).contains("No tally node confirmed the revocation");
    Path fresh = install("new", REPLICA);
    start(fresh, REPLICA);
    start(tally, TALLY);
    takesAScan("first");

    succeed(tallymark("certify", "--dir", dir()));

    succeed(tallymark("down", "--dir", fresh));
    start(old, REPLICA);
    Shell.eventually(
        "the old machine to retire",
        () ->
            Files.exists(old.resolve("logs/d000-b.log"))
                && Files.readString(old.resolve("logs/d000-b.log"))
                    .contains("moved to another machine"));
    succeed(tallymark("down", "--dir", old));

    assertThat(repeat()).contains("is revoked");
    assertThat(move().output())
        .as("a repeat while the node restarts")
        .contains("nothing is changed", "--again");
    start(fresh, REPLICA);
    takesAScan("second");
    assertThat(repeat()).contains("nothing is changed").doesNotContain("revoked");
    takesAScan("third");

    succeed(tallymark("down", "--dir", fresh));
    assertThat(
            tallymark("move-node", "--dir", dir(), "d000-b", "--host", REPLICA, "--again").output())
        .contains("is revoked");
  }

  private void takesAScan(String parcel) throws Exception {
    new Cluster(dir())
        .node("d000-a")
        .insist("POST", "/v1/facts/scan", Cluster.scan(parcel, "d000", 1))
        .is(200);
  }

  private Shell.Outcome move() throws Exception {
    return tallymark("move-node", "--dir", dir(), "d000-b", "--host", REPLICA);
  }

  private String repeat() throws Exception {
    Shell.Outcome outcome = move();
    succeed(outcome);
    return outcome.output();
  }

  private Path dir() {
    return temp.resolve("fleet");
  }

  private Path install(String name, String host) throws Exception {
    Path machine = temp.resolve(name);
    Path keys = Files.createDirectories(machine.resolve("keys"));
    succeed(Shell.run("cp", "-r", dir().resolve("config"), machine));
    succeed(Shell.run("cp", "-r", dir().resolve("keys").resolve(host), keys));
    machines.add(machine);
    return machine;
  }

  private static void start(Path machine, String host) throws Exception {
    succeed(tallymark("up", "--dir", machine, "--host", host, "--no-wait", "--tally-heap", "512m"));
  }
}
