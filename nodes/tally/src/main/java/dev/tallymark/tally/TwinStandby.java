package dev.tallymark.tally;

import static dev.tallymark.tally.times.TallyTimes.TIMES;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.tally.answers.Answers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers this node for a twin that has been silent for long. A wrong guess costs only the work of a
 * rebuild, since any number of twins may run a shard without agreeing on anything.
 */
final class TwinStandby {
  private static final Logger LOG = LoggerFactory.getLogger(TwinStandby.class);

  /** A node waits this much longer for each shard that it runs, so that idle ones come first. */
  private static final long BUSY_MILLIS = 10_000;

  private static final long LOOK_MILLIS = 1_000;

  private final Host host;
  private final Catalog catalog;
  private final Answers answers;
  private final Predicate<String> sharesMachine;
  private long lookedAt;
  private long watchingSince;
  private boolean offered;

  TwinStandby(Host host, Catalog catalog, Answers answers, Predicate<String> sharesMachine) {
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

  private void look() {
    long now = host.clock().steadyMillis();
    // Silence says nothing of the others while this node is paused, or out of the catalog's reach.
    watchingSince = now - lookedAt > 3 * LOOK_MILLIS ? now : watchingSince;
    lookedAt = now;
    List<PlacedShard> shards = catalog.current().everyShard();
    long patience =
        TIMES.lostMillis()
            + BUSY_MILLIS
                * shards.stream().filter(shard -> shard.twins().contains(host.name())).count();
    for (PlacedShard shard : shards) {
      int place = shard.twins().indexOf(host.name());
      // A third is on its way out already. It stays only if no free node has come.
      long wait = place < 0 ? patience : patience + BUSY_MILLIS;
      for (String twin : shard.keepers()) {
        if (!offered
            && (place < 0 || place >= 2)
            && now - watchingSince > wait
            && answers.silentMillis(shard, twin) > wait
            && keepsTwinsApart(shard.twins(), twin)) {
          offer(shard, twin);
        }
      }
    }
    host.clock().after(LOOK_MILLIS, this::look);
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
          List<List<String>> placed = catalog.current().shardsOf(shard.generation());
          if (!reached
              || placed.isEmpty()
              || answers.silentMillis(shard, lost) < TIMES.lostMillis()) {
            watchingSince = host.clock().steadyMillis();
            offered = false;
            return;
          }
          LOG.warn(
              "{} has gone silent: offering to run shard {} in its place", lost, shard.number());
          List<String> twins = placed.get(shard.number());
          int place = twins.indexOf(lost);
          if (twins.indexOf(host.name()) >= 2 && (place == 0 || place == 1)) {
            var stay =
                new Change.PlaceShard(
                    shard.generation(), shard.number(), List.of(twins.get(1 - place), host.name()));
            catalog.propose(stay, _ -> offered = false);
          } else {
            catalog.propose(
                new Change.ReplaceTwin(shard.generation(), shard.number(), lost, host.name()),
                _ -> offered = false);
          }
        });
  }
}
