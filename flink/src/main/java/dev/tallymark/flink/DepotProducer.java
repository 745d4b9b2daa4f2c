package dev.tallymark.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.Run;
import dev.tallymark.bench.run.Timetable;
import dev.tallymark.bench.run.Uplink;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.flink.job.Entries;
import dev.tallymark.flink.job.Job;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * One depot's Kafka producer, the only writer of its partition. It refuses the facts that are late
 * by the closes that it has sent, and while its depot is paused it sends nothing.
 */
final class DepotProducer implements Uplink {
  private final Producer<byte[], byte[]> producer;
  private final int depot;
  private final List<Cluster.Node> site;
  private final ScheduledExecutorService thread;
  private final Run run;
  private final ArrayDeque<Runnable> held = new ArrayDeque<>();
  private long closed = Long.MIN_VALUE;

  DepotProducer(
      Producer<byte[], byte[]> producer,
      int depot,
      List<Cluster.Node> site,
      ScheduledExecutorService thread,
      Run run) {
    this.producer = producer;
    this.depot = depot;
    this.site = site;
    this.thread = thread;
    this.run = run;
  }

  static Producer<byte[], byte[]> connect(Brokers brokers) {
    var producer =
        new KafkaProducer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                brokers.addresses(),
                "acks",
                "all",
                "enable.idempotence",
                true,
                "linger.ms",
                0,
                "enable.metrics.push",
                false),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    producer.partitionsFor(Job.TOPIC);
    producer.partitionsFor(Brokers.OTHER_STREAMS);
    return producer;
  }

  @Override
  public void upload(Batch batch) {
    whenAwake(
        () -> {
          List<Fact> facts = batch.facts().stream().filter(fact -> fact.at() > closed).toList();
          run.totals().refused().add(batch.facts().size() - facts.size());
          if (facts.isEmpty()) {
            run.totals().open().decrement();
          } else {
            send(recordOf(facts), () -> run.acked(site, batch.due(), facts));
          }
        });
  }

  @Override
  public void close(long close) {
    whenAwake(
        () -> {
          closed = run.timetable().through(close);
          send(
              new ProducerRecord<>(Job.TOPIC, depot, null, Entries.close(depot, closed)),
              () -> run.closed(close));
        });
  }

  private ProducerRecord<byte[], byte[]> recordOf(List<Fact> facts) {
    if (facts.getFirst() instanceof Fact.Scan) {
      return new ProducerRecord<>(
          Job.TOPIC,
          depot,
          null,
          Entries.scans(depot, facts.stream().map(Fact.Scan.class::cast).toList()));
    }
    var lines = new StringBuilder(facts.getFirst().stream()).append('\n');
    facts.forEach(fact -> fact.appendLine(lines));
    return new ProducerRecord<>(
        Brokers.OTHER_STREAMS,
        depot % Brokers.OTHER_PARTITIONS,
        null,
        lines.toString().getBytes(UTF_8));
  }

  /** A record that fails stays open, which fails the run. */
  private void send(ProducerRecord<byte[], byte[]> entry, Runnable acked) {
    producer.send(
        entry,
        (_, failure) -> {
          if (failure == null) {
            acked.run();
            run.totals().open().decrement();
          } else {
            System.err.println("depot " + depot + ": " + failure);
          }
        });
  }

  private void whenAwake(Runnable task) {
    run.totals().open().increment();
    thread.execute(
        () -> {
          held.add(task);
          if (held.size() == 1) {
            release();
          }
        });
  }

  private void release() {
    long now = Timetable.now();
    long awake = run.pauses().allAwake(site, now);
    if (awake > now) {
      thread.schedule(this::release, awake - now, TimeUnit.MICROSECONDS);
      return;
    }
    while (!held.isEmpty()) {
      held.remove().run();
    }
  }
}
