package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Selection;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.Upload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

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
  private static final long BETWEEN_LINES = 10 * Timetable.SECOND;

  private record Lane(String depot, String stream) {}

  /** Where the history goes. */
  public interface Destination extends AutoCloseable {
    /** How far each depot that is to be loaded has closed, once all have closed through a time. */
    Map<String, Long> closeAtLeast(long through);

    /** The facts are of one stream. */
    CompletableFuture<?> upload(String depot, List<Fact> facts);

    CompletableFuture<?> closeDepot(String depot, long through);

    /** Some words on how it has grown. */
    String describe();

    @Override
    void close();
  }

  private final Settings settings;
  private final Profile profile;
  private final Destination destination;
  private final Set<String> mine = new TreeSet<>();
  private final Semaphore room = new Semaphore(BATCHES_AT_ONCE);
  private final Map<Lane, List<Fact>> filling = new LinkedHashMap<>();
  private final Map<String, List<CompletableFuture<?>>> unacked = new HashMap<>();
  private final LongAdder acked = new LongAdder();
  private long lineAt = Timetable.now();
  private long lineAcked;

  /** Loads the depots whose first member is on a host, or else all of them. */
  public Loader(Settings settings, Cluster cluster, Optional<String> host) {
    this(settings, new FleetDestination(cluster, host));
  }

  Loader(Settings settings, Destination destination) {
    this.settings = settings;
    this.destination = destination;
    profile = settings.profile();
  }

  /**
   * What has been loaded.
   *
   * @param until its depots have every upload up to this time, which may be later than was asked
   * @param rest the traffic after that
   */
  public record Loaded(long until, Traffic rest) {}

  public Loaded load() {
    long start = Timetable.now();
    var had = new HashMap<>(destination.closeAtLeast(profile.closableAt(profile.start() - 1)));
    had.replaceAll((_, closed) -> closed + profile.disorder() + 1);
    mine.addAll(had.keySet());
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
    int count = facts.size();
    CompletableFuture<?> sent =
        destination
            .upload(lane.depot, facts)
            .thenRun(() -> acked.add(count))
            .whenComplete((_, _) -> room.release());
    unacked.computeIfAbsent(lane.depot, _ -> new ArrayList<>()).add(sent);
  }

  private CompletableFuture<?> closeWhenAcked(long through) {
    var closes = new ArrayList<CompletableFuture<?>>();
    for (String depot : mine) {
      closes.add(
          all(unacked.getOrDefault(depot, List.of()))
              .thenCompose(_ -> destination.closeDepot(depot, through)));
    }
    unacked.clear();
    return all(closes);
  }

  /** The rate since the last line, and how the destination has grown. */
  private void tell(long time) {
    long now = Timetable.now();
    if (now - lineAt >= BETWEEN_LINES) {
      long facts = acked.sum();
      System.err.printf(
          Locale.ROOT,
          "hour %.1f: %d facts, %d facts/s; %s%n",
          (time - profile.start()) / 3.6e6,
          facts,
          (facts - lineAcked) * Timetable.SECOND / (now - lineAt),
          destination.describe());
      lineAt = now;
      lineAcked = facts;
    }
  }

  private static CompletableFuture<Void> all(List<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    destination.close();
  }
}
