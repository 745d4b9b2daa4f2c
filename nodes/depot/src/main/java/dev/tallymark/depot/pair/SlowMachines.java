package dev.tallymark.depot.pair;

import dev.tallymark.node.link.SlowMachine;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Names, for people, the machines of a site that stay far behind its quickest. */
final class SlowMachines {
  /** Longer than it takes to move a pair, so that the report can say what was done. */
  private static final int SECONDS = 5;

  private record Behind(Speed speed, int seconds) {}

  private final Self self;
  private final Peers peers;
  private Map<String, Behind> behind = Map.of();

  SlowMachines(Self self, Peers peers) {
    this.self = self;
    this.peers = peers;
  }

  void secondPassed() {
    var speeds = new TreeMap<>(Map.of(self.name(), self.meter.speed()));
    peers.all().stream()
        .filter(Peers.Peer::runs)
        .forEach(peer -> speeds.put(peer.name, peers.speedOf(peer)));
    long quickest = speeds.values().stream().mapToLong(Speed::expectedMillis).min().orElseThrow();
    var next = new TreeMap<String, Behind>();
    speeds.forEach(
        (node, speed) -> {
          if (speed.isFarBehind(quickest)) {
            next.put(
                node,
                new Behind(speed, behind.get(node) instanceof Behind it ? it.seconds + 1 : 1));
          }
        });
    behind = next;
  }

  List<SlowMachine> list() {
    return behind.entrySet().stream()
        .filter(one -> one.getValue().seconds >= SECONDS)
        .map(one -> describe(one.getKey(), one.getValue().speed))
        .toList();
  }

  private SlowMachine describe(String node, Speed speed) {
    return new SlowMachine(node, speed.syncMillis(), speed.lateMillis(), self.pair().has(node));
  }
}
