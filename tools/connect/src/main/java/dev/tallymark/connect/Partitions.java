package dev.tallymark.connect;

import static java.util.Objects.requireNonNull;

import dev.tallymark.client.SourceClient.Offset;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every partition of some topics, read by this one process: a close speaks for them all, so they
 * cannot be shared out. It seeks by the depot's offsets.
 */
final class Partitions {
  /** Kafka has lost records that were read. The next survey takes the partitions up again. */
  static final class SetBack extends RuntimeException {}

  static final class NoSuchTopic extends RetriableException {
    final Set<String> topics;

    NoSuchTopic(Set<String> topics) {
      super("it has no topic " + String.join(" or ", topics));
      this.topics = topics;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Partitions.class);
  private static final Duration POLL = Duration.ofMillis(100);

  private final Admin admin;
  private final KafkaOptions kafka;
  private final ConsumerGroup group;
  private final SourceProgress progress;

  /** By topic. */
  private final Map<String, String> streams;

  private final TopicSettings settings;
  private final ChangeFeeds feeds;
  private final BrokerCalls brokers;
  private final LeaderLogs surveyedLogs;
  private final TrailCheck trails;
  private final PartitionMerge merge = new PartitionMerge();

  // These two belong to the thread that probes.
  private final LeaderLogs probedLogs;
  private Map<TopicPartition, LeaderLogs.End> atLastProbe = Map.of();

  private final Map<String, Uuid> ids = new HashMap<>();

  /** Where each partition ended when this process first saw it. */
  private final Map<TopicPartition, Long> firstEnds = new HashMap<>();

  private KafkaConsumer<byte[], byte[]> consumer;
  private volatile Set<TopicPartition> known = Set.of();

  Partitions(
      Admin admin,
      ConsumerGroup group,
      SourceProgress progress,
      TopicSettings settings,
      ChangeFeeds feeds,
      KafkaOptions kafka,
      Map<String, String> streams)
      throws IOException {
    brokers = new BrokerCalls(kafka.network());
    surveyedLogs = new LeaderLogs(brokers);
    trails =
        new TrailCheck(
            brokers, brokers::connectionsMade, surveyedLogs::requireSameReigns, feeds::has);
    probedLogs = new LeaderLogs(new BrokerCalls(kafka.network()));
    this.progress = progress;
    this.admin = admin;
    this.kafka = kafka;
    this.group = group;
    consumer = kafka.consumer(List.of());
    this.streams = streams;
    this.settings = settings;
    this.feeds = feeds;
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
    if (!trails.surveyed(found) || !followsTheLeaders(found)) {
      replaceConsumer(found);
    }
    adopt(found.keySet());
    found.forEach((partition, end) -> progress.noteLogStart(partition, end.start()));
    if (!trails.setBacks(progress.of(known)).isEmpty()) {
      // A standby may have gone back already, so the depot's offsets decide.
      progress.setBack(trails.setBacks(heldByDepot(known)));
      progress.forget();
      replaceConsumer(found);
      throw new SetBack();
    }
    var ends = new HashMap<TopicPartition, Long>();
    found.forEach((partition, end) -> ends.put(partition, end.written()));
    ends.forEach(firstEnds::putIfAbsent);
    return ends;
  }

  /**
   * A consumer stays with a leader that does not know that it has been replaced, and may ask no
   * other broker for news.
   */
  private boolean followsTheLeaders(Map<TopicPartition, LeaderLogs.End> found) {
    var followed = new HashSet<TopicPartition>();
    for (String topic : streams.keySet()) {
      for (PartitionInfo one : consumer.partitionsFor(topic)) {
        var partition = new TopicPartition(topic, one.partition());
        if (found.get(partition) instanceof LeaderLogs.End end
            && end.leader().equals(one.leader())) {
          followed.add(partition);
        }
      }
    }
    return followed.containsAll(found.keySet());
  }

  /**
   * Goes back to what the depot has acknowledged. No trail covers the aborted records and the ends
   * of transactions that a consumer has passed since, and another log may have facts there. A seek
   * would keep what the consumer has fetched ahead, and its ideas of leaders and epochs.
   */
  private void replaceConsumer(Map<TopicPartition, LeaderLogs.End> found) throws IOException {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    consumer =
        kafka.consumer(found.values().stream().map(LeaderLogs.End::leader).distinct().toList());
    consumer.assign(progress.partitions());
    progress.partitions().forEach(this::seekAcknowledged);
  }

  /** Stops if a topic is no longer the one that has been read. Returns them as they are now. */
  Collection<TopicDescription> requireSameTopics() throws InterruptedException {
    var now = new ArrayList<TopicDescription>();
    var missing = new TreeSet<String>();
    for (var asked : admin.describeTopics(streams.keySet()).topicNameValues().entrySet()) {
      try {
        now.add(await(asked.getValue()));
      } catch (UnknownTopicOrPartitionException _) {
        missing.add(asked.getKey());
      }
    }
    if (!missing.isEmpty()) {
      throw new NoSuchTopic(missing);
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
    boolean isStart = known.isEmpty();
    var fresh = new HashSet<>(all);
    fresh.removeAll(isStart ? Set.of() : progress.partitions());
    if (fresh.isEmpty()) {
      return;
    }
    Map<TopicPartition, Long> resets = isStart ? group.resets(all) : Map.of();
    for (String topic : streams.keySet()) {
      boolean isReset = resets.keySet().stream().anyMatch(it -> it.topic().equals(topic));
      if (feeds.has(topic)) {
        requireNoReplayOverSnapshot(topic, resets.keySet());
      }
      feeds.begin(topic, isReset, Instant.now());
    }
    progress.load(fresh, this::useOf, resets);
    group.replaceResets(progress.of(resets.keySet()));
    known = Set.copyOf(all);
    consumer.assign(all);
    fresh.forEach(this::seekAcknowledged);
  }

  /** An office that has begun anew has a snapshot that is newer than the topic's first records. */
  private void requireNoReplayOverSnapshot(String topic, Set<TopicPartition> reset)
      throws InterruptedException {
    if (!progress.restsOnSnapshot(requireNonNull(streams.get(topic)))) {
      return;
    }
    // Kafka first, since a standby commits there only what the office has.
    Set<TopicPartition> lost = group.partitionsRead(topic);
    lost.removeAll(progress.heldByDepot().keySet());
    lost.removeAll(reset);
    if (!lost.isEmpty()) {
      throw new Stop(
          "The office has lost this group's offsets of %s, and to read from the start would undo the reference's snapshot. Reset those offsets to where that snapshot was taken."
              .formatted(lost.stream().map(TopicPartition::toString).sorted().toList()));
    }
  }

  private TopicUse useOf(String topic) {
    return new TopicUse(
        requireNonNull(ids.get(topic)).toString(), requireNonNull(streams.get(topic)));
  }

  private void seekAcknowledged(TopicPartition partition) {
    merge.drop(partition);
    Offset held = progress.of(partition);
    Optional<Integer> epoch = Optional.of(held.epoch()).filter(it -> it >= 0);
    consumer.seek(partition, new OffsetAndMetadata(held.offset(), epoch, ""));
  }

  /**
   * By topic, records that follow those which the depot has acknowledged, in the very same logs.
   */
  Map<String, Iterable<ConsumerRecord<byte[], byte[]>>> poll() throws InterruptedException {
    Set<TopicPartition> waiting = merge.full();
    consumer.resume(consumer.paused().stream().filter(it -> !waiting.contains(it)).toList());
    consumer.pause(waiting);
    ConsumerRecords<byte[], byte[]> fetched = fetch();
    var byTopic = new HashMap<String, Iterable<ConsumerRecord<byte[], byte[]>>>();
    List<TopicPartition> merged = known.stream().filter(it -> feeds.has(it.topic())).toList();
    merged.forEach(partition -> merge.add(partition, fetched.records(partition)));
    var taken = merge.take(merged, trails::endsNow, consumer::position);
    for (String topic : streams.keySet()) {
      byTopic.put(
          topic,
          feeds.has(topic)
              ? taken.stream().filter(record -> record.topic().equals(topic)).toList()
              : fetched.records(topic));
    }
    return byTopic;
  }

  /** Of the first record that {@link #poll} has not handed over. */
  private long position(TopicPartition partition) {
    return merge.firstHeld(partition).orElseGet(() -> consumer.position(partition));
  }

  private ConsumerRecords<byte[], byte[]> fetch() throws InterruptedException {
    var compacted = new HashMap<TopicPartition, Long>();
    known.stream()
        .filter(partition -> settings.isCompacted(partition.topic()))
        .forEach(partition -> compacted.put(partition, consumer.position(partition)));
    ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
    try {
      // Only a check after the fetch covers it, since a log may be replaced at any moment.
      trails.requireFollow(progress.of(records.partitions()), records);
      for (var from : compacted.entrySet()) {
        requireNoGap(records, from.getKey(), from.getValue());
      }
    } catch (RetriableException e) {
      records.partitions().forEach(this::seekAcknowledged);
      throw e;
    }
    return records;
  }

  private Map<TopicPartition, Offset> heldByDepot(Set<TopicPartition> some)
      throws InterruptedException {
    Map<TopicPartition, Offset> held = progress.heldByDepot();
    held.keySet().retainAll(some);
    return held;
  }

  /** The depot's offsets of some partitions, but for those of records that Kafka has lost. */
  Map<TopicPartition, Offset> taken(Set<TopicPartition> some) throws InterruptedException {
    Map<TopicPartition, Offset> held = heldByDepot(some);
    try {
      held.keySet().removeAll(trails.broken(held));
    } catch (RetriableException e) {
      // The rest of the last poll will not be delivered.
      known.forEach(this::seekAcknowledged);
      throw e;
    }
    return held;
  }

  /** Compaction deletes records with no error. The gap looks like that of a transaction. */
  private void requireNoGap(
      ConsumerRecords<byte[], byte[]> records, TopicPartition partition, long from)
      throws InterruptedException {
    LongUnaryOperator readFrom =
        first -> records.records(partition).stream().filter(one -> one.offset() >= first).count();
    if (records.nextOffsets().get(partition) instanceof OffsetAndMetadata next
        && next.offset() - from > readFrom.applyAsLong(from)) {
      if (feeds.has(partition.topic())) {
        long firstNew = Math.max(from, firstEnds.getOrDefault(partition, 0L));
        boolean areNew = next.offset() - firstNew > readFrom.applyAsLong(firstNew);
        feeds.requireEveryTombstone(partition, areNew, Instant.now());
        return;
      }
      throw new Stop(
          "%s is compacted, and lacks records between the offsets %d and %d, so facts may be lost. To go on without them, set the topic's cleanup.policy to delete."
              .formatted(partition, from, next.offset()));
    }
  }

  /** Goes back to what the depot has, or before that. It stops if Kafka has deleted records. */
  void recover(OffsetOutOfRangeException e) throws IOException, InterruptedException {
    e.partitions().forEach(this::seekAcknowledged);
    var _ = survey();
    var gone = new HashMap<>(e.offsetOutOfRangePartitions());
    gone.entrySet().removeIf(it -> it.getValue() != progress.of(it.getKey()).offset());
    if (!gone.isEmpty()) {
      throw new Stop(
          "Kafka no longer has the records at %s, so facts may be lost. To go on without them, reset the group's offsets."
              .formatted(gone));
    }
  }

  /** A steady clock that stands while a quota holds the surveys up, which is no sign of trouble. */
  long unthrottledNanos() {
    return System.nanoTime() - brokers.throttledNanos();
  }

  /** Whether {@link #poll} has handed over all that lies before these ends. */
  boolean hasRead(Map<TopicPartition, Long> ends) {
    return ends.entrySet().stream().allMatch(end -> position(end.getKey()) >= end.getValue());
  }

  /** All that Kafka had at this time is in the depot. */
  void haveBeenRead(Instant at) throws InterruptedException {
    feeds.haveBeenRead(at);
  }

  /**
   * The offsets that no record will bring to the depot: those after the ends of transactions, those
   * that lack a trail, and the first of a partition, by which the depot knows its topic. Only when
   * the depot has acknowledged all that {@link #poll} has handed over.
   */
  Map<TopicPartition, Offset> offsetsWithoutRecords() {
    var reached = new HashMap<TopicPartition, Offset>();
    var positions = new HashMap<TopicPartition, Long>();
    for (TopicPartition partition : known) {
      Offset held = progress.of(partition);
      long position = position(partition);
      if (!Trail.parse(held.trail()).reaches(position)) {
        positions.put(partition, position);
      } else if (!progress.isReliedOn(partition)) {
        reached.put(partition, held);
      }
    }
    reached.putAll(trails.extend(progress.of(positions.keySet()), positions));
    positions.keySet().removeAll(reached.keySet());
    if (!positions.isEmpty()) {
      throw new OffsetOutOfRangeException(positions);
    }
    return reached;
  }

  void commit() throws InterruptedException {
    group.commit(progress.of(known));
  }

  static <T> T await(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
    }
  }
}
