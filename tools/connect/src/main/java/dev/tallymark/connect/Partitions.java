package dev.tallymark.connect;

import static java.util.Objects.requireNonNull;

import dev.tallymark.client.SourceClient.Offset;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every partition of some topics, read by this one process: a close speaks for them all, so they
 * cannot be shared out. It seeks by the depot's offsets. Those of its group only show its lag, and
 * carry an operator's reset.
 */
final class Partitions {
  private static final Logger LOG = LoggerFactory.getLogger(Partitions.class);
  private static final Duration POLL = Duration.ofMillis(100);

  /** A consumer that is told of a new leader moves there sooner. */
  private static final int MAX_SURVEYS_ASTRAY = 3;

  /** The metadata of the source's commits. A reset has none. */
  private static final String OWN_COMMIT = "tallymark";

  private final Admin admin;
  private final KafkaOptions kafka;
  private final String group;
  private final SourceProgress progress;
  private final List<String> topics;
  private final TopicSettings settings;
  private final LeaderLogs surveyedLogs;

  // These two belong to the thread that probes.
  private final LeaderLogs probedLogs;
  private Map<TopicPartition, LeaderLogs.End> atLastProbe = Map.of();

  private final Map<String, Uuid> ids = new HashMap<>();

  /**
   * The leader's epoch of the last record read. By it, Kafka can tell that a log has been cut back.
   */
  private final Map<TopicPartition, Integer> readEpochs = new HashMap<>();

  private final Map<TopicPartition, Optional<Integer>> leaderEpochs = new HashMap<>();
  private KafkaConsumer<byte[], byte[]> consumer;
  private int surveysAstray;
  private volatile Set<TopicPartition> known = Set.of();
  private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();

  Partitions(
      Admin admin,
      String group,
      SourceProgress progress,
      TopicSettings settings,
      KafkaOptions kafka,
      List<String> topics)
      throws IOException {
    surveyedLogs = new LeaderLogs(new BrokerCalls(kafka.network()));
    probedLogs = new LeaderLogs(new BrokerCalls(kafka.network()));
    this.progress = progress;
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
          if (learnEpoch(partition, end) || !end.epoch().equals(leaderEpochs.get(partition))) {
            // The consumer may not have heard of the new leader. This has it check its position
            // before it tells it again.
            consumer.seek(partition, place(partition));
            leaderEpochs.put(partition, end.epoch());
          }
        });
    return ends;
  }

  /** An operator's reset names no epoch, so Kafka is asked. Returns whether one was learned. */
  private boolean learnEpoch(TopicPartition partition, LeaderLogs.End end) {
    if (readEpochs.containsKey(partition)) {
      return false;
    }
    Optional<Integer> epoch =
        surveyedLogs.epochBefore(partition, end, consumer.position(partition));
    epoch.ifPresent(it -> readEpochs.put(partition, it));
    return epoch.isPresent();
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
      progress.forget();
    }
  }

  /** Stops if a topic is no longer the one that has been read. Returns them as they are now. */
  Collection<TopicDescription> requireSameTopics() throws InterruptedException {
    var now = new ArrayList<TopicDescription>();
    for (var asked : admin.describeTopics(topics).topicNameValues().entrySet()) {
      try {
        now.add(await(asked.getValue()));
      } catch (UnknownTopicOrPartitionException e) {
        throw new UnknownTopicOrPartitionException("it has no topic " + asked.getKey(), e);
      }
    }
    for (TopicDescription topic : now) {
      if (!ids.computeIfAbsent(topic.name(), _ -> topic.topicId()).equals(topic.topicId())) {
        throw SourceProgress.madeAgain(topic.name());
      }
    }
    return now;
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

  private void adopt(Set<TopicPartition> all) throws InterruptedException {
    var fresh = new HashSet<>(all);
    fresh.removeAll(progress.partitions());
    if (fresh.isEmpty()) {
      return;
    }
    known = Set.copyOf(all);
    var resets = new HashMap<TopicPartition, Long>();
    consumer
        .committed(fresh)
        .forEach(
            (partition, commit) -> {
              if (commit != null && commit.metadata().isEmpty()) {
                resets.put(partition, commit.offset());
              }
            });
    progress.load(fresh, topic -> requireNonNull(ids.get(topic)).toString(), resets);
    committed = Map.of();
    consumer.assign(all);
    for (TopicPartition partition : fresh) {
      Offset held = progress.of(partition);
      Optional<Integer> epoch = Optional.of(held.epoch()).filter(it -> it >= 0);
      seek(partition, new OffsetAndMetadata(held.offset(), epoch, ""));
    }
  }

  private void seek(TopicPartition partition, OffsetAndMetadata offset) {
    consumer.seek(partition, offset);
    readEpochs.compute(partition, (_, _) -> offset.leaderEpoch().orElse(null));
  }

  ConsumerRecords<byte[], byte[]> poll() throws IOException, InterruptedException {
    try {
      var compacted = new HashMap<TopicPartition, Long>();
      known.stream()
          .filter(partition -> settings.isCompacted(partition.topic()))
          .forEach(partition -> compacted.put(partition, consumer.position(partition)));
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
      compacted.forEach((partition, from) -> requireNoGap(records, partition, from));
      // A partition that the fetch found empty is listed too, with no epoch.
      records
          .nextOffsets()
          .forEach(
              (partition, next) ->
                  next.leaderEpoch().ifPresent(it -> readEpochs.put(partition, it)));
      return records;
    } catch (LogTruncationException e) {
      throw e;
    } catch (OffsetOutOfRangeException e) {
      var _ = survey(); // It stops in its own way if the topic is another.
      throw gone(e);
    }
  }

  /** Compaction deletes records with no error. The gap looks like that of a transaction. */
  private void requireNoGap(
      ConsumerRecords<byte[], byte[]> records, TopicPartition partition, long from) {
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
    cut.divergentOffsets().forEach(this::seek);
  }

  private static Stop gone(OffsetOutOfRangeException e) {
    return new Stop(
        "Kafka no longer has the records at %s, so facts may be lost. To go on without them, reset the group's offsets."
            .formatted(e.offsetOutOfRangePartitions()));
  }

  private OffsetAndMetadata place(TopicPartition partition) {
    return new OffsetAndMetadata(
        consumer.position(partition), Optional.ofNullable(readEpochs.get(partition)), "");
  }

  /** Whether {@link #poll} has handed over all that lies before these ends. */
  boolean hasRead(Map<TopicPartition, Long> ends) {
    return ends.entrySet().stream()
        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
  }

  /**
   * The offsets that no record will bring to the depot: those after the ends of transactions, those
   * whose epoch has been learned, and the first of a partition, by which the depot knows its topic.
   * Only when the depot has acknowledged all that {@link #poll} has handed over.
   */
  Map<TopicPartition, Offset> offsetsWithoutRecords() {
    var reached = new HashMap<TopicPartition, Offset>();
    for (TopicPartition partition : known) {
      Offset held = progress.of(partition);
      OffsetAndMetadata place = place(partition);
      int epoch = place.leaderEpoch().orElse(-1);
      if (place.offset() != held.offset()
          || epoch > held.epoch()
          || !progress.isReliedOn(partition)) {
        reached.put(partition, new Offset(held.topicId(), epoch, place.offset(), held.mark()));
      }
    }
    return reached;
  }

  /** Tells Kafka what the depot has acknowledged. */
  void commit() {
    var now = new HashMap<TopicPartition, OffsetAndMetadata>();
    known.forEach(it -> now.put(it, new OffsetAndMetadata(progress.of(it).offset(), OWN_COMMIT)));
    if (!now.equals(committed)) {
      consumer.commitSync(now);
      committed = now;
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
