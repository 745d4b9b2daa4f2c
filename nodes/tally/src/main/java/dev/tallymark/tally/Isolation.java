package dev.tallymark.tally;

import static dev.tallymark.tally.times.TallyTimes.TIMES;

import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.LaneShard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Notices that new answers cannot reach this node. While programs run, every twin sends something
 * each second, so silence means a cut, dead twins, or that the fleet has removed this node. The
 * nodes tell each other which shards they miss. If most miss one, the fault is that shard's, and
 * nobody would gain by calling another node.
 */
final class Isolation {

  private static final String FOR_SO_LONG = " for " + TIMES.isolatedMillis() / 1_000 + " s";

  private record Miss(String node, int shard) {}

  private final Clock clock;
  private final String self;
  private final Map<Integer, Long> shardHeardAt = new TreeMap<>();
  private final Map<Miss, Long> toldAt = new HashMap<>();

  /** Any thread that reads a socket may write it. */
  private volatile long otherHeardAt;

  private boolean running;

  /** During a resharding it watches the new shards, whose normal lane is heard from the start. */
  private Generation generation = Generation.FOUNDING;

  Isolation(Clock clock, String self) {
    this.clock = clock;
    this.self = self;
  }

  /** Background programs may get no turn for as long as others have work. */
  void follow(Fleet fleet) {
    boolean wasRunning = running;
    running =
        fleet.programs().values().stream().anyMatch(one -> one.priority() != Priority.BACKGROUND);
    if (!wasRunning || !generation.equals(fleet.generation())) {
      generation = fleet.generation();
      shardHeardAt.clear();
      toldAt.clear();
      otherHeardAt = clock.steadyMillis();
      for (int shard = 0; shard < fleet.shards().size(); shard++) {
        shardHeardAt.put(shard, otherHeardAt);
      }
    }
  }

  void heardFrom(String node) {
    if (!node.equals(self)) {
      otherHeardAt = clock.steadyMillis();
    }
  }

  void heardFromShard(LaneShard twin) {
    if (twin.lane().generation().equals(generation)) {
      shardHeardAt.computeIfPresent(twin.shard(), (_, _) -> clock.steadyMillis());
    }
  }

  /** The shards to tell the other tally nodes of. */
  List<Integer> missed() {
    return silentFor(TIMES.tellAfterMillis());
  }

  void missedBy(String node, int shard) {
    heardFrom(node);
    toldAt.put(new Miss(node, shard), clock.steadyMillis());
  }

  /** Empty while answers can come, even from only its own twins and some depots. */
  Optional<String> trouble(Fleet fleet) {
    for (int shard : silentFor(TIMES.isolatedMillis())) {
      if (!isMissedByMost(shard, fleet)) {
        return Optional.of("it has heard from no twin of shard " + shard + FOR_SO_LONG);
      }
    }
    return running && fleet.tallies().size() > 1 && isOlder(otherHeardAt, TIMES.isolatedMillis())
        ? Optional.of("it has heard from no other node" + FOR_SO_LONG)
        : Optional.empty();
  }

  /** For a node that has no trouble of its own. */
  Optional<String> warning() {
    return silentFor(TIMES.isolatedMillis()).stream()
        .findFirst()
        .map(
            shard ->
                "Most tally nodes hear from no twin of shard "
                    + shard
                    + ", so answers wait for it.");
  }

  private List<Integer> silentFor(long millis) {
    return shardHeardAt.entrySet().stream()
        .filter(shard -> running && isOlder(shard.getValue(), millis))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isMissedByMost(int shard, Fleet fleet) {
    long missing =
        fleet.tallies().stream().filter(node -> node.equals(self) || misses(node, shard)).count();
    return 2 * missing > fleet.tallies().size();
  }

  private boolean misses(String node, int shard) {
    return toldAt.get(new Miss(node, shard)) instanceof Long at
        && !isOlder(at, TIMES.toldForMillis());
  }

  private boolean isOlder(long time, long millis) {
    return clock.steadyMillis() - time > millis;
  }
}
