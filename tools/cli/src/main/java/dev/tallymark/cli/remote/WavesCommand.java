package dev.tallymark.cli.remote;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark waves}. */
@Command(
    name = "waves",
    description = "Lists the sets of nodes that can be restarted together, one set on each line.",
    footer =
        "%nStop a wave with SIGTERM, and start it again. Begin the next once each of its nodes is healthy, checked and whole.")
public final class WavesCommand extends RemoteCommand {
  /** The first tally nodes vote in the catalog. */
  private static final int VOTERS = 3;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    JsonNode view = fleet.asAnalyst().get("/v1/fleet");
    // No tally node goes with a depot's, since a hand-over needs the catalog.
    var waves = new ArrayList<>(depotWaves(view));
    waves.addAll(tallyWaves(view));
    var sites = new SiteSummary(view);
    if (!sites.takingNoFacts().isEmpty()) {
      note("These take no facts, so mend them first: " + String.join(", ", sites.takingNoFacts()));
    }
    if (!sites.oneFaultAway().isEmpty()) {
      note(
          "These have no spare ready, so alerts wait while a member restarts: "
              + String.join(", ", sites.oneFaultAway()));
    }
    ObjectNode json = Json.object();
    ArrayNode listed = json.putArray("waves");
    waves.forEach(wave -> wave.forEach(listed.addArray()::add));
    return show(json, () -> waves.forEach(wave -> say(String.join(" ", wave))));
  }

  /** Spares, then replicas, then owners, so that each site changes its owner only once. */
  private static List<List<String>> depotWaves(JsonNode view) {
    var waves = new ArrayList<List<String>>();
    for (JsonNode depot : view.path("depots")) {
      var nodes = new ArrayList<>(List.of(depot.path("owner"), depot.path("replica")));
      depot.path("spares").forEach(nodes::add);
      for (int place = 0; place < nodes.size() && !depot.has("write_off"); place++) {
        waveAt(waves, place).add(nodes.get(place).asString());
      }
    }
    return waves.reversed();
  }

  /**
   * The first wave has no two voters, and no two twins of a shard. While it is down any node may
   * stand in for any twin, so each later wave is one node.
   */
  private static List<List<String>> tallyWaves(JsonNode view) {
    List<String> nodes = view.path("tallies").valueStream().map(WavesCommand::node).toList();
    var apart =
        new ArrayList<>(
            view.path("twins")
                .valueStream()
                .collect(
                    Collectors.groupingBy(
                        twin -> List.of(twin.path("shard").asInt(), twin.has("leaving")),
                        Collectors.mapping(WavesCommand::node, Collectors.toList())))
                .values());
    apart.add(nodes.stream().limit(VOTERS).toList());
    var waves = new ArrayList<List<String>>();
    for (String node : nodes) {
      List<String> others =
          apart.stream().filter(set -> set.contains(node)).flatMap(List::stream).toList();
      waveAt(waves, Collections.disjoint(waveAt(waves, 0), others) ? 0 : waves.size()).add(node);
    }
    return waves;
  }

  private static List<String> waveAt(List<List<String>> waves, int place) {
    if (place == waves.size()) {
      waves.add(new ArrayList<>());
    }
    return waves.get(place);
  }

  private static String node(JsonNode json) {
    return json.path("node").asString();
  }
}
