package dev.tallymark.connect;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Refused;
import dev.tallymark.client.SourceClient;
import dev.tallymark.client.SourceClient.Offset;
import dev.tallymark.client.SourceClient.Outcome;
import dev.tallymark.connect.RecordReader.Bad;
import dev.tallymark.connect.RecordReader.Fact;
import dev.tallymark.connect.RecordReader.Mark;
import dev.tallymark.connect.RecordReader.Read;
import dev.tallymark.connect.RecordReader.Taken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives records to the depot, together with the offsets after them. An offset passes a record only
 * if that is then in the depot or among the rejects. Otherwise the source stops.
 */
final class Delivery {
  /** How far the depot has taken the records that Kafka now has in some partitions. */
  interface TakenOffsets {
    Map<TopicPartition, Offset> of(Set<TopicPartition> partitions) throws InterruptedException;
  }

  /** Even at three bytes for each character, this is far below what a depot takes in a call. */
  private static final int MAX_CALL_CHARS = 2 << 20;

  private final SourceClient depot;
  private final SourceProgress progress;
  private final TakenOffsets taken;
  private final DepotClient.Late policy;
  private final Optional<Outlet> rejects;
  private final Predicate<String> feedsAReference;
  private long stored;
  private long late;
  private long tooLate;
  private long rejected;
  private long takenAlready;

  Delivery(
      SourceClient depot,
      SourceProgress progress,
      TakenOffsets taken,
      DepotClient.Late policy,
      Optional<Outlet> rejects,
      Predicate<String> feedsAReference) {
    this.feedsAReference = feedsAReference;
    this.depot = depot;
    this.progress = progress;
    this.taken = taken;
    this.policy = policy;
    this.rejects = rejects;
  }

  /** Returns when all are durable in the one place or the other. */
  void deliver(String stream, List<Read> records) throws InterruptedException {
    var reasons = new TreeMap<Integer, String>();
    for (int i = 0; i < records.size(); i++) {
      if (records.get(i).content() instanceof Bad(String why)) {
        reasons.put(i, why);
      }
    }
    var own = new ArrayList<>(records);
    reject(stream, own, reasons);
    store(stream, own);
  }

  /**
   * Tells the depot of offsets that pass no record, and has it check all that it has acknowledged.
   * So even an idle source learns of a restore.
   */
  void confirm(String stream, Map<TopicPartition, Offset> reached) throws InterruptedException {
    Map<String, Offset> after = progress.reliedOn(progress.partitions());
    var _ =
        DepotRetries.get(
            () -> depot.append(stream, List.of(), policy, after, progress.named(reached)));
    reached.forEach((partition, offset) -> progress.advance(partition, offset, false));
  }

  /** The bad ones are among the rejects already. */
  private void store(String stream, List<Read> records) throws InterruptedException {
    while (!records.isEmpty()) {
      var lines = new ArrayList<String>();
      var positions = new ArrayList<Integer>();
      var firstFacts = new HashMap<TopicPartition, Offset>();
      var withFacts = new HashSet<TopicPartition>();
      for (int i = 0; i < records.size(); i++) {
        var record = records.get(i).record();
        if (records.get(i).content() instanceof Fact(String line)) {
          lines.add(line);
          positions.add(i);
          withFacts.add(partitionOf(record));
          firstFacts.computeIfAbsent(partitionOf(record), _ -> offsetAfter(record, Long.MIN_VALUE));
        } else if (records.get(i).content() instanceof Taken) {
          withFacts.add(partitionOf(record));
        }
      }
      Map<TopicPartition, Offset> reached = offsetsAfter(records);
      Optional<Outcome> outcome;
      try {
        outcome = appendUnlessTooLarge(stream, lines, firstFacts, reached);
      } catch (DepotRetries.DepotIsBehind refusal) {
        if (leaveOutTaken(records)) {
          continue;
        }
        throw refusal;
      }
      if (outcome.isEmpty()) {
        store(stream, records.subList(0, records.size() / 2));
        store(stream, records.subList(records.size() / 2, records.size()));
        return;
      }
      switch (outcome.get()) {
        case Outcome.Stored(List<Integer> keptLate, List<Integer> keptTooLate) -> {
          reached.forEach((it, offset) -> progress.advance(it, offset, withFacts.contains(it)));
          stored += lines.size() - keptLate.size();
          late += keptLate.size();
          tooLate += keptTooLate.size();
          return;
        }
        case Outcome.Rejected(SortedMap<Integer, String> byLine) -> {
          var reasons = new TreeMap<Integer, String>();
          byLine.forEach((line, why) -> reasons.put(positions.get(line), why));
          reject(stream, records, reasons);
        }
      }
    }
  }

  /**
   * Another source may have made other facts of the same records, so they must not be sent again.
   * Returns whether the depot has any.
   */
  private boolean leaveOutTaken(List<Read> records) throws InterruptedException {
    Map<TopicPartition, Offset> held = taken.of(byPartition(records).keySet());
    long before = takenAlready;
    for (int i = 0; i < records.size(); i++) {
      var record = records.get(i).record();
      if (records.get(i).content() instanceof Fact
          && held.get(partitionOf(record)) instanceof Offset offset
          && offset.hasPassed(offsetAfter(record, Long.MIN_VALUE))) {
        records.set(i, new Read(record, new Taken()));
        takenAlready++;
      }
    }
    return takenAlready > before;
  }

  private Optional<Outcome> appendUnlessTooLarge(
      String stream,
      List<String> lines,
      Map<TopicPartition, Offset> firstFacts,
      Map<TopicPartition, Offset> reached)
      throws InterruptedException {
    if (lines.size() > 1 && lines.stream().mapToLong(String::length).sum() > MAX_CALL_CHARS) {
      return Optional.empty();
    }
    Map<String, Offset> after = progress.reliedOn(reached.keySet());
    return DepotRetries.get(
        () -> {
          try {
            return Optional.of(
                depot.append(
                    stream,
                    lines,
                    policy,
                    after,
                    progress.named(firstFacts),
                    progress.named(reached)));
          } catch (Refused e) {
            if (e.status() != 413 || lines.size() <= 1) {
              throw e;
            }
            return Optional.empty();
          }
        });
  }

  private Map<TopicPartition, Offset> offsetsAfter(List<Read> records) {
    var reached = new HashMap<TopicPartition, Offset>();
    byPartition(records)
        .forEach(
            (partition, own) -> {
              Offset before = progress.of(partition);
              long mark = before.mark();
              for (Read read : own) {
                if (read.content() instanceof Mark(long through)) {
                  mark = Math.max(mark, through);
                }
              }
              var fresh = own.stream().map(Read::record).toList();
              Trail trail = Trail.parse(before.trail()).then(fresh, progress.logStart(partition));
              if (feedsAReference.test(partition.topic())) {
                trail = trail.notingReigns(before.epoch(), fresh);
              }
              reached.put(
                  partition, offsetAfter(own.getLast().record(), mark).withTrail(trail.text()));
            });
    return reached;
  }

  private static Map<TopicPartition, List<Read>> byPartition(List<Read> records) {
    return records.stream().collect(Collectors.groupingBy(it -> partitionOf(it.record())));
  }

  private Offset offsetAfter(ConsumerRecord<?, ?> record, long mark) {
    return new Offset(
        progress.of(partitionOf(record)).topicId(),
        record.leaderEpoch().orElse(-1),
        record.offset() + 1,
        mark);
  }

  /**
   * Sets the records at some positions aside, durably. With no topic for that, it stores those
   * before the first and stops, so that an operator who skips that one loses no other.
   */
  private void reject(String stream, List<Read> records, SortedMap<Integer, String> reasons)
      throws InterruptedException {
    if (reasons.isEmpty()) {
      return;
    }
    if (rejects.isEmpty()) {
      int first = reasons.firstKey();
      store(stream, records.subList(0, first));
      throw new Stop(
          "The record %s was refused. %s To set such records aside, give --rejects TOPIC."
              .formatted(originOf(records.get(first).record()), reasons.get(first)));
    }
    for (var reason : reasons.entrySet()) {
      var record = records.get(reason.getKey()).record();
      rejects
          .get()
          .sendCopy(
              record, "tallymark-origin", originOf(record), "tallymark-reason", reason.getValue());
      records.set(reason.getKey(), new Read(record, new Bad(reason.getValue())));
    }
    rejects.get().flush();
    rejected += reasons.size();
  }

  private static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }

  private static String originOf(ConsumerRecord<?, ?> record) {
    return record.topic() + "/" + record.partition() + "/" + record.offset();
  }

  @Override
  public String toString() {
    String ofThose = tooLate == 0 ? "" : " (%d too late to count)".formatted(tooLate);
    return "%d facts acknowledged, %d kept as late%s, %d rejected, %d that the depot had"
        .formatted(stored, late, ofThose, rejected, takenAlready);
  }
}
