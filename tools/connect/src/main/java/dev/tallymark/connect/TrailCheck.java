package dev.tallymark.connect;

import static java.util.Objects.requireNonNull;

import dev.tallymark.client.SourceClient.Offset;
import dev.tallymark.connect.RecordLookups.Deleted;
import dev.tallymark.connect.RecordLookups.Found;
import dev.tallymark.connect.RecordLookups.Present;
import dev.tallymark.connect.Trail.Print;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/** Tells by their {@link Trail}s whether offsets are still those of the logs that Kafka has. */
final class TrailCheck {
  /** A log only grows while one run of one broker leads it. A new run needs a new connection. */
  private record Checked(Node leader, Optional<Integer> epoch, long connections, Offset place) {}

  private final LeaderLogs.Brokers brokers;
  private final LongSupplier connectionsMade;
  private final Map<TopicPartition, Checked> checked = new HashMap<>();
  private RecordLookups logs;

  /** The surveys must use the same connections. */
  TrailCheck(LeaderLogs.Brokers brokers, LongSupplier connectionsMade) {
    this.connectionsMade = connectionsMade;
    this.brokers = brokers;
    logs = new RecordLookups(brokers, Map.of());
  }

  void surveyed(Map<TopicPartition, LeaderLogs.End> ends) {
    logs = new RecordLookups(brokers, ends);
  }

  /** The partitions that have lost the last record of their trail. */
  Set<TopicPartition> broken(Map<TopicPartition, Offset> places) {
    var last = new HashMap<TopicPartition, Print>();
    places.forEach(
        (partition, place) ->
            Trail.parse(place.trail()).prints().stream()
                .findFirst()
                .ifPresent(print -> last.put(partition, print)));
    var offsets = new HashMap<TopicPartition, Long>();
    last.forEach((partition, print) -> offsets.put(partition, print.offset()));
    var broken = new HashSet<TopicPartition>();
    logs.at(offsets)
        .forEach(
            (partition, found) -> {
              if (!(found instanceof Deleted) && !is(requireNonNull(last.get(partition)), found)) {
                broken.add(partition);
              }
            });
    return broken;
  }

  private static boolean is(Print print, Found found) {
    return found instanceof Present record && record.checksum() == print.checksum();
  }

  /** Where to read again those partitions that have lost records. Only just after a survey. */
  Map<TopicPartition, Offset> setBacks(Map<TopicPartition, Offset> places) {
    long connections = connectionsMade.getAsLong();
    var news = new HashMap<TopicPartition, Checked>();
    places.forEach(
        (partition, place) -> {
          LeaderLogs.End end = logs.endOf(partition);
          news.put(partition, new Checked(end.leader(), end.epoch(), connections, place));
        });
    news.entrySet().removeAll(checked.entrySet());
    var unchecked = new HashMap<>(places);
    unchecked.keySet().retainAll(news.keySet());
    Set<TopicPartition> broken = broken(unchecked);
    var back = new HashMap<TopicPartition, Offset>();
    unchecked.forEach(
        (partition, place) -> {
          boolean isInDoubt = broken.contains(partition) || place.trail().isEmpty();
          long to = isInDoubt ? endOfWhatWasRead(partition, place) : place.offset();
          if (to < place.offset()) {
            // The record just before it is looked up again, which gives the epoch.
            String trail = Trail.parse(place.trail()).before(to - 1).text();
            back.put(partition, new Offset(place.topicId(), -1, to, place.mark(), trail));
          } else {
            checked.put(partition, news.get(partition));
          }
        });
    return back;
  }

  /** Kafka's epochs are believed only where the trail has nothing to say. */
  private long endOfWhatWasRead(TopicPartition partition, Offset place) {
    long byEpoch = logs.endOfEpoch(partition, place.epoch());
    long firstLost = Long.MAX_VALUE;
    for (Print print : Trail.parse(place.trail()).prints()) {
      Found found = logs.at(partition, print.offset());
      if (found instanceof Deleted(long next) && byEpoch <= firstLost) {
        return Math.min(byEpoch, next);
      }
      if (found instanceof Deleted || is(print, found)) {
        return print.offset() + 1;
      }
      firstLost = print.offset();
    }
    if (byEpoch > firstLost) {
      throw new Stop(
          "%s has other records than it had, from offset %d or earlier, as after a restore of Kafka. To read them, reset the group's offsets to before the loss."
              .formatted(partition, firstLost));
    }
    return byEpoch;
  }

  /**
   * Takes some places on to positions that no fact lies before, with trails that reach them. It
   * leaves out those that Kafka does not bear out.
   */
  Map<TopicPartition, Offset> extend(
      Map<TopicPartition, Offset> places, Map<TopicPartition, Long> positions) {
    var before = new HashMap<>(positions);
    before.replaceAll((_, position) -> position - 1);
    var reached = new HashMap<TopicPartition, Offset>();
    logs.at(before)
        .forEach(
            (partition, found) -> {
              Offset from = requireNonNull(places.get(partition));
              long to = requireNonNull(positions.get(partition));
              if (!(found instanceof RecordLookups.BeyondTheEnd)) {
                Present last = found instanceof Present it ? it : new Present(from.epoch(), 0);
                Trail trail =
                    Trail.parse(from.trail())
                        .then(new Print(to - 1, last.checksum()), logs.endOf(partition).start());
                reached.put(
                    partition,
                    new Offset(from.topicId(), last.epoch(), to, from.mark(), trail.text()));
              }
            });
    reached.keySet().removeAll(broken(places));
    return reached;
  }
}
