package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.traffic.Fact;
import io.vertx.core.http.HttpMethod;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Loads a history into Tallymark's depots over HTTP, and leaves them with a manual clock. */
final class FleetDestination implements Loader.Destination {
  private static final int CONNECTIONS = 8;
  private static final int THREADS = 2;

  private final List<String> mine;
  private final SortedMap<String, List<Cluster.Node>> sites;
  private final List<Http> threads;
  private final Http control;
  private long batches;

  /** The depots whose first member is on a host, or else all of them. */
  FleetDestination(Cluster cluster, Optional<String> host) {
    sites = cluster.sites();
    mine =
        cluster.depots().stream()
            .filter(
                depot ->
                    host.stream()
                        .allMatch(
                            name ->
                                name.equals(URI.create(site(depot).getFirst().url()).getHost())))
            .toList();
    threads =
        Stream.generate(() -> new Http(cluster, CONNECTIONS / THREADS)).limit(THREADS).toList();
    control = new Http(cluster, 1);
  }

  @Override
  public Map<String, Long> closeAtLeast(long through) {
    var asked = new HashMap<String, CompletableFuture<Http.Reply>>();
    for (String depot : mine) {
      asked.put(
          depot,
          control
              .insist(HttpMethod.PUT, site(depot), Gateway.CLOCK, Gateway.MANUAL)
              .thenCompose(_ -> closeDepot(depot, through)));
    }
    var closed = new HashMap<String, Long>();
    asked.forEach(
        (depot, reply) -> closed.put(depot, reply.join().json().path("already").asLong(through)));
    return closed;
  }

  @Override
  public CompletableFuture<?> upload(String depot, List<Fact> facts) {
    Http http = threads.get((int) (batches++ % THREADS));
    String path = "/v1/facts/" + facts.getFirst().stream();
    return CompletableFuture.supplyAsync(() -> Fact.json(facts), http::run)
        .thenCompose(body -> http.insist(HttpMethod.POST, site(depot), path, body));
  }

  @Override
  public CompletableFuture<Http.Reply> closeDepot(String depot, long through) {
    return control.insist(
        HttpMethod.POST, site(depot), "/v1/close", "{\"through\":" + through + "}");
  }

  @Override
  public String describe() {
    var stats =
        control.insist(HttpMethod.GET, site(mine.getFirst()), "/v1/stats", "").join().json();
    return "a member of %s has %d MiB on disk and %d MiB PSS"
        .formatted(
            mine.getFirst(),
            stats.path("disk_bytes").asLong(0) >> 20,
            stats.path("pss_bytes").asLong(0) >> 20);
  }

  @Override
  public void close() {
    threads.forEach(Http::close);
    control.close();
  }

  private List<Cluster.Node> site(String depot) {
    return requireNonNull(sites.get(depot));
  }
}
