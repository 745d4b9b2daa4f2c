package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Which topic of each name a group has been reading. Kafka deletes a group's offsets with their
 * topic, so this is kept in a small topic of its own.
 */
final class TopicIds {
  static final String TOPIC = "tallymark-sources";

  private static final TopicPartition ONLY = new TopicPartition(TOPIC, 0);

  private final KafkaOptions kafka;
  private final Admin admin;
  private final String group;

  TopicIds(KafkaOptions kafka, Admin admin, String group) {
    this.kafka = kafka;
    this.admin = admin;
    this.group = group;
  }

  /** Makes the place for them, with so many replicas, unless it is there. */
  void prepare(int replicas) throws InterruptedException {
    try {
      var _ = Partitions.await(admin.describeTopics(List.of(TOPIC)).allTopicNames());
    } catch (UnknownTopicOrPartitionException _) {
      var topic =
          new NewTopic(TOPIC, 1, (short) replicas)
              .configs(Map.of("cleanup.policy", "compact", "flush.messages", "1"));
      try {
        Partitions.await(admin.createTopics(List.of(topic)).all());
      } catch (TopicExistsException _) {
        // Another source has just made it.
      }
    }
  }

  Optional<Uuid> read(String topic) throws IOException {
    var latest = new HashMap<String, byte[]>();
    try (var consumer = kafka.consumer(group)) {
      consumer.assign(List.of(ONLY));
      consumer.seekToBeginning(List.of(ONLY));
      long end = consumer.endOffsets(List.of(ONLY)).getOrDefault(ONLY, 0L);
      while (consumer.position(ONLY) < end) {
        consumer
            .poll(Duration.ofMillis(100))
            .forEach(record -> latest.put(new String(record.key(), UTF_8), record.value()));
      }
    }
    return Optional.ofNullable(latest.get(key(topic)))
        .map(id -> Uuid.fromString(new String(id, UTF_8)));
  }

  void write(String topic, Uuid id) throws IOException, InterruptedException {
    try (var producer = kafka.producer()) {
      var _ =
          Partitions.await(
              producer.send(
                  new ProducerRecord<>(
                      TOPIC, 0, key(topic).getBytes(UTF_8), id.toString().getBytes(UTF_8))));
    }
  }

  /** A topic's name has no slash. */
  private String key(String topic) {
    return group + "/" + topic;
  }
}
