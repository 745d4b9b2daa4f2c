package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands that change a fleet do what they report, or refuse. */
class FleetCommandsIT {
  @TempDir private Path temp = Path.of("");

  @Test
  void aShardsTwinsAreNotPutOnOneHost() throws Exception {
    Path dir = configured();
    String before = Files.readString(dir.resolve("cluster.json"));
    expectRefusal("never share a host", "move-node", "--dir", dir, "t1", "--host", "127.9.0.3");
    expectRefusal("never share a host", "move-shard", "--dir", dir, 0, "t0", "t2");
    assertThat(dir.resolve("cluster.json")).hasContent(before);
    succeed(tallymark("move-node", "--dir", dir, "t2", "--host", "127.9.0.4"));
  }

  @Test
  void aNameThatTheFleetHasIsNotAddedOnOtherHosts() throws Exception {
    Path dir = configured();
    expectRefusal("already has", "add-depot", "--dir", dir, "d000", "--hosts", "x,y");
    expectRefusal("already has", "add-tally", "--dir", dir, "t2", "--host", "x");
    expectRefusal("already has", "add-spare", "--dir", dir, "d000", "d000-b", "--host", "x");
  }

  @Test
  void theNameOfASiteThatIsWrittenOffIsRefused() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 2, "--tallies", 1, "--clock", "manual")) {
      cluster.node("d001-a").kill();
      cluster.node("d001-b").kill();
      succeed(
          tallymark(
              "depot", "write-off", "d001", "--reason", "fire", "--yes", "-c", cluster.dir()));
      expectRefusal("is written off", "add-depot", "--dir", cluster.dir(), "d001");
    }
  }

  @Test
  void anotherAdminTokenServesOnceTheFoundingOneIsRevoked() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node tally = cluster.node("t0").as(cluster.adminToken());
      JsonNode file = Json.MAPPER.readTree(cluster.dir().resolve("cluster.json"));
      succeed(addTally(cluster, "t1", file.get("analyst_token").asString()));

      String request = "{\"name\": \"root\", \"role\": \"admin\", \"expires\": null}";
      String token = tally.insist("POST", "/v1/tokens", request).json().get("token").asString();
      for (JsonNode known : tally.get("/v1/tokens").is(200).json().get("tokens")) {
        if (known.get("name").asString().equals("admin")) {
          tally.call("DELETE", "/v1/tokens/" + known.get("id").asString(), "").is(204);
        }
      }
      expectRefusal("TALLYMARK_TOKEN", "add-tally", "--dir", cluster.dir(), "t2");
      succeed(addTally(cluster, "t2", token));
    }
  }

  private static Shell.Outcome addTally(Cluster cluster, String name, String token)
      throws Exception {
    Path command = Shell.HOME.resolve("bin/tallymark");
    return Shell.run(
        "env", "TALLYMARK_TOKEN=" + token, command, "add-tally", "--dir", cluster.dir(), name);
  }

  /** No node runs. The twins are t0 and t1, and t2 is on the host of t0. */
  private Path configured() throws Exception {
    Path dir = temp.resolve("fleet");
    succeed(
        tallymark(
            "configure",
            "--dir",
            dir,
            "--schema",
            Cluster.SCHEMA,
            "--static",
            Cluster.statics(temp),
            "--depots",
            1,
            "--tallies",
            3,
            "--shards",
            1,
            "--no-tls",
            "--spares=0",
            "--hosts",
            "127.9.0.1,127.9.0.2",
            "--tally-hosts",
            "127.9.0.3,127.9.0.4"));
    return dir;
  }

  private static void expectRefusal(String reason, Object... command) throws Exception {
    Shell.Outcome outcome = tallymark(command);
    assertThat(outcome.output()).contains(reason);
    assertThat(outcome.status()).isEqualTo(1);
  }
}
