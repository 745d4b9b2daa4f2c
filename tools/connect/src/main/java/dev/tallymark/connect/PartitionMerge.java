package dev.tallymark.connect;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Holds fetched records back, to hand a topic's over in the order of their timestamps. A key moves
 * when its topic gains partitions, and its changes must still take effect in order. Each partition
 * keeps its own order, whatever its timestamps are.
 *
 * <p>A record waits only for what the other partitions had just after it was fetched. Later ends
 * would never be reached while the topic has steady traffic.
 */
final class PartitionMerge {
  /** A partition that holds so much is not fetched. */
  private static final int FULL_BYTES = 256 << 10;

  private static final int BYTES_A_RECORD = 128;

  /** Some records that were fetched, and where the partitions ended after that. */
  private static final class Fetch {
    Map<TopicPartition, Long> ends = Map.of();
    boolean hasRecords;
  }

  private record Held(ConsumerRecord<byte[], byte[]> record, Fetch fetch) {
    long bytes() {
      return BYTES_A_RECORD + record.serializedKeySize() + record.serializedValueSize();
    }
  }

  /** Never empty while it is among those that are held. */
  private static final class Queue {
    final Deque<Held> records = new ArrayDeque<>();
    long bytes;
  }

  private final Map<TopicPartition, Queue> held = new HashMap<>();

  /** Its ends have not been asked for yet. */
  private Fetch latest = new Fetch();

  void add(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      Queue queue = held.computeIfAbsent(partition, _ -> new Queue());
      queue.records.add(new Held(record, latest));
      queue.bytes += queue.records.getLast().bytes();
      latest.hasRecords = true;
    }
  }

  void drop(TopicPartition partition) {
    held.remove(partition);
  }

  /** Those of which no more should be fetched for now. */
  Set<TopicPartition> full() {
    return held.entrySet().stream()
        .filter(one -> one.getValue().bytes >= FULL_BYTES)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  OptionalLong firstHeld(TopicPartition partition) {
    return held.get(partition) instanceof Queue queue
        ? OptionalLong.of(queue.records.getFirst().record.offset())
        : OptionalLong.empty();
  }

  /**
   * The records that none of their topic's which is still in Kafka can come before. If a call to
   * Kafka fails, it keeps them all.
   *
   * @param endsNow asks Kafka. An end from before the held records were fetched would not do, and a
   *     consumer's own idea of its lag may be that old.
   * @param position of the first record that has not been fetched
   */
  List<ConsumerRecord<byte[], byte[]>> take(
      List<TopicPartition> partitions,
      Function<List<TopicPartition>, Map<TopicPartition, Long>> endsNow,
      ToLongFunction<TopicPartition> position) {
    List<List<TopicPartition>> topics =
        partitions.stream().collect(Collectors.groupingBy(TopicPartition::topic)).values().stream()
            .filter(own -> own.stream().anyMatch(held::containsKey))
            .toList();
    List<TopicPartition> merged =
        topics.stream().filter(own -> own.size() > 1).flatMap(List::stream).toList();
    if (latest.hasRecords) {
      latest.ends = merged.isEmpty() ? Map.of() : endsNow.apply(merged);
      latest = new Fetch();
    }
    var positions = new HashMap<TopicPartition, Long>();
    merged.forEach(partition -> positions.put(partition, position.applyAsLong(partition)));
    var taken = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    topics.forEach(own -> takeOfTopic(own, positions, taken));
    return taken;
  }

  private void takeOfTopic(
      List<TopicPartition> partitions,
      Map<TopicPartition, Long> positions,
      List<ConsumerRecord<byte[], byte[]>> taken) {
    var heads =
        new PriorityQueue<TopicPartition>(
            Comparator.comparingLong(it -> queueOf(it).records.getFirst().record.timestamp()));
    // Those that give no more for now. Their positions are of the first record that they keep.
    var stopped = new ArrayList<TopicPartition>();
    partitions.forEach(it -> (held.containsKey(it) ? heads : stopped).add(it));
    var cleared = new HashSet<Fetch>();
    while (heads.poll() instanceof TopicPartition partition) {
      Queue queue = queueOf(partition);
      Held next = queue.records.getFirst();
      // A partition that has no end there was added since.
      if (cleared.add(next.fetch)
          && stopped.stream()
              .anyMatch(
                  it -> positions.getOrDefault(it, 0L) < next.fetch.ends.getOrDefault(it, 0L))) {
        // The others go on, or this one's traffic would starve a record that is stamped ahead.
        positions.put(partition, next.record.offset());
        stopped.add(partition);
        cleared.clear();
        continue;
      }
      taken.add(queue.records.removeFirst().record);
      queue.bytes -= next.bytes();
      if (queue.records.isEmpty()) {
        held.remove(partition);
        stopped.add(partition);
        cleared.clear();
      } else {
        heads.add(partition);
      }
    }
  }

  private Queue queueOf(TopicPartition partition) {
    return requireNonNull(held.get(partition));
  }
}
