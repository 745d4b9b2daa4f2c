package dev.tallymark.connect;

import static java.util.Objects.requireNonNull;

import dev.tallymark.client.SourceClient;
import dev.tallymark.client.SourceClient.Offset;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far the depot has acknowledged each partition. It begins from the offsets in the depot's log,
 * and the depot checks it at every append and close.
 */
final class SourceProgress {
  private static final Logger LOG = LoggerFactory.getLogger(SourceProgress.class);

  private final SourceClient depot;
  private final String group;
  private final Pattern ownName;
  private final Map<TopicPartition, Offset> acknowledged = new HashMap<>();

  /** As of each partition's last fact. A depot that rests stores no offsets without facts. */
  private final Map<TopicPartition, Offset> reliedOn = new HashMap<>();

  private final Map<TopicPartition, Long> logStarts = new HashMap<>();

  SourceProgress(SourceClient depot, String group) {
    this.depot = depot;
    this.group = group;
    ownName = Pattern.compile(Pattern.quote(group) + "/([^/]+)/(\\d{1,9})");
  }

  /**
   * Takes up some partitions where the depot has them. One that it does not know begins at 0, and
   * not at the earliest that is left, since Kafka may have deleted records.
   *
   * @param resets offsets that the operator has chosen. They are written to the depot first, and
   *     accept the loss of an earlier topic of that name, or a change of its stream.
   */
  void load(
      Set<TopicPartition> partitions,
      Function<String, TopicUse> uses,
      Map<TopicPartition, Long> resets)
      throws InterruptedException {
    Map<TopicPartition, Offset> held = heldByDepot();
    var changed = new HashMap<TopicPartition, Offset>();
    for (String topic : partitions.stream().map(TopicPartition::topic).distinct().toList()) {
      TopicUse use = uses.apply(topic);
      boolean isReset = resets.keySet().stream().anyMatch(it -> it.topic().equals(topic));
      held.forEach(
          (partition, offset) -> {
            if (partition.topic().equals(topic) && !TopicUse.of(offset).equals(use)) {
              changed.put(partition, takeOver(topic, offset, use, isReset));
            }
          });
    }
    resets.forEach(
        (partition, to) -> changed.put(partition, bare(uses.apply(partition.topic()), to)));
    if (!resets.isEmpty()) {
      LOG.warn("the group's offsets were reset, so the source goes on from {}", resets);
    }
    if (!changed.isEmpty()) {
      DepotRetries.run(() -> depot.reset(named(changed)));
      held.putAll(changed);
    }
    for (TopicPartition partition : partitions) {
      if (held.get(partition) instanceof Offset offset) {
        advance(partition, offset, true);
      } else {
        advance(partition, bare(uses.apply(partition.topic()), 0), false);
      }
    }
  }

  /** Has the depot go back to these. They must then be loaded again. */
  void setBack(Map<TopicPartition, Offset> places) throws InterruptedException {
    places.forEach(
        (partition, to) ->
            LOG.warn(
                "Kafka has lost the end of {}, so it is read again from {}",
                partition,
                to.offset()));
    if (!places.isEmpty()) {
      DepotRetries.run(() -> depot.reset(named(places)));
    }
  }

  Map<TopicPartition, Offset> heldByDepot() throws InterruptedException {
    var held = new HashMap<TopicPartition, Offset>();
    DepotRetries.get(depot::offsets)
        .forEach(
            (name, offset) -> {
              Matcher parts = ownName.matcher(name);
              if (parts.matches()) {
                held.put(
                    new TopicPartition(parts.group(1), Integer.parseInt(parts.group(2))), offset);
              }
            });
    return held;
  }

  /** Whether the office has been given a snapshot of a reference, or waits for one. */
  boolean restsOnSnapshot(String reference) throws InterruptedException {
    String name = "snapshot/" + reference;
    return DepotRetries.get(
        () ->
            depot.note(name).isPresent()
                || depot.claims().keySet().stream().anyMatch(it -> it.startsWith(name + "/")));
  }

  private Offset takeOver(String topic, Offset held, TopicUse use, boolean isReset) {
    TopicUse earlier = TopicUse.of(held);
    boolean isSameTopic = earlier.topicId().equals(use.topicId());
    if (!isReset && !isSameTopic) {
      throw madeAgain(topic);
    }
    if (!isReset && earlier.feedsAnotherThan(use.stream())) {
      throw new Stop(
          "The group %s reads %s into `%s`. To read it into `%s` too, give this source a --group of its own. To change its stream, reset the group's offsets."
              .formatted(group, topic, earlier.stream(), use.stream()));
    }
    return isSameTopic
        ? new Offset(use.text(), held.epoch(), held.offset(), held.mark(), held.trail())
        : bare(use, 0);
  }

  private static Offset bare(TopicUse use, long offset) {
    return new Offset(use.text(), -1, offset, Long.MIN_VALUE);
  }

  static Stop madeAgain(String topic) {
    return new Stop(
        topic
            + " was deleted and made again, or this is another Kafka, so facts may be lost. To go on without them, reset the group's offsets to the earliest.");
  }

  void noteLogStart(TopicPartition partition, long offset) {
    logStarts.put(partition, offset);
  }

  /** The first offset that Kafka still had when it was last asked. */
  long logStart(TopicPartition partition) {
    return logStarts.getOrDefault(partition, 0L);
  }

  Set<TopicPartition> partitions() {
    return Set.copyOf(acknowledged.keySet());
  }

  Offset of(TopicPartition partition) {
    return requireNonNull(acknowledged.get(partition));
  }

  Map<TopicPartition, Offset> of(Set<TopicPartition> partitions) {
    return partitions.stream().collect(Collectors.toMap(it -> it, this::of));
  }

  boolean isReliedOn(TopicPartition partition) {
    return reliedOn.containsKey(partition);
  }

  void advance(TopicPartition partition, Offset offset, boolean followsFacts) {
    acknowledged.put(partition, offset);
    if (followsFacts) {
      reliedOn.put(partition, offset.withTrail(""));
    }
  }

  /** What the depot must have of these partitions, if it has every fact that it acknowledged. */
  Map<String, Offset> reliedOn(Collection<TopicPartition> partitions) {
    var some = new HashMap<TopicPartition, Offset>();
    for (TopicPartition partition : partitions) {
      if (reliedOn.get(partition) instanceof Offset offset) {
        some.put(partition, offset);
      }
    }
    return named(some);
  }

  /** By the names that they have at the depot. */
  Map<String, Offset> named(Map<TopicPartition, Offset> offsets) {
    var byName = new HashMap<String, Offset>();
    offsets.forEach(
        (it, offset) -> byName.put(group + "/" + it.topic() + "/" + it.partition(), offset));
    return byName;
  }

  /** {@code Long.MIN_VALUE} until every partition has had a mark. */
  long leastMark() {
    return acknowledged.values().stream().mapToLong(Offset::mark).min().orElse(Long.MIN_VALUE);
  }

  /** Every partition must then be loaded again. */
  void forget() {
    acknowledged.clear();
    reliedOn.clear();
  }
}
