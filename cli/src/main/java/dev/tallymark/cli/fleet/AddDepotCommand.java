package dev.tallymark.cli.fleet;

import static java.util.Objects.requireNonNull;

import dev.tallymark.client.Trust;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Blueprint;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.wire.Address;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark add-depot}. It writes the configuration first, so it is safe to run again. */
@Command(
    name = "add-depot",
    description = "Adds a depot to a running fleet. Then `up` starts its nodes.")
public final class AddDepotCommand extends FleetCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  @Parameters(paramLabel = "NAME", description = "Such as d600.")
  private String depot;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description =
          "One for each of its nodes: owner, replica, spares. Not for a fleet on one machine.")
  private @Nullable List<String> hosts;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    if (!Files.exists(dir.tokensFile())) {
      throw new BadConfig(
          "There is no " + dir.tokensFile() + ". Run this where the fleet was founded.");
    }
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      if (!dir.config().sites().containsKey(depot)) {
        configure(dir, dir.config());
      }
      FleetConfig config = dir.config();
      Authority.certifyNew(new Keys(dir), config.processes());
      announce(new Keys(dir), config, FleetDir.read(dir.tokensFile(), Tokens.class));
      Share share = Share.remembered(dir);
      boolean runsHere = Files.exists(Share.file(dir));
      ClusterFile.write(
          dir, config, runsHere ? Optional.of(new StartLines(dir, share)) : Optional.empty());
    }
    System.out.printf(
        "%s is in the catalog, and answers will wait for it. Start its nodes now with `tallymark up`%s.%n",
        depot,
        hosts == null ? "" : ", after copying " + dir.fleetFile().getParent() + " to its hosts");
  }

  private void configure(FleetDir dir, FleetConfig config) throws IOException {
    boolean local = config.nodes().stream().allMatch(node -> node.host().equals(Address.LOOPBACK));
    if (local != (hosts == null)) {
      throw new BadConfig(
          local
              ? "This fleet is on loopback, so leave --hosts out."
              : "Name the depot's machines with --hosts.");
    }
    List<String> places =
        hosts != null
            ? hosts
            : Collections.nCopies(config.sites().firstEntry().getValue().size(), Address.LOOPBACK);
    if (!local) {
      ConfigureCommand.check("--hosts", places, 2, "a depot's nodes");
    }
    if (!Endpoint.NAME.matcher(Blueprint.memberName(depot, 0)).matches()
        || config.processes().stream().anyMatch(it -> it.name().equals(depot))) {
      throw new BadConfig(
          "A depot's name is up to 60 letters, digits, `_` and `-`, and is no node's.");
    }
    ToIntFunction<String> nextPort = local ? freePorts(dir, 2 * places.size()) : portsAfter(config);
    List<Endpoint> nodes =
        IntStream.range(0, places.size())
            .mapToObj(
                i ->
                    Endpoint.on(
                        places.get(i),
                        Blueprint.memberName(depot, i),
                        Optional.of(depot),
                        nextPort))
            .toList();
    FleetDir.writeJson(dir.tokensFile(), FleetDir.read(dir.tokensFile(), Tokens.class).with(depot));
    FleetDir.writeJson(dir.fleetFile(), config.with(nodes));
  }

  private ToIntFunction<String> freePorts(FleetDir dir, int count) throws IOException {
    Iterator<Integer> ports = Ports.ofThisUser().claim(dir.root(), depot, count).iterator();
    return _ -> ports.next();
  }

  private static ToIntFunction<String> portsAfter(FleetConfig config) {
    int first = config.nodes().stream().mapToInt(Endpoint::httpPort).min().orElseThrow();
    var last = new HashMap<String, Integer>();
    config.nodes().forEach(node -> last.merge(node.host(), node.peerPort(), Math::max));
    return host -> last.merge(host, first, (port, _) -> port + 1);
  }

  private void announce(Keys keys, FleetConfig config, Tokens tokens)
      throws IOException, InterruptedException {
    ObjectNode body = Json.object().put("token_hash", tokens.hashes().depots().get(depot));
    body.set("nodes", Json.tree(requireNonNull(config.sites().get(depot))));
    var troubles = new StringBuilder();
    try (var http = Trust.of(keys.authority()).http()) {
      for (String tally : config.tallies()) {
        var request =
            HttpRequest.newBuilder(
                    URI.create(keys.url(config.process(tally)) + "/v1/depots/" + depot))
                .header("Authorization", "Bearer " + tokens.admin())
                .timeout(PATIENCE)
                .PUT(BodyPublishers.ofString(body.toString()));
        try {
          HttpResponse<String> reply = http.send(request.build(), BodyHandlers.ofString());
          if (reply.statusCode() / 100 == 2) {
            return;
          }
          troubles.append("\n  " + tally + ": " + reply.body().strip());
        } catch (IOException e) {
          troubles.append("\n  " + tally + ": " + e);
        }
      }
    }
    throw new BadConfig(
        "No tally node confirmed " + depot + ". Run this again when they are up." + troubles);
  }
}
