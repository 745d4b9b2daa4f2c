package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark depot}. */
@Command(
    name = "depot",
    description = "Lists, adds, closes and retires depots.",
    subcommands = {DepotCommand.ListAll.class, DepotCommand.Close.class, DepotCommand.Retire.class})
public final class DepotCommand extends Family {
  @Command(name = "list", description = "Lists the depots and their nodes. This is the default.")
  static final class ListAll extends RemoteCommand {
    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      JsonNode reply = fleet.asAnalyst().get("/v1/depots");
      var table = new Table("DEPOT", "OWNER", "REPLICA", "SPARES", "EPOCH", "JOINED");
      for (JsonNode depot : reply.path("depots")) {
        table.row(
            depot.path("depot").asString(),
            depot.path("owner").asString(),
            depot.path("replica").asString(),
            depot
                .path("spares")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.joining(",")),
            depot.path("epoch").asLong(),
            !depot.path("admitted").asBoolean()
                ? "not admitted yet"
                : depot.has("joined_at")
                    ? Times.show(depot.get("joined_at").asLong())
                    : "from the start");
      }
      return show(reply, () -> table.print(out()));
    }
  }

  @Command(
      name = "close",
      description = "Promises that depots take no new fact up to a time. It cannot be undone.",
      footer =
          "%nUnder a wall clock depots close by themselves.%nExample: tallymark depot close --all --through 25h")
  static final class Close extends RemoteCommand {
    @Parameters(paramLabel = "DEPOT", description = "Which depots.")
    private List<String> depots = new ArrayList<>();

    @Option(names = "--all", description = "Every depot in cluster.json.")
    private boolean all;

    @Option(
        names = "--through",
        required = true,
        paramLabel = "T",
        converter = Times.TimeConverter.class,
        description = "Facts up to this time become late.")
    private long through;

    @Option(
        names = "--stream",
        split = ",",
        paramLabel = "STREAM",
        description = "Default: all of them.")
    private List<String> streams = new ArrayList<>();

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      List<String> chosen = all ? fleet.depots() : depots;
      if (chosen.isEmpty() || (all && !depots.isEmpty())) {
        throw Failure.usage("Name the depots, or give --all and a cluster.json.");
      }
      return close(this, fleet, chosen, through, streams);
    }
  }

  @Command(
      name = "retire",
      description = "Closes a depot for ever, so that no answer waits for it again.")
  static final class Retire extends RemoteCommand {
    @Parameters(paramLabel = "DEPOT", description = "Its name.")
    private String depot;

    @Option(names = "--yes", description = "Confirms it.")
    private boolean confirmed;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      if (!confirmed) {
        throw Failure.usage(
            depot
                + " would never take a fact again, and that cannot be undone. Add --yes to go ahead.");
      }
      return close(this, fleet, List.of(depot), Time.FOR_EVER, List.of());
    }
  }

  private static Exit close(
      RemoteCommand command, Fleet fleet, List<String> depots, long through, List<String> streams)
      throws IOException, InterruptedException {
    var sites = new LinkedHashMap<String, Calls>();
    for (String depot : depots) {
      sites.put(depot, fleet.asDepot(depot));
      // A close names no depot, and the admin's token works at all of them.
      String there =
          fleet.urls().isEmpty()
              ? depot
              : fleet.asDepot(depot).get("/v1/schema").path("depot").asString();
      if (!there.equals(depot)) {
        throw Failure.usage("That URL is not a node of " + depot + ". Nothing was closed.");
      }
    }
    ObjectNode body = Json.object().put("through", through);
    if (!streams.isEmpty()) {
      body.set("streams", Json.tree(streams));
    }
    var worst = new ArrayList<Exit>(List.of(Exit.DONE));
    ObjectNode report = Json.object();
    var table = new Table("DEPOT", "CLOSED THROUGH");
    for (Outcome outcome :
        Together.each(sites.entrySet(), site -> close(site.getKey(), site.getValue(), body))) {
      report.withArray("depots").add(outcome.json);
      worst.add(outcome.exit);
      table.row(
          outcome.json.get("depot").asString(),
          outcome.exit == Exit.DONE
              ? Times.show(outcome.json.get("through").asLong())
              : "error: " + outcome.json.get("error").asString());
    }
    command.show(report, () -> table.print(command.out()));
    return Collections.max(worst);
  }

  private record Outcome(Exit exit, JsonNode json) {}

  private static Outcome close(String depot, Calls site, JsonNode body)
      throws InterruptedException {
    ObjectNode json = Json.object().put("depot", depot);
    try {
      JsonNode reply = site.call("POST", "/v1/close", body.toString());
      return new Outcome(
          Exit.DONE, json.set("through", reply.get(reply.has("already") ? "already" : "through")));
    } catch (IOException e) {
      Failure failure = Failure.ofCall(e);
      return new Outcome(failure.exit(), json.put("error", failure.getMessage()));
    }
  }
}
