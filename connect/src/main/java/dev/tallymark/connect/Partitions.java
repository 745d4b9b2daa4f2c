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
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every partition of some topics, read by this one process: a close speaks for them all, so they
 * cannot be shared out. The group only keeps the offsets, and with each the partition's last mark.
 */
final class Partitions {
  private static final Logger LOG = LoggerFactory.getLogger(Partitions.class);
  private static final Duration POLL = Duration.ofMillis(100);

  /**
   * Kafka forgets offsets that have not been committed for a week, however alive their reader is.
   */
  private static final long RECOMMIT_NANOS = Duration.ofMinutes(1).toNanos();

  /** A consumer that is told of a new leader moves there sooner. */
  private static final int MAX_SURVEYS_ASTRAY = 3;

  /** Is committed in place of a mark, so that a restart alone does not accept the loss. */
  private static final String MADE_AGAIN = "made again";

  private final Admin admin;
  private final KafkaOptions kafka;
  private final String group;
  private final TopicIds earlier;
  private final DepotWitness witness;
  private final DepotOffsets atDepot;
  private final List<String> topics;
  private final TopicSettings settings;
  private final LeaderLogs surveyedLogs;

  // These two belong to the thread that probes.
  private final LeaderLogs probedLogs;
  private Map<TopicPartition, LeaderLogs.End> atLastProbe = Map.of();

  private final Map<String, Uuid> ids = new HashMap<>();
  private final Map<TopicPartition, Long> marks = new HashMap<>();

  // See CommitMetadata for these two.
  private final Map<TopicPartition, Long> needed = new HashMap<>();
  private final Map<TopicPartition, Long> readAgainUntil = new HashMap<>();

  /**
   * The leader's epoch of the last record read. By it, Kafka can tell that a log has been cut back.
   */
  private final Map<TopicPartition, Optional<Integer>> readEpochs = new HashMap<>();

  private final Map<TopicPartition, Optional<Integer>> leaderEpochs = new HashMap<>();
  private KafkaConsumer<byte[], byte[]> consumer;
  private int surveysAstray;
  private volatile Set<TopicPartition> known = Set.of();
  private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();
  private long committedAt = System.nanoTime();

  Partitions(
      Admin admin,
      String group,
      TopicIds earlier,
      DepotWitness witness,
      DepotWatch watch,
      TopicSettings settings,
      KafkaOptions kafka,
      List<String> topics)
      throws IOException {
    surveyedLogs = new LeaderLogs(new BrokerCalls(kafka.network()));
    probedLogs = new LeaderLogs(new BrokerCalls(kafka.network()));
    this.witness = witness;
    atDepot = new DepotOffsets(witness, watch, ids);
    this.earlier = earlier;
    this.admin = admin;
    this.kafka = kafka;
    this.group = group;
    consumer = kafka.consumer(group);
    this.topics = topics;
    this.settings = settings;
  }

  /**
   * Where each partition ends now, new ones too. That is past open transactions, and past records
   * that a follower has yet to copy, which the consumer's own idea of the end is not.
   */
  Map<TopicPartition, Long> survey() throws IOException, InterruptedException {
    witness.renew();
    Map<TopicPartition, LeaderLogs.End> found = surveyedLogs.ends(requireSameTopics());
    // Brokers whose news is old may leave out a partition that is known already.
    if (!found.keySet().containsAll(known)) {
      throw new UnknownTopicOrPartitionException("no broker that was asked knows all partitions");
    }
    settings.refresh();
    leaveDeposedLeaders(found);
    adopt(found.keySet());
    var ends = new HashMap<TopicPartition, Long>();
    found.forEach(
        (partition, end) -> {
          ends.put(partition, end.written());
          if (!end.epoch().equals(leaderEpochs.get(partition))) {
            // The consumer may not have heard of the new leader. This has it check its position
            // before it tells it again.
            consumer.seek(partition, place(partition, ""));
            leaderEpochs.put(partition, end.epoch());
          }
        });
    return ends;
  }

  /**
   * A consumer stays with a leader that does not know that it has been replaced, and may ask no
   * other broker for news. So a new one is made, which asks the true leaders first.
   */
  private void leaveDeposedLeaders(Map<TopicPartition, LeaderLogs.End> found) throws IOException {
    var followed = new HashSet<TopicPartition>();
    for (String topic : topics) {
      for (PartitionInfo one : consumer.partitionsFor(topic)) {
        var partition = new TopicPartition(topic, one.partition());
        if (found.get(partition) instanceof LeaderLogs.End end
            && end.leader().equals(one.leader())) {
          followed.add(partition);
        }
      }
    }
    surveysAstray = followed.containsAll(found.keySet()) ? 0 : surveysAstray + 1;
    if (surveysAstray > MAX_SURVEYS_ASTRAY) {
      LOG.warn("a broker whose news is old has misled the consumer, so it starts again");
      surveysAstray = 0;
      consumer.close(CloseOptions.timeout(Duration.ZERO));
      consumer =
          kafka.consumer(
              group, found.values().stream().map(LeaderLogs.End::leader).distinct().toList());
      forgetPlaces();
    }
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
    Optional<String> idAtDepot = witness.read(topic.name());
    // A source always commits a mark, and a reset has none.
    boolean reset = offset != null && offset.metadata().isEmpty();
    try {
      earlier.prepare(topic.partitions().getFirst().replicas().size());
      Optional<Uuid> inKafka = earlier.read(topic.name());
      String id = topic.topicId().toString();
      boolean another =
          Stream.concat(inKafka.map(Uuid::toString).stream(), idAtDepot.stream())
              .anyMatch(known -> !known.equals(id));
      if (another && !reset) {
        throw madeAgain(topic.name());
      }
      if (idAtDepot.isPresent() && inKafka.isEmpty() && offset == null) {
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
   * Returns if every partition's leader replies, and can take records: its followers have copied
   * all that it had at the last call. From a thread of its own, about once a second.
   */
  void probe() throws InterruptedException {
    if (known.isEmpty()) {
      throw new KafkaException("no partition is known yet");
    }
    Map<TopicPartition, LeaderLogs.End> before = atLastProbe;
    atLastProbe = probedLogs.ends(settings.requireWritable());
    if (probedLogs.mayHoldProducersUp(System.nanoTime())) {
      throw new KafkaException("a deposed leader may be holding producers up");
    }
    atLastProbe.forEach(
        (partition, end) -> {
          if (before.get(partition) instanceof LeaderLogs.End earlier
              && end.readable() < earlier.written()) {
            throw new NotEnoughReplicasException("a replica of " + partition + " is behind");
          }
        });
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
    // A standby writes to the depot and then commits, so these are read in the opposite order.
    atDepot.refresh(fresh);
    fresh.forEach(partition -> marks.put(partition, Long.MIN_VALUE));
    consumer.assign(marks.keySet());
    known = Set.copyOf(marks.keySet());
    if (!DepotOffsets.hasRoomFor(known)) {
      LOG.warn(
          "the depot cannot keep the offsets of so many partitions, so reset them to the earliest if it is ever restored from a backup");
    }
    for (TopicPartition partition : fresh) {
      if (saved.get(partition) instanceof OffsetAndMetadata offset) {
        if (MADE_AGAIN.equals(offset.metadata())) {
          throw madeAgain(partition.topic());
        }
        resume(partition, offset);
      } else {
        // Not the earliest that is left: Kafka may have deleted records, and forgotten the group.
        seek(partition, new OffsetAndMetadata(0));
        atDepot.forget(partition);
      }
    }
  }

  /** Goes on from a commit, or from further back if the depot may lack records before it. */
  private void resume(TopicPartition partition, OffsetAndMetadata offset)
      throws InterruptedException {
    var commit = CommitMetadata.parse(offset.metadata());
    if (commit.signature().isPresent() && !witness.adoptSignature(commit.signature().get())) {
      throw new Stop(
          "The group's offsets of %s were committed for another fleet or depot, so this depot may lack the records before them. Give each source its own --group. If the other is gone for good, or this depot was restored from a backup, reset the group's offsets to the earliest."
              .formatted(partition.topic()));
    }
    boolean anonymous = commit.isAnonymous();
    readAgainUntil.put(partition, anonymous ? offset.offset() : commit.readAgainUntil());
    OffsetAndMetadata held = atDepot.of(partition);
    if (held.offset() < (anonymous ? offset.offset() : commit.needed().orElse(0))) {
      LOG.warn(
          "reading {} again from {} to {}, since {}",
          partition,
          held.offset(),
          offset.offset(),
          anonymous
              ? "an earlier build did not say for which depot it read those records"
              : "the depot may have lost those records");
      seek(partition, held);
      needed.put(partition, held.offset());
      return;
    }
    seek(partition, offset);
    commit.mark().ifPresent(mark -> mark(partition, mark));
    needed.put(partition, commit.needed().orElse(offset.offset()));
    if (commit.needed().isEmpty()) {
      atDepot.forget(partition);
    }
  }

  private void seek(TopicPartition partition, OffsetAndMetadata offset) {
    consumer.seek(partition, offset);
    readEpochs.put(partition, offset.leaderEpoch());
  }

  /**
   * The depot has been away, and may have been restored. The next survey takes up the last commit,
   * as after a start.
   */
  void beginAgain() {
    if (witness.keepsNotes()) {
      forgetPlaces();
    }
  }

  private void forgetPlaces() {
    marks.clear();
    needed.clear();
    readAgainUntil.clear();
    committed = Map.of();
  }

  /** Whether an earlier build had read past this record, for this depot or for another. */
  boolean isReadAgain(ConsumerRecord<?, ?> record) {
    var partition = new TopicPartition(record.topic(), record.partition());
    return record.offset() < readAgainUntil.getOrDefault(partition, 0L);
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
      for (var record : records) {
        if (record.headers().lastHeader(KafkaSource.MARK) == null) {
          needed.put(new TopicPartition(record.topic(), record.partition()), record.offset() + 1);
        }
      }
      return records;
    } catch (LogTruncationException e) {
      throw e;
    } catch (OffsetOutOfRangeException e) {
      var _ = survey(); // It stops in its own way if the topic is another.
      skipWhatAnEarlierBuildHadRead(e);
      return ConsumerRecords.empty();
    }
  }

  /** Kafka deletes old records as a matter of course, so their absence is no sign of a loss. */
  private void skipWhatAnEarlierBuildHadRead(OffsetOutOfRangeException e) {
    Map<TopicPartition, Long> starts = consumer.beginningOffsets(e.partitions());
    e.offsetOutOfRangePartitions()
        .forEach(
            (partition, wanted) -> {
              long start = starts.getOrDefault(partition, 0L);
              if (start <= wanted || start > readAgainUntil.getOrDefault(partition, 0L)) {
                throw gone(e);
              }
              LOG.warn("Kafka has {} only from {}, so it is read from there", partition, start);
              seek(partition, new OffsetAndMetadata(start));
            });
  }

  /** Compaction deletes records with no error. The gap looks like that of a transaction. */
  private void requireNoGap(
      ConsumerRecords<byte[], byte[]> records, TopicPartition partition, long position) {
    long from = Math.max(position, readAgainUntil.getOrDefault(partition, 0L));
    long read = records.records(partition).stream().filter(one -> one.offset() >= from).count();
    if (records.nextOffsets().get(partition) instanceof OffsetAndMetadata next
        && next.offset() - from > read) {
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
              seek(partition, offset);
              needed.computeIfPresent(partition, (_, end) -> Math.min(end, offset.offset()));
              readAgainUntil.computeIfPresent(
                  partition, (_, end) -> Math.min(end, offset.offset()));
              atDepot.forget(partition);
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

  /**
   * Only when the depot has acknowledged all that {@link #poll} has handed over. It waits for the
   * depot's copy of the offsets, and returns false if it has put the commit off for that.
   */
  boolean commit() throws InterruptedException {
    Optional<String> signature = witness.signature();
    boolean copied = witness.keepsNotes() && DepotOffsets.hasRoomFor(marks.keySet());
    readAgainUntil.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
    var now = new HashMap<TopicPartition, OffsetAndMetadata>();
    marks.forEach(
        (partition, mark) -> {
          long need = copied ? needed.getOrDefault(partition, 0L) : 0;
          long again = readAgainUntil.getOrDefault(partition, 0L);
          now.put(partition, place(partition, CommitMetadata.format(mark, need, again, signature)));
        });
    boolean aged = System.nanoTime() - committedAt > RECOMMIT_NANOS;
    if (now.equals(committed) && !aged) {
      return true;
    }
    if (copied && now.equals(committed)) {
      // A standby that was behind may have left its own offsets there.
      atDepot.refresh(marks.keySet());
    }
    if (copied && !atDepot.reach(needed, now)) {
      return false;
    }
    consumer.commitSync(now);
    committed = now;
    committedAt = System.nanoTime();
    return true;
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
