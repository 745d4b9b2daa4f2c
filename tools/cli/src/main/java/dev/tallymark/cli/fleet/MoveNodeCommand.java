package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.BlindingKeys;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.MovedNodes;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/**
 * {@code tallymark move-node}. To the fleet it is the same node with an empty disk, which it
 * recovers from anyway. So this replaces a voter of the catalog with no change to the Raft group.
 */
@Command(
    name = "move-node",
    description =
        "Gives a node, such as a voter whose machine is dead, another machine. Then `up` starts it there.")
public final class MoveNodeCommand extends FleetCommand {
  @Parameters(paramLabel = "NODE", description = "Such as t1 or d007-a. It must not be running.")
  private String name;

  @Option(names = "--host", required = true, paramLabel = "HOST", description = "Its new machine.")
  private String host;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    var admin = new Admin(dir);
    var keys = new Keys(dir);
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      if (!dir.config().process(name).host().equals(host)) {
        move(dir, admin, dir.config());
      }
      Newcomers.rewriteClusterFile(dir);
    }
    System.out.printf(
        "%s is to run on %s. Copy config and keys/%s there, and run `tallymark up --host %s`. Its old machine is shut out by every node that has heard the new one.%n",
        name, host, host, host);
    if (keys.useTls()) {
      // This fails if the catalog waits for this very node. It is then run again once that is up.
      admin.revokeOlderCertificates(dir.config().process(name));
      System.out.println("The old machine's certificate is revoked.");
    }
  }

  private void requireTwinsApart(Admin admin, FleetConfig next)
      throws IOException, InterruptedException {
    if (next.tallies().stream()
        .noneMatch(other -> !other.equals(name) && next.process(other).host().equals(host))) {
      return;
    }
    for (List<String> twins : placement(admin, next)) {
      if (twins.contains(name)) {
        Newcomers.requireApart(next, twins);
      }
    }
  }

  /**
   * Each shard's twins. A node must be able to move while none serves: the founding then counts.
   */
  private static List<List<String>> placement(Admin admin, FleetConfig config)
      throws IOException, InterruptedException {
    try {
      return admin
          .call("GET", "/v1/tallies", "", "the placement")
          .path("shards")
          .valueStream()
          .map(shard -> shard.path("twins").valueStream().map(JsonNode::asString).toList())
          .toList();
    } catch (BadConfig _) {
      return config.shards();
    }
  }

  private void move(FleetDir dir, Admin admin, FleetConfig config)
      throws IOException, InterruptedException {
    if (Newcomers.isOnLoopback(config)) {
      throw new BadConfig("This fleet is on one machine, so no node can move.");
    }
    Endpoint old = config.process(name);
    if (admin.health(old).isPresent()) {
      throw new BadConfig(
          name
              + " still runs on "
              + old.host()
              + ". Stop it first: two nodes must never have one name.");
    }
    Endpoint moved = Newcomers.placed(dir, config, name, old.depot(), host);
    FleetConfig next = config.withMoved(moved);
    if (old.depot().isEmpty()) {
      requireTwinsApart(admin, next);
    }
    var keys = new Keys(dir);
    if (keys.useTls()) {
      new Authority(keys).certifyAnew(moved);
    }
    new BlindingKeys(dir).distribute(next.nodes());
    FleetDir.writeJson(
        dir.movesFile(), MovedNodes.read(dir.movesFile()).with(name, System.currentTimeMillis()));
    FleetDir.writeJson(dir.fleetFile(), next);
    Files.deleteIfExists(keys.fileOf(old.host(), name));
  }
}
