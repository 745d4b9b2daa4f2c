package dev.tallymark.cli.remote;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** What {@code GET /v1/fleet} says of the sites' readiness, and of the nodes' builds. */
record SiteSummary(JsonNode view) {
  List<String> takingNoFacts() {
    return depots(depot -> !depot.path("takes_facts").asBoolean(true));
  }

  List<String> silent() {
    return depots(depot -> depot.path("silent").asBoolean(false));
  }

  /** Those whose closes stand still behind the clock, of a stream that a program reads. */
  List<String> overdue() {
    return depots(depot -> depot.has("overdue") && !depot.path("silent").asBoolean(false));
  }

  List<String> oneFaultAway() {
    return depots(depot -> depot.path("one_fault_away").asBoolean(false));
  }

  List<JsonNode> slowMachines() {
    return view.path("depots")
        .valueStream()
        .flatMap(depot -> depot.path("slow_machines").valueStream())
        .toList();
  }

  /** By node. */
  Map<String, String> builds() {
    var builds = new TreeMap<String, String>();
    for (JsonNode depot : view.path("depots")) {
      depot.path("builds").forEachEntry((node, build) -> builds.put(node, build.asString()));
    }
    for (JsonNode tally : view.path("tallies")) {
      tally
          .path("build")
          .stringValueOpt()
          .ifPresent(build -> builds.put(tally.path("node").asString(), build));
    }
    return builds;
  }

  /** Leaves out those that no answer waits for. */
  private List<String> depots(Predicate<JsonNode> which) {
    return view.path("depots")
        .valueStream()
        .filter(depot -> !depot.has("write_off") && !depot.has("closed_ahead_through"))
        .filter(which)
        .map(depot -> depot.path("depot").asString())
        .toList();
  }
}
