package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows "Every disk is lost" in the runbook. */
class AcceptLossIT {
  private static final long DAY = 86_400_000;
  private static final String SCANS = "/v1/facts/scan";

  @TempDir Path temp;

  @Test
  void emptyDisksWaitForTheOperator() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 2, "--clock", "manual")) {
      Path dir = cluster.dir();
      Node tally = cluster.node("t0");
      Node owner = cluster.node("d000-a");
      tally.insist("PUT", "/v1/programs/missing", program("missing")).is(201);
      owner.insist("POST", SCANS, scan("Lost", "d000", 1)).is(200);
      cluster.closeAll(2 * DAY);
      expectTheAlert(tally);
      Shell.Outcome needless = tallymark("accept-loss", "--dir", dir, "t0");
      assertThat(needless.status()).isEqualTo(1);
      assertThat(needless.output()).contains("not waiting");

      restartWithout(dir, "data/t0", "data/t1");
      expectToWait(cluster, "t0", "t1");
      succeed(tallymark("accept-loss", "--dir", dir, "t1"));
      tally.awaitServing();
      expectTheAlert(tally);
      cluster.node("t1").awaitServing();

      restartWithout(dir, "data", "run");
      expectToWait(cluster, "t0", "t1");
      succeed(tallymark("accept-loss", "--dir", dir, "t0"));
      expectToWait(cluster, "d000-a", "d000-b");
      owner.call("POST", SCANS, scan("New", "d000", 1)).is(503);
      succeed(tallymark("accept-loss", "--dir", dir, "d000-b"));
      succeed(tallymark("up", "--dir", dir));
      owner.insist("POST", SCANS, scan("New", "d000", 1)).is(200);
    }
  }

  private static void expectTheAlert(Node tally) throws Exception {
    try (Subscriber missing = tally.subscribe("missing")) {
      assertThat(missing.through(2 * DAY).column("parcel")).containsExactly("Lost");
    }
  }

  private static void restartWithout(Path dir, String... lost) throws Exception {
    succeed(tallymark("down", "--dir", dir));
    for (String folder : lost) {
      succeed(Shell.run("rm", "-r", dir.resolve(folder)));
    }
    succeed(tallymark("up", "--dir", dir, "--no-wait"));
  }

  private static void expectToWait(Cluster cluster, String... names) throws Exception {
    for (String name : names) {
      String command = "accept-loss " + name;
      Path log = cluster.dir().resolve("logs/" + name + ".log");
      Shell.eventually(
          name + " to ask for the command",
          () ->
              cluster.node(name).get("/v1/health").text().contains(command)
                  && Files.readString(log).contains(command));
    }
  }
}
