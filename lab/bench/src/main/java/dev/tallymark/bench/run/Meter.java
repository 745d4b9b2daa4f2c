package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import io.vertx.core.http.HttpMethod;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** What each node says that it has used, at one moment. Asking is spread over a second or two. */
record Meter(Map<Cluster.Node, Reading> readings) {
  record Reading(long at, JsonNode stats) {}

  static final Meter NONE = new Meter(Map.of());

  private static final long BETWEEN_NODES = 1_000;

  static Meter readAt(long moment, Http http, Cluster cluster) throws InterruptedException {
    Timetable.sleepUntil(moment);
    return read(http, cluster);
  }

  static Meter read(Http http, Cluster cluster) throws InterruptedException {
    var asked = new LinkedHashMap<Cluster.Node, CompletableFuture<Optional<Reading>>>();
    for (Cluster.Node node : cluster.nodes()) {
      Timetable.sleepUntil(Timetable.now() + BETWEEN_NODES);
      asked.put(
          node,
          http.ask(HttpMethod.GET, node.url() + "/v1/stats", "")
              .thenApply(
                  reply ->
                      reply.status() == 200
                          ? Optional.of(new Reading(Timetable.now(), reply.json()))
                          : Optional.empty()));
    }
    var readings = new LinkedHashMap<Cluster.Node, Reading>();
    asked.forEach((node, reading) -> reading.join().ifPresent(one -> readings.put(node, one)));
    return new Meter(readings);
  }

  /**
   * Rates between an earlier reading and this one. A node that restarted in between is left out.
   */
  Report.Cost since(Meter earlier, Predicate<Cluster.Node> which) {
    List<Cluster.Node> nodes =
        readings.keySet().stream()
            .filter(which)
            .filter(
                node -> earlier.readings.containsKey(node) && rate(earlier, node, "messages") >= 0)
            .toList();
    Function<String, double[]> rates =
        name -> nodes.stream().mapToDouble(node -> rate(earlier, node, name)).sorted().toArray();
    double[] cores = Arrays.stream(rates.apply("cpu_ms")).map(millis -> millis / 1000).toArray();
    double[] memory =
        nodes.stream()
            .mapToDouble(
                node ->
                    requireNonNull(readings.get(node)).stats.path("pss_bytes").asDouble(0)
                        / (1 << 20))
            .sorted()
            .toArray();
    return new Report.Cost(
        nodes.size(),
        Report.Share.of(cores),
        Report.Share.of(memory),
        sum(rates.apply("messages")),
        sum(rates.apply("seals")),
        sum(rates.apply("bytes")),
        sum(rates.apply("bytes_off_site")));
  }

  /** The sum of one figure over some nodes. */
  long total(String name, Predicate<Cluster.Node> which) {
    return readings.entrySet().stream()
        .filter(entry -> which.test(entry.getKey()))
        .mapToLong(entry -> entry.getValue().stats.path(name).asLong(0))
        .sum();
  }

  /** How much a counter has grown at those nodes that gave both readings and did not restart. */
  long growthSince(Meter earlier, String name, Predicate<Cluster.Node> which) {
    Predicate<Cluster.Node> steady =
        which
            .and(readings::containsKey)
            .and(earlier.readings::containsKey)
            .and(node -> rate(earlier, node, name) >= 0);
    return total(name, steady) - earlier.total(name, steady);
  }

  private double rate(Meter earlier, Cluster.Node node, String name) {
    Reading first = requireNonNull(earlier.readings.get(node));
    Reading last = requireNonNull(readings.get(node));
    return (last.stats.path(name).asDouble(0) - first.stats.path(name).asDouble(0))
        * Timetable.SECOND
        / (last.at - first.at);
  }

  private static long sum(double[] values) {
    return Math.round(Arrays.stream(values).sum());
  }
}
