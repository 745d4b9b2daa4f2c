package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.client.Patience;
import dev.tallymark.server.Json;
import dev.tallymark.tally.Tally;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark status}. */
@Command(
    name = "status",
    description = "Says whether every node serves and every program runs.",
    footer = "%nIt exits with 1 if not, and with 3 if no tally node serves.")
public final class StatusCommand extends RemoteCommand {
  private static final Patience ONCE =
      new Patience(Duration.ofSeconds(5), Duration.ZERO, Duration.ZERO);

  @Option(names = "--all", description = "Lists every node, and the allowance of every depot.")
  private boolean all;

  @Option(
      names = "--keep",
      paramLabel = "PERCENT",
      description = "Says what allowance would keep this share of the facts (default: 99.9).")
  private BigDecimal keep = new BigDecimal("99.9");

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    List<JsonNode> listed =
        fleet.urls().isEmpty()
            ? fleet.nodes().toList()
            : fleet.urls().stream()
                .<JsonNode>map(
                    url -> Json.object().put("name", url.getAuthority()).put("url", url.toString()))
                .toList();
    List<ObjectNode> nodes = Together.each(listed, node -> probe(fleet, node));
    ObjectNode report = Json.object();
    List<URI> serving = talliesAmong(nodes, StatusCommand::serves);
    List<URI> tallies =
        serving.isEmpty() ? talliesAmong(nodes, StatusCommand::isIsolated) : serving;
    var summary = new Table().row("tally nodes", share(nodes, node -> !node.has("depot")));
    if (nodes.stream().anyMatch(node -> node.has("depot"))) {
      summary.row("depots' nodes", share(nodes, node -> node.has("depot")));
    }
    report.putArray("nodes").addAll(nodes);
    ArrayNode suspended = report.putArray("suspended");
    ArrayNode troubles = report.putArray("troubles");
    var excused = new TreeMap<String, String>();
    if (!tallies.isEmpty()) {
      Calls tally = fleet.at(tallies).asAdminIfKnown();
      JsonNode view = tally.get("/v1/fleet");
      JsonNode roster = view.path("depots");
      view.path("troubles").forEach(troubles::add);
      // This list needs no quorum, which an operator may just have lost.
      JsonNode programs = tally.get("/v1/fleet/programs").path("programs");
      programs.valueStream().filter(program -> program.has("suspended")).forEach(suspended::add);
      long withheld = programs.valueStream().filter(program -> !program.has("id")).count();
      long depots = roster.valueStream().filter(site -> !site.has("office")).count();
      report.put("depots", depots).put("programs", programs.size());
      report.put("withheld", withheld);
      summary.row(
          "depots",
          Table.number(depots)
              + (depots < roster.size() ? " and the office" : "")
              + furthestBehind(roster));
      roster.forEach(
          depot ->
              excuse(depot).ifPresent(why -> excused.put(depot.path("depot").asString(), why)));
      excused.forEach(summary::row);
      addSites(new SiteSummary(view), nodes, report, summary);
      report.set(
          "lateness",
          tally.get("/v1/fleet/lateness?keep=" + keep.movePointLeft(2).toPlainString()));
      new LatenessReport(report.path("lateness"))
          .summary()
          .ifPresent(line -> summary.row("lateness", line));
      report.set("twins", view.path("twins"));
      if (view.get("resharding") instanceof JsonNode resharding) {
        report.set("resharding", resharding);
        summary.row(
            "resharding",
            "from %d to %d shards, with %s runs left to move"
                .formatted(
                    resharding.path("from").asInt(),
                    resharding.path("to").asInt(),
                    Table.number(resharding.path("runs_left").asLong())));
      }
      for (JsonNode twin : view.path("twins")) {
        String state = twin.path("state").asString();
        if (!state.equals("current")) {
          summary.row(
              (twin.has("leaving") ? "old shard " : "shard ") + twin.path("shard").asString(),
              "its twin on " + twin.path("node").asString() + " is " + state);
        }
      }
      summary.row(
          "programs",
          Table.number(programs.size() - suspended.size() - withheld)
              + " running, "
              + suspended.size()
              + " suspended"
              + (withheld == 0 ? "" : ", " + withheld + " unknown: this token may not read them"));
    }
    Predicate<JsonNode> fine =
        node -> serves(node) || excused.containsKey(node.path("depot").asString(""));
    boolean well =
        suspended.isEmpty()
            && troubles.isEmpty()
            && report.path("takes_no_facts").isEmpty()
            && report.path("silent").isEmpty()
            && report.path("overdue").isEmpty()
            && nodes.stream().noneMatch(StatusCommand::standsStill)
            && nodes.stream().allMatch(fine);
    show(
        report.put("healthy", well),
        () -> {
          summary.print(out());
          printNodes(
              nodes.stream()
                  .filter(node -> all || node.has("warning") || !fine.test(node))
                  .toList());
          new LatenessReport(report.path("lateness")).print(out(), all);
          troubles.forEach(trouble -> say("\n" + WaitingCommand.describe(trouble)));
          suspended.forEach(
              program ->
                  say(
                      "\n"
                          + program.path("name").asString()
                          + " is "
                          + ProgramsCommand.state(program)));
        });
    return tallies.isEmpty() ? Exit.NO_REPLY : well ? Exit.DONE : Exit.NO;
  }

  private static void addSites(
      SiteSummary sites, List<ObjectNode> nodes, ObjectNode report, Table summary) {
    // A site's report may be some seconds old, so what its nodes have just said comes first.
    List<String> stopped =
        sites.takingNoFacts().stream().filter(depot -> !allServe(nodes, depot)).toList();
    stopped.forEach(report.putArray("takes_no_facts")::add);
    sites.oneFaultAway().forEach(report.putArray("one_fault_away")::add);
    if (!stopped.isEmpty()) {
      summary.row("taking no facts", String.join(", ", stopped));
    }
    List<String> silent = sites.silent().stream().filter(depot -> !allServe(nodes, depot)).toList();
    silent.forEach(report.putArray("silent")::add);
    if (!silent.isEmpty()) {
      summary.row(
          "not heard from",
          String.join(", ", silent) + ": a site that is only cut off still takes facts");
    }
    sites.overdue().forEach(report.putArray("overdue")::add);
    if (!sites.overdue().isEmpty()) {
      summary.row(
          "not closing",
          String.join(", ", sites.overdue())
              + ": answers wait. Look at its clock, its Kafka source, or a reference's snapshot");
    }
    if (!sites.oneFaultAway().isEmpty()) {
      summary.row(
          "one fault away", String.join(", ", sites.oneFaultAway()) + ": no spare is ready");
    }
    report.putArray("slow_machines").addAll(sites.slowMachines());
    sites
        .slowMachines()
        .forEach(slow -> summary.row("slow machine", slow.path("detail").asString()));
    Map<String, String> builds = sites.builds();
    for (ObjectNode node : nodes) {
      Optional.ofNullable(builds.get(node.path("name").asString()))
          .ifPresent(build -> node.put("build", build));
    }
    var counts = new TreeMap<String, Integer>();
    builds.values().forEach(build -> counts.merge(build, 1, Integer::sum));
    counts.forEach(
        (build, count) ->
            summary.row("build", build + " on " + count + (count == 1 ? " node" : " nodes")));
  }

  private static boolean allServe(List<ObjectNode> nodes, String depot) {
    List<ObjectNode> site =
        nodes.stream().filter(node -> node.path("depot").asString("").equals(depot)).toList();
    return !site.isEmpty() && site.stream().allMatch(StatusCommand::serves);
  }

  /** Why no answer waits for the depot, so that its nodes may be off. */
  private static Optional<String> excuse(JsonNode depot) {
    if (depot.has("write_off")) {
      return Optional.of("written off: " + depot.at("/write_off/reason").asString());
    }
    return depot.has("closed_ahead_through")
        ? Optional.of(
            "closed ahead, through " + Times.show(depot.get("closed_ahead_through").asLong()))
        : Optional.empty();
  }

  private static String furthestBehind(JsonNode depots) {
    return depots
        .valueStream()
        .filter(depot -> depot.path("behind_ms").asLong(0) > 0)
        .max(Comparator.comparingLong(depot -> depot.get("behind_ms").asLong()))
        .map(
            depot ->
                "; the slowest, %s, is %s behind"
                    .formatted(
                        depot.path("depot").asString(),
                        Times.roughly(depot.get("behind_ms").asLong())))
        .orElse("");
  }

  private static ObjectNode probe(Fleet fleet, JsonNode node) throws InterruptedException {
    ObjectNode json = node.asObject().deepCopy().retain("name", "depot", "url");
    try {
      JsonNode health =
          new Calls(List.of(Fleet.url(node)), "none", ONCE, fleet.trust(), (_, _) -> {})
              .get("/v1/health");
      if (health.has("warning")) {
        json.set("warning", health.get("warning"));
      }
      return json.put("serving", true);
    } catch (IOException e) {
      return json.put("serving", false)
          .put("reason", Failure.why(Objects.requireNonNullElse(e.getCause(), e)));
    }
  }

  private void printNodes(List<ObjectNode> nodes) {
    if (!nodes.isEmpty()) {
      var table = new Table("NODE", "BUILD", "URL", "STATE");
      nodes.forEach(
          node ->
              table.row(
                  node.get("name").asString(),
                  node.path("build").asString("?"),
                  node.get("url").asString(),
                  node.has("warning")
                      ? "serving, but " + node.get("warning").asString()
                      : node.path("reason").asString("serving")));
      out().println();
      table.print(out());
    }
  }

  private static String share(List<ObjectNode> nodes, Predicate<JsonNode> which) {
    return nodes.stream().filter(which).filter(StatusCommand::serves).count()
        + " of "
        + nodes.stream().filter(which).count()
        + " serve";
  }

  private static List<URI> talliesAmong(List<ObjectNode> nodes, Predicate<JsonNode> which) {
    return nodes.stream().filter(node -> !node.has("depot")).filter(which).map(Fleet::url).toList();
  }

  /** The last tally node that runs can still tell of the fleet. */
  private static boolean isIsolated(JsonNode node) {
    return node.path("reason").asString("").contains(Tally.ISOLATED);
  }

  private static boolean standsStill(JsonNode node) {
    return node.path("warning").asString("").contains(Tally.STANDS_STILL);
  }

  private static boolean serves(JsonNode node) {
    return node.path("serving").asBoolean();
  }
}
