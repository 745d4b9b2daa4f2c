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
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "Its new machine, which may have the name of the old one.")
  private String host;

  // Moves a node whose port takes connections but gives no reply. It is off because a paused node
  // looks like that, and would serve on. Turn it on when something else has the old address. See
  // journal/bugs/x15-move-node-revoked-nothing-or-the-live-node.md.
  @Option(
      names = "--force",
      description =
          "Moves it although something silent listens on its port. You know that it is not the node.")
  private boolean force;

  // Replaces a machine that an earlier move gave the node, under the same host name. It is off
  // because a repeat of that move during a restart looks the same, and would revoke the live node.
  // See journal/bugs/x15-move-node-revoked-nothing-or-the-live-node.md.
  @Option(
      names = "--again",
      description =
          "The machine that it was last moved to is lost too, and the next has the same name.")
  private boolean again;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    var admin = new Admin(dir);
    Optional<UnfinishedMove> unfinished;
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      moveUnlessRepeated(dir, admin, dir.config());
      Newcomers.rewriteClusterFile(dir);
      unfinished = UnfinishedMove.find(dir, dir.config().process(name));
    }

    if (unfinished.isPresent()) {
      // This fails if the catalog waits for this very node. It is then run again once that is up.
      admin.revoke(name, unfinished.get().certifiedAt());
      UnfinishedMove.finish(dir, name);
      System.out.printf(
          "The old machine's certificate is revoked, like all of %s from before %s.%n",
          name, Instant.ofEpochMilli(unfinished.get().certifiedAt()));
    }
  }

  private void moveUnlessRepeated(FleetDir dir, Admin admin, FleetConfig config)
      throws IOException, InterruptedException {
    if (Newcomers.isOnLoopback(config)) {
      throw new BadConfig("This fleet is on one machine, so no node can move.");
    }

    Endpoint old = config.process(name);
    boolean sameHost = old.host().equals(host);
    if (sameHost && UnfinishedMove.find(dir, old).isPresent()) {
      System.out.printf(
          "This finishes the last move of %s to %s, whose config and keys/%s stay good. If that move's machine is lost too, run this with --again when it has succeeded.%n",
          name, host, host);
      return;
    }

    MovedNodes moves = MovedNodes.read(dir.movesFile(), config.fingerprint());
    if (admin.health(old).isPresent()) {
      if (sameHost && moves.movedAt().containsKey(name)) {
        System.out.printf(
            "%s already runs on %s, so nothing is changed. To replace that machine, stop it, and add --again.%n",
            name, host);
        return;
      }
      throw new BadConfig(
          "%s still runs on %s. Stop it first: two nodes must never have one name."
              .formatted(name, old.host()));
    }
    if (!force && Admin.listens(old)) {
      throw new BadConfig(
          "%s may still run on %s, paused or very slow: its port takes connections. Stop it first, or add --force if something else listens there."
              .formatted(name, old.host()));
    }

    if (sameHost && moves.movedAt().containsKey(name) && !again) {
      throw new BadConfig(
          "%s has already been moved to %s, so nothing is changed. If that machine is lost too, add --again to shut it out."
              .formatted(name, host));
    }
    move(dir, admin, config, moves);
    System.out.printf(
        "%s is to run on %s. Copy config and keys/%s there, in place of any earlier copy, and run `tallymark up --host %s`. Its old machine is shut out by every node that has heard the new one.%n",
        name, host, host, host);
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

  private void move(FleetDir dir, Admin admin, FleetConfig config, MovedNodes moves)
      throws IOException, InterruptedException {
    Endpoint old = config.process(name);
    boolean sameHost = old.host().equals(host);
    Endpoint moved =
        sameHost ? old.onNewMachine() : Newcomers.placed(dir, config, name, old.depot(), host);
    FleetConfig next = config.withMoved(moved);
    if (old.depot().isEmpty()) {
      requireTwinsApart(admin, next);
    }
    var keys = new Keys(dir);
    if (keys.useTls()) {
      new Authority(keys).certifyAnew(moved);
    }
    new BlindingKeys(dir).distribute(Stream.concat(next.nodes().stream(), Stream.of(old)).toList());
    FleetDir.writeJson(
        dir.movesFile(), moves.with(name, System.currentTimeMillis(), config.fingerprint()));
    if (keys.useTls()) {
      UnfinishedMove.begin(dir, moved, admin.certifiedAt(moved));
    }
    FleetDir.writeJson(dir.fleetFile(), next);
    new BlindingKeys(dir).distribute(next.nodes());
    if (!sameHost) {
      Files.deleteIfExists(keys.fileOf(old.host(), name));
    }
  }
}
