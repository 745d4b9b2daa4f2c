package dev.tallymark.cli.fleet;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.BlindingKeys;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.Presence;
import java.io.IOException;
import java.nio.file.Files;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * {@code tallymark remove-node}. Each of its steps leaves a sound fleet, so it is safe to run
 * again.
 */
@Command(
    name = "remove-node",
    description =
        "Removes a spare, or a tally node after moving its shards away. The node exits, and its disk stays.")
public final class RemoveNodeCommand extends FleetCommand {
  @Parameters(paramLabel = "NODE", description = "Such as t5 or d007-c.")
  private String name;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    var admin = new Admin(dir);
    boolean isTally = dir.config().tallies().contains(name);
    if (!dir.config().changes().removed().contains(name)) {
      Endpoint node = dir.config().process(name);
      if (node.depot().isPresent()) {
        admin.call(
            "DELETE", "/v1/depots/" + node.depot().get() + "/spares/" + name, "", "the removal");
      } else {
        removeTally(admin, dir.config());
      }
      try (var _ = Folders.lock(dir.run("commands.lock"))) {
        // `down` will no longer know of it, and it may be paused or cut off.
        new Presence(dir, name).process().ifPresent(ProcessHandle::destroyForcibly);
        FleetDir.writeJson(dir.fleetFile(), dir.config().without(node));
        Files.deleteIfExists(new Keys(dir).fileOf(node.host(), name));
      }
    }
    new BlindingKeys(dir).distribute(dir.config().nodes());
    Newcomers.rewriteClusterFile(dir);
    System.out.println(
        name + " has been removed. Its data may be deleted, and its name cannot be used again.");
    if (isTally) {
      new ShardMover(admin).separate();
    }
  }

  private void removeTally(Admin admin, FleetConfig config)
      throws IOException, InterruptedException {
    if (Catalogs.voters(config.founding()).contains(name)) {
      throw new BadConfig(
          name
              + " votes in the catalog, so it cannot be removed. `tallymark move-node` gives it another machine.");
    }
    new ShardMover(admin).evacuate(name);
    admin.call("DELETE", "/v1/tallies/" + name, "", "the removal");
  }
}
