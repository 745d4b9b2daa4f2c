package dev.tallymark.cli.crowd;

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

  private static final String THROUGH = "\"through\":";

  /** In microseconds from the last depot's close, for each event of the program that is watched. */
  final Recorder waits = new Recorder(3);

  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final Map<Long, Long> closedAt = new ConcurrentHashMap<>();
  private final Sampler sampler;
  private final StandIns standIns;

  private long beat;

  Metronome(Sampler sampler, StandIns standIns) {
    this.sampler = sampler;
    this.standIns = standIns;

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
      sampler.close((hour + 1) * HOUR).forEach(standIns::send);
    } else if (beat % BEATS < BEATS - 2) {
      // Ahead of the closes by more than the traffic's disorder.
      sampler.until((hour + 1) * HOUR + beat % BEATS * HOUR / (BEATS - 3)).forEach(standIns::send);
    }
    beat++;
  }
}
