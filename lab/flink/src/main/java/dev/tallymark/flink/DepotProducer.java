package dev.tallymark.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.flink.job.Entries;
import dev.tallymark.flink.job.Job;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * One depot's Kafka producer, the only writer of its partition. As our depots do, it gets each
 * batch as the scanners' JSON, and refuses the facts that are late by the closes that it has sent.
 */
final class DepotProducer {
  private final Producer<byte[], byte[]> producer;
  private final int depot;
  private final ScheduledExecutorService thread;
  private final LongAdder stored = new LongAdder();
  private long closed = Long.MIN_VALUE;

  DepotProducer(Brokers brokers, int depot, ScheduledExecutorService thread) {
    this.depot = depot;
    this.thread = thread;
    producer =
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
                "compression.type",
                "lz4",
                "enable.metrics.push",
                false),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    producer.partitionsFor(Job.TOPIC);
    producer.partitionsFor(Brokers.OTHER_STREAMS);
  }

  /** Its calls take effect on this thread, in the order in which they were made. */
  ScheduledExecutorService thread() {
    return thread;
  }

  /** How many facts the brokers have acknowledged. */
  long facts() {
    return stored.sum();
  }

  /** Gives the facts that were not late, once both brokers have them. */
  CompletableFuture<List<Fact>> upload(List<Fact> batch) {
    return CompletableFuture.supplyAsync(() -> send(batch), thread)
        .thenCompose(Function.identity());
  }

  CompletableFuture<?> close(long through) {
    return CompletableFuture.supplyAsync(
            () -> {
              closed = Math.max(closed, through);
              return send(Job.TOPIC, depot, Entries.close(depot, closed));
            },
            thread)
        .thenCompose(Function.identity());
  }

  private CompletableFuture<List<Fact>> send(List<Fact> batch) {
    List<Fact> facts = batch.stream().filter(fact -> fact.at() > closed).toList();
    if (facts.isEmpty()) {
      return CompletableFuture.completedFuture(facts);
    }
    byte[] body = Fact.json(facts).getBytes(UTF_8);
    String stream = facts.getFirst().stream();
    CompletableFuture<Boolean> sent =
        stream.equals("scan")
            ? send(Job.TOPIC, depot, Entries.scans(depot, UploadParser.scans(body)))
            : send(
                Brokers.OTHER_STREAMS,
                depot % Brokers.OTHER_PARTITIONS,
                UploadParser.values(stream, body));
    return sent.thenApply(
        _ -> {
          stored.add(facts.size());
          return facts;
        });
  }

  private CompletableFuture<Boolean> send(String topic, int partition, byte[] entry) {
    var acked = new CompletableFuture<Boolean>();
    producer.send(
        new ProducerRecord<>(topic, partition, null, entry),
        (_, failure) -> {
          if (failure == null) {
            acked.complete(true);
          } else {
            System.err.println("depot " + depot + ": " + failure);
            acked.completeExceptionally(failure);
          }
        });
    return acked;
  }
}
