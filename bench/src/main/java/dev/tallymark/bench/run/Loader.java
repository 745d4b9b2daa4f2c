package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Selection;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.Upload;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Gives some depots their traffic up to a time, as fast as they take it.
 *
 * <p>The depots' closes are its only memory. It starts where they stand, so it can be run again
 * after any failure. And it keeps in step with the loaders of the other parts by asking one depot
 * of each.
 */
public final class Loader implements AutoCloseable {
  private static final long SLICE = 10 * 60_000;
  private static final long MOST_AHEAD = 6 * SLICE;
  private static final int BATCH = 2_000;
  private static final int BATCHES_AT_ONCE = 128;
  private static final int CONNECTIONS = 8;
  private static final int THREADS = 2;
  private static final long BETWEEN_LINES = 10 * Timetable.SECOND;

  private record Lane(String depot, String stream) {}

  private final Profile profile;
  private final Part part;
  private final List<String> depots;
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

  public Loader(Profile profile, Cluster cluster, Part part) {
    this.profile = profile;
    this.part = part;
    sites = cluster.sites();
    depots = cluster.depots();
    mine = part.of(depots);
    threads =
        Stream.generate(() -> new Http(cluster, CONNECTIONS / THREADS)).limit(THREADS).toList();
    control = new Http(cluster, 1);
  }

  /**
   * Returns the time up to which its depots have every upload. That may be later than was asked.
   */
  public long load(long until) throws InterruptedException {
    long start = Timetable.now();
    long time = loaded(mine);
    if (time >= until) {
      return time;
    }
    var traffic = new Traffic(profile, new Selection(Set.copyOf(mine)::contains, 1, time));
    CompletableFuture<?> closing = CompletableFuture.completedFuture(true);
    while (time < until) {
      time = Math.min(until, time + SLICE);
      while (part.count() > 1 && loaded(depots.subList(0, part.count())) < time - MOST_AHEAD) {
        Thread.sleep(200);
      }
      traffic.until(time, this::add);
      filling.forEach(this::send);
      filling.clear();
      // One slice may overlap the next, so that the depots are never idle.
      closing.join();
      closing = closeWhenAcked(profile.closableAt(time));
      tell(time);
    }
    closing.join();
    double seconds = (Timetable.now() - start) / 1e6;
    System.out.printf(
        Locale.ROOT,
        "loaded %d facts at %d depots in %.0f s: %.0f facts/s%n",
        acked.sum(),
        mine.size(),
        seconds,
        acked.sum() / seconds);
    return time;
  }

  /**
   * Up to when these depots all have their uploads. A close of a time before any fact only asks.
   */
  private long loaded(List<String> some) {
    long first = profile.closableAt(profile.start() - 1);
    long closed =
        some.stream().map(depot -> close(depot, first)).toList().stream()
            .mapToLong(reply -> reply.join().json().path("already").asLong(first))
            .min()
            .orElseThrow();
    return closed + profile.disorder() + 1;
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
      System.out.printf(
          Locale.ROOT,
          "hour %.1f: %d facts, %d facts/s; a member of %s has %d MiB on disk and %d MiB PSS%n",
          time / 3.6e6,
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
