package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.client.SourceClient.Offset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.junit.jupiter.api.Test;

/** A source has read 120 records. Kafka is restored to the first 40, and takes others. */
class TrailCheckTest {
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);
  private static final long RESTORED = 40;

  private long logStart;

  @Test
  void theSourceGoesBackToBeforeTheNewRecords() {
    assertThat(offsetToReadFrom()).isBetween(logStart, RESTORED);
  }

  @Test
  @KnownBug("an offset that Kafka still has")
  void alsoIfKafkaHasSinceDeletedRecordsThatWereRead() {
    logStart = 30;
    assertThat(offsetToReadFrom())
        .as("an offset that Kafka still has")
        .isBetween(logStart, RESTORED);
  }

  private long offsetToReadFrom() {
    var trail = new Trail(List.of());
    for (long offset = 0; offset < 120; offset++) {
      int checksum = Trail.checksum(0, offset, null, "old".getBytes(UTF_8), new Header[0]);
      trail = trail.then(new Trail.Print(offset, checksum), 0);
    }
    var check = new TrailCheck((_, request) -> reply(request), () -> 1);
    var leader = new Node(0, "localhost", 1);
    check.surveyed(
        Map.of(PARTITION, new LeaderLogs.End(leader, Optional.of(0), logStart, 200, 200)));
    var place = new Offset("id", 0, 120, Long.MIN_VALUE, trail.text());
    return check.setBacks(Map.of(PARTITION, place)).getOrDefault(PARTITION, place).offset();
  }

  private AbstractResponse reply(AbstractRequest.Builder<?> request) {
    if (!(request.build() instanceof FetchRequest fetch)) {
      var start =
          ListOffsetsResponse.singletonListOffsetsTopicResponse(
              PARTITION, Errors.NONE, 0, logStart, 0);
      return new ListOffsetsResponse(new ListOffsetsResponseData().setTopics(List.of(start)));
    }
    long offset = fetch.data().topics().getFirst().partitions().getFirst().fetchOffset();
    var record = new SimpleRecord(offset, (offset < RESTORED ? "old" : "new").getBytes(UTF_8));
    var found =
        new FetchResponseData.PartitionData()
            .setErrorCode((offset < logStart ? Errors.OFFSET_OUT_OF_RANGE : Errors.NONE).code())
            .setRecords(MemoryRecords.withRecords(offset, Compression.NONE, 0, record));
    var topic = new FetchableTopicResponse().setTopic("t").setPartitions(List.of(found));
    return FetchResponse.of(new FetchResponseData().setResponses(List.of(topic)));
  }
}
