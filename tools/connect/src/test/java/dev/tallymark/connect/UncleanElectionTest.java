package dev.tallymark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.client.SourceClient.Offset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.junit.jupiter.api.Test;

/**
 * A reference's source has read 400 records. Kafka keeps only the first of them, and takes others.
 */
class UncleanElectionTest {
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);
  private static final long READ = 400;

  private long newRecordsAreLaterBy = READ;

  @Test
  void itGoesOnWithTheFirstNewRecord() {
    for (long kept = 1; kept < READ; kept += 7) {
      assertThat(offsetToReadFrom(_ -> 0, kept, 1)).isEqualTo(kept);
    }
  }

  @Test
  void alsoIfTheLeaderHadChangedJustBefore() {
    assertThat(offsetToReadFrom(offset -> offset < 195 ? 0 : 1, 200, 2)).isEqualTo(200);
  }

  @Test
  void alsoIfARestoredKafkaGivesAnEpochOutAgain() {
    assertThat(offsetToReadFrom(offset -> offset < 200 ? 0 : 2, 200, 2)).isEqualTo(200);
  }

  @Test
  void whereNoEpochTellsThemApartItNeitherSkipsNorRepeatsAChange() {
    for (long length : List.of(210L, 399L, READ, 500L)) {
      for (long kept = 1; kept < 210; kept++) {
        try {
          assertThat(offsetToReadFrom(_ -> 0, kept, 0, length)).isEqualTo(kept);
        } catch (Stop stop) {
          assertThat(stop).hasMessageContaining("snapshot");
        }
      }
    }
  }

  @Test
  void norIfTheLeaderChangesAfterARollback() {
    for (long kept = 1; kept < READ - 20; kept += 7) {
      long elected = kept + 20;
      try {
        assertThat(offsetToReadFrom(_ -> 0, at -> at < elected ? 0 : 1, kept, 1, READ))
            .isEqualTo(kept);
      } catch (Stop stop) {
        assertThat(stop).hasMessageContaining("snapshot");
      }
    }
  }

  @Test
  @KnownBug("the first record that is read")
  void evenIfTheNewRecordsHaveOldTimestamps() {
    newRecordsAreLaterBy = 0;

    assertThat(offsetToReadFrom(_ -> 0, at -> at < 52 ? 0 : 1, 50, 1, READ))
        .as("the first record that is read")
        .isEqualTo(50);
  }

  @Test
  void andGoesOnIfNoRecordFollowsOneThatItKnows() {
    assertThat(offsetToReadFrom(_ -> 0, 1, 0, 1)).isEqualTo(1);
  }

  private long offsetToReadFrom(LongToIntFunction epochs, long kept, int newEpoch) {
    return offsetToReadFrom(epochs, kept, newEpoch, READ);
  }

  private long offsetToReadFrom(LongToIntFunction epochs, long kept, int newEpoch, long length) {
    return offsetToReadFrom(
        epochs, at -> at < kept ? epochs.applyAsInt(at) : newEpoch, kept, newEpoch, length);
  }

  private long offsetToReadFrom(
      LongToIntFunction epochs, LongToIntFunction now, long kept, int newEpoch, long length) {
    List<ConsumerRecord<byte[], byte[]>> read =
        LongStream.range(0, READ)
            .mapToObj(
                at ->
                    new ConsumerRecord<byte[], byte[]>(
                        "t",
                        0,
                        at,
                        at,
                        TimestampType.CREATE_TIME,
                        -1,
                        1,
                        null,
                        new byte[] {0},
                        new RecordHeaders(),
                        Optional.of(epochs.applyAsInt(at))))
            .toList();
    Trail trail = new Trail(List.of()).then(read, 0).notingReigns(-1, read);
    var check =
        new TrailCheck(
            (_, request) -> reply(request, now, kept, length), () -> 1, _ -> {}, _ -> true);
    var end =
        new LeaderLogs.End(new Node(0, "localhost", 1), Optional.of(newEpoch), 0, length, length);
    check.surveyed(Map.of(PARTITION, end));
    var place = new Offset("id", epochs.applyAsInt(READ - 1), READ, Long.MIN_VALUE, trail.text());
    return check.setBacks(Map.of(PARTITION, place)).getOrDefault(PARTITION, place).offset();
  }

  private AbstractResponse reply(
      AbstractRequest.Builder<?> builder, LongToIntFunction epochs, long kept, long length) {
    AbstractRequest request = builder.build();
    if (request instanceof OffsetsForLeaderEpochRequest asked) {
      int epoch = asked.data().topics().iterator().next().partitions().getFirst().leaderEpoch();
      long end = LongStream.range(0, length).filter(at -> epochs.applyAsInt(at) <= epoch).count();
      var data = new OffsetForLeaderEpochResponseData();
      data.topics()
          .add(
              new OffsetForLeaderTopicResult()
                  .setTopic("t")
                  .setPartitions(List.of(new EpochEndOffset().setEndOffset(end))));
      return new OffsetsForLeaderEpochResponse(data);
    }
    long at =
        ((FetchRequest) request).data().topics().getFirst().partitions().getFirst().fetchOffset();
    var record =
        new SimpleRecord(
            at < kept ? at : newRecordsAreLaterBy + at, new byte[] {(byte) (at < kept ? 0 : 1)});
    var found =
        new FetchResponseData.PartitionData()
            .setRecords(
                MemoryRecords.withRecords(at, Compression.NONE, epochs.applyAsInt(at), record));
    if (at >= length) {
      found.setRecords(MemoryRecords.EMPTY);
    }
    var topic =
        new FetchResponseData.FetchableTopicResponse().setTopic("t").setPartitions(List.of(found));
    return FetchResponse.of(new FetchResponseData().setResponses(List.of(topic)));
  }
}
