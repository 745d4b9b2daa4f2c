package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.answers.AnswerLane;
import dev.tallymark.tally.answers.LogContents;
import dev.tallymark.tally.copy.Fetch;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.Patience;
import dev.tallymark.tally.copy.Search;
import dev.tallymark.tally.twin.Lacks;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a lane's answer logs with those of the other tally nodes, and copies the logs whose
 * answers no twin brings (I8). Twins that have lost their disks refuse nobody, so their outboxes do
 * not show what a node lacks.
 *
 * <p>A running program's log must come as far as each peer's had when that peer was first heard. A
 * suspended program's must have the same rows, and is compared for as long as it is suspended.
 */
final class PeerAnswers {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAnswers.class);

  /** A peer that is down delays a node's being whole only so long, unless some state is lost. */
  private static final long SILENT_MILLIS = 2_000;

  private static final long ASK_AGAIN_MILLIS = 5_000;

  // A log is copied once the twins have added nothing to it for so long.
  private static final long SUSPENDED_STILL_MILLIS = 2_000;
  private static final long RUNNING_STILL_MILLIS = 20_000;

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
  private final LaneShard place;
  private final Search search;
  private final Patience patience;
  private final long startedAt;
  private final Map<String, Peer> peers = new TreeMap<>();
  private Set<Long> suspendedWhenAsked = Set.of();
  private @Nullable Fetch fetch;

  PeerAnswers(Host host, Catalog catalog, AnswerLane answers) {
    this.host = host;
    this.catalog = catalog;
    this.answers = answers;
    place = LaneShard.answersOf(answers.lane());
    search = new Search(host, place);
    patience = new Patience(host.clock());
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

  /** To be called now and then. */
  void look(boolean mayCopy) {
    List<String> tallies = catalog.current().tallies();
    peers.keySet().retainAll(tallies);
    Set<Long> suspended = answers.suspended().keySet();
    if (!suspendedWhenAsked.containsAll(suspended)
        || (!suspended.isEmpty() && search.millis() > ASK_AGAIN_MILLIS)) {
      search.restart();
    }
    suspendedWhenAsked = suspended;
    if (answers.hasPrograms()) {
      search.ask(tallies.stream().filter(node -> !search.offers().containsKey(node)).toList());
    }
    long now = host.clock().steadyMillis();
    peers.forEach(
        (node, peer) -> {
          Map<Long, LogContents> lacking = lacking(peer);
          long wait =
              suspended.containsAll(lacking.keySet())
                  ? SUSPENDED_STILL_MILLIS
                  : RUNNING_STILL_MILLIS;
          if (!mayCopy || !lacking.equals(peer.lacking)) {
            peer.lacking = lacking;
            peer.lackingSince = now;
          } else if (fetch == null && !lacking.isEmpty() && now - peer.lackingSince > wait) {
            copy(node, peer);
          }
        });
  }

  void receive(String from, Note note) {
    switch (note) {
      case Note.Offer offer -> {
        if (search.heard(from, offer)) {
          Map<Long, LogContents> logs = AnswerSummary.read(offer.summary()).logs();
          peers.computeIfAbsent(from, _ -> new Peer(logs)).latest = logs;
        }
      }
      case Note.Piece piece -> {
        patience.heard(piece);
        Optional.ofNullable(fetch).ifPresent(it -> it.receive(piece));
      }
      case Note.Withdrawn gone -> Optional.ofNullable(fetch).ifPresent(it -> it.receive(gone));
      case Note.Ask _, Note.Pull _, Note.Damaged _, Note.AboutFiles _ -> {}
    }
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

  private void copy(String lender, Peer peer) {
    List<Long> origins = List.copyOf(peer.lacking.keySet());
    var offered = new HashMap<>(peer.latest);
    offered.keySet().retainAll(peer.lacking.keySet());
    LOG.info("copying the answers of {} programs from {}, which has more", origins.size(), lender);
    Fetch.Taker taker =
        answers
            .loan()
            .merger(
                origins,
                whole -> {
                  peer.lacking = Map.of();
                  if (whole) {
                    host.disk().sync(() -> noteCopied(peer, origins, offered));
                  } else {
                    fetch = null;
                  }
                });
    fetch = new Fetch(host, place, lender, patience, taker);
  }

  private void noteCopied(Peer peer, List<Long> origins, Map<Long, LogContents> offered) {
    fetch = null;
    origins.forEach(peer.unreached::remove);
    peer.copied.putAll(offered);
  }
}
