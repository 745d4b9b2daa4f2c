package dev.tallymark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.junit.jupiter.api.Test;

class LeaderLogsTest {
  private static final TopicPartition SCANS = new TopicPartition("scans", 0);

  @Test
  void aPartitionEndsWhereTheSuccessorOfADeposedLeaderHasIt() {
    var deposed = new Node(1, "one", 9092);
    var successor = new Node(2, "two", 9092);
    var outOfSync = new Node(3, "three", 9092);
    var asTheDeposedKnowsIt =
        new TopicPartitionInfo(
            0, deposed, List.of(deposed, successor, outOfSync), List.of(deposed, successor));

    Map<TopicPartition, Long> ends =
        LeaderLogs.ends(
            List.of(new TopicDescription(SCANS.topic(), false, List.of(asTheDeposedKnowsIt))),
            (broker, _) -> {
              assertThat(broker).isNotEqualTo(outOfSync);
              return endingAt(broker.equals(deposed) ? 54 : 202);
            });

    assertThat(ends).isEqualTo(Map.of(SCANS, 202L));
  }

  private static ListOffsetsResponse endingAt(long offset) {
    var topic =
        ListOffsetsResponse.singletonListOffsetsTopicResponse(SCANS, Errors.NONE, -1, offset, 0);
    return new ListOffsetsResponse(new ListOffsetsResponseData().setTopics(List.of(topic)));
  }
}
