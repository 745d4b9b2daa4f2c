package dev.tallymark.connect;

import dev.tallymark.client.SourceClient.Offset;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A source's offsets in Kafka. They carry an operator's reset to its start. After that they only
 * show its lag, so nothing waits for them.
 */
final class ConsumerGroup {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerGroup.class);
  private static final long WARNING_NANOS = Duration.ofMinutes(1).toNanos();

  /** The metadata of the source's commits. A reset has none. */
  private static final String OWN_COMMIT = "tallymark";

  private final Admin admin;
  private final String name;
  private Map<TopicPartition, OffsetAndMetadata> sent = Map.of();
  private KafkaFuture<Void> lastCommit = KafkaFuture.allOf();
  private long warnAt = System.nanoTime();

  ConsumerGroup(Admin admin, String name) {
    this.admin = admin;
    this.name = name;
  }

  Map<TopicPartition, Long> resets(Set<TopicPartition> partitions) throws InterruptedException {
    var resets = new HashMap<TopicPartition, Long>();
    try {
      Partitions.await(admin.listConsumerGroupOffsets(name).partitionsToOffsetAndMetadata())
          .forEach(
              (partition, commit) -> {
                if (partitions.contains(partition)
                    && commit != null
                    && commit.metadata().isEmpty()) {
                  resets.put(partition, commit.offset());
                }
              });
    } catch (TimeoutException e) {
      throw new TimeoutException("it does not say whether the group " + name + " was reset", e);
    }
    return resets;
  }

  /** The partitions of which some depot has acknowledged records to this group. */
  Set<TopicPartition> partitionsRead(String topic) throws InterruptedException {
    var read = new HashSet<TopicPartition>();
    Partitions.await(admin.listConsumerGroupOffsets(name).partitionsToOffsetAndMetadata())
        .forEach(
            (partition, commit) -> {
              if (partition.topic().equals(topic)
                  && commit != null
                  && commit.metadata().equals(OWN_COMMIT)
                  && commit.offset() > 0) {
                read.add(partition);
              }
            });
    return read;
  }

  /** Returns once Kafka has them, so that no later start takes the same resets again. */
  void replaceResets(Map<TopicPartition, Offset> places) throws InterruptedException {
    if (!places.isEmpty()) {
      Partitions.await(admin.alterConsumerGroupOffsets(name, commitsOf(places)).all());
    }
  }

  /** Tells Kafka what the depot has acknowledged, unless an earlier try is still under way. */
  void commit(Map<TopicPartition, Offset> places) throws InterruptedException {
    if (!lastCommit.isDone()) {
      return;
    }
    try {
      Partitions.await(lastCommit);
    } catch (KafkaException e) {
      sent = Map.of();
      if (System.nanoTime() - warnAt >= 0) {
        warnAt = System.nanoTime() + WARNING_NANOS;
        LOG.warn("the group {} takes no commit, so it shows too much lag: {}", name, e.toString());
      }
    }
    Map<TopicPartition, OffsetAndMetadata> now = commitsOf(places);
    if (!now.equals(sent)) {
      sent = now;
      lastCommit = admin.alterConsumerGroupOffsets(name, now).all();
    }
  }

  private static Map<TopicPartition, OffsetAndMetadata> commitsOf(
      Map<TopicPartition, Offset> places) {
    var commits = new HashMap<TopicPartition, OffsetAndMetadata>();
    places.forEach((it, at) -> commits.put(it, new OffsetAndMetadata(at.offset(), OWN_COMMIT)));
    return commits;
  }
}
