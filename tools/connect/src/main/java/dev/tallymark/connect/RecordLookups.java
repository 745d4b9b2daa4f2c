package dev.tallymark.connect;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.Utils;

/** Asks the leaders that one survey found what their logs hold now. */
final class RecordLookups {
  sealed interface Found {}

  /** It may be of an aborted transaction, or a transaction's end. */
  record Present(int epoch, int checksum, long timestamp) implements Found {}

  /** Retention or compaction has deleted it, and all others from there to {@code next}. */
  record Deleted(long next) implements Found {}

  record BeyondTheEnd() implements Found {}

  /** The last that names topics, as brokers without topic ids need. */
  private static final short FETCH_VERSION = 12;

  /** Enough for the end of a transaction. Whatever comes with it counts against a quota. */
  private static final int FIRST_BYTES = 512;

  private static final int MAX_BYTES = 8 << 20;

  private final LeaderLogs.Brokers brokers;
  private final Map<TopicPartition, LeaderLogs.End> ends;

  RecordLookups(LeaderLogs.Brokers brokers, Map<TopicPartition, LeaderLogs.End> ends) {
    this.brokers = brokers;
    this.ends = ends;
  }

  LeaderLogs.End endOf(TopicPartition partition) {
    return requireNonNull(ends.get(partition));
  }

  Found at(TopicPartition partition, long offset) {
    return requireNonNull(at(Map.of(partition, offset)).get(partition));
  }

  Map<TopicPartition, Found> at(Map<TopicPartition, Long> offsets) {
    var found = new HashMap<TopicPartition, Found>();
    var byLeader = new HashMap<Node, Map<TopicPartition, Long>>();
    offsets.forEach(
        (it, offset) -> {
          if (offset < 0) {
            found.put(it, new Deleted(0));
          } else {
            byLeader.computeIfAbsent(endOf(it).leader(), _ -> new HashMap<>()).put(it, offset);
          }
        });
    byLeader.forEach(
        (leader, open) -> {
          // Only a reply's first batch may be larger than was asked for.
          for (int bytes = FIRST_BYTES; !open.isEmpty(); bytes = Math.min(4 * bytes, MAX_BYTES)) {
            Map<TopicPartition, Found> some = fetch(leader, open, bytes);
            if (some.isEmpty()) {
              throw new OffsetNotAvailableException("the leader does not yet serve " + open);
            }
            found.putAll(some);
            open.keySet().removeAll(some.keySet());
          }
        });
    return found;
  }

  private Map<TopicPartition, Found> fetch(
      Node leader, Map<TopicPartition, Long> offsets, int bytes) {
    var asked = new HashMap<TopicPartition, FetchRequest.PartitionData>();
    offsets.forEach(
        (it, offset) ->
            asked.put(
                it,
                new FetchRequest.PartitionData(
                    Uuid.ZERO_UUID,
                    offset,
                    FetchRequest.INVALID_LOG_START_OFFSET,
                    bytes,
                    endOf(it).epoch())));
    var request = FetchRequest.Builder.forConsumer(FETCH_VERSION, 0, 0, asked);
    var reply = (FetchResponse) brokers.ask(leader, request.setMaxBytes(MAX_BYTES));
    reply.error().maybeThrow();
    var found = new HashMap<TopicPartition, Found>();
    for (var topic : reply.data().responses()) {
      for (var data : topic.partitions()) {
        var partition = new TopicPartition(topic.topic(), data.partitionIndex());
        read(partition, requireNonNull(offsets.get(partition)), data)
            .ifPresent(it -> found.put(partition, it));
      }
    }
    // A broker replies with nothing to a client that is over its quota. The next call waits.
    return found.isEmpty() && reply.throttleTimeMs() > 0 ? fetch(leader, offsets, bytes) : found;
  }

  private Optional<Found> read(
      TopicPartition partition, long offset, FetchResponseData.PartitionData data) {
    Errors error = Errors.forCode(data.errorCode());
    if (error == Errors.OFFSET_OUT_OF_RANGE) {
      long start = startOf(partition);
      return Optional.of(offset < start ? new Deleted(start) : new BeyondTheEnd());
    }
    error.maybeThrow();
    var batches = FetchResponse.recordsOrFail(data).batches().iterator();
    if (batches.hasNext()) {
      return Optional.of(find(batches.next(), offset));
    }
    return offset >= Math.max(data.highWatermark(), endOf(partition).written())
        ? Optional.of(new BeyondTheEnd())
        : Optional.empty();
  }

  private static Found find(RecordBatch batch, long offset) {
    Found found = new Deleted(offset + 1);
    for (var record : batch) {
      if (record.offset() == offset) {
        int epoch = batch.partitionLeaderEpoch();
        byte[] key = Utils.toNullableArray(record.key());
        byte[] value = Utils.toNullableArray(record.value());
        found =
            new Present(
                epoch,
                Trail.checksum(epoch, record.timestamp(), key, value, record.headers()),
                record.timestamp());
      }
    }
    return found;
  }

  private long startOf(TopicPartition partition) {
    return requireNonNull(
        offsets(List.of(partition), ListOffsetsRequest.EARLIEST_TIMESTAMP).get(partition));
  }

  /** One call to each leader. */
  Map<TopicPartition, Long> offsets(List<TopicPartition> partitions, long timestamp) {
    var found = new HashMap<TopicPartition, Long>();
    partitions.stream()
        .collect(Collectors.groupingBy(partition -> endOf(partition).leader()))
        .forEach(
            (leader, led) -> {
              var epochs = new HashMap<TopicPartition, Optional<Integer>>();
              led.forEach(partition -> epochs.put(partition, endOf(partition).epoch()));
              var request =
                  ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED);
              found.putAll(LeaderLogs.offsets(brokers, leader, request, epochs, timestamp));
            });
    return found;
  }

  /** Where the first later epoch begins, or {@code Long.MAX_VALUE} if none is known to. */
  long endOfEpoch(TopicPartition partition, int epoch) {
    int current = endOf(partition).epoch().orElse(-1);
    if (epoch < 0 || epoch >= current) {
      return Long.MAX_VALUE;
    }
    var asked =
        new OffsetForLeaderPartition()
            .setPartition(partition.partition())
            .setCurrentLeaderEpoch(current)
            .setLeaderEpoch(epoch);
    var topics = new OffsetForLeaderTopicCollection();
    topics.add(
        new OffsetForLeaderTopic().setTopic(partition.topic()).setPartitions(List.of(asked)));
    var request = OffsetsForLeaderEpochRequest.Builder.forConsumer(topics);
    var reply = (OffsetsForLeaderEpochResponse) brokers.ask(endOf(partition).leader(), request);
    var found = reply.data().topics().iterator().next().partitions().getFirst();
    Errors.forCode(found.errorCode()).maybeThrow();
    return found.endOffset() < 0 ? Long.MAX_VALUE : found.endOffset();
  }
}
