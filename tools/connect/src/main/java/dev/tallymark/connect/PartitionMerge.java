package dev.tallymark.connect;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Holds fetched records back, to hand a topic's over in the order of their timestamps. A key moves
 * when its topic gains partitions, and its changes must still take effect in order. Each partition
 * keeps its own order, whatever its timestamps are.
 */
final class PartitionMerge {
  private final Map<TopicPartition, Deque<ConsumerRecord<byte[], byte[]>>> held = new HashMap<>();

  void add(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records) {
    if (!records.isEmpty()) {
      held.computeIfAbsent(partition, _ -> new ArrayDeque<>()).addAll(records);
    }
  }

  void drop(TopicPartition partition) {
    held.remove(partition);
  }

  Set<TopicPartition> withRecords() {
    return Set.copyOf(held.keySet());
  }

  OptionalLong firstHeld(TopicPartition partition) {
    var records = held.get(partition);
    return records == null ? OptionalLong.empty() : OptionalLong.of(records.getFirst().offset());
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
    List<TopicPartition> asked =
        topics.stream().filter(own -> own.size() > 1).flatMap(List::stream).toList();
    Map<TopicPartition, Long> ends = asked.isEmpty() ? Map.of() : endsNow.apply(asked);
    Set<TopicPartition> unread =
        asked.stream()
            .filter(it -> position.applyAsLong(it) < ends.getOrDefault(it, Long.MAX_VALUE))
            .collect(Collectors.toSet());
    var taken = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    topics.forEach(own -> taken.addAll(takeOfTopic(own, unread::contains)));
    return taken;
  }

  private List<ConsumerRecord<byte[], byte[]>> takeOfTopic(
      List<TopicPartition> partitions, Predicate<TopicPartition> hasMoreInKafka) {
    var taken = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    var heads =
        new PriorityQueue<Deque<ConsumerRecord<byte[], byte[]>>>(
            Comparator.comparingLong(records -> records.getFirst().timestamp()));
    for (TopicPartition partition : partitions) {
      var records = held.get(partition);
      if (records != null) {
        heads.add(records);
      } else if (hasMoreInKafka.test(partition)) {
        return taken;
      }
    }
    while (!heads.isEmpty()) {
      var records = heads.remove();
      taken.add(records.removeFirst());
      if (!records.isEmpty()) {
        heads.add(records);
        continue;
      }
      var partition = new TopicPartition(taken.getLast().topic(), taken.getLast().partition());
      held.remove(partition);
      if (hasMoreInKafka.test(partition)) {
        break;
      }
    }
    return taken;
  }
}
