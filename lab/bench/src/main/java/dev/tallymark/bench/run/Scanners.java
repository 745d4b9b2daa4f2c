package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.Upload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/**
 * Plays the traffic by the timetable. A depot uploads each stream once a second, at its own phase.
 */
final class Scanners {
  private static final long STEP = 1_000;
  private static final int LARGEST_BATCH = 2_000;

  private record Lane(String depot, String stream, boolean late) {}

  private record Filling(Lane lane, long due, List<Fact> facts) {}

  private final List<Traffic> layers = new CopyOnWriteArrayList<>();
  private final Timetable timetable;
  private final Map<String, Uplink> gateways;
  private final Random random;
  private final Map<Lane, Long> phases = new HashMap<>();
  private final Map<Lane, Filling> filling = new HashMap<>();
  private final PriorityQueue<Filling> byDue =
      new PriorityQueue<>(Comparator.comparingLong(Filling::due));

  Scanners(Traffic traffic, Timetable timetable, Map<String, Uplink> gateways) {
    layers.add(traffic);
    this.timetable = timetable;
    this.gateways = gateways;
    random = new Random(traffic.profile().seed());
  }

  /** Plays this traffic too, from now on. From any thread. */
  void addLayer(Traffic more) {
    layers.add(more);
  }

  /**
   * Plays until the last close is due, and then for as long as it is asked to go on. If it falls
   * behind, it catches up: every delay is counted from when the thing was due.
   */
  void play(BooleanSupplier goOn) throws InterruptedException {
    long close = 0;
    long moment = timetable.second(0);
    for (; close <= timetable.lastClose() || goOn.getAsBoolean(); moment += STEP) {
      Timetable.sleepUntil(moment);
      if (moment == timetable.second(close) && close <= timetable.lastClose()) {
        long due = close++;
        gateways.values().forEach(gateway -> gateway.close(due));
      }
      while (!byDue.isEmpty() && byDue.element().due <= moment) {
        Filling due = byDue.remove();
        filling.remove(due.lane);
        flush(due, due.due);
      }
      long now = moment;
      long time = timetable.eventTime(Math.min(now, timetable.lastUpload()));
      for (Traffic traffic : layers) {
        traffic.until(time, upload -> add(upload, now));
      }
    }
    for (Filling rest : byDue) {
      flush(rest, moment);
    }
  }

  private void add(Upload upload, long now) {
    for (Fact fact : upload.facts()) {
      Filling batch =
          filling.computeIfAbsent(
              new Lane(upload.depot(), fact.stream(), upload.late()), lane -> start(lane, now));
      batch.facts.add(fact);
      if (batch.facts.size() == LARGEST_BATCH) {
        flush(batch, now);
      }
    }
  }

  private Filling start(Lane lane, long now) {
    long phase = phases.computeIfAbsent(lane, _ -> STEP * random.nextLong(Timetable.SECOND / STEP));
    var batch =
        new Filling(
            lane,
            now + STEP + Math.floorMod(phase - now - STEP, Timetable.SECOND),
            new ArrayList<>());
    byDue.add(batch);
    return batch;
  }

  private void flush(Filling batch, long due) {
    if (!batch.facts.isEmpty()) {
      requireNonNull(gateways.get(batch.lane.depot))
          .upload(new Uplink.Batch(List.copyOf(batch.facts), due, batch.lane.late));
      batch.facts.clear();
    }
  }
}
