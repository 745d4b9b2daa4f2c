package dev.tallymark.server.http;

import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.view.View;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/**
 * The figures that the console shows, as series: some for each depot, some for each program, and
 * none for each pair of the two.
 */
record TallyMetrics(Genesis genesis) implements MetricsCall.Role<Tally> {
  @Override
  public Health health(Tally tally) {
    return tally.health();
  }

  @Override
  public void read(Session<Tally> session, Consumer<Consumer<Exposition>> done) {
    Bearer bearer = session.exchange().bearer();
    session.<View>await(
        (machines, seen) -> machines.role().look(seen),
        view -> done.accept(out -> write(view, bearer, out)));
  }

  private void write(View view, Bearer bearer, Exposition out) {
    long now = System.currentTimeMillis();
    JsonNode fleet = new FleetJson(view, genesis, now, Set.of()).json();
    depots(fleet.get("depots"), now, out);
    out.gauge("tallymark_depot_trouble", "1 for each site in trouble, with the cause.");
    view.troubles()
        .forEach(one -> out.flag(true, "depot", one.depot(), "cause", one.cause().label()));
    twins(fleet.get("twins"), out);
    Set<String> withheld = CostsJson.withheldFrom(bearer, view);
    ArrayNode programs =
        CostsJson.of(view, genesis.quotas(), now, withheld).withArrayProperty("programs");
    out.gauge("tallymark_programs", "Programs in the catalog.").value(programs.size());
    programs(programs.removeIf(one -> withheld.contains(one.get("name").asString())), out);
  }

  private static void depots(JsonNode depots, long now, Exposition out) {
    out.gauge("tallymark_depot_spares", "Spares that the catalog lists for the depot.");
    depots.forEach(
        one -> out.value(one.get("spares").size(), "depot", one.get("depot").asString()));
    out.gauge("tallymark_depot_epoch", "Rises whenever the depot's pair changes.");
    depots.forEach(
        one -> out.value(one.get("epoch").longValue(), "depot", one.get("depot").asString()));

    out.gauge(
        "tallymark_depot_excused",
        "1 for each depot that may be off, since no answer waits for it.");
    depots
        .valueStream()
        .filter(one -> one.has("closed_ahead_through") || one.has("write_off"))
        .forEach(one -> out.flag(true, "depot", one.get("depot").asString()));
    out.gauge(
        "tallymark_depot_allowance_needed_seconds",
        "The allowance that would keep 99.9% of its recent facts.");
    depots
        .valueStream()
        .filter(one -> one.has("allowance_needed_ms"))
        .forEach(
            one ->
                out.millis(
                    one.get("allowance_needed_ms").longValue(),
                    "depot",
                    one.get("depot").asString()));
    List<JsonNode> heard = depots.valueStream().filter(one -> one.has("closes")).toList();
    out.gauge(
        "tallymark_depot_behind_seconds",
        "Event time by which its worst stream trails the furthest depot's, or the clock if it stands still.");
    heard.forEach(
        one ->
            out.millis(
                one.get("behind_ms").asLong(Time.FOR_EVER), "depot", one.get("depot").asString()));
    out.gauge("tallymark_depot_silent_seconds", "Since any twin heard from the depot.");
    heard.forEach(
        one -> out.millis(one.get("silent_ms").longValue(), "depot", one.get("depot").asString()));
    out.gauge(
        "tallymark_depot_backfilling_programs", "Programs for which it is still reading its log.");
    heard.forEach(
        one -> out.value(one.get("backfilling").longValue(), "depot", one.get("depot").asString()));
  }

  private static void twins(JsonNode twins, Exposition out) {
    out.gauge("tallymark_twin_current", "Whether the twin replied, and has caught up.");
    twins.forEach(one -> out.flag(one.get("state").asString().equals("current"), labels(one)));

    List<JsonNode> heard = twins.valueStream().filter(one -> one.has("backlog")).toList();
    out.gauge("tallymark_twin_backlog_tuples", "Tuples that it has yet to work through.");
    heard.forEach(one -> out.value(one.get("backlog").longValue(), labels(one)));
    out.gauge("tallymark_twin_state_bytes", "The state of all its programs.");
    heard.forEach(one -> out.value(one.get("state_bytes").longValue(), labels(one)));
    out.gauge(
        "tallymark_twin_entries_behind",
        "Entries of the depots' logs that it lacks for some program.");
    heard.forEach(
        one ->
            out.value(
                one.get("entries_known").longValue() - one.get("entries").longValue(),
                labels(one)));
  }

  private static String[] labels(JsonNode twin) {
    return new String[] {
      "shard", twin.get("shard").asString(), "twin", twin.get("node").asString()
    };
  }

  private static void programs(JsonNode programs, Exposition out) {
    out.gauge("tallymark_program_suspended", "1 for each program that is suspended.");
    programs
        .valueStream()
        .filter(one -> one.has("suspended"))
        .forEach(one -> out.flag(true, label(one)));
    out.counter("tallymark_program_answers_total", "Answers that this node has received.");
    programs.forEach(one -> out.value(one.get("answers").longValue(), label(one)));
    out.gauge(
        "tallymark_program_progress_seconds", "Its last progress at this node, in event time.");
    programs.forEach(one -> out.millis(one.get("through").asLong(Time.NEVER), label(one)));

    List<JsonNode> running = programs.valueStream().filter(one -> one.has("cost")).toList();
    out.counter("tallymark_program_work_total", "Steps of the engine on the shards.");
    running.forEach(one -> out.value(one.at("/cost/work").longValue(), label(one)));
    out.gauge("tallymark_program_state_bytes", "Its state on the shards.");
    running.forEach(one -> out.value(one.at("/cost/state_bytes").longValue(), label(one)));
    out.gauge(
        "tallymark_program_quota_ratio",
        "How near it is to suspension for work or output, which comes at 1.");
    running.forEach(
        one ->
            out.sample(
                "", Double.toString(Math.max(used(one, "work"), used(one, "output"))), label(one)));
  }

  private static double used(JsonNode program, String what) {
    JsonNode cost = program.get("cost");
    return cost.get(what + "_owed").doubleValue()
        / Math.max(1, cost.get(what + "_quota").doubleValue());
  }

  private static String[] label(JsonNode program) {
    return new String[] {"program", program.get("name").asString()};
  }
}
