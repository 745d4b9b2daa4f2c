package dev.tallymark.cli.crowd;

import dev.tallymark.node.link.Item;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Recorder;

/** Sends tuples all the time, and has every depot close once a second. A second is an hour. */
final class Metronome implements AutoCloseable {
  private static final long HOUR = 3_600_000;
  private static final int BEATS = 20;
  private static final int BURST_MILLIS = 50;
  private static final int TUPLES_A_MESSAGE = 40;
  private static final String THROUGH = "\"through\":";

  /** In microseconds from the last depot's close, for each event of the program that is watched. */
  final Recorder waits = new Recorder(3);

  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final Map<Long, Long> closedAt = new ConcurrentHashMap<>();
  private final Sampler sampler;
  private final StandIns standIns;
  private final int depots;
  private long beat;
  private int depot;

  Metronome(Sampler sampler, StandIns standIns, int depots) {
    this.sampler = sampler;
    this.standIns = standIns;
    this.depots = depots;
    var _ =
        thread.scheduleAtFixedRate(
            this::beat,
            1_000 - System.currentTimeMillis() % 1_000,
            1_000 / BEATS,
            TimeUnit.MILLISECONDS);
  }

  long eventTime() {
    return closedAt.size() * HOUR;
  }

  void heard(String event) {
    int from = event.indexOf(THROUGH) + THROUGH.length();
    if (from >= THROUGH.length()) {
      long through = Long.parseLong(event.substring(from).split("[,}]", 2)[0]);
      if (closedAt.get(Math.ceilDiv(through, HOUR)) instanceof Long nanos) {
        waits.recordValue(Math.max(0, (System.nanoTime() - nanos) / 1_000));
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void beat() {
    long hour = beat / BEATS;
    if (beat % BEATS == 0) {
      closedAt.put(hour, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(BURST_MILLIS));
      standIns.close(hour * HOUR, BURST_MILLIS);
    } else if (beat % BEATS == BEATS - 2) {
      spread(sampler.close((hour + 1) * HOUR));
    } else if (beat % BEATS < BEATS - 2) {
      // Ahead of the closes by more than the traffic's disorder.
      spread(sampler.until((hour + 1) * HOUR + beat % BEATS * HOUR / (BEATS - 3)));
    }
    beat++;
  }

  private void spread(List<List<Item.Derived>> byShard) {
    int most = byShard.stream().mapToInt(List::size).max().orElse(0);
    int messages = Math.min(Math.ceilDiv(most, TUPLES_A_MESSAGE), depots / 10 + 1);
    for (int i = 0; i < messages; i++) {
      int part = i;
      standIns.send(
          depot++ % depots,
          byShard.stream()
              .map(
                  all ->
                      all.subList(all.size() * part / messages, all.size() * (part + 1) / messages))
              .toList());
    }
  }
}
