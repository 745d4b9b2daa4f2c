package dev.tallymark.connect;

import static dev.tallymark.connect.Partitions.await;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.DescribeProducersResult.PartitionProducerState;
import org.apache.kafka.clients.admin.ProducerState;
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

  /** Each broker forgets idle producers by itself, so only a recent one must be known to all. */
  private static final long RECENT_MILLIS = 120_000;

  private final Admin admin;
  private final List<String> topics;
  private volatile Map<String, Config> settings = Map.of();
  private final Map<TopicPartition, PartitionProducerState> atLeaders = new HashMap<>();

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

  /**
   * Returns if every partition can take a record. Its leader may serve reads and yet take none: if
   * too few replicas are in sync, or if one that still counts as such is gone or has stopped
   * copying. Only one thread may call this, about once a second.
   */
  void requireWritable() throws InterruptedException {
    var followed = new HashMap<Integer, List<TopicPartition>>();
    var led = new HashMap<Integer, List<TopicPartition>>();
    for (TopicDescription topic : await(admin.describeTopics(topics).allTopicNames()).values()) {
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
          (replica.equals(one.leader()) ? led : followed)
              .computeIfAbsent(replica.id(), _ -> new ArrayList<>())
              .add(partition);
        }
      }
    }
    Map<TopicPartition, PartitionProducerState> earlier = Map.copyOf(atLeaders);
    List<Map<TopicPartition, PartitionProducerState>> atFollowers = producersAt(followed);
    atLeaders.clear();
    producersAt(led).forEach(atLeaders::putAll);
    for (var follower : atFollowers) {
      follower.forEach(
          (partition, copied) -> {
            if (earlier.get(partition) instanceof PartitionProducerState written
                && written.activeProducers().stream().anyMatch(one -> lacks(copied, one))) {
              throw new NotEnoughReplicasException("a replica of " + partition + " is behind");
            }
          });
    }
  }

  /**
   * How far each producer has come in the logs of some brokers. It is a call that a follower
   * answers, that sees records before they are committed, and that takes only the right to read.
   */
  private List<Map<TopicPartition, PartitionProducerState>> producersAt(
      Map<Integer, List<TopicPartition>> byBroker) throws InterruptedException {
    var replies = new ArrayList<Future<Map<TopicPartition, PartitionProducerState>>>();
    byBroker.forEach(
        (broker, partitions) -> {
          var there = new DescribeProducersOptions().brokerId(broker).timeoutMs(PATIENCE_MILLIS);
          replies.add(admin.describeProducers(partitions, there).all());
        });
    var states = new ArrayList<Map<TopicPartition, PartitionProducerState>>();
    for (var reply : replies) {
      try {
        states.add(await(reply));
      } catch (UnsupportedVersionException _) {
        // An old broker is there too.
      }
    }
    return states;
  }

  private static boolean lacks(PartitionProducerState copied, ProducerState written) {
    for (ProducerState known : copied.activeProducers()) {
      if (known.producerId() == written.producerId()) {
        // Sequence numbers have 31 bits, and wrap round.
        return known.producerEpoch() == written.producerEpoch()
            ? (written.lastSequence() - known.lastSequence()) << 1 > 0
            : known.producerEpoch() < written.producerEpoch();
      }
    }
    return written.lastTimestamp() > System.currentTimeMillis() - RECENT_MILLIS;
  }

  private Optional<String> setting(String topic, String name) {
    return Optional.ofNullable(settings.get(topic))
        .map(all -> all.get(name))
        .map(ConfigEntry::value);
  }
}
