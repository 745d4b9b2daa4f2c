package dev.tallymark.connect;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * The depot's own copy of the offsets. It lies in the depot's log after the facts, so in any backup
 * it says how far that backup has the records. Kafka's copy does not go back with a restore.
 */
final class DepotOffsets {
  /** The depot takes 2 KiB in a call. */
  private static final int PARTITIONS_PER_NOTE = 32;

  /** It keeps 8 KiB in all. That is room for so many partitions, if a topic counts as eight. */
  private static final int MAX_WEIGHT = 256;

  private static final int TOPIC_WEIGHT = 8;

  /** Each note is in the depot's audit log. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Its value is the topic's id, and then an {@code OFFSET:EPOCH} for each of its partitions. */
  private record Note(String topic, int firstPartition) {
    static Note of(TopicPartition partition) {
      int number = partition.partition();
      return new Note(partition.topic(), number - number % PARTITIONS_PER_NOTE);
    }

    String key() {
      return topic + "/" + firstPartition;
    }
  }

  private final DepotWitness witness;
  private final DepotWatch watch;
  private final Map<String, Uuid> topicIds;
  private final Map<TopicPartition, OffsetAndMetadata> noted = new HashMap<>();
  private long dueAt = System.nanoTime();

  DepotOffsets(DepotWitness witness, DepotWatch watch, Map<String, Uuid> topicIds) {
    this.witness = witness;
    this.watch = watch;
    this.topicIds = topicIds;
  }

  static boolean hasRoomFor(Set<TopicPartition> partitions) {
    long topics = partitions.stream().map(TopicPartition::topic).distinct().count();
    return partitions.size() + TOPIC_WEIGHT * topics <= MAX_WEIGHT;
  }

  /** Asks the depot what it has. A standby writes there too. */
  void refresh(Set<TopicPartition> partitions) throws InterruptedException {
    noted.keySet().removeAll(partitions);
    for (Note note : partitions.stream().map(Note::of).distinct().toList()) {
      String[] words = witness.read(note.key()).orElse("").split(" ", -1);
      boolean sameTopic = words[0].equals(String.valueOf(topicIds.get(note.topic)));
      for (int index = 1; sameTopic && index < words.length; index++) {
        String[] place = words[index].split(":", 2);
        noted.put(
            new TopicPartition(note.topic, note.firstPartition + index - 1),
            new OffsetAndMetadata(
                Long.parseLong(place[0]),
                Optional.of(Integer.parseInt(place[1])).filter(epoch -> epoch >= 0),
                ""));
      }
    }
    dueAt = System.nanoTime();
  }

  /** The depot has every record before this. */
  OffsetAndMetadata of(TopicPartition partition) {
    return noted.getOrDefault(partition, new OffsetAndMetadata(0));
  }

  /** The offsets have been reset or cut back, so the depot's copy must be written again. */
  void forget(TopicPartition partition) {
    noted.remove(partition);
    dueAt = System.nanoTime();
  }

  /**
   * Notes the places if the depot's copy is short of what is needed and a note is due. Returns
   * whether it then has what is needed.
   */
  boolean reach(Map<TopicPartition, Long> needed, Map<TopicPartition, OffsetAndMetadata> places)
      throws InterruptedException {
    var behind = new HashSet<Note>();
    needed.forEach(
        (partition, offset) -> {
          if (of(partition).offset() < offset) {
            behind.add(Note.of(partition));
          }
        });
    if (behind.isEmpty()) {
      return true;
    }
    if (System.nanoTime() - dueAt < 0) {
      return false;
    }
    dueAt = System.nanoTime() + PAUSE_NANOS;
    for (Note note : behind) {
      var written = new HashMap<TopicPartition, OffsetAndMetadata>();
      var value = new StringBuilder(String.valueOf(topicIds.get(note.topic)));
      for (int index = 0; index < PARTITIONS_PER_NOTE; index++) {
        var partition = new TopicPartition(note.topic, note.firstPartition + index);
        if (!(places.get(partition) instanceof OffsetAndMetadata place)) {
          break;
        }
        value.append(' ').append(place.offset()).append(':').append(place.leaderEpoch().orElse(-1));
        written.put(partition, place);
      }
      if (!watch.attempt(node -> node.noteSource(witness.nameOf(note.key()), value.toString()))) {
        return false;
      }
      noted.putAll(written);
    }
    return true;
  }
}
