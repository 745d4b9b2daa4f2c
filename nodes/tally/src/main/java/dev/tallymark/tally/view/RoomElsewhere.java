package dev.tallymark.tally.view;

import dev.tallymark.node.Host;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which other tally nodes serve and have room. It asks them only while somebody wants to know. */
final class RoomElsewhere {
  private static final long ASK_MILLIS = 500;

  /** A node that has not said so for this long, although it was asked, counts as having none. */
  private static final long PATIENCE_MILLIS = 3_000;

  /** With fewer, the catalog needs every node. */
  private static final int LEAST_NODES = 3;

  private final Host host;
  private final Runnable askAll;

  /** When each node was first asked after it last said that it had room. */
  private final Map<String, Long> unansweredSince = new HashMap<>();

  private long askAt = Long.MIN_VALUE;

  RoomElsewhere(Host host, Runnable askAll) {
    this.host = host;
    this.askAll = askAll;
  }

  /** Whether the fleet would go on without this node. It is so until one says no, or is overdue. */
  boolean couldCarryOn(List<String> tallies) {
    long now = host.clock().steadyMillis();
    if (now >= askAt) {
      askAt = now + ASK_MILLIS;
      unansweredSince.keySet().retainAll(tallies);
      tallies.stream()
          .filter(node -> !node.equals(host.name()))
          .forEach(node -> unansweredSince.putIfAbsent(node, now));
      askAll.run();
    }
    return tallies.size() >= LEAST_NODES
        && unansweredSince.values().stream().allMatch(since -> now - since < PATIENCE_MILLIS);
  }

  void heard(String node, boolean hasRoom) {
    if (hasRoom) {
      unansweredSince.remove(node);
    } else {
      unansweredSince.put(node, host.clock().steadyMillis() - PATIENCE_MILLIS);
    }
  }
}
