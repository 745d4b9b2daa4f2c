package dev.tallymark.connect;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says so while a topic that a connector writes cannot take records. Its producer would wait for
 * that in silence, and a topic of rejects may not be written until months after the start.
 */
final class TopicWatch {
  private static final Logger LOG = LoggerFactory.getLogger(TopicWatch.class);
  private static final Duration PAUSE = Duration.ofSeconds(5);
  private static final long REPEAT_NANOS = Duration.ofMinutes(1).toNanos();

  private TopicWatch() {}

  static void start(Admin admin, Producer<?, ?> producer, String topic) {
    Thread.ofPlatform().daemon().start(() -> askFor(producer, topic));
    Thread.ofPlatform().daemon().start(() -> watch(admin, topic));
  }

  /** A broker that makes topics on demand then makes this one, so that it is not missed. */
  private static void askFor(Producer<?, ?> producer, String topic) {
    try {
      var _ = producer.partitionsFor(topic);
    } catch (KafkaException _) {
      // The other thread reports it.
    }
  }

  private static void watch(Admin admin, String topic) {
    Optional<String> told = Optional.empty();
    long toldAt = 0;
    try {
      while (true) {
        Thread.sleep(PAUSE);
        Optional<String> trouble = troubleOf(admin, topic);
        if (trouble.isPresent() && (told.isEmpty() || System.nanoTime() - toldAt > REPEAT_NANOS)) {
          LOG.error(
              "the topic {} cannot be written, so a record for it holds this connector up: {}",
              topic,
              trouble.get());
          toldAt = System.nanoTime();
        } else if (trouble.isEmpty() && told.isPresent()) {
          LOG.info("the topic {} can now be written", topic);
        }
        told = trouble;
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private static Optional<String> troubleOf(Admin admin, String topic) throws InterruptedException {
    try {
      return Partitions.await(admin.describeTopics(List.of(topic)).allTopicNames())
          .values()
          .stream()
          .flatMap(described -> described.partitions().stream())
          .filter(one -> one.leader() == null || one.leader().isEmpty())
          .findFirst()
          .map(one -> "its partition " + one.partition() + " has no leader");
    } catch (UnknownTopicOrPartitionException _) {
      return Optional.of("Kafka has no such topic. Make it");
    } catch (KafkaException e) {
      return Optional.of(e.toString());
    }
  }
}
