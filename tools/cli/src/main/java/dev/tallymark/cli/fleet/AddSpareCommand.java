package dev.tallymark.cli.fleet;

import static java.util.Objects.requireNonNull;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.BlindingKeys;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallymark add-spare}. It is safe to run again. */
@Command(
    name = "add-spare",
    description = "Adds a warm spare to a depot of a running fleet. Then `up` starts it.")
public final class AddSpareCommand extends FleetCommand {
  @Parameters(index = "0", paramLabel = "DEPOT", description = "Such as d007.")
  private String depot;

  @Parameters(index = "1", paramLabel = "NAME", description = "Such as d007-c.")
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
      FleetConfig config = dir.config();
      if (!config.sites().containsKey(depot)) {
        throw new BadConfig("The fleet has no depot `" + depot + "`.");
      }
      if (!requireNonNull(config.sites().get(depot)).contains(node)) {
        config = config.withSpare(Newcomers.endpoint(dir, config, node, Optional.of(depot), host));
      }
      Newcomers.requireOn(config.process(node), host);
      // The catalog goes first, so that its refusal leaves the configuration as it was.
      admin.call("PUT", "/v1/depots/" + depot + "/spares/" + node, "", node);
      Authority.certifyNew(new Keys(dir), config.processes());
      new BlindingKeys(dir).distribute(config.nodes());
      FleetDir.writeJson(dir.fleetFile(), config);
      Newcomers.rewriteClusterFile(dir);
    }
    System.out.printf(
        "%s is a spare of %s. Start it with `tallymark up`%s.%n",
        node,
        depot,
        host == null ? "" : ", after copying config and keys/" + host + " to its host");
  }
}
