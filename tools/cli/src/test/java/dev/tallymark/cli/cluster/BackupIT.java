package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows "Backups" in docs/runbook.md, on real processes. */
class BackupIT {
  private static final long DAY = 86_400_000;

  @TempDir Path temp;

  @Test
  void aSiteThatLostBothDisksGoesOnFromABackupThatHasAllOfItsLog() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 2, "--tallies", 1, "--clock", "manual")) {
      Node tally = cluster.node("t0");
      Node owner = cluster.node("d001-a");
      Path backup = temp.resolve("backup");
      tally.call("PUT", "/v1/programs/missing", program("missing")).is(201);
      owner.insist("POST", "/v1/facts/scan", scan("Kept", "d001", 1)).is(200);
      cluster.closeAll(10);

      succeed(tallymark("backup", "--dir", cluster.dir(), "d001-b", "--to", backup));
      assertThat(Files.getPosixFilePermissions(backup)).hasSize(3);
      expectRefusal("exists already", "backup", "--dir", cluster.dir(), "d001-b", "--to", backup);
      expectRefusal("is running", "restore", "--dir", cluster.dir(), "d001-a", "--from", backup);
      expectRefusal("does not keep", "restore", "--dir", cluster.dir(), "d000-a", "--from", backup);
      owner.kill();
      expectRefusal("--replace", "restore", "--dir", cluster.dir(), "d001-a", "--from", backup);
      destroy(owner);
      cluster.node("d001-b").kill();
      destroy(cluster.node("d001-b"));

      succeed(tallymark("restore", "--dir", cluster.dir(), "d001-a", "--from", backup));
      succeed(tallymark("up", "--dir", cluster.dir()));

      assertThat(cluster.node("d001-b").insist("GET", "/v1/facts/scan", "").is(200).text())
          .contains("Kept");
      cluster.closeAll(2 * DAY);
      try (Subscriber missing = tally.subscribe("missing")) {
        assertThat(missing.through(2 * DAY).column("parcel")).containsExactly("Kept");
      }
      assertThat(
              tallymark("salvage", "--dir", cluster.dir(), "scan", "--from", backup, "--as", "d002")
                  .output())
          .contains(
              scan("Kept", "d002", 1)
                  .replace("\"at\":1,", "\"at\":\"1ms\",")
                  .replace("}", ",\"_salvaged_from\":\"d001\"}"));
      Shell.Outcome onAFullDisk =
          Shell.run(
              "sh",
              "-c",
              "\"$0\" salvage --dir \"$1\" scan --from \"$2\" --as d002 > /dev/full",
              Shell.HOME.resolve("bin/tallymark"),
              cluster.dir(),
              backup);
      assertThat(onAFullDisk.status()).as(onAFullDisk.output()).isEqualTo(1);

      Files.writeString(backup.resolve("store/CURRENT"), "damage", StandardOpenOption.APPEND);
      expectRefusal(
          "not those that were backed up",
          "restore",
          "--dir",
          cluster.dir(),
          "d001-a",
          "--from",
          backup);
    }
  }

  @Test
  void theCatalogIsRestoredWhenNoNodeHasItsLastChange() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 2, "--clock", "manual")) {
      Node tally = cluster.node("t0");
      Path backup = temp.resolve("backup");
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scan("Lost", "d000", 1)).is(200);
      cluster.node("d000-a").kill();
      cluster.node("d000-b").kill();
      tally.insist("PUT", "/v1/programs/missing", program("missing")).is(201);
      succeed(
          tallymark(
              "backup", "--dir", cluster.dir(), "t0", "--to", temp.resolve("while it serves")));

      succeed(tallymark("down", "--dir", cluster.dir()));
      long stopped = System.currentTimeMillis();
      succeed(tallymark("backup", "--dir", cluster.dir(), "t0", "--to", backup));
      assertThat(Json.MAPPER.readTree(backup.resolve("backup.json")).get("taken").asLong())
          .as("the time that the backup is of")
          .isLessThanOrEqualTo(stopped);
      destroy(tally);
      destroy(cluster.node("t1"));
      succeed(tallymark("restore", "--dir", cluster.dir(), "t1", "--from", backup));
      succeed(tallymark("up", "--dir", cluster.dir()));

      cluster.closeAll(2 * DAY);
      try (Subscriber missing = tally.subscribe("missing")) {
        assertThat(missing.through(2 * DAY).column("parcel")).containsExactly("Lost");
      }
      tally.insist("PUT", "/v1/programs/reached", program("reached")).is(201);
    }
  }

  @Test
  void aSparesBackupRestoresTheSiteEvenIntoASpare() throws Exception {
    try (Cluster cluster =
        Cluster.up(temp, "--depots", 1, "--spares", 1, "--tallies", 1, "--clock", "manual")) {
      Path backup = temp.resolve("backup");
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scan("Kept", "d000", 1)).is(200);
      List<Node> site = Stream.of("d000-a", "d000-b", "d000-c").map(cluster::node).toList();
      Shell.eventually(
          "a backup of the spare that has the fact",
          () -> {
            succeed(Shell.run("rm", "-rf", backup));
            tallymark("backup", "--dir", cluster.dir(), "d000-c", "--to", backup);
            return tallymark(
                    "salvage", "--dir", cluster.dir(), "scan", "--from", backup, "--as", "d000")
                .output()
                .contains("Kept");
          });
      for (Node node : site) {
        node.signal("STOP");
      }
      for (Node node : site) {
        node.kill();
      }
      Object[] listing = {"ls", "-l", "--full-time", site.getLast().data().resolve("store")};
      String before = Shell.run(listing).output();
      succeed(tallymark("backup", "--dir", cluster.dir(), "d000-c", "--to", temp.resolve("other")));
      assertThat(Shell.run(listing).output()).as("the stopped store").isEqualTo(before);
      for (Node node : site) {
        destroy(node);
      }

      succeed(tallymark("restore", "--dir", cluster.dir(), "d000-c", "--from", backup));
      succeed(tallymark("up", "--dir", cluster.dir()));

      assertThat(site.getFirst().insist("GET", "/v1/facts/scan", "").is(200).text())
          .contains("Kept");
    }
  }

  @Test
  void twoStoresThatHaveLostTheirLastWritesAreRestoredFromWhatIsLeft() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      List<Node> site = Stream.of("d000-a", "d000-b").map(cluster::node).toList();
      Object[] restore = {"restore", "--dir", cluster.dir(), "d000-a", "--from-damaged"};
      site.getFirst().insist("POST", "/v1/facts/scan", scan("Kept", "d000", 1)).is(200);
      expectRefusal("is running", restore);
      for (Node node : site) {
        node.kill();
      }
      expectRefusal("no damaged store", restore);
      for (Node node : site) {
        // Its mark says that it had synced more writes than it has.
        long lost = 1_000_000;
        byte[] mark = ByteBuffer.allocate(2 * Long.BYTES).putLong(lost).putLong(~lost).array();
        Files.write(node.data().resolve("store/SYNCED"), mark);
        node.start();
      }
      Shell.eventually(
          "a site that says it is lost",
          () ->
              site.stream().allMatch(Node::listens)
                  && site.getFirst().get("/v1/health").text().contains("every copy is lost"));

      site.getFirst().kill();
      succeed(tallymark(restore));
      succeed(tallymark("up", "--dir", cluster.dir()));

      assertThat(site.getLast().insist("GET", "/v1/facts/scan", "").is(200).text())
          .contains("Kept");
    }
  }

  @Test
  void whatIsRestoredOnANewMachineFollowsItsFirstUpToAnotherDisk() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Path dir = cluster.dir();
      Node owner = cluster.node("d000-a");
      owner.insist("POST", "/v1/facts/scan", scan("Kept", "d000", 1)).is(200);
      cluster.node("t0").insist("PUT", "/v1/programs/missing", program("missing")).is(201);
      succeed(tallymark("backup", "--dir", dir, "d000-a", "--to", temp.resolve("site")));
      succeed(tallymark("backup", "--dir", dir, "t0", "--to", temp.resolve("catalog")));
      succeed(tallymark("down", "--dir", dir));
      succeed(Shell.run("rm", "-r", dir.resolve("data"), dir.resolve("run/share.json")));

      succeed(tallymark("restore", "--dir", dir, "d000-a", "--from", temp.resolve("site")));
      succeed(tallymark("restore", "--dir", dir, "t0", "--from", temp.resolve("catalog")));
      Path other = Files.createDirectories(temp.resolve("used disk/d000-a/store"));
      expectRefusal(
          "and another in", "up", "--dir", dir, "--data", temp.resolve("used disk"), "--no-start");
      assertThat(other).isEmptyDirectory();
      succeed(tallymark("up", "--dir", dir, "--data", temp.resolve("disk")));

      assertThat(owner.insist("GET", "/v1/facts/scan", "").is(200).text()).contains("Kept");
      cluster.node("t0").insist("GET", "/v1/programs/missing", "").is(200);
      assertThat(dir.resolve("data/d000-a")).isEmptyDirectory();
    }
  }

  @Test
  void anUpThatWasKilledLateInTheMoveOfAStoreRunsAgain() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Path dir = cluster.dir();
      Node owner = cluster.node("d000-a");
      owner.insist("POST", "/v1/facts/scan", scan("Kept", "d000", 1)).is(200);
      succeed(tallymark("down", "--dir", dir));
      Files.delete(dir.resolve("run/share.json"));
      Path disk = temp.resolve("disk");
      succeed(Shell.run("cp", "-a", dir.resolve("data"), disk));
      // Each store has been copied. Only that of t0 has been put aside to be deleted.
      Files.move(dir.resolve("data/t0/store"), dir.resolve("data/t0/restore-under-way"));
      Files.createDirectory(disk.resolve("d000-a/restore-under-way"));
      Path differs = Files.writeString(dir.resolve("data/d000-a/store/differs"), "a");
      Path copy = Files.writeString(disk.resolve("d000-a/store/differs"), "b");
      expectRefusal("and another in", "up", "--dir", dir, "--data", disk, "--no-start");
      Files.delete(differs);
      Files.delete(copy);

      succeed(tallymark("up", "--dir", dir, "--data", disk));

      assertThat(owner.insist("GET", "/v1/facts/scan", "").is(200).text()).contains("Kept");
      assertThat(dir.resolve("data/d000-a/store")).doesNotExist();
      assertThat(dir.resolve("data/t0/restore-under-way")).doesNotExist();
      assertThat(disk.resolve("d000-a/restore-under-way")).doesNotExist();
    }
  }

  private void destroy(Node node) throws Exception {
    Files.move(node.data(), temp.resolve("lost " + node.name()));
  }

  private static void expectRefusal(String reason, Object... command) throws Exception {
    Shell.Outcome outcome = tallymark(command);
    assertThat(outcome.output()).contains(reason);
    assertThat(outcome.status()).isEqualTo(1);
  }
}
