package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Selection;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.Upload;
import io.vertx.core.http.HttpMethod;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Gives some depots their traffic up to a time, as fast as they take it.
 *
 * <p>The depots' closes are its only memory. It starts where they stand, so it can be run again
 * after any failure, and each machine can load its own depots.
 */
public final class Loader implements AutoCloseable {
  private static final long SLICE = 10 * 60_000;

  /** The scanners can make up this much, in milliseconds, when they take over. */
  private static final long NEAR_ENOUGH = 1_000;

  private static final int BATCH = 2_000;
  private static final int BATCHES_AT_ONCE = 128;
  private static final int CONNECTIONS = 8;
  private static final int THREADS = 2;
  private static final long BETWEEN_LINES = 10 * Timetable.SECOND;

  private record Lane(String depot, String stream) {}

  private final Settings settings;
  private final Profile profile;
  private final List<String> mine;
  private final SortedMap<String, List<Cluster.Node>> sites;
  private final List<Http> threads;
  private final Http control;
  private final Semaphore room = new Semaphore(BATCHES_AT_ONCE);
  private final Map<Lane, List<Fact>> filling = new LinkedHashMap<>();
  private final Map<String, List<CompletableFuture<?>>> unacked = new HashMap<>();
  private final LongAdder acked = new LongAdder();
  private long batches;
  private long lineAt = Timetable.now();
  private long lineAcked;

  /** Loads the depots whose first member is on a host, or else all of them. */
  public Loader(Settings settings, Cluster cluster, Optional<String> host) {
    this.settings = settings;
    profile = settings.profile();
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

  /**
   * What has been loaded.
   *
   * @param until its depots have every upload up to this time, which may be later than was asked
   * @param rest the traffic after that
   */
  public record Loaded(long until, Traffic rest) {}

  /** Leaves its depots with a manual clock. */
  public Loaded load() {
    long start = Timetable.now();
    Map<String, Long> had = stopClocks();
    long time = had.values().stream().min(Long::compare).orElseGet(this::target);
    var traffic = new Traffic(profile, Selection.ofDepots(had::containsKey, time));
    boolean busy = !traffic.geography().idleDepots().containsAll(mine);
    CompletableFuture<?> closing = CompletableFuture.completedFuture(true);
    while (time < target() - (settings.wallClock() ? NEAR_ENOUGH : 0)) {
      time = Math.min(target(), time + SLICE);
      if (busy) {
        traffic.until(
            time,
            upload -> {
              if (!upload.late() && upload.time() > requireNonNull(had.get(upload.depot()))) {
                add(upload);
              }
            });
      }
      filling.forEach(this::send);
      filling.clear();
      // One slice may overlap the next, so that the depots are never idle.
      closing.join();
      closing = closeWhenAcked(profile.closableAt(time));
      tell(time);
    }
    closing.join();
    double seconds = (Timetable.now() - start) / 1e6;
    System.err.printf(
        Locale.ROOT,
        "loaded %d facts at %d depots in %.0f s: %.0f facts/s%n",
        acked.sum(),
        mine.size(),
        seconds,
        acked.sum() / seconds);
    return new Loaded(time, traffic);
  }

  private long target() {
    return settings.wallClock()
        ? Timetable.now() / 1000
        : profile.start() + settings.history().millis() - 1;
  }

  /** Returns the time up to which each depot has its uploads. */
  private Map<String, Long> stopClocks() {
    long first = profile.closableAt(profile.start() - 1);
    var asked = new HashMap<String, CompletableFuture<Http.Reply>>();
    for (String depot : mine) {
      // A close of a time before any fact only asks.
      asked.put(
          depot,
          control
              .insist(HttpMethod.PUT, site(depot), Gateway.CLOCK, Gateway.MANUAL)
              .thenCompose(_ -> close(depot, first)));
    }
    var had = new HashMap<String, Long>();
    asked.forEach(
        (depot, reply) ->
            had.put(
                depot, reply.join().json().path("already").asLong(first) + profile.disorder() + 1));
    return had;
  }

  private void add(Upload upload) {
    for (Fact fact : upload.facts()) {
      var lane = new Lane(upload.depot(), fact.stream());
      List<Fact> batch = filling.computeIfAbsent(lane, _ -> new ArrayList<>());
      batch.add(fact);
      if (batch.size() == BATCH) {
        filling.remove(lane);
        send(lane, batch);
      }
    }
  }

  private void send(Lane lane, List<Fact> facts) {
    room.acquireUninterruptibly();
    Http http = threads.get((int) (batches++ % THREADS));
    int count = facts.size();
    CompletableFuture<?> sent =
        CompletableFuture.supplyAsync(() -> json(facts), http::run)
            .thenCompose(
                body ->
                    http.insist(
                        HttpMethod.POST, site(lane.depot), "/v1/facts/" + lane.stream, body))
            .thenRun(() -> acked.add(count))
            .whenComplete((_, _) -> room.release());
    unacked.computeIfAbsent(lane.depot, _ -> new ArrayList<>()).add(sent);
  }

  private CompletableFuture<?> closeWhenAcked(long through) {
    var closes = new ArrayList<CompletableFuture<?>>();
    for (String depot : mine) {
      closes.add(
          all(unacked.getOrDefault(depot, List.of())).thenCompose(_ -> close(depot, through)));
    }
    unacked.clear();
    return all(closes);
  }

  private CompletableFuture<Http.Reply> close(String depot, long through) {
    return control.insist(
        HttpMethod.POST, site(depot), "/v1/close", "{\"through\":" + through + "}");
  }

  /** The rate since the last line, and how its first depot has grown. */
  private void tell(long time) {
    long now = Timetable.now();
    if (now - lineAt >= BETWEEN_LINES) {
      long facts = acked.sum();
      var stats =
          control.insist(HttpMethod.GET, site(mine.getFirst()), "/v1/stats", "").join().json();
      System.err.printf(
          Locale.ROOT,
          "hour %.1f: %d facts, %d facts/s; a member of %s has %d MiB on disk and %d MiB PSS%n",
          (time - profile.start()) / 3.6e6,
          facts,
          (facts - lineAcked) * Timetable.SECOND / (now - lineAt),
          mine.getFirst(),
          stats.path("disk_bytes").asLong(0) >> 20,
          stats.path("pss_bytes").asLong(0) >> 20);
      lineAt = now;
      lineAcked = facts;
    }
  }

  private List<Cluster.Node> site(String depot) {
    return requireNonNull(sites.get(depot));
  }

  private static String json(List<Fact> facts) {
    var body = new StringBuilder(160 * facts.size());
    facts.forEach(fact -> fact.appendJson(body));
    return body.toString();
  }

  private static CompletableFuture<Void> all(List<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    threads.forEach(Http::close);
    control.close();
  }
}
