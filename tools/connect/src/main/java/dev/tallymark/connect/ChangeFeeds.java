package dev.tallymark.connect;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/**
 * The topics that feed references. Compaction takes nothing from such a topic that its reader
 * needs, but for a tombstone that has waited for longer than {@code delete.retention.ms}.
 */
final class ChangeFeeds {
  private static final String READ_AT = "read-at";

  /** So the note is never behind by much of the time for which a tombstone stays. */
  private static final int NOTES_IN_A_RETENTION = 16;

  /** A source that runs is this far behind the end of its topic now and then. */
  private static final Duration USUAL_LAG = Duration.ofSeconds(30);

  private final Set<String> topics;
  private final SourceNotes notes;
  private final Function<String, Duration> tombstonesStay;

  /** By topic, when this process had last read all of it. */
  private final Map<String, Instant> readAt = new HashMap<>();

  /** The topics that this process reads anew, and has not yet read to their ends. */
  private final Set<String> loading = new HashSet<>();

  ChangeFeeds(Set<String> topics, SourceNotes notes, Function<String, Duration> tombstonesStay) {
    this.topics = topics;
    this.notes = notes;
    this.tombstonesStay = tombstonesStay;
  }

  boolean has(String topic) {
    return topics.contains(topic);
  }

  /**
   * A first reading needs no earlier tombstone, and an operator who resets offsets accepts that.
   */
  void begin(String topic, boolean isReset, Instant now) throws InterruptedException {
    if (has(topic) && (isReset || notes.get(topic, READ_AT).isEmpty())) {
      loading.add(topic);
      readAt.put(topic, now);
      notes.set(topic, READ_AT, now.toString());
    }
  }

  /** All that Kafka had at this time has been read. */
  void haveBeenRead(Instant at) throws InterruptedException {
    loading.clear();
    for (String topic : topics) {
      readAt.put(topic, at);
      Duration step = tombstonesStay.apply(topic).dividedBy(NOTES_IN_A_RETENTION);
      if (Duration.between(noted(topic), at).compareTo(step) > 0) {
        notes.set(topic, READ_AT, at.toString());
      }
    }
  }

  /**
   * For a partition in which records have gone that were not read. A first reading counts from its
   * beginning, since a key that it has stored may be deleted meanwhile.
   *
   * @param areNew whether some of them were written after this process had started
   */
  void requireEveryTombstone(TopicPartition partition, boolean areNew, Instant now)
      throws InterruptedException {
    String topic = partition.topic();
    Duration lag = areNew && loading.contains(topic) ? Duration.ZERO : USUAL_LAG;
    Instant since = readAt.get(topic) instanceof Instant own ? own.plus(lag) : noted(topic);
    if (Duration.between(since, now).compareTo(tombstonesStay.apply(topic)) > 0) {
      throw new Stop(
          "%s was compacted while it went unread for longer than its delete.retention.ms, so deletions may be lost. To go on, reset the group's offsets. Then give the reference a snapshot of the whole table, which deletes those keys. If a first reading takes that long, raise that setting."
              .formatted(partition));
    }
  }

  private Instant noted(String topic) throws InterruptedException {
    String text = notes.get(topic, READ_AT);
    return text.isEmpty() ? Instant.EPOCH : Instant.parse(text);
  }
}
