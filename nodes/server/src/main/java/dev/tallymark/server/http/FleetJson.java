package dev.tallymark.server.http;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Relation;
import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.SiteReport;
import dev.tallymark.node.link.SlowMachine;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.tally.view.SiteTrouble;
import dev.tallymark.tally.view.TwinView;
import dev.tallymark.tally.view.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A {@link View} of the depots, the tally nodes and the twins. */
final class FleetJson {
  /** An owner greets each twin every two seconds at least. */
  private static final long SILENT_MILLIS = 5_000;

  private final View view;
  private final List<Relation> streams;
  private final long now;
  private final Map<String, Long> silences;

  /** The streams whose counts are left out. */
  private final Set<String> withheld;

  /** What each twin has of each depot. */
  private final Map<String, List<TwinView.Depot>> heard = new HashMap<>();

  /**
   * For each stream, the furthest finite close that was not made ahead of the clock. A reference
   * that is read should keep up with the depots.
   */
  private final long[] leading;

  private final DueCloses due;

  FleetJson(View view, Genesis genesis, long now, Set<String> withheld) {
    due = new DueCloses(view.fleet(), genesis, now);
    this.withheld = withheld;
    this.view = view;
    this.now = now;
    silences = silences(view);
    streams = genesis.schema().streams();
    leading = new long[streams.size()];
    Arrays.fill(leading, Time.NEVER);
    view.shards().stream()
        .flatMap(twins -> twins.values().stream())
        .flatMap(twin -> twin.depots().stream())
        .forEach(this::hear);
    long ofDepots =
        IntStream.range(0, leading.length)
            .filter(stream -> !streams.get(stream).isReference())
            .mapToLong(stream -> leading[stream])
            .max()
            .orElse(Time.NEVER);
    for (int stream = 0; stream < leading.length; stream++) {
      if (streams.get(stream).isReference() && due.isRead(streams.get(stream).name())) {
        leading[stream] = Math.max(leading[stream], ofDepots);
      }
    }
  }

  /** For how long no twin has heard from each depot. */
  static Map<String, Long> silences(View view) {
    return view.shards().stream()
        .flatMap(twins -> twins.values().stream())
        .flatMap(twin -> twin.depots().stream())
        .collect(Collectors.toMap(TwinView.Depot::name, TwinView.Depot::silentMillis, Math::min));
  }

  /** How far the stream should be closed by now: by the clock, or as others have closed it. */
  long dueOf(String stream) {
    return IntStream.range(0, leading.length)
        .filter(number -> streams.get(number).name().equals(stream))
        .mapToLong(number -> leading[number])
        .reduce(due.of(stream), Math::max);
  }

  /** A site's close of any other stream means nothing. */
  private boolean holds(String site, int stream) {
    boolean isOffice = view.fleet().sites().get(site) instanceof Site listed && listed.isOffice();
    return streams.get(stream).isReference() ? isOffice && !SchemaJson.isLate(stream) : !isOffice;
  }

  private void hear(TwinView.Depot depot) {
    heard.computeIfAbsent(depot.name(), _ -> new ArrayList<>()).add(depot);
    boolean closedAhead =
        view.fleet().sites().get(depot.name()) instanceof Site site
            && site.status().closedAhead().isPresent();
    for (int stream = 0; stream < leading.length; stream++) {
      if (!holds(depot.name(), stream)) {
        continue;
      }
      long through = depot.close(stream).mark().through();
      boolean sets = through != Time.FOR_EVER && !(closedAhead && through > now);
      leading[stream] = Math.max(leading[stream], sets ? through : Time.NEVER);
    }
  }

  ObjectNode json() {
    ObjectNode json = Json.object().put("now", now);
    ObjectNode leads = json.putObject("leading");
    ObjectNode dues = json.putObject("due");
    for (int stream = 0; stream < leading.length; stream++) {
      if (!streams.get(stream).isReference() || !SchemaJson.isLate(stream)) {
        leads.put(streams.get(stream).name(), time(leading[stream]));
        dues.put(streams.get(stream).name(), time(dueOf(streams.get(stream).name())));
      }
    }
    ArrayNode depots = json.putArray("depots");
    view.fleet().sites().values().forEach(site -> depots.add(depot(site)));
    json.set("troubles", troubles(view.troubles()));
    ArrayNode tallies = json.putArray("tallies");
    view.fleet().tallies().forEach(node -> tally(tallies.addObject(), node));
    Fleet fleet = view.fleet();
    if (fleet.generations().leaving().isPresent()) {
      json.putObject("resharding")
          .put("from", fleet.generations().leavingShards().size())
          .put("to", fleet.shards().size())
          .put(
              "runs_left",
              fleet
                  .restartable()
                  .filter(run -> !run.generation().equals(fleet.generation()))
                  .count());
    }
    ArrayNode twins = json.putArray("twins");
    List<PlacedShard> placed = view.fleet().everyShard();
    for (int shard = 0; shard < view.shards().size(); shard++) {
      PlacedShard one = placed.get(shard);
      for (String node : one.twins()) {
        ObjectNode twin = twins.addObject().put("shard", one.number()).put("node", node);
        if (!one.generation().equals(view.fleet().generation())) {
          twin.put("leaving", true);
        }
        twin(twin, shard, node);
      }
    }
    return json;
  }

  static ArrayNode troubles(List<SiteTrouble> troubles) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    for (SiteTrouble trouble : troubles) {
      json.addObject()
          .put("depot", trouble.depot())
          .put("cause", trouble.cause().label())
          .put("detail", trouble.detail());
    }
    return json;
  }

  /** Null for a close that has never been made. */
  static @Nullable Long time(long through) {
    return through == Time.NEVER ? null : through;
  }

  // One twin of each shard is enough for the answers, so the best that any has heard is told.
  private ObjectNode depot(Site site) {
    ObjectNode json = RosterCalls.json(site);
    if (site.isClosedAheadOf(now)) {
      json.put("closed_ahead_through", site.status().closedAhead().orElseThrow().through());
    }
    if (view.reports().get(site.depot()) instanceof SiteReport report) {
      // A silent site may be down, or only cut off and still taking facts.
      if (!isSilent(site)) {
        boolean takesFacts = report.health().takesFacts();
        json.put("takes_facts", takesFacts);
        json.put("one_fault_away", takesFacts && !report.health().hasReadySpare());
        for (SlowMachine slow : report.health().slowMachines()) {
          json.withArrayProperty("slow_machines")
              .addObject()
              .put("node", slow.node())
              .put("sync_ms", slow.syncMillis())
              .put("late_ms", slow.lateMillis())
              .put("member", slow.isMember())
              .put("detail", slow.describe());
        }
      }
      ObjectNode builds = json.putObject("builds");
      report.health().nodes().forEach(node -> builds.put(node.name(), node.build()));
      report.allowanceMillis().ifPresent(millis -> json.put("allowance_ms", millis));
      report
          .lateness()
          .allowanceToKeep(LatenessJson.USUAL_SHARE)
          .ifPresent(millis -> json.put("allowance_needed_ms", millis));
    }
    if (isSilent(site)) {
      json.put("silent", true);
    }
    List<TwinView.Depot> all = heard.get(site.depot());
    if (all == null || site.isWrittenOff()) {
      return json;
    }
    json.put("silent_ms", silences.get(site.depot()))
        .put("backfilling", all.stream().mapToInt(TwinView.Depot::backfilling).max().orElseThrow());
    ObjectNode closes = json.putObject("closes");
    OptionalLong allowance =
        view.reports().get(site.depot()) instanceof SiteReport report
            ? report.allowanceMillis()
            : OptionalLong.empty();
    long late = 0;
    @Nullable Long behind = 0L;
    for (int stream = 0; stream < streams.size(); stream++) {
      if (!holds(site.depot(), stream)) {
        continue;
      }
      TwinView.Close close = newest(all, stream);
      long through = close.mark().through();
      ObjectNode shown = closes.putObject(streams.get(stream).name()).put("through", time(through));
      if (!withheld.contains(streams.get(stream).name())) {
        shown.put("count", close.mark().count());
        late += SchemaJson.isLate(stream) ? close.mark().count() : 0;
      }
      shown.put("since", now - close.stillMillis());
      String name = streams.get(stream).name();
      long goal = leading[stream];
      if (site.takesFacts() && due.isOverdue(name, close, allowance)) {
        json.withArrayProperty("overdue").add(name);
        goal = dueOf(name);
      }
      if (behind != null && through < goal) {
        behind = through == Time.NEVER ? null : Math.max(behind, goal - through);
      }
    }
    return json.put("behind_ms", behind).put("late_facts", late);
  }

  private boolean isSilent(Site site) {
    return heard.get(site.depot()) instanceof List<TwinView.Depot> all
        && all.stream().allMatch(depot -> depot.silentMillis() >= SILENT_MILLIS);
  }

  private static TwinView.Close newest(List<TwinView.Depot> all, int stream) {
    return all.stream()
        .map(depot -> depot.close(stream))
        .max(
            Comparator.<TwinView.Close>comparingLong(close -> close.mark().through())
                .thenComparingLong(TwinView.Close::stillMillis))
        .orElseThrow();
  }

  private void tally(ObjectNode json, String node) {
    json.put("node", node);
    Optional.ofNullable(view.builds().get(node)).ifPresent(build -> json.put("build", build));
    switch (view.nodes().get(node)) {
      case null -> json.put("state", "unreachable");
      case Health.Serving _ -> json.put("state", "serving");
      case Health.NotServing(var reason) -> json.put("state", "catching up").put("reason", reason);
    }
  }

  private void twin(ObjectNode json, int shard, String node) {

    TwinView twin = view.shards().get(shard).get(node);
    if (twin == null) {
      // Its node may be copying it or reading its checkpoint, or it is very busy.
      json.put("state", view.nodes().containsKey(node) ? "not ready" : "unreachable");
      return;
    }
    json.put("state", twin.caughtUp() ? "current" : "catching up")
        .put("programs", twin.costs().size())
        .put("state_bytes", twin.costs().stream().mapToLong(cost -> cost.bill().stateBytes()).sum())
        .put("backlog", twin.backlog())
        .put("entries", twin.depots().stream().mapToLong(TwinView.Depot::entries).sum())
        .put("entries_known", twin.depots().stream().mapToLong(this::entriesKnown).sum());
  }

  private long entriesKnown(TwinView.Depot depot) {
    return requireNonNull(heard.get(depot.name())).stream()
        .mapToLong(TwinView.Depot::entriesKnown)
        .max()
        .orElseThrow();
  }
}
