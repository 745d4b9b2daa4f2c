package dev.tallymark.flink;

import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.Run;
import dev.tallymark.bench.run.Timetable;
import dev.tallymark.bench.run.Uplink;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Hands a depot's batches and closes to its producer, and holds them while the depot is paused. */
final class DepotUplink implements Uplink {
  private final DepotProducer producer;
  private final List<Cluster.Node> site;
  private final Run run;
  private final ArrayDeque<Supplier<CompletableFuture<?>>> held = new ArrayDeque<>();

  DepotUplink(DepotProducer producer, List<Cluster.Node> site, Run run) {
    this.producer = producer;
    this.site = site;
    this.run = run;
  }

  @Override
  public void upload(Batch batch) {
    whenAwake(
        () ->
            producer
                .upload(batch.facts())
                .thenAccept(
                    taken -> {
                      run.totals().refused().add(batch.facts().size() - taken.size());
                      if (!taken.isEmpty()) {
                        run.acked(site, batch.due(), taken);
                      }
                    }));
  }

  @Override
  public void close(long close) {
    whenAwake(
        () -> producer.close(run.timetable().through(close)).thenRun(() -> run.closed(close)));
  }

  private void whenAwake(Supplier<CompletableFuture<?>> call) {
    run.totals().open().increment();
    producer
        .thread()
        .execute(
            () -> {
              held.add(call);
              if (held.size() == 1) {
                release();
              }
            });
  }

  /** A call that fails stays open, which fails the run. */
  private void release() {
    long now = Timetable.now();
    long awake = run.pauses().allAwake(site, now);
    if (awake > now) {
      var _ = producer.thread().schedule(this::release, awake - now, TimeUnit.MICROSECONDS);
      return;
    }
    while (!held.isEmpty()) {
      var _ = held.remove().get().thenRun(() -> run.totals().open().decrement());
    }
  }
}
