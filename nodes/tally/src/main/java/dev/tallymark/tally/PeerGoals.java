package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.tally.AnswerCopier.Copy;
import dev.tallymark.tally.AnswerCopier.Offer;
import dev.tallymark.tally.answers.AnswerBorrower;
import dev.tallymark.tally.answers.AnswerLane;
import dev.tallymark.tally.answers.LogContents;
import dev.tallymark.tally.twin.Lacks;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Compares a lane's answer logs with those of the other tally nodes, and finds those whose answers
 * no twin brings (I8). Twins that have lost their disks refuse nobody, so their outboxes do not
 * show what a node lacks.
 *
 * <p>A running program's log must come as far as each peer's had when that peer was first heard. A
 * suspended program's must have the same rows, and is compared for as long as it is suspended.
 */
final class PeerGoals {
  /** A peer that is down delays a node's being whole only so long, unless some state is lost. */
  private static final long SILENT_MILLIS = 2_000;

  private static final long ASK_AGAIN_MILLIS = 5_000;

  /** A log is copied once the twins have added nothing to it for so long. */
  private static final long STILL_MILLIS = 2_000;

  /** Its maps are by the programs' origins. */
  private static final class Peer {
    final Map<Long, LogContents> unreached;
    Map<Long, LogContents> latest = Map.of();

    /** A copy lacks the rows that have expired, so its sum may stay different. */
    final Map<Long, LogContents> copied = new HashMap<>();

    /** This node's own logs that lack something, as they have been since that time. */
    Map<Long, LogContents> lacking = Map.of();

    long lackingSince;

    Peer(Map<Long, LogContents> first) {
      unreached = new TreeMap<>(first);
    }
  }

  private final Host host;
  private final Catalog catalog;
  private final AnswerLane answers;
  private final long startedAt;
  private final Map<String, Peer> peers = new TreeMap<>();
  private Set<Long> suspendedWhenAsked = Set.of();
  private long askedAt;

  /** The nodes that have made an offer since then. */
  private final Set<String> heard = new HashSet<>();

  PeerGoals(Host host, Catalog catalog, AnswerLane answers) {
    this.host = host;
    this.catalog = catalog;
    this.answers = answers;
    startedAt = host.clock().steadyMillis();
  }

  boolean areAllHere() {
    boolean hasHeardEnough =
        !answers.hasPrograms()
            || catalog.current().tallies().stream()
                .allMatch(node -> node.equals(host.name()) || peers.containsKey(node))
            || (host.clock().steadyMillis() - startedAt > SILENT_MILLIS
                && answers.suspended().values().stream().noneMatch(Lacks::isLoss));
    return hasHeardEnough
        && peers.values().stream()
            .allMatch(peer -> lacking(peer).isEmpty() && peer.unreached.isEmpty());
  }

  /** For people. Empty if all are here. */
  Optional<String> awaited() {
    if (areAllHere()) {
      return Optional.empty();
    }
    for (Map.Entry<String, Peer> peer : peers.entrySet()) {
      int programs = lacking(peer.getValue()).size();
      if (programs > 0) {
        return Optional.of("%s has more of %d programs".formatted(peer.getKey(), programs));
      }
    }
    return Optional.of("asking the other tally nodes what they have");
  }

  boolean haveMoreOf(long origin) {
    return peers.values().stream().anyMatch(peer -> lacking(peer).containsKey(origin));
  }

  /** To be called now and then. It returns the nodes to ask. */
  List<String> look(boolean mayCopy) {
    List<String> tallies = catalog.current().tallies();
    peers.keySet().retainAll(tallies);
    long now = host.clock().steadyMillis();
    Set<Long> suspended = answers.suspended().keySet();
    if (!suspendedWhenAsked.containsAll(suspended)
        || (!suspended.isEmpty() && now - askedAt > ASK_AGAIN_MILLIS)) {
      askedAt = now;
      heard.clear();
    }
    suspendedWhenAsked = suspended;
    for (Peer peer : peers.values()) {
      Map<Long, LogContents> lacking = lacking(peer);
      if (!mayCopy || !lacking.equals(peer.lacking)) {
        peer.lacking = lacking;
        peer.lackingSince = now;
      }
    }
    return tallies.stream()
        .filter(node -> answers.hasPrograms() && (!heard.contains(node) || isDueFrom(node)))
        .toList();
  }

  void heard(String node, Map<Long, LogContents> logs) {
    heard.add(node);
    peers.computeIfAbsent(node, _ -> new Peer(logs)).latest = logs;
  }

  boolean isCopyDue() {
    return peers.keySet().stream().anyMatch(this::isDueFrom);
  }

  private boolean isDueFrom(String node) {
    return peers.get(node) instanceof Peer peer
        && !peer.lacking.isEmpty()
        && host.clock().steadyMillis() - peer.lackingSince > STILL_MILLIS;
  }

  /** This node's logs of which the peer may have more. It forgets the goals that are reached. */
  private SortedMap<Long, LogContents> lacking(Peer peer) {
    Set<Long> suspended = answers.suspended().keySet();
    var origins = new HashSet<>(suspended);
    origins.addAll(peer.unreached.keySet());
    if (origins.isEmpty()) {
      return new TreeMap<>();
    }
    SortedMap<Long, LogContents> own = answers.contents(origins::contains);
    peer.unreached
        .entrySet()
        .removeIf(
            goal ->
                own.get(goal.getKey()) instanceof LogContents log
                    ? !log.isBehind(goal.getValue())
                    : goal.getKey() <= catalog.current().version());
    own.entrySet()
        .removeIf(
            log ->
                !peer.unreached.containsKey(log.getKey())
                    && !(suspended.contains(log.getKey())
                        && differs(peer, log.getKey(), log.getValue())));
    // Later closes bring no answer that ran ahead, and a row's stamp may differ between nodes. So
    // a log that has passed the goal's progress counts as standing still.
    own.replaceAll(
        (origin, log) ->
            peer.unreached.get(origin) instanceof LogContents goal
                    && log.progress() > goal.progress()
                ? goal
                : log);
    return own;
  }

  private static boolean differs(Peer peer, long origin, LogContents own) {
    return peer.latest.get(origin) instanceof LogContents theirs
        && !theirs.equals(peer.copied.get(origin))
        && (own.progress() < theirs.progress() || (theirs.sum() != 0 && own.sum() != theirs.sum()));
  }

  Optional<Copy> copyOf(Offer offer) {
    if (!isDueFrom(offer.lender()) || !(peers.get(offer.lender()) instanceof Peer peer)) {
      return Optional.empty();
    }
    Set<Long> origins = Set.copyOf(peer.lacking.keySet());
    var offered = new HashMap<>(peer.latest);
    offered.keySet().retainAll(origins);
    return Optional.of(
        new Copy(
            offer,
            new AnswerBorrower.Logs(origins),
            "it has more of %d programs".formatted(origins.size()),
            () -> {
              peer.lacking = Map.of();
              host.disk().sync(() -> noteCopied(peer, origins, offered));
            }));
  }

  private static void noteCopied(Peer peer, Set<Long> origins, Map<Long, LogContents> offered) {
    peer.unreached.keySet().removeAll(origins);
    peer.copied.putAll(offered);
  }
}
