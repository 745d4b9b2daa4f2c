package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.language.core.Reference;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark depot}. */
@Command(
    name = "depot",
    description = "Lists, adds, closes, retires and writes off depots.",
    subcommands = {
      DepotCommand.ListAll.class,
      DepotCommand.Close.class,
      DepotCommand.SetClock.class,
      DepotCommand.EndHistory.class,
      DepotCommand.Retire.class,
      WriteOffCommand.class
    })
public final class DepotCommand extends Family {
  /** A depot waits 3 s at each. */
  private static final int AHEAD_TRIES = 10;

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
            depot.has("write_off")
                ? "written off"
                : !depot.path("admitted").asBoolean()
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

    @Option(names = "--all", description = "Every depot in cluster.json, and not the office.")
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

    // Lets answers go on while a depot is switched off. It is off because a close cannot be taken
    // back, and every fact up to that time is then late. Turn it on for a depot that shuts for a
    // night or a holiday. The gain was not measured. See
    // journal/a-close-ahead-is-saved-by-the-fleet.md.
    @Option(
        names = "--ahead",
        description =
            "Allows a time in the future, and waits until the depots may be switched off. It takes the admin's token.")
    private boolean ahead;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      List<String> chosen = chosen(fleet, depots, all);
      if (!ahead) {
        return close(this, fleet, chosen, through, streams);
      }
      String body = closeBody(this, through, streams).put("ahead", true).toString();
      return atEach(
          this,
          sites(fleet, chosen, fleet::asAdminAt),
          site -> closeAhead(site, body),
          "CLOSED THROUGH",
          closed ->
              Times.show(closed.get("through").asLong())
                  + (closed.get("may_switch_off").asBoolean()
                      ? ", and may be switched off"
                      : ", but must stay on: it has other streams open"));
    }

    private static ObjectNode closeAhead(Calls site, String body)
        throws IOException, InterruptedException {
      for (int tries = 0; tries < AHEAD_TRIES; tries++) {
        JsonNode reply = site.call("POST", "/v1/close", body);
        if (reply.path("saved").asBoolean()) {
          return closed(reply).set("may_switch_off", reply.get("may_switch_off"));
        }
      }
      throw new IOException(
          "it is closed, but some tally node has not saved that. Run this again before you switch it off");
    }
  }

  @Command(
      name = "clock",
      description = "Has depots close by the wall clock, or only when they are told to.",
      footer = "%nExample: tallymark depot clock wall --all --allowance 2s")
  static final class SetClock extends RemoteCommand {
    private enum Mode {
      wall,
      manual
    }

    @Parameters(index = "0", paramLabel = "MODE", description = "wall or manual.")
    private Mode mode;

    @Parameters(index = "1..*", paramLabel = "DEPOT", description = "Which depots.")
    private List<String> depots = new ArrayList<>();

    @Option(names = "--all", description = "Every depot in cluster.json, and not the office.")
    private boolean all;

    @Option(
        names = "--allowance",
        paramLabel = "SPAN",
        converter = Times.SpanConverter.class,
        description = "How far behind the clock they close. Default: as the fleet was founded.")
    private @Nullable Duration allowance;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      ObjectNode body = Json.object().put("mode", mode.name());
      if (allowance != null) {
        body.put("allowance_ms", allowance.toMillis());
      }
      return atEach(
          this,
          sites(fleet, chosen(fleet, depots, all), fleet::asAdminAt),
          site -> (ObjectNode) site.call("PUT", "/v1/clock", body.toString()),
          "CLOSES",
          clock ->
              clock.has("allowance_ms")
                  ? Times.exactly(clock.get("allowance_ms").asLong()) + " behind the clock"
                  : "when told to");
    }
  }

  @Command(
      name = "end-history",
      description =
          "Says that no more history will come to depots, so that their Kafka sources may close them.",
      footer =
          "%nA load with no --keep-open does this as it ends.%nExample: tallymark depot end-history d007")
  static final class EndHistory extends RemoteCommand {
    @Parameters(paramLabel = "DEPOT", description = "Which depots.")
    private List<String> depots = new ArrayList<>();

    @Option(names = "--all", description = "Every depot in cluster.json, and not the office.")
    private boolean all;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      return atEach(
          this,
          sites(fleet, chosen(fleet, depots, all), fleet::asAdminAt),
          site -> Json.object().set("claims", HistoryLoad.withdrawClaim(site).path("claims")),
          "HISTORY",
          _ -> "ended");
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

  private static List<String> chosen(Fleet fleet, List<String> named, boolean all) {
    List<String> chosen =
        all
            ? fleet.depots().stream().filter(site -> !site.equals(Reference.OFFICE)).toList()
            : named;
    if (chosen.isEmpty() || (all && !named.isEmpty())) {
      throw Failure.usage("Name the depots, or give --all and a cluster.json.");
    }
    return chosen;
  }

  private static Exit close(
      RemoteCommand command, Fleet fleet, List<String> depots, long through, List<String> streams)
      throws IOException, InterruptedException {
    String body = closeBody(command, through, streams).toString();
    return atEach(
        command,
        sites(fleet, depots, through == Time.FOR_EVER ? fleet::asAdminAt : fleet::asDepot),
        site -> closed(site.call("POST", "/v1/close", body)),
        "CLOSED THROUGH",
        closed -> Times.show(closed.get("through").asLong()));
  }

  private static ObjectNode closeBody(RemoteCommand command, long through, List<String> streams) {
    ObjectNode body = Json.object().put("through", command.sent(through));
    return streams.isEmpty() ? body : body.set("streams", Json.tree(streams));
  }

  private static ObjectNode closed(JsonNode reply) {
    return Json.object().set("through", reply.get(reply.has("already") ? "already" : "through"));
  }

  private static Map<String, Calls> sites(
      Fleet fleet, List<String> depots, Function<String, Calls> connect)
      throws IOException, InterruptedException {
    var sites = new LinkedHashMap<String, Calls>();
    for (String depot : depots) {
      Calls site = connect.apply(depot);
      // These calls name no depot, and the admin's token works at all of them.
      if (!fleet.urls().isEmpty()
          && !site.get("/v1/schema").path("depot").asString().equals(depot)) {
        throw Failure.usage("That URL is not a node of " + depot + ". Nothing was closed.");
      }
      sites.put(depot, site);
    }
    return sites;
  }

  private interface SiteCall {
    ObjectNode make(Calls site) throws IOException, InterruptedException;
  }

  private record Outcome(Exit exit, JsonNode json) {}

  /** Makes a call at all sites at once, and shows each result in a column of a table. */
  private static Exit atEach(
      RemoteCommand command,
      Map<String, Calls> sites,
      SiteCall call,
      String heading,
      Function<JsonNode, String> cell)
      throws IOException, InterruptedException {
    var worst = new ArrayList<Exit>(List.of(Exit.DONE));
    ObjectNode report = Json.object();
    var table = new Table("DEPOT", heading);
    for (Outcome outcome :
        Together.each(sites.entrySet(), site -> attempt(site.getKey(), site.getValue(), call))) {
      report.withArray("depots").add(outcome.json);
      worst.add(outcome.exit);
      table.row(
          outcome.json.get("depot").asString(),
          outcome.exit == Exit.DONE
              ? cell.apply(outcome.json)
              : "error: " + outcome.json.get("error").asString());
    }
    command.show(report, () -> table.print(command.out()));
    return Collections.max(worst);
  }

  private static Outcome attempt(String depot, Calls site, SiteCall call)
      throws InterruptedException {
    ObjectNode json = Json.object().put("depot", depot);
    try {
      return new Outcome(Exit.DONE, json.setAll(call.make(site)));
    } catch (IOException e) {
      Failure failure = Failure.ofCall(e);
      return new Outcome(failure.exit(), json.put("error", failure.getMessage()));
    }
  }
}
