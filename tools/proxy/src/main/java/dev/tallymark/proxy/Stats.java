package dev.tallymark.proxy;

import static java.util.Objects.requireNonNull;

import dev.tallymark.server.Json;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What has passed through the proxy since it started. */
final class Stats {
  enum Counter {
    MESSAGES,
    BYTES,
    SEALS,
    DELAYED,
    REORDERED,
    DUPLICATED,
    /** By chance, or at a cut. */
    DROPPED,
    CORRUPTED,
    /** The receiver was down or not reading, or the proxy held too much. */
    UNDELIVERED,
    MESSAGES_LEAVING_DEPOTS,
    BYTES_LEAVING_DEPOTS
  }

  private final Map<Counter, LongAdder> counts = new EnumMap<>(Counter.class);

  Stats() {
    for (Counter counter : Counter.values()) {
      counts.put(counter, new LongAdder());
    }
  }

  void add(Counter counter, long amount) {
    requireNonNull(counts.get(counter)).add(amount);
  }

  void count(Counter counter) {
    add(counter, 1);
  }

  JsonNode json() {
    ObjectNode json = Json.object();
    counts.forEach(
        (counter, count) -> json.put(counter.name().toLowerCase(Locale.ROOT), count.sum()));
    return json;
  }
}
