package dev.tallymark.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;

/** Broker 0 has lost Kafka's controller, and still takes itself for the leader (C1). */
class LeaderLogsTest {
  private static final Uuid TOPIC = new Uuid(7, 7);
  private static final TopicPartition FIRST = new TopicPartition("scans", 0);
  private static final List<Node> ALL =
      IntStream.range(0, 3).mapToObj(id -> new Node(id, "localhost", 1 + id)).toList();

  /** What one broker believes of each partition, and where its own logs end. */
  private record Belief(int partitions, int leader, int epoch, List<Integer> inSync, long end) {}

  private final Belief deposed = new Belief(1, 0, 4, List.of(0, 1, 2), 50);
  private final Map<Integer, Belief> reachable = new HashMap<>(Map.of(0, deposed));
  private final LeaderLogs logs = new LeaderLogs(this::ask);
  private int unanswered;

  /** The brokers that Kafka gives an address for. It gives none for one that is fenced. */
  private List<Node> named = ALL;

  @Test
  void theEndIsThatOfTheLatestLeader() throws Exception {
    reachable.put(1, deposed);
    reachable.put(2, new Belief(1, 2, 5, List.of(1, 2), 200));

    assertThat(ends().values())
        .extracting(end -> end.leader().id(), LeaderLogs.End::written)
        .containsExactly(tuple(2, 200L));
  }

  @Test
  void aPartitionThatItHasNotHeardOfIsThereToo() throws Exception {
    reachable.put(1, new Belief(2, 1, 5, List.of(1), 200));

    assertThat(ends()).containsOnlyKeys(FIRST, new TopicPartition("scans", 1));
  }

  @Test
  void thereIsNoEndWhileAReplicaThatMayLeadIsSilent() {
    reachable.put(1, deposed);

    assertThatThrownBy(this::ends).isInstanceOf(NetworkException.class);
  }

  @Test
  void producersGetTheTimeToGiveUpOnIt() throws Exception {
    reachable.put(1, deposed);
    reachable.put(2, deposed);
    var _ = ends();
    assertThat(logs.mayHoldProducersUp(System.nanoTime())).isFalse();

    reachable.put(2, new Belief(1, 2, 5, List.of(1, 2), 200));
    reachable.put(1, new Belief(1, 2, 5, List.of(1, 2), 200));
    named = ALL.subList(1, 3);
    long before = System.nanoTime();
    var _ = ends();
    reachable.remove(0);
    var _ = ends();
    assertThat(logs.mayHoldProducersUp(before + Duration.ofSeconds(30).toNanos())).isTrue();
    assertThat(logs.mayHoldProducersUp(System.nanoTime() + Duration.ofSeconds(40).toNanos()))
        .isFalse();
  }

  @Test
  void aSilentReplicaIsLeftAloneUntilItIsInSyncAgain() throws Exception {
    var shrunk = new Belief(1, 0, 4, List.of(0, 1), 50);
    reachable.putAll(Map.of(0, shrunk, 1, shrunk));
    var _ = ends();
    var _ = ends();
    assertThat(unanswered).isOne();

    reachable.putAll(Map.of(0, deposed, 1, deposed, 2, new Belief(1, 2, 5, List.of(1, 2), 200)));
    assertThat(ends().values()).extracting(LeaderLogs.End::written).containsExactly(200L);
  }

  private Map<TopicPartition, LeaderLogs.End> ends() throws InterruptedException {
    var asItKnowsIt = new TopicPartitionInfo(0, named.getFirst(), named, named);
    return logs.ends(
        List.of(new TopicDescription("scans", false, List.of(asItKnowsIt), Set.of(), TOPIC)));
  }

  private AbstractResponse ask(Node broker, AbstractRequest.Builder<?> request) {
    if (!(reachable.get(broker.id()) instanceof Belief belief)) {
      unanswered++;
      throw new NetworkException("no reply");
    }
    var offsets = new ListOffsetsTopicResponse().setName("scans");
    var topic = new MetadataResponseTopic().setName("scans").setTopicId(TOPIC);
    for (int index = 0; index < belief.partitions; index++) {
      offsets
          .partitions()
          .add(new ListOffsetsPartitionResponse().setPartitionIndex(index).setOffset(belief.end));
      topic
          .partitions()
          .add(
              new MetadataResponsePartition()
                  .setPartitionIndex(index)
                  .setLeaderId(belief.leader)
                  .setLeaderEpoch(belief.epoch)
                  .setReplicaNodes(List.of(0, 1, 2))
                  .setIsrNodes(belief.inSync));
    }
    return request instanceof ListOffsetsRequest.Builder
        ? new ListOffsetsResponse(new ListOffsetsResponseData().setTopics(List.of(offsets)))
        : MetadataResponse.prepareResponse(true, 0, named, "cluster", 0, List.of(topic), 0);
  }
}
