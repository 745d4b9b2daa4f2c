package dev.tallymark.depot.pair;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.fleet.Site;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** What this process has heard of the other nodes of its site. None of it is on disk. */
final class Peers {
  static final class Peer {
    final String name;
    long incarnation;

    /** It has said which pair it knows of, since this process started. */
    boolean answered;

    boolean serving;
    long length;

    /** Counted in this node's ticks, so that a pause of its own is not held against others. */
    long silentMillis = Integer.MAX_VALUE;

    private Peer(String name) {
      this.name = name;
    }
  }

  private final Map<String, Peer> peers = new TreeMap<>();
  private long committed;

  Peers(Site site, String self) {
    for (String node : site.nodes()) {
      if (!node.equals(self)) {
        peers.put(node, new Peer(node));
      }
    }
  }

  boolean has(String node) {
    return peers.containsKey(node);
  }

  Peer get(String node) {
    return requireNonNull(peers.get(node));
  }

  Collection<Peer> all() {
    return peers.values();
  }

  boolean includeSpares() {
    return peers.size() > 1;
  }

  boolean allAnswered() {
    return all().stream().allMatch(peer -> peer.answered);
  }

  /** The most that any of them has known to be committed. */
  long committed() {
    return committed;
  }

  void heard(Peer peer, Message.Beat beat, long ownIncarnation) {
    peer.incarnation = beat.incarnation();
    peer.answered |= beat.echo() == ownIncarnation;
    peer.serving = beat.serving();
    peer.length = beat.length();
    committed = Math.max(committed, beat.committed().position());
  }

  void passed(long millis) {
    all().forEach(peer -> peer.silentMillis += millis);
  }
}
