package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How far each depot's clock is behind the benchmark's, in microseconds. A close is due when the
 * depot's own clock reaches the second, so a wait must be counted from then.
 *
 * <p>As in NTP, a reading is taken to lie in the middle of its call, and quick calls are trusted
 * most. Clocks drift, so a reading is trusted less as it ages.
 */
final class ClockOffsets {
  private static final int FIRST_READINGS = 5;
  private static final long PAUSE_MILLIS = 50;
  private static final double DRIFT = 20e-6;

  /** A depot gives its time in whole milliseconds. */
  private static final long HALF_A_TICK = 500;

  private record Reading(long behind, long error, long taken) {
    double errorAt(long moment) {
      return error + DRIFT * (moment - taken);
    }
  }

  private final Map<String, Reading> readings = new ConcurrentHashMap<>();
  private volatile long furthestBehind;
  private volatile long worstError;

  /** Takes a few readings of every depot. */
  void measure(Http http, SortedMap<String, List<Cluster.Node>> sites) {
    sites.entrySet().parallelStream()
        .forEach(
            site ->
                IntStream.range(0, FIRST_READINGS)
                    .forEach(_ -> read(http, site.getKey(), site.getValue())));
  }

  /** Reads one depot after another, slowly, until it is told to stop. */
  void follow(Http http, SortedMap<String, List<Cluster.Node>> sites, BooleanSupplier stop)
      throws InterruptedException {
    List<String> depots = List.copyOf(sites.keySet());
    for (int turn = 0; !stop.getAsBoolean(); turn++) {
      String depot = depots.get(turn % depots.size());
      read(http, depot, requireNonNull(sites.get(depot)));
      Thread.sleep(Math.max(PAUSE_MILLIS, 10_000 / depots.size()));
    }
  }

  /** Notes that a depot gave its time, in milliseconds, during a call between two moments. */
  synchronized void add(String depot, long sent, long depotMillis, long received) {
    long half = (received - sent) / 2;
    var reading =
        new Reading(sent + half - depotMillis * 1000 - HALF_A_TICK, half + HALF_A_TICK, received);
    readings.merge(
        depot, reading, (old, fresh) -> old.errorAt(received) < fresh.error ? old : fresh);
    furthestBehind = readings.values().stream().mapToLong(Reading::behind).max().orElseThrow();
    worstError =
        (long)
            readings.values().stream()
                .mapToDouble(one -> one.errorAt(received))
                .max()
                .orElseThrow();
  }

  /** Of the slowest clock among {@code all} depots, or among those named with commas between. */
  long behind(String depots) {
    if (readings.isEmpty() || depots.isEmpty() || depots.contains("all")) {
      return furthestBehind;
    }
    return Stream.of(depots.split(",", -1))
        .mapToLong(depot -> requireNonNull(readings.get(depot)).behind)
        .max()
        .orElseThrow();
  }

  /** No offset is wrong by more than this. */
  long error() {
    return worstError;
  }

  String text() {
    long least = readings.values().stream().mapToLong(Reading::behind).min().orElse(0);
    return String.format(
        Locale.ROOT,
        "depots closed by their own clocks, which were %.1f to %.1f ms behind this one (within %.1f ms); waits are corrected for that",
        least / 1e3,
        furthestBehind / 1e3,
        worstError / 1e3);
  }

  private void read(Http http, String depot, List<Cluster.Node> members) {
    long sent = Timetable.now();
    Http.Reply reply = http.ask(HttpMethod.GET, members.getFirst().url() + "/v1/clock", "").join();
    long received = Timetable.now();
    if (reply.status() == 200) {
      add(depot, sent, reply.json().get("now").asLong(), received);
    } else if (!readings.containsKey(depot)) {
      throw new IllegalStateException(depot + " does not tell its time: " + reply.body());
    }
  }
}
