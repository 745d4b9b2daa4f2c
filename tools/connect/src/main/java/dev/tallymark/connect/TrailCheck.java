package dev.tallymark.connect;

import static java.util.Objects.requireNonNull;

import dev.tallymark.client.SourceClient.Offset;
import dev.tallymark.connect.RecordLookups.Deleted;
import dev.tallymark.connect.RecordLookups.Found;
import dev.tallymark.connect.RecordLookups.Present;
import dev.tallymark.connect.Trail.Print;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Tells by their {@link Trail}s whether offsets are still those of the logs that Kafka has. */
final class TrailCheck {
  private record Reign(Node leader, Optional<Integer> epoch) {}

  private final LeaderLogs.Brokers brokers;
  private final LongSupplier connectionsMade;
  private final Consumer<Map<TopicPartition, LeaderLogs.End>> requireSameReigns;
  private final Predicate<String> feedsAReference;
  private final Map<TopicPartition, Offset> checked = new HashMap<>();

  /**
   * The last record that each log has shown since it could last have shrunk. It is still there
   * while the reign and the connection last, and to fetch it again would use up a quota.
   */
  private final Map<TopicPartition, Print> shown = new HashMap<>();

  // As of the last survey.
  private RecordLookups logs;
  private Map<TopicPartition, Reign> reigns = Map.of();
  private long connections;

  /** The surveys must use the same connections. */
  TrailCheck(
      LeaderLogs.Brokers brokers,
      LongSupplier connectionsMade,
      Consumer<Map<TopicPartition, LeaderLogs.End>> requireSameReigns,
      Predicate<String> feedsAReference) {
    this.feedsAReference = feedsAReference;
    this.requireSameReigns = requireSameReigns;
    this.connectionsMade = connectionsMade;
    this.brokers = brokers;
    logs = new RecordLookups(brokers, Map.of());
  }

  /**
   * Returns whether the logs can only have grown since the last survey, as a log does while one run
   * of one broker leads it. A new run needs a new connection.
   */
  boolean surveyed(Map<TopicPartition, LeaderLogs.End> ends) {
    var now = new HashMap<TopicPartition, Reign>();
    ends.forEach((partition, end) -> now.put(partition, new Reign(end.leader(), end.epoch())));
    boolean haveOnlyGrown = now.equals(reigns) && connectionsMade.getAsLong() == connections;
    logs = new RecordLookups(brokers, ends);
    reigns = now;
    connections = connectionsMade.getAsLong();
    if (!haveOnlyGrown) {
      checked.clear();
      shown.clear();
    }
    return haveOnlyGrown;
  }

  /**
   * The partitions that have lost the last record of their trail. It throws if the logs may be
   * others than those of the last survey.
   */
  Set<TopicPartition> broken(Map<TopicPartition, Offset> places) {
    var last = new HashMap<TopicPartition, Print>();
    places.forEach(
        (partition, place) ->
            Trail.parse(place.trail()).prints().stream()
                .findFirst()
                .ifPresent(print -> last.put(partition, print)));
    var offsets = new HashMap<TopicPartition, Long>();
    var relied = new HashMap<TopicPartition, LeaderLogs.End>();
    last.forEach(
        (partition, print) -> {
          if (print.equals(shown.get(partition))) {
            relied.put(partition, logs.endOf(partition));
          } else {
            offsets.put(partition, print.offset());
          }
        });
    requireSameReigns.accept(relied);
    var broken = new HashSet<TopicPartition>();
    logs.at(offsets)
        .forEach(
            (partition, found) -> {
              if (!(found instanceof Deleted) && !is(requireNonNull(last.get(partition)), found)) {
                broken.add(partition);
              }
            });
    if (connectionsMade.getAsLong() != connections) {
      throw new NetworkException("a broker may have started again since the last survey");
    }
    last.keySet().removeAll(broken);
    shown.putAll(last);
    return broken;
  }

  /**
   * Throws unless these records, which have just been fetched, follow the places in the same logs.
   * The consumer must be no older than the last survey that found a log that may have shrunk.
   */
  void requireFollow(Map<TopicPartition, Offset> places, ConsumerRecords<byte[], byte[]> records) {
    Set<TopicPartition> broken = broken(places);
    if (!broken.isEmpty()) {
      throw new OffsetNotAvailableException(broken + " no longer has the last record read");
    }
    for (TopicPartition partition : records.partitions()) {
      ConsumerRecord<byte[], byte[]> last = records.records(partition).getLast();
      // One of a later epoch comes from a leader that no survey has seen.
      if (last.leaderEpoch().orElse(-1) <= logs.endOf(partition).epoch().orElse(-1)) {
        shown.put(partition, Trail.printOf(last));
      }
    }
  }

  /**
   * Where these partitions end now, past open transactions, by their leaders at the last survey.
   */
  Map<TopicPartition, Long> endsNow(List<TopicPartition> partitions) {
    return logs.offsets(partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
  }

  private static boolean is(Print print, Found found) {
    return found instanceof Present record && record.checksum() == print.checksum();
  }

  /** Where to read again those partitions that have lost records. Only just after a survey. */
  Map<TopicPartition, Offset> setBacks(Map<TopicPartition, Offset> places) {
    var unchecked = new HashMap<>(places);
    unchecked.entrySet().removeAll(checked.entrySet());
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
            checked.put(partition, place);
          }
        });
    return back;
  }

  /** Kafka's epochs are believed only where the trail has nothing to say. */
  private long endOfWhatWasRead(TopicPartition partition, Offset place) {
    long byEpoch = logs.endOfEpoch(partition, place.epoch());
    long firstLost = Long.MAX_VALUE;
    for (Print print : Trail.parse(place.trail()).withReigns()) {
      Found found = logs.at(partition, print.offset());
      if (feedsAReference.test(partition.topic())
          && (found instanceof Deleted || is(print, found))) {
        int epoch = found instanceof Present record ? record.epoch() : place.epoch();
        return firstNewChange(partition, Trail.parse(place.trail()), print, epoch, firstLost);
      }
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
   * Between the last record that is still there and the first that is not. A change that is read
   * twice would undo those that followed it, and that Kafka has lost. So only the end of a reign
   * can say where. If the reign goes on, the log was rewritten within it.
   */
  private long firstNewChange(
      TopicPartition partition, Trail trail, Print kept, int epoch, long firstLost) {
    long next = kept.offset() + 1;
    long end = logs.endOfEpoch(partition, epoch);
    if (end <= firstLost && (end <= next || mayHaveBeenRead(partition, end - 1, trail))) {
      return end;
    }
    long doubtfulUntil = Math.min(Math.min(end, firstLost), logs.endOf(partition).written());
    if (doubtfulUntil == next) {
      return next;
    }
    throw new Stop(
        "%s was rewritten from somewhere between the offsets %d and %d, as after a rollback, so changes would be lost or undone. Reset the group's offsets to the latest. Then give the reference a snapshot of the whole table."
            .formatted(partition, next, doubtfulUntil));
  }

  /** A reign may also have ended after its log was rolled back, and had taken new records. */
  private boolean mayHaveBeenRead(TopicPartition partition, long offset, Trail trail) {
    return !(logs.at(partition, offset) instanceof Present record)
        || record.timestamp() <= trail.newest().orElse(Long.MAX_VALUE);
  }

  /**
   * Takes some places on to positions that no fact lies before, with trails that reach them. It
   * leaves out those that Kafka does not bear out. The logs must only have grown since the reading
   * left the places.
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
                Present last = found instanceof Present it ? it : new Present(from.epoch(), 0, 0);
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
