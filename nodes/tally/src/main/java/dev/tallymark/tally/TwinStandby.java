package dev.tallymark.tally;

import static dev.tallymark.tally.times.TallyTimes.TIMES;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.tally.TwinConditions.Trouble;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.twin.DiskRoom;
import dev.tallymark.tally.view.TwinCondition;
import dev.tallymark.tally.view.TwinCondition.Hindrance;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers this node for a twin that has been silent for long, or whose node cannot carry it. A wrong
 * guess costs only the work of a rebuild, since any number of twins may run a shard without
 * agreeing on anything. A twin that runs gives way only to a node with more of what it lacks, so
 * that a shard which fits nowhere does not go round.
 */
final class TwinStandby {
  private static final Logger LOG = LoggerFactory.getLogger(TwinStandby.class);

  /** A node waits this much longer for each shard that it runs, so that idle ones come first. */
  private static final long BUSY_MILLIS = 10_000;

  private static final long LOOK_MILLIS = 1_000;

  /** Room is more only by this part, since it changes all the time. */
  private static final int MORE_ROOM_PART = 16;

  private final Host host;
  private final Catalog catalog;
  private final Answers answers;
  private final TwinConditions conditions;
  private final Predicate<String> sharesMachine;
  private long lookedAt;
  private long watchingSince;
  private boolean offered;

  TwinStandby(
      Host host,
      Catalog catalog,
      Answers answers,
      TwinConditions conditions,
      Predicate<String> sharesMachine) {
    this.conditions = conditions;
    this.sharesMachine = sharesMachine;
    this.host = host;
    this.catalog = catalog;
    this.answers = answers;
    lookedAt = host.clock().steadyMillis();
    watchingSince = lookedAt;
    host.clock().after(LOOK_MILLIS, this::look);
  }

  /**
   * A twin of a shard that is moving counts as lost as soon as any other would, while another is
   * heard. If it was to keep the shard, it first changes places with one that was to leave, since
   * there may be no free node to stand in.
   */
  static List<Change> releasesOf(String node, Fleet fleet, Answers answers) {
    var releases = new ArrayList<Change>();
    for (PlacedShard shard : fleet.everyShard()) {
      List<String> twins = shard.twins();

      if (twins.size() > 2
          && twins.contains(node)
          && answers.silentMillis(shard, node) > TIMES.lostMillis()
          && twins.stream()
              .anyMatch(twin -> answers.silentMillis(shard, twin) < TIMES.lostMillis())) {
        if (twins.indexOf(node) < 2) {
          List<String> keepers =
              twins.stream().filter(twin -> !twin.equals(node)).limit(2).toList();
          releases.add(new Change.PlaceShard(shard.generation(), shard.number(), keepers));
        }
        releases.add(new Change.ReleaseTwin(shard.generation(), shard.number(), node));
      }
    }
    return releases;
  }

  /** Names a shard of this node that is a twin short, and will stay so unless a node takes it. */
  Optional<String> warning() {
    for (PlacedShard shard : catalog.current().everyShard()) {
      for (String twin : shard.keepers()) {
        if (shard.twins().contains(host.name())
            && whyLacking(shard, twin).orElse(null) instanceof String why) {
          return Optional.of(
              "shard %d is a twin short, since %s %s. Mend that, or add a tally node with room"
                  .formatted(shard.number(), twin, why));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> whyLacking(PlacedShard shard, String twin) {
    return isSilent(shard, twin, TIMES.lostMillis())
        ? Optional.of("is silent")
        : conditions
            .troubleOf(shard, twin)
            // Mostly the other twin is about to suspend the same program.
            .filter(one -> one.hindrance() != Hindrance.MEMORY || one.millis() > TIMES.lostMillis())
            .map(one -> one.hindrance().text());
  }

  private boolean isSilent(PlacedShard shard, String twin, long millis) {
    return answers.silentMillis(shard, twin) > millis;
  }

  private void look() {
    long now = host.clock().steadyMillis();
    // Silence says nothing of the others while this node is paused, or out of the catalog's reach.
    watchingSince = now - lookedAt > 3 * LOOK_MILLIS ? now : watchingSince;
    lookedAt = now;
    List<PlacedShard> shards = catalog.current().everyShard();
    var loads = new HashMap<String, Integer>();
    shards.forEach(shard -> shard.twins().forEach(node -> loads.merge(node, 1, Integer::sum)));
    for (PlacedShard shard : shards) {
      long patience = patienceFor(shard, loads);
      int place = shard.twins().indexOf(host.name());
      // A third is on its way out already. It stays only if no free node has come.
      long wait = place < 0 ? patience : patience + BUSY_MILLIS;
      for (String twin : shard.keepers()) {
        if (!offered
            && (place < 0 || place >= 2)
            && now - watchingSince > wait
            && isToReplace(shard, twin, wait)
            && keepsTwinsApart(shard.twins(), twin)) {
          offer(shard, twin);
        }
      }
    }
    host.clock().after(LOOK_MILLIS, this::look);
  }

  /** Only twins beyond those of the least busy count in full, since all may run many. */
  private long patienceFor(PlacedShard shard, Map<String, Integer> loads) {
    int own = loads.getOrDefault(host.name(), 0);
    int least =
        catalog.current().tallies().stream()
            .filter(node -> !shard.twins().contains(node))
            .mapToInt(node -> loads.getOrDefault(node, 0))
            .reduce(own, Math::min);
    return TIMES.lostMillis() + BUSY_MILLIS * Math.min(own, 1 + own - least);
  }

  private boolean isToReplace(PlacedShard shard, String twin, long wait) {
    Optional<Trouble> trouble = conditions.troubleOf(shard, twin);
    long lacking =
        Math.max(answers.silentMillis(shard, twin), trouble.map(Trouble::millis).orElse(0L));
    if (lacking <= wait) {
      return false;
    }
    boolean isLost = isSilent(shard, twin, wait);
    if (shard.twins().contains(host.name())) {
      return isLost || conditions.isWell(shard, host.name());
    }
    TwinCondition own = conditions.here(shard);
    long needed = conditions.bytesOf(shard);
    // A node with room to spare comes first.
    return DiskRoom.mayTakeOn(needed, own.roomBytes())
        && (own.roomBytes() / 2 >= needed || lacking > wait + BUSY_MILLIS / 2)
        && (isLost || trouble.filter(one -> hasMoreThan(one, own)).isPresent());
  }

  private static boolean hasMoreThan(Trouble trouble, TwinCondition own) {
    long room = trouble.twin().roomBytes();
    return switch (trouble.hindrance()) {
      case DISK -> own.roomBytes() - room > room / MORE_ROOM_PART;
      case MEMORY -> own.heapBytes() > trouble.twin().heapBytes();
      case RESTARTS, NONE -> true;
    };
  }

  /** The silent twin gives its copy up, and then one machine must not have all that are left. */
  private boolean keepsTwinsApart(List<String> twins, String lost) {
    return sharesMachine.test(lost) || twins.stream().limit(2).noneMatch(sharesMachine);
  }

  private void offer(PlacedShard shard, String lost) {
    offered = true;
    // A node that is itself cut off must not leave an offer behind that takes effect on healing.
    catalog.refresh(
        reached -> {
          if (!reached
              || !catalog.current().everyShard().contains(shard)
              || !(whyLacking(shard, lost).orElse(null) instanceof String why)) {
            watchingSince = reached ? watchingSince : host.clock().steadyMillis();
            offered = false;
            return;
          }
          LOG.warn("{} {}: offering to run shard {} in its place", lost, why, shard.number());
          catalog.propose(
              takingThePlaceOf(lost, shard),
              outcome -> {
                watchingSince =
                    outcome == Catalog.Outcome.REFUSED
                        ? host.clock().steadyMillis()
                        : watchingSince;
                offered = false;
              });
        });
  }

  /**
   * A twin that runs hands over as in a move, since it may be a copy of some lanes. It stops at
   * once only if the shard is moving already, and another twin has everything.
   */
  private Change takingThePlaceOf(String lost, PlacedShard shard) {
    List<String> twins = shard.twins();
    boolean stopsAtOnce =
        isSilent(shard, lost, TIMES.lostMillis())
            || (twins.size() > 2
                && twins.stream()
                    .anyMatch(
                        one ->
                            conditions.isWell(shard, one)
                                && !isSilent(shard, one, TIMES.lostMillis())));
    return stopsAtOnce && !twins.contains(host.name())
        ? new Change.ReplaceTwin(shard.generation(), shard.number(), lost, host.name())
        : new Change.PlaceShard(
            shard.generation(),
            shard.number(),
            List.of(
                shard.keepers().stream().filter(one -> !one.equals(lost)).findAny().orElse(lost),
                host.name()));
  }
}
