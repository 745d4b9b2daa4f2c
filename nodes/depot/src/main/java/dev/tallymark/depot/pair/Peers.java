package dev.tallymark.depot.pair;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;
import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.Permit;
import dev.tallymark.node.fleet.Site;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What this process has heard of the other nodes of its site. None of it is on disk. */
final class Peers {
  static final class Peer {
    final String name;
    final Silence silence;
    final CopyLag lag = new CopyLag();
    long incarnation;

    /** It has said which pair it knows of, since this process started. */
    boolean answered;

    /** The last epoch in which it is known to have been fenced, as a recruited spare is. */
    long fencedIn = -1;

    /** The pair that it last said it knows of. */
    @Nullable Pair pair;

    /** Its process has been told to stop. */
    boolean leaving;

    /** What its last beat said of its {@link Fitness}. */
    boolean unfit;

    /** Its last beat said that it hears this node. A line may fail in one direction. */
    boolean hearsUs;

    private Speed speed = Speed.QUICK;

    /** Its socket has closed, and it has not been heard since. */
    boolean hungUp;

    /** The steady time of its last word. */
    long heardAt = Long.MIN_VALUE;

    /** That of its last beat, once it has sent one. */
    long beatAt;

    boolean serving;
    long log;
    long length;

    /** It last said that its disk shows the depot not to be a new one. */
    boolean hadLog;

    Permit permit = Permit.NONE;

    /** Empty until it has been heard. */
    String build = "";

    /** It has been a node of the site since this epoch at the latest. */
    final long since;

    private Peer(String name, long since, Clock clock) {
      this.since = since;
      this.name = name;
      silence = new Silence(clock);
    }

    boolean runs() {
      return !hungUp && !silence.lasted(TIMES.spareSilenceMillis());
    }
  }

  private final Map<String, Peer> peers = new TreeMap<>();

  /** The most that a peer has known to be committed, by the id of its copy's last term. */
  private final Map<Long, Long> commits = new TreeMap<>();

  private final Set<Long> abandonedTerms = new HashSet<>();

  private final Host host;

  Peers(Host host) {
    this.host = host;
  }

  /**
   * The pair may be newer than this node's catalog, and have a member that the site there lacks.
   */
  void follow(Site site, Pair pair) {
    var nodes = new TreeSet<>(site.nodes());
    nodes.addAll(List.of(pair.owner(), pair.replica()));
    nodes.remove(host.name());
    peers.keySet().retainAll(nodes);
    long since = Math.max(site.status().sparesSince(), pair.sparesSince());
    nodes.forEach(node -> peers.computeIfAbsent(node, _ -> new Peer(node, since, host.clock())));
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

  /** A partner that is in step sends no beats while its speed is not worth telling. */
  Speed speedOf(Peer peer) {
    return host.clock().steadyMillis() - peer.beatAt < 2 * TIMES.beatMillis()
        ? peer.speed
        : Speed.QUICK;
  }

  boolean includeSpares() {
    return peers.size() > 1;
  }

  boolean allAnswered() {
    return all().stream().allMatch(peer -> peer.answered);
  }

  boolean anyHadLog() {
    return all().stream().anyMatch(peer -> peer.hadLog);
  }

  /** The most that any of them has known to be committed. */
  long committed() {
    return commits.values().stream().reduce(0L, Math::max);
  }

  /** A member that is in step has all that counts, whatever a disk of another history once said. */
  void forgetCommits() {
    commits.clear();
  }

  /** What copies of that term have committed is no part of the site's history. */
  void disregard(long termId) {
    abandonedTerms.add(termId);
    commits.remove(termId);
  }

  void heard(Peer peer, Message.Beat beat, long ownIncarnation) {
    peer.incarnation = beat.incarnation();
    peer.answered |= beat.echo() == ownIncarnation;
    peer.fencedIn = Math.max(peer.fencedIn, beat.fenced() ? beat.pair().epoch() : -1);
    peer.pair = beat.pair();
    peer.serving = beat.serving();
    peer.leaving = beat.leaving();
    peer.unfit = beat.unfit();
    peer.hearsUs = beat.hearsYou();
    peer.speed = beat.speed();
    peer.log = beat.log();
    peer.length = beat.length();
    peer.hadLog = beat.hadLog();
    peer.permit = beat.permit();
    peer.build = beat.build();
    if (!abandonedTerms.contains(beat.termId())) {
      commits.merge(beat.termId(), beat.committed().position(), Math::max);
    }
  }

  void passed(long millis) {
    all().forEach(peer -> peer.silence.tick(millis));
  }
}
