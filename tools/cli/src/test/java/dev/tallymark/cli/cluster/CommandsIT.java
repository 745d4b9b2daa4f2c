package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.cluster.Shell.eventually;
import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** {@code up}, {@code down} and {@code configure}. */
class CommandsIT {
  private static final String SEEN =
      ".decl seen(parcel: symbol)\n.output seen\nseen(p) :- scan{parcel: p}.";

  @TempDir Path temp;

  @Test
  void upStartsOnlyWhatIsMissingAndDownStopsOnlyItsOwn() throws Exception {
    Process bystander = new ProcessBuilder("sleep", "600").start();
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node owner = cluster.node("d000-a");
      Node replica = cluster.node("d000-b");
      owner.call("POST", "/v1/facts/scan", scan("P", "d000", 1)).is(200);
      long pid = owner.pid();
      if (OS.LINUX.isCurrentOs()) {
        eventually("the normal lane yields the CPU", () -> niceValue(pid, "feed-normal") >= 5);
      }
      replica.kill();
      assertThat(tallymark("up", "--dir", cluster.dir(), "--depots", 1).output())
          .contains("3 processes are ready; 1 of them");
      assertThat(owner.pid()).isEqualTo(pid);
      assertThat(tallymark("up", "--dir", cluster.dir(), "--clock", "wall").output())
          .contains("another --clock");

      owner.signal("STOP");
      replica.kill();
      Files.writeString(
          Path.of(replica.entry().get("pid_file").stringValue()), bystander.pid() + "\n");
      cluster.close();
      assertThat(cluster.nodes()).noneMatch(Node::listens);
      assertThat(bystander.isAlive()).isTrue();

      succeed(tallymark("up", "--dir", cluster.dir(), "--busy-depots"));
      assertThat(cluster.dir().resolve("run/depot.options"))
          .content()
          .doesNotContain("TieredStopAtLevel");
      assertThat(replica.get("/v1/facts/scan").is(200).text()).isEqualTo(scan("P", "d000", 1));
    } finally {
      bystander.destroyForcibly();
    }
  }

  @Test
  void aTableIsFoundedWithoutItsByteOrderMarkAndMayNotBeEditedAfterwards() throws Exception {
    Path dir = temp.resolve("fleet");
    Path statics = Cluster.statics(temp);
    Files.writeString(statics.resolve("region.facts"), "\uFEFFd000\tnorth\n");
    succeed(
        tallymark(
            "up",
            "--dir",
            dir,
            "--schema",
            Cluster.SCHEMA,
            "--static",
            statics,
            "--depots",
            1,
            "--no-start"));
    Path kept = dir.resolve("config/static/region.facts");
    assertThat(kept).hasContent("d000\tnorth");

    Files.writeString(kept, "d000\tsouth\n");
    assertThat(tallymark("node", "--dir", dir, "t0").output()).contains("other rows");
  }

  @Test
  void aCopyOfTheConfigurationThatLacksTheDigestsIsNotBelieved() throws Exception {
    Path dir;
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1)) {
      dir = cluster.dir();
    }
    Files.delete(dir.resolve("config/founding-digests.json"));
    Files.writeString(dir.resolve("config/static/region.facts"), "d000\tedited\n");

    try {
      assertThat(tallymark("up", "--dir", dir).status()).isEqualTo(1);
      assertThat(tallymark("node", "--dir", dir, "t0").output()).contains("other rows");
    } finally {
      succeed(tallymark("down", "--dir", dir));
    }
  }

  @Test
  void salvageReadsNoFactsByAnEditedSchema() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Path dir = cluster.dir();
      Path backup = temp.resolve("backup");
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scan("P", "d000", 1)).is(200);
      succeed(tallymark("backup", "--dir", dir, "d000-b", "--to", backup));
      Object[] salvage = {"salvage", "--dir", dir, "scan", "--from", backup, "--as", "d001"};
      succeed(tallymark(salvage));

      Path schema = dir.resolve("config/schema.dl");
      Files.writeString(schema, Files.readString(schema).replace("status:", "remark:"));
      assertRefused("not the schema that the fleet was founded with", tallymark(salvage));
    }
  }

  @Test
  void aBadSchemaOrStaticFileIsNamedAndFoundsNothing() throws Exception {
    Path dir = temp.resolve("fleet");
    Path statics = Cluster.statics(temp);
    Path schema = Files.writeString(temp.resolve("s.dl"), "\n.stream s(a: symbol)");
    assertRefused(
        "s.dl:2",
        tallymark("up", "--dir", dir, "--schema", schema, "--static", statics, "--depots", 1));
    Files.writeString(statics.resolve("region.facts"), "d000\tnorth\nd001\n");
    assertRefused(
        "region.facts",
        tallymark(
            "up", "--dir", dir, "--schema", Cluster.SCHEMA, "--static", statics, "--depots", 1));
    assertRefused("--depots", tallymark("up", "--dir", dir));
    assertThat(dir.resolve("cluster.json")).doesNotExist();
    succeed(tallymark("down", "--dir", dir));
  }

  private static void assertRefused(String mention, Shell.Outcome outcome) {
    assertThat(outcome.status()).isEqualTo(1);
    assertThat(outcome.output()).contains(mention).doesNotContain("\tat ");
  }

  @Test
  void byDefaultDepotsCloseByTheirClocksAndASpareTakesOver() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--spares")) {
      Node tally = cluster.node("t0");
      Node survivor = cluster.node("d000-b");
      long before = System.currentTimeMillis();
      assertThat(
              tally.call("PUT", "/v1/programs/seen", SEEN).is(201).json().get("start").longValue())
          .isGreaterThanOrEqualTo(before);
      tally.call("PUT", "/v1/programs/seen", SEEN).is(200);
      survivor.call("POST", "/v1/close", "{\"through\": " + (before + 3_600_000) + "}").is(400);
      cluster.node("d000-a").kill();
      long now = System.currentTimeMillis();
      survivor.insist("POST", "/v1/facts/scan", scan("P", "d000", now)).is(200);
      try (Subscriber seen = tally.subscribe("seen")) {
        assertThat(seen.through(now).column("parcel")).containsExactly("P");
      }
    }
  }

  @Test
  void eachHostStartsItsShareFromACopyOfTheConfiguration() throws Exception {
    Path office = temp.resolve("office");
    // Addresses of this run's own, since `configure` cannot know which ports are free.
    String network =
        "127." + (1 + new Random().nextInt(250)) + "." + new Random().nextInt(250) + ".";
    var hosts = List.of(network + 1, network + 2);
    assertRefused(
        "two nodes of d001 on one host",
        tallymark(
            "configure",
            "--dir",
            office,
            "--schema",
            Cluster.SCHEMA,
            "--depots",
            2,
            "--spares=0",
            "--hosts",
            "a,b,c,c"));
    succeed(
        tallymark(
            "configure",
            "--dir",
            office,
            "--schema",
            Cluster.SCHEMA,
            "--static",
            Cluster.statics(temp),
            "--depots",
            1,
            "--tallies",
            2,
            "--clock",
            "manual",
            "--spares=0",
            "--hosts",
            String.join(",", hosts)));
    try {
      for (String host : hosts) {
        Path dir = Files.createDirectory(temp.resolve(host));
        succeed(Shell.run("cp", "-r", office.resolve("config"), dir));
        assertRefused("--host", tallymark("up", "--dir", dir));
        // One host has its founding tickets, and the other the operator's word.
        if (host.equals(hosts.getFirst())) {
          Path keys = Files.createDirectory(dir.resolve("keys"));
          succeed(Shell.run("cp", "-r", office.resolve("keys").resolve(host), keys));
        }
        succeed(
            tallymark(
                "up",
                "--dir",
                dir,
                "--host",
                host,
                "--data",
                temp.resolve("disk-" + host),
                "--no-wait"));
      }
      Path last = temp.resolve(hosts.getLast());
      assertThat(last.resolve("permits/d000-b")).as("a permit from config/ alone").doesNotExist();
      succeed(tallymark("up", "--dir", last, "--found", "--no-wait"));
      succeed(tallymark("up", "--dir", temp.resolve(hosts.getFirst())));
      var cluster = new Cluster(office);
      cluster.node("t1").insist("PUT", "/v1/programs/seen", SEEN);
      cluster.node("d000-b").insist("POST", "/v1/facts/scan", scan("P", "d000", 1)).is(200);
      cluster.closeAll(5);
      try (Subscriber seen = cluster.node("t0").subscribe("seen")) {
        assertThat(seen.through(5).column("parcel")).containsExactly("P");
      }
      assertThat(temp.resolve("disk-" + hosts.getLast()).toFile().list())
          .containsExactlyInAnyOrder("d000-b", "t1");
      assertThat(Files.readString(temp.resolve(hosts.getLast()).resolve("cluster.json")))
          .doesNotContain("token");
    } finally {
      for (String host : hosts) {
        tallymark("down", "--dir", temp.resolve(host));
      }
    }
  }

  /** Of the process's thread with this name, or 0 if it cannot be read yet. */
  private static int niceValue(long pid, String thread) {
    try (var tasks = Files.list(Path.of("/proc/" + pid + "/task"))) {
      for (Path task : tasks.toList()) {
        String stat = Files.readString(task.resolve("stat"));
        if (stat.contains("(" + thread + ")")) {
          return Integer.parseInt(stat.split(" ", -1)[18]);
        }
      }
    } catch (IOException _) {
      // Another thread has just ended.
    }
    return 0;
  }
}
