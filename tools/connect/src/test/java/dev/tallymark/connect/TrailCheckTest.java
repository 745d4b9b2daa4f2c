package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.client.SourceClient.Offset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.record.TimestampType;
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
  private long connections;
  private int fetches;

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

  @Test
  void aRecordThatTheLogHasShownIsNotFetchedAgainWhileItsLeaderLasts() {
    var isDeposed = new AtomicBoolean();
    var check =
        new TrailCheck(
            (_, request) -> reply(request),
            () -> connections,
            relied -> {
              if (isDeposed.get() && relied.containsKey(PARTITION)) {
                throw new FencedLeaderEpochException("deposed");
              }
            },
            _ -> false);
    var ends =
        Map.of(
            PARTITION,
            new LeaderLogs.End(new Node(0, "localhost", 1), Optional.of(0), 0, 200, 200));
    check.surveyed(ends);
    check.requireFollow(Map.of(), polled(100, 0));
    check.requireFollow(placeAfter(100, 0), polled(101, 0));
    assertThat(check.surveyed(ends)).isTrue();
    assertThat(check.broken(placeAfter(101, 0))).isEmpty();
    assertThat(fetches).isZero();

    isDeposed.set(true);
    assertThatThrownBy(() -> check.broken(placeAfter(101, 0))).hasMessage("deposed");
    isDeposed.set(false);

    // Neither another source's place nor a record of an unknown leader's is taken on trust.
    assertThat(check.broken(placeAfter(110, 0))).containsExactly(PARTITION);
    check.requireFollow(Map.of(), polled(102, 1));
    assertThat(check.broken(placeAfter(102, 1))).containsExactly(PARTITION);

    connections++;
    assertThatThrownBy(() -> check.broken(placeAfter(101, 0)))
        .hasMessageContaining("started again");
    assertThat(check.surveyed(ends)).isFalse();
    assertThat(check.broken(placeAfter(101, 0))).containsExactly(PARTITION);
  }

  private static ConsumerRecords<byte[], byte[]> polled(long offset, int epoch) {
    var record =
        new ConsumerRecord<byte[], byte[]>(
            "t",
            0,
            offset,
            offset,
            TimestampType.CREATE_TIME,
            -1,
            3,
            null,
            "old".getBytes(UTF_8),
            new RecordHeaders(),
            Optional.of(epoch));
    return new ConsumerRecords<>(Map.of(PARTITION, List.of(record)), Map.of());
  }

  private static Map<TopicPartition, Offset> placeAfter(long offset, int epoch) {
    Trail trail = new Trail(List.of()).then(polled(offset, epoch).records(PARTITION), 0);
    return Map.of(PARTITION, new Offset("id", epoch, offset + 1, Long.MIN_VALUE, trail.text()));
  }

  private long offsetToReadFrom() {
    var trail = new Trail(List.of());
    for (long offset = 0; offset < 120; offset++) {
      int checksum = Trail.checksum(0, offset, null, "old".getBytes(UTF_8), new Header[0]);
      trail = trail.then(new Trail.Print(offset, checksum), 0);
    }
    var check = new TrailCheck((_, request) -> reply(request), () -> 1, _ -> {}, _ -> false);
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
    fetches++;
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
