package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BlindingKeys;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallymark add-tally}. It writes the configuration first, so it is safe to run again. */
@Command(
    name = "add-tally",
    description =
        "Adds a tally node to a running fleet. Then `up` starts it, and `rebalance` gives it work.")
public final class AddTallyCommand extends FleetCommand {
  @Parameters(paramLabel = "NAME", description = "Such as t3.")
  private String node;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "Its machine. Not for a fleet on one machine.")
  private @Nullable String host;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    var admin = new Admin(dir);
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      if (!dir.config().tallies().contains(node)) {
        configure(dir, dir.config());
      }
      Newcomers.requireOn(dir.config().process(node), host);
      Authority.certifyNew(new Keys(dir), dir.config().processes());
      new BlindingKeys(dir).distribute(dir.config().nodes());
      admin.call("PUT", "/v1/tallies/" + node, "", node);
      Newcomers.rewriteClusterFile(dir);
    }
    System.out.printf(
        "%s is in the catalog. Start it now with `tallymark up`%s.%n",
        node,
        host == null ? "" : ", after copying " + dir.fleetFile().getParent() + " to its host");
  }

  private void configure(FleetDir dir, FleetConfig config) throws IOException {
    Endpoint endpoint = Newcomers.endpoint(dir, config, node, Optional.empty(), host);
    FleetDir.writeJson(dir.fleetFile(), config.with(List.of(endpoint)));
  }
}
