package dev.tallymark.bench.run;

import io.vertx.core.http.HttpMethod;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Reads the tally nodes' heaps throughout an outage, and notes when the programs are on time again.
 */
final class OutageWatch {
  private static final long POLL = 10_000;
  private static final long BETWEEN_READINGS = 500_000;
  private static final long SPAN = 5 * Timetable.SECOND;

  private final Outage outage;
  private final Run run;
  private final Timetable timetable;
  private final Http http;
  private final LongSupplier progress;
  private final NavigableMap<Long, Long> heapMib = new ConcurrentSkipListMap<>();
  private long lastReading;

  /** {@code progress} is that of the slowest program. */
  OutageWatch(Outage outage, Run run, Http http, LongSupplier progress) {
    this.outage = outage;
    this.run = run;
    this.http = http;
    this.progress = progress;
    timetable = run.timetable();
  }

  Recovery follow(Future<Long> backlog) throws InterruptedException, ExecutionException {
    long start = timetable.startOf(outage);
    long end = timetable.endOf(outage);
    Timetable.sleepUntil(start - SPAN);
    readUntil(() -> backlog.isDone() && isOnTime(end));
    long caughtUp = Timetable.now();
    boolean inTime = caughtUp < deadline();
    readUntil(() -> Timetable.now() > caughtUp + 2 * SPAN);
    long peak = heapMib.keySet().stream().mapToLong(this::lowestBefore).max().orElse(0);
    return new Recovery(
        backlog.get(),
        outage.lasting() * run.settings().speed(),
        inTime ? Optional.of((caughtUp - end) / (double) Timetable.SECOND) : Optional.empty(),
        new Recovery.Heap(
            lowestBefore(start),
            peak,
            lowestBefore(Timetable.now()),
            heapMib.values().stream().max(Long::compare).orElse(0L)));
  }

  private boolean isOnTime(long end) {
    long close = timetable.closeDueBy(Math.max(end, Timetable.now() - Timetable.SECOND));
    return progress.getAsLong() >= timetable.through(close);
  }

  private long deadline() {
    return timetable.second(timetable.lastClose()) + Bench.DRAIN;
  }

  private void readUntil(BooleanSupplier done) throws InterruptedException {
    for (long now = Timetable.now();
        !done.getAsBoolean() && now < deadline();
        now = Timetable.now()) {
      if (now >= lastReading + BETWEEN_READINGS) {
        lastReading = now;
        read(now);
      }
      Timetable.sleepUntil(now + POLL);
    }
  }

  private void read(long moment) {
    for (Cluster.Node node : run.cluster().tallies()) {
      CompletableFuture<?> _ =
          http.ask(HttpMethod.GET, node.url() + "/v1/stats", "")
              .thenAccept(
                  reply -> {
                    if (reply.status() == 200) {
                      heapMib.merge(
                          moment, reply.json().path("heap_used_bytes").asLong(0) >> 20, Math::max);
                    }
                  });
    }
  }

  private long lowestBefore(long moment) {
    return heapMib.subMap(moment - SPAN, true, moment, true).values().stream()
        .min(Long::compare)
        .orElse(0L);
  }
}
