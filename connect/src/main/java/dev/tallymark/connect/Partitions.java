package dev.tallymark.connect;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;

/**
 * Every partition of some topics, read by this one process: a close speaks for them all, so they
 * cannot be shared out. The group only keeps the offsets, and with each the partition's last mark.
 */
final class Partitions {
  private static final Duration POLL = Duration.ofMillis(100);

  /**
   * Kafka forgets offsets that have not been committed for a week, however alive their reader is.
   */
  private static final long RECOMMIT_NANOS = Duration.ofMinutes(1).toNanos();

  /** Is committed in place of a mark, so that a restart alone does not accept the loss. */
  private static final String MADE_AGAIN = "made again";

  private final Admin admin;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final TopicIds earlier;
  private final DepotWitness witness;
  private final List<String> topics;
  private final TopicSettings settings;
  private final Map<String, Uuid> ids = new HashMap<>();
  private final Map<TopicPartition, Long> marks = new HashMap<>();

  /**
   * The leader's epoch of the last record read. By it, Kafka can tell that a log has been cut back.
   */
  private final Map<TopicPartition, Optional<Integer>> readEpochs = new HashMap<>();

  private final Map<TopicPartition, Optional<Integer>> leaderEpochs = new HashMap<>();
  private volatile Set<TopicPartition> known = Set.of();
  private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();
  private long committedAt = System.nanoTime();

  Partitions(
      Admin admin,
      KafkaConsumer<byte[], byte[]> consumer,
      TopicIds earlier,
      DepotWitness witness,
      TopicSettings settings,
      List<String> topics) {
    this.witness = witness;
    this.earlier = earlier;
    this.admin = admin;
    this.consumer = consumer;
    this.topics = topics;
    this.settings = settings;
  }

  /**
   * Where each partition ends now, new ones too. That is past open transactions, which the
   * consumer's own idea of the end is not.
   */
  Map<TopicPartition, Long> survey() throws IOException, InterruptedException {
    var asked = new HashMap<TopicPartition, OffsetSpec>();
    witness.renew();
    for (TopicDescription topic : requireSameTopics()) {
      topic
          .partitions()
          .forEach(
              one ->
                  asked.put(
                      new TopicPartition(topic.name(), one.partition()), OffsetSpec.latest()));
    }
    settings.refresh();
    adopt(asked.keySet());
    // A broker whose news is old may leave out a partition that is known already.
    marks.keySet().forEach(one -> asked.put(one, OffsetSpec.latest()));
    var ends = new HashMap<TopicPartition, Long>();
    await(admin.listOffsets(asked).all())
        .forEach(
            (partition, end) -> {
              ends.put(partition, end.offset());
              if (!end.leaderEpoch().equals(leaderEpochs.get(partition))) {
                // The consumer may not have heard of the new leader. This has it check its position
                // before it tells it again.
                consumer.seek(partition, place(partition, ""));
                leaderEpochs.put(partition, end.leaderEpoch());
              }
            });
    return ends;
  }

  /** Stops if a topic is no longer the one that has been read. Returns them as they are now. */
  Collection<TopicDescription> requireSameTopics() throws IOException, InterruptedException {
    Collection<TopicDescription> now = await(admin.describeTopics(topics).allTopicNames()).values();
    for (TopicDescription topic : now) {
      if (!ids.containsKey(topic.name())) {
        requireSameAsEarlier(topic);
        ids.put(topic.name(), topic.topicId());
      }
      if (!topic.topicId().equals(ids.get(topic.name()))) {
        consumer.commitSync(
            Map.of(new TopicPartition(topic.name(), 0), new OffsetAndMetadata(0, MADE_AGAIN)));
        throw madeAgain(topic.name());
      }
    }
    return now;
  }

  /** Stops if the group read another topic of this name, unless its offsets have been reset. */
  private void requireSameAsEarlier(TopicDescription topic)
      throws IOException, InterruptedException {
    var first = new TopicPartition(topic.name(), 0);
    // A standby may meanwhile write the id to Kafka, then to the depot, and then commit. So these
    // are read in the opposite order.
    OffsetAndMetadata offset = consumer.committed(Set.of(first)).get(first);
    Optional<String> atDepot = witness.read(topic.name());
    // A source always commits a mark, and a reset has none.
    boolean reset = offset != null && offset.metadata().isEmpty();
    try {
      earlier.prepare(topic.partitions().getFirst().replicas().size());
      Optional<Uuid> inKafka = earlier.read(topic.name());
      String id = topic.topicId().toString();
      boolean another =
          Stream.concat(inKafka.map(Uuid::toString).stream(), atDepot.stream())
              .anyMatch(known -> !known.equals(id));
      if (another && !reset) {
        throw madeAgain(topic.name());
      }
      if (atDepot.isPresent() && inKafka.isEmpty() && offset == null) {
        throw new Stop(
            "Kafka has lost what it knew of this source, so records of %s may be lost too. To go on without them, reset the group's offsets to the earliest."
                .formatted(topic.name()));
      }
      if (!inKafka.equals(Optional.of(topic.topicId()))) {
        earlier.write(topic.name(), topic.topicId());
      }
      witness.write(topic.name(), topic.topicId());
    } catch (AuthorizationException | PolicyViolationException e) {
      throw new Stop(
          "Kafka does not let the source make, read or write the topic %s, by which it knows a topic that was deleted unread. Make it, compacted and with one partition, and grant those rights: %s"
              .formatted(TopicIds.TOPIC, e.getMessage()));
    }
  }

  /**
   * Returns if every partition's leader replies, and can take records. From a thread of its own.
   */
  void probe() throws InterruptedException {
    var asked = new HashMap<TopicPartition, OffsetSpec>();
    known.forEach(partition -> asked.put(partition, OffsetSpec.latest()));
    if (asked.isEmpty()) {
      throw new KafkaException("no partition is known yet");
    }
    var _ = await(admin.listOffsets(asked).all());
    settings.requireWritable();
  }

  private static Stop madeAgain(String topic) {
    return new Stop(
        topic
            + " was deleted and made again, so facts may be lost. To go on without them, reset the group's offsets to the earliest.");
  }

  private void adopt(Set<TopicPartition> all) throws InterruptedException {
    var fresh = new HashSet<>(all);
    fresh.removeAll(marks.keySet());
    if (fresh.isEmpty()) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> saved = consumer.committed(fresh);
    fresh.forEach(partition -> marks.put(partition, Long.MIN_VALUE));
    consumer.assign(marks.keySet());
    known = Set.copyOf(marks.keySet());
    for (TopicPartition partition : fresh) {
      if (saved.get(partition) instanceof OffsetAndMetadata offset) {
        if (MADE_AGAIN.equals(offset.metadata())) {
          throw madeAgain(partition.topic());
        }
        String[] markAndSignature = offset.metadata().split(" ", 2);
        if (markAndSignature.length > 1 && !witness.adoptSignature(markAndSignature[1])) {
          throw new Stop(
              "The group's offsets of %s were committed for another fleet or depot, so this depot may lack the records before them. Give each source its own --group. If the other is gone for good, reset the group's offsets to the earliest."
                  .formatted(partition.topic()));
        }
        consumer.seek(partition, offset);
        readEpochs.put(partition, offset.leaderEpoch());
        time(markAndSignature[0]).ifPresent(mark -> mark(partition, mark));
      } else {
        // Not the earliest that is left: Kafka may have deleted records, and forgotten the group.
        consumer.seek(partition, 0);
      }
    }
  }

  ConsumerRecords<byte[], byte[]> poll() throws IOException, InterruptedException {
    try {
      var compacted = new HashMap<TopicPartition, Long>();
      marks.keySet().stream()
          .filter(partition -> settings.isCompacted(partition.topic()))
          .forEach(partition -> compacted.put(partition, consumer.position(partition)));
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
      compacted.forEach((partition, from) -> requireNoGap(records, partition, from));
      records
          .nextOffsets()
          .forEach((partition, next) -> readEpochs.put(partition, next.leaderEpoch()));
      return records;
    } catch (LogTruncationException e) {
      throw e;
    } catch (OffsetOutOfRangeException e) {
      var _ = survey(); // It stops in its own way if the topic is another.
      throw gone(e);
    }
  }

  /** Compaction deletes records with no error. The gap looks like that of a transaction. */
  private static void requireNoGap(
      ConsumerRecords<byte[], byte[]> records, TopicPartition partition, long from) {
    if (records.nextOffsets().get(partition) instanceof OffsetAndMetadata next
        && next.offset() - from > records.records(partition).size()) {
      throw new Stop(
          "%s is compacted, and lacks records between the offsets %d and %d, so facts may be lost. To go on without them, set the topic's cleanup.policy to delete."
              .formatted(partition, from, next.offset()));
    }
  }

  /**
   * Goes back to where the log parts from the one that was read. To send a record again is safe.
   */
  void rewind(LogTruncationException cut) {
    if (!cut.divergentOffsets().keySet().containsAll(cut.partitions())) {
      throw gone(cut);
    }
    cut.divergentOffsets()
        .forEach(
            (partition, offset) -> {
              consumer.seek(partition, offset);
              readEpochs.put(partition, offset.leaderEpoch());
            });
  }

  private static Stop gone(OffsetOutOfRangeException e) {
    return new Stop(
        "Kafka no longer has the records at %s, so facts may be lost. To go on without them, reset the group's offsets."
            .formatted(e.offsetOutOfRangePartitions()));
  }

  private OffsetAndMetadata place(TopicPartition partition, String metadata) {
    return new OffsetAndMetadata(
        consumer.position(partition),
        readEpochs.getOrDefault(partition, Optional.empty()),
        metadata);
  }

  /** Whether {@link #poll} has handed over all that lies before these ends. */
  boolean hasRead(Map<TopicPartition, Long> ends) {
    return ends.entrySet().stream()
        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
  }

  void mark(TopicPartition partition, long time) {
    marks.merge(partition, time, Math::max);
  }

  /** {@code Long.MIN_VALUE} until every partition has had a mark. */
  long leastMark() {
    return marks.values().stream().min(Long::compare).orElse(Long.MIN_VALUE);
  }

  /** Only when the depot has acknowledged all that {@link #poll} has handed over. */
  void commit() throws InterruptedException {
    String signed = witness.signature().map(signature -> " " + signature).orElse("");
    var now = new HashMap<TopicPartition, OffsetAndMetadata>();
    marks.forEach((partition, mark) -> now.put(partition, place(partition, mark + signed)));
    if (!now.equals(committed) || System.nanoTime() - committedAt > RECOMMIT_NANOS) {
      consumer.commitSync(now);
      committed = now;
      committedAt = System.nanoTime();
    }
  }

  static OptionalLong time(String text) {
    try {
      return OptionalLong.of(Long.parseLong(text));
    } catch (NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  static <T> T await(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
    }
  }
}
