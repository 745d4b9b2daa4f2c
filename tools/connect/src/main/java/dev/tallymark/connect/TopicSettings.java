package dev.tallymark.connect;

import static dev.tallymark.connect.Partitions.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** What the topics' settings say about records that Kafka may delete, or refuse. */
final class TopicSettings {
  private static final int PATIENCE_MILLIS = 2_000;

  private final Admin admin;
  private final List<String> topics;
  private volatile Map<String, Config> settings = Map.of();

  /**
   * @param admin of its own. One that has listed offsets sends every call about a partition to its
   *     leader, whichever broker is named.
   */
  TopicSettings(Admin admin, List<String> topics) {
    this.admin = admin;
    this.topics = topics;
  }

  void refresh() throws InterruptedException {
    List<ConfigResource> asked =
        topics.stream().map(topic -> new ConfigResource(ConfigResource.Type.TOPIC, topic)).toList();
    var now = new HashMap<String, Config>();
    try {
      await(admin.describeConfigs(asked).all()).forEach((of, all) -> now.put(of.name(), all));
    } catch (AuthorizationException e) {
      throw new Stop(
          "Kafka does not let the source describe the settings of its topics, by which it knows when records may be deleted or refused. Grant it DescribeConfigs: "
              + e.getMessage());
    }
    settings = now;
  }

  boolean isCompacted(String topic) {
    return setting(topic, TopicConfig.CLEANUP_POLICY_CONFIG)
        .filter(policy -> policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT))
        .isPresent();
  }

  /** For how long compaction leaves a tombstone, at least. */
  Duration tombstonesStay(String topic) {
    return setting(topic, TopicConfig.DELETE_RETENTION_MS_CONFIG)
        .map(millis -> Duration.ofMillis(Long.parseLong(millis)))
        .orElse(Duration.ofDays(1));
  }

  /**
   * Returns the topics if every partition has the replicas to take a record. Its leader may serve
   * reads and yet take none: if too few are in sync, or if one that still counts as such is gone.
   */
  Collection<TopicDescription> requireWritable() throws InterruptedException {
    Collection<TopicDescription> now = await(admin.describeTopics(topics).allTopicNames()).values();
    var inSync = new HashMap<Integer, List<TopicPartition>>();
    for (TopicDescription topic : now) {
      int wanted =
          setting(topic.name(), TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG)
              .map(Integer::parseInt)
              .orElse(1);
      for (TopicPartitionInfo one : topic.partitions()) {
        var partition = new TopicPartition(topic.name(), one.partition());
        if (one.isr().size() < Math.min(wanted, one.replicas().size())) {
          throw new NotEnoughReplicasException(partition + " has too few replicas in sync");
        }
        for (Node replica : one.isr().size() > 1 ? one.isr() : List.<Node>of()) {
          inSync.computeIfAbsent(replica.id(), _ -> new ArrayList<>()).add(partition);
        }
      }
    }
    requireReplies(inSync);
    return now;
  }

  /** It makes a call that a follower answers, and that takes only the right to read. */
  private void requireReplies(Map<Integer, List<TopicPartition>> byBroker)
      throws InterruptedException {
    var replies = new ArrayList<Future<?>>();
    byBroker.forEach(
        (broker, partitions) -> {
          var there = new DescribeProducersOptions().brokerId(broker).timeoutMs(PATIENCE_MILLIS);
          replies.add(admin.describeProducers(partitions, there).all());
        });
    for (Future<?> reply : replies) {
      try {
        var _ = await(reply);
      } catch (UnsupportedVersionException _) {
        // An old broker is there too.
      }
    }
  }

  private Optional<String> setting(String topic, String name) {
    return Optional.ofNullable(settings.get(topic))
        .map(all -> all.get(name))
        .map(ConfigEntry::value);
  }
}
