package dev.tallymark.connect;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Every partition of some topics, read by this one process: a close speaks for them all, so they
 * cannot be shared out. The group only keeps the offsets, and with each the partition's last mark.
 */
final class Partitions {
  private static final Duration POLL = Duration.ofMillis(100);

  private final Admin admin;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final List<String> topics;
  private final Map<String, Uuid> ids = new HashMap<>();
  private final Map<TopicPartition, Long> marks = new HashMap<>();
  private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();

  Partitions(Admin admin, KafkaConsumer<byte[], byte[]> consumer, List<String> topics) {
    this.admin = admin;
    this.consumer = consumer;
    this.topics = topics;
  }

  /**
   * Where each partition ends now, new ones too. That is past open transactions, which the
   * consumer's own idea of the end is not.
   */
  Map<TopicPartition, Long> survey() throws InterruptedException {
    var asked = new HashMap<TopicPartition, OffsetSpec>();
    for (TopicDescription topic : await(admin.describeTopics(topics).allTopicNames()).values()) {
      if (!ids.computeIfAbsent(topic.name(), _ -> topic.topicId()).equals(topic.topicId())) {
        throw new Stop(
            topic.name()
                + " was deleted and made again. Start again to read it from its beginning.");
      }
      topic
          .partitions()
          .forEach(
              one ->
                  asked.put(
                      new TopicPartition(topic.name(), one.partition()), OffsetSpec.latest()));
    }
    adopt(asked.keySet());
    // A broker whose news is old may leave out a partition that is known already.
    marks.keySet().forEach(known -> asked.put(known, OffsetSpec.latest()));
    var ends = new HashMap<TopicPartition, Long>();
    await(admin.listOffsets(asked).all())
        .forEach((partition, end) -> ends.put(partition, end.offset()));
    return ends;
  }

  private void adopt(Set<TopicPartition> all) {
    var fresh = new HashSet<>(all);
    fresh.removeAll(marks.keySet());
    if (fresh.isEmpty()) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> saved = consumer.committed(fresh);
    fresh.forEach(partition -> marks.put(partition, Long.MIN_VALUE));
    consumer.assign(marks.keySet());
    for (TopicPartition partition : fresh) {
      if (saved.get(partition) instanceof OffsetAndMetadata offset) {
        consumer.seek(partition, offset);
        time(offset.metadata()).ifPresent(mark -> mark(partition, mark));
      } else {
        consumer.seekToBeginning(List.of(partition));
      }
    }
  }

  ConsumerRecords<byte[], byte[]> poll() {
    try {
      return consumer.poll(POLL);
    } catch (OffsetOutOfRangeException e) {
      throw new Stop(
          "Kafka no longer has the records at %s, so facts may be lost. To go on without them, reset the group's offsets."
              .formatted(e.offsetOutOfRangePartitions()));
    }
  }

  /** Whether {@link #poll} has handed over all that lies before these ends. */
  boolean hasRead(Map<TopicPartition, Long> ends) {
    return ends.entrySet().stream()
        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
  }

  void mark(TopicPartition partition, long time) {
    marks.merge(partition, time, Math::max);
  }

  /** {@code Long.MIN_VALUE} until every partition has had a mark. */
  long leastMark() {
    return marks.values().stream().min(Long::compare).orElse(Long.MIN_VALUE);
  }

  /** Only when the depot has acknowledged all that {@link #poll} has handed over. */
  void commit() {
    var now = new HashMap<TopicPartition, OffsetAndMetadata>();
    marks.forEach(
        (partition, mark) ->
            now.put(
                partition, new OffsetAndMetadata(consumer.position(partition), mark.toString())));
    if (!now.equals(committed)) {
      consumer.commitSync(now);
      committed = now;
    }
  }

  static OptionalLong time(String text) {
    try {
      return OptionalLong.of(Long.parseLong(text));
    } catch (NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  private static <T> T await(KafkaFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
    }
  }
}
