package dev.tallymark.tally;

import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Lane;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Notices that new answers cannot reach this node. While programs run, every twin sends something
 * each second, so silence means a cut, dead twins, or that the fleet has removed this node.
 */
final class Isolation {
  private static final long PATIENCE_MILLIS = 15_000;

  private final Clock clock;
  private final String self;
  private final Map<Integer, Long> shardHeardAt = new TreeMap<>();
  private long otherHeardAt;
  private boolean running;

  Isolation(Clock clock, String self) {
    this.clock = clock;
    this.self = self;
  }

  /** Background programs may get no turn for as long as others have work. */
  void follow(Fleet fleet) {
    boolean wasRunning = running;
    running = fleet.programs().values().stream().anyMatch(one -> one.priority() != Lane.BACKGROUND);
    if (!wasRunning) {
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

  void heardFromShard(int shard) {
    shardHeardAt.computeIfPresent(shard, (_, _) -> clock.steadyMillis());
  }

  /** Empty while answers can come, even from only its own twins and some depots. */
  Optional<String> trouble(Fleet fleet) {
    if (!running) {
      return Optional.empty();
    }
    for (Map.Entry<Integer, Long> shard : shardHeardAt.entrySet()) {
      if (isLongAgo(shard.getValue())) {
        return Optional.of("it has heard from no twin of shard " + shard.getKey() + " for 15 s");
      }
    }
    return fleet.tallies().size() > 1 && isLongAgo(otherHeardAt)
        ? Optional.of("it has heard from no other node for 15 s")
        : Optional.empty();
  }

  private boolean isLongAgo(long time) {
    return clock.steadyMillis() - time > PATIENCE_MILLIS;
  }
}
