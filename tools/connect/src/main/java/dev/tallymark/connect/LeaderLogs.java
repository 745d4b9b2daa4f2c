package dev.tallymark.connect;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.apache.kafka.common.errors.InconsistentTopicIdException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;

/**
 * Where the logs of the partitions' true leaders end. A leader that has lost Kafka's controller
 * does not know that it has been replaced, and goes on replying. Its successor is another replica,
 * so all of those are asked who leads, and the latest epoch counts.
 */
final class LeaderLogs {
  interface Brokers {
    /** It throws {@link NetworkException} if there is no reply. */
    AbstractResponse ask(Node broker, AbstractRequest.Builder<?> request);
  }

  /**
   * @param start the first offset that has not been deleted
   * @param readable what every replica in sync has
   * @param written what the leader has. Kafka tells that to a "debugging replica", which needs only
   *     the right to describe the topic.
   */
  record End(Node leader, Optional<Integer> epoch, long start, long readable, long written) {}

  /** For so long the brokers may disagree, as they do at any change of leader. */
  private static final long SETTLE_NANOS = Duration.ofMillis(1_500).toNanos();

  private static final long PAUSE_MILLIS = 100;

  /**
   * A producer waits 30 s by default for a leader that cannot reply, and then looks for another.
   */
  private static final long PRODUCERS_PATIENCE_NANOS = Duration.ofSeconds(35).toNanos();

  private record Reign(TopicPartition partition, int epoch, int leader) {}

  /** A partition as one broker knows it, with the brokers that that one takes to be alive. */
  private record View(PartitionMetadata state, Map<Integer, Node> alive) {
    View orLater(View other) {
      int later = other.state.leaderEpoch.orElse(-1) - state.leaderEpoch.orElse(-1);
      // The set in sync may shrink within an epoch, and a broker whose news is old does not see
      // that.
      return later > 0 || (later == 0 && other.inSync().size() < inSync().size()) ? other : this;
    }

    List<Integer> inSync() {
      return state.inSyncReplicaIds;
    }

    Node leader() {
      return state
          .leaderId
          .flatMap(id -> Optional.ofNullable(alive.get(id)))
          .orElseThrow(
              () -> new LeaderNotAvailableException(state.topicPartition + " has no leader"));
    }
  }

  private final Brokers brokers;

  /** The brokers that did not reply when they were last asked. */
  private final Set<Integer> silent = new HashSet<>();

  /** Those that led when they were last asked. Other brokers do not name one that is deposed. */
  private final Map<Integer, Node> claimants = new HashMap<>();

  /** When each deposed leader that still goes on was first seen, by the steady clock. */
  private final Map<Reign, Long> deposedSince = new HashMap<>();

  /** Of the topics of the last ends. */
  private Map<String, Uuid> ids = Map.of();

  LeaderLogs(Brokers brokers) {
    this.brokers = brokers;
  }

  /** It has the partitions that any replica knows, which may be more than are described. */
  Map<TopicPartition, End> ends(Collection<TopicDescription> topics) throws InterruptedException {
    long began = System.nanoTime();
    while (true) {
      try {
        return ends(latestViews(topics));
      } catch (RetriableException e) {
        if (System.nanoTime() - began > SETTLE_NANOS) {
          throw e;
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    }
  }

  /**
   * Throws unless the leaders of these ends still lead, in the same epochs, and the topics have not
   * been made again. It fetches no record, so it counts against no quota of bytes.
   */
  void requireSameReigns(Map<TopicPartition, End> ends) {
    var confirmed = new HashSet<TopicPartition>();
    for (Node leader : ends.values().stream().map(End::leader).distinct().toList()) {
      for (View view : viewsAt(leader)) {
        if (ends.get(view.state.topicPartition) instanceof End end
            && end.leader.equals(leader)
            && view.state.leaderId.equals(Optional.of(leader.id()))
            && view.state.leaderEpoch.equals(end.epoch)) {
          confirmed.add(view.state.topicPartition);
        }
      }
    }
    if (confirmed.size() < ends.size()) {
      throw new FencedLeaderEpochException(
          "a partition's leader has changed since the last survey");
    }
  }

  /** Whether the last ends showed a deposed leader at which producers may still be waiting. */
  boolean mayHoldProducersUp(long nowNanos) {
    return deposedSince.values().stream()
        .anyMatch(since -> nowNanos - since < PRODUCERS_PATIENCE_NANOS);
  }

  private void noteDeposed(
      List<View> claims, Map<TopicPartition, View> latest, Set<Integer> replied) {
    var deposed = new HashSet<Reign>();
    for (View claim : claims) {
      TopicPartition partition = claim.state.topicPartition;
      if (!claim.state.leaderId.equals(requireNonNull(latest.get(partition)).state.leaderId)) {
        deposed.add(
            new Reign(
                partition, claim.state.leaderEpoch.orElse(-1), claim.state.leaderId.orElseThrow()));
      }
    }
    // One that has only missed a call still holds its producers.
    deposedSince.keySet().removeIf(one -> replied.contains(one.leader) && !deposed.contains(one));
    deposed.forEach(one -> deposedSince.putIfAbsent(one, System.nanoTime()));
  }

  private Map<TopicPartition, View> latestViews(Collection<TopicDescription> topics) {
    ids =
        topics.stream()
            .collect(Collectors.toMap(TopicDescription::name, TopicDescription::topicId));
    var toAsk = new ArrayDeque<Node>();
    topics.stream()
        .flatMap(topic -> topic.partitions().stream())
        .flatMap(one -> one.replicas().stream())
        .sorted(Comparator.comparing(one -> silent.contains(one.id())))
        .forEach(toAsk::add);
    toAsk.addAll(claimants.values());
    var asked = new HashSet<Integer>();
    var replied = new HashSet<Integer>();
    var views = new HashMap<TopicPartition, View>();
    var claims = new ArrayList<View>();
    while (toAsk.poll() instanceof Node broker) {
      // Each call to a silent broker takes seconds, so it is left alone until it is in sync again.
      boolean isLeftAlone =
          silent.contains(broker.id())
              && !views.isEmpty()
              && views.values().stream().noneMatch(view -> view.inSync().contains(broker.id()));
      if (!broker.isEmpty() && !isLeftAlone && asked.add(broker.id())) {
        claimants.remove(broker.id());
        try {
          for (View view : viewsAt(broker)) {
            if (view.state.leaderId.equals(Optional.of(broker.id()))) {
              claims.add(view);
              claimants.put(broker.id(), broker);
            }
            if (view.equals(views.merge(view.state.topicPartition, view, View::orLater))) {
              view.state.replicaIds.stream()
                  .filter(view.alive::containsKey)
                  .map(view.alive::get)
                  .forEach(toAsk::add);
            }
          }
          replied.add(broker.id());
          silent.remove(broker.id());
        } catch (NetworkException _) {
          silent.add(broker.id());
        }
      }
    }
    if (replied.isEmpty()
        || !views.values().stream().allMatch(it -> replied.containsAll(it.inSync()))) {
      throw new NetworkException("a replica that may be the leader did not reply");
    }
    noteDeposed(claims, views, replied);
    return views;
  }

  private List<View> viewsAt(Node broker) {
    var request = MetadataRequest.Builder.forTopicNames(List.copyOf(ids.keySet()), false);
    var reply = (MetadataResponse) brokers.ask(broker, request);
    for (var topic : reply.topicMetadata()) {
      topic.error().maybeThrow();
      if (!topic.topicId().equals(ids.get(topic.topic()))) {
        throw new InconsistentTopicIdException("the brokers differ on " + topic.topic());
      }
    }
    return reply.topicMetadata().stream()
        .flatMap(topic -> topic.partitionMetadata().stream())
        .map(state -> new View(state, reply.brokersById()))
        .toList();
  }

  private Map<TopicPartition, End> ends(Map<TopicPartition, View> views) {
    var ends = new HashMap<TopicPartition, End>();
    views.values().stream()
        .collect(Collectors.groupingBy(View::leader))
        .forEach(
            (leader, led) -> {
              var asConsumer =
                  ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED);
              var asReplica =
                  ListOffsetsRequest.Builder.forReplica(
                      ApiKeys.LIST_OFFSETS.latestVersion(false),
                      ListOffsetsRequest.DEBUGGING_REPLICA_ID);
              List<View> copied =
                  led.stream().filter(it -> it.state.replicaIds.size() > 1).toList();
              Map<TopicPartition, Long> written =
                  offsets(leader, asReplica, copied, ListOffsetsRequest.LATEST_TIMESTAMP);
              Map<TopicPartition, Long> starts =
                  offsets(leader, asConsumer, led, ListOffsetsRequest.EARLIEST_TIMESTAMP);
              offsets(leader, asConsumer, led, ListOffsetsRequest.LATEST_TIMESTAMP)
                  .forEach(
                      (partition, readable) ->
                          ends.put(
                              partition,
                              new End(
                                  leader,
                                  requireNonNull(views.get(partition)).state.leaderEpoch,
                                  starts.getOrDefault(partition, 0L),
                                  readable,
                                  Math.max(readable, written.getOrDefault(partition, 0L)))));
            });
    return ends;
  }

  private Map<TopicPartition, Long> offsets(
      Node leader, ListOffsetsRequest.Builder request, List<View> views, long timestamp) {
    var epochs = new HashMap<TopicPartition, Optional<Integer>>();
    views.forEach(view -> epochs.put(view.state.topicPartition, view.state.leaderEpoch));
    return views.isEmpty() ? Map.of() : offsets(brokers, leader, request, epochs, timestamp);
  }

  /** It throws unless the broker leads each partition in that epoch. */
  static Map<TopicPartition, Long> offsets(
      Brokers brokers,
      Node leader,
      ListOffsetsRequest.Builder request,
      Map<TopicPartition, Optional<Integer>> epochs,
      long timestamp) {
    var asked = new HashMap<TopicPartition, ListOffsetsPartition>();
    epochs.forEach(
        (partition, epoch) ->
            asked.put(
                partition,
                new ListOffsetsPartition()
                    .setPartitionIndex(partition.partition())
                    .setCurrentLeaderEpoch(epoch.orElse(-1))
                    .setTimestamp(timestamp)));
    request.setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(asked));
    var offsets = new HashMap<TopicPartition, Long>();
    for (var topic : ((ListOffsetsResponse) brokers.ask(leader, request)).topics()) {
      for (var end : topic.partitions()) {
        Errors.forCode(end.errorCode()).maybeThrow();
        offsets.put(new TopicPartition(topic.name(), end.partitionIndex()), end.offset());
      }
    }
    return offsets;
  }
}
