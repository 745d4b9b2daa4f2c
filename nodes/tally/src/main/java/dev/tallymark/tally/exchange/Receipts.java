package dev.tallymark.tally.exchange;

import dev.tallymark.node.Host;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the receivers of one outbox have said that they have on disk, and so what may go (I4). */
final class Receipts {
  /** A node that is silent for longer copies the answers from a peer when it returns. */
  private static final long GIVE_UP_MILLIS = 900_000;

  private record Word(long position, long at) {}

  private final Host host;
  private final boolean mayGiveUp;
  private final Map<String, Word> byNode = new TreeMap<>();

  /** A twin is never given up here: the catalog replaces it. */
  Receipts(Host host, boolean mayGiveUp) {
    this.host = host;
    this.mayGiveUp = mayGiveUp;
  }

  void expect(List<String> receivers) {
    byNode.keySet().retainAll(receivers);
    receivers.forEach(node -> byNode.putIfAbsent(node, new Word(0, now())));
  }

  /** The last word counts, not the greatest: the node may have lost its disk since. */
  void heard(String node, long position) {
    byNode.replace(node, new Word(position, now()));
  }

  /** It shows that the node lives, and can only lower what it has said. */
  void hasAtMost(String node, long position) {
    if (byNode.get(node) instanceof Word last) {
      heard(node, Math.min(last.position, position));
    }
  }

  /** What all have saved that are not given up. Those are two at least, if there are two (I8). */
  long saved() {
    List<Long> positions =
        byNode.entrySet().stream()
            .filter(one -> !isGivenUp(one.getKey(), one.getValue()))
            .map(one -> one.getValue().position)
            .toList();
    return positions.isEmpty() || positions.size() < Math.min(2, byNode.size())
        ? 0
        : Collections.min(positions);
  }

  private boolean isGivenUp(String node, Word last) {
    return mayGiveUp && !node.equals(host.name()) && now() - last.at > GIVE_UP_MILLIS;
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
