package dev.tallymark.server.http;

import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.Tally;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A program's meters, and the twins that have stopped it. */
final class UsageJson {
  private UsageJson() {}

  static ObjectNode of(Tally.Usage usage) {
    ObjectNode json = Json.object();
    ArrayNode stops = json.putArray("stopped_twins");
    for (Tally.Stop stop : usage.stops()) {
      stops
          .addObject()
          .put("shard", stop.shard())
          .put("node", stop.node())
          .put("reason", stop.reason());
    }
    ObjectNode meters = json.putObject("meters").put("answers", usage.answers());
    usage.meters().ifPresent(measured -> add(meters, measured));
    return json;
  }

  private static void add(ObjectNode json, Meters meters) {
    json.put("work", meters.work())
        .put("state_bytes", meters.stateBytes())
        .put("tuples", meters.tuples())
        .put("bytes_from_depots", meters.bytesFromDepots())
        .put("undefined_results", meters.undefinedResults());
    if (meters.waitsForRoom()) {
      json.put("waits_for_room", true);
    }
    if (meters.backfill().depots() > 0) {
      add(json.putObject("backfill"), meters.backfill());
    }
  }

  private static void add(ObjectNode json, Meters.Backfill backfill) {
    json.put("depots_behind", backfill.depots())
        .put("through", backfill.through() == Time.NEVER ? -1 : backfill.through())
        .put("percent", 100 * backfill.done() / Math.max(1, backfill.done() + backfill.left()));
    backfill
        .millisLeft()
        .ifPresent(millis -> json.put("seconds_left", Math.ceilDiv(millis, 1_000)));
  }
}
