package dev.tallymark.connect;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.utils.Time;

/**
 * Where the leaders' own logs end. That is past the records that a follower has yet to copy, which
 * no consumer is told of. Kafka tells a "debugging replica", which needs only the right to describe
 * the topic. Its admin client cannot ask in that way, so this sends the request itself.
 *
 * <p>A leader that has lost its link to the controller goes on replying after another is elected.
 * So every replica in sync is asked, since its successor is among them, and the furthest counts.
 *
 * <p>Only one thread may use it.
 */
final class LeaderLogs {
  private static final int PATIENCE_MILLIS = 5_000;

  private final KafkaClient network;
  private final Map<Integer, Node> connected = new HashMap<>();

  LeaderLogs(KafkaClient network) {
    this.network = network;
  }

  /** Leaves out the partitions with one replica, whose records can be read at once. */
  Map<TopicPartition, Long> ends(Collection<TopicDescription> topics) {
    return ends(topics, this::ask);
  }

  static Map<TopicPartition, Long> ends(
      Collection<TopicDescription> topics,
      BiFunction<Node, Map<TopicPartition, ListOffsetsPartition>, ListOffsetsResponse> ask) {
    var byBroker = new HashMap<Node, Map<TopicPartition, ListOffsetsPartition>>();
    for (TopicDescription topic : topics) {
      for (TopicPartitionInfo one : topic.partitions()) {
        if (one.replicas().size() > 1) {
          var partition = new TopicPartition(topic.name(), one.partition());
          if (one.leader() == null || one.leader().isEmpty()) {
            throw new LeaderNotAvailableException(partition + " has no leader");
          }
          for (Node replica : one.isr()) {
            if (replica.isEmpty()) {
              throw new NotEnoughReplicasException("a replica of " + partition + " is offline");
            }
            byBroker
                .computeIfAbsent(replica, _ -> new HashMap<>())
                .put(
                    partition,
                    new ListOffsetsPartition()
                        .setPartitionIndex(one.partition())
                        .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
          }
        }
      }
    }
    var ends = new HashMap<TopicPartition, Long>();
    byBroker.forEach(
        (broker, asked) -> {
          for (var topic : ask.apply(broker, asked).topics()) {
            for (var end : topic.partitions()) {
              Errors.forCode(end.errorCode()).maybeThrow();
              ends.merge(
                  new TopicPartition(topic.name(), end.partitionIndex()), end.offset(), Math::max);
            }
          }
        });
    return ends;
  }

  private ListOffsetsResponse ask(Node broker, Map<TopicPartition, ListOffsetsPartition> asked) {
    // Connections are kept by the broker's id, and a broker may have moved.
    if (connected.put(broker.id(), broker) instanceof Node before && !before.equals(broker)) {
      network.close(broker.idString());
    }
    var request =
        ListOffsetsRequest.Builder.forReplica(
                ApiKeys.LIST_OFFSETS.latestVersion(false), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
            .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(asked));
    try {
      if (!NetworkClientUtils.awaitReady(network, broker, Time.SYSTEM, PATIENCE_MILLIS)) {
        throw new IOException("it takes no connection");
      }
      var call =
          network.newClientRequest(broker.idString(), request, Time.SYSTEM.milliseconds(), true);
      return (ListOffsetsResponse)
          NetworkClientUtils.sendAndReceive(network, call, Time.SYSTEM).responseBody();
    } catch (IOException e) {
      network.close(broker.idString());
      throw new NetworkException("broker " + broker.id() + " did not say where its logs end", e);
    }
  }
}
