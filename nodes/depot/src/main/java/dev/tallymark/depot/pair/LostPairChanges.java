package dev.tallymark.depot.pair;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;

import dev.tallymark.node.fleet.Change;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps one epoch from having two pairs, when the catalog's voters may have lost a change of the
 * pair. They show that by skipping versions. The partner may then be serving with a spare, although
 * the catalog still has the old pair, and only the spares can tell.
 */
final class LostPairChanges {

  /** Until then a catalog that differs is taken to be merely behind. */
  private static final long PATIENCE_MILLIS = 5000;

  private final Self self;
  private final Peers peers;

  /** The spares that this member has itself recruited since it was last in step. */
  private final Set<String> recruited = new HashSet<>();

  /** The catalog had this version when the pair was last known to be the newest. */
  private long sureAt;

  private long agreedAtMillis;
  private boolean asking;

  LostPairChanges(Self self, Peers peers) {
    this.self = self;
    this.peers = peers;
    agreedAtMillis = self.host.clock().steadyMillis();
  }

  /** The partner is in step, so it has not gone on with a spare. */
  void ruleOut() {
    sureAt = self.catalog.current().version();
    recruited.clear();
  }

  void recruits(String spare) {
    recruited.add(spare);
  }

  /** Whether this member may ask for a new pair. */
  boolean areRuledOut() {
    long version = self.catalog.current().version();
    if (version - sureAt < Change.SkipVersions.COUNT) {
      return true;
    }
    boolean sure =
        peers.all().stream()
            .filter(peer -> !self.pair().has(peer.name))
            .allMatch(this::isIdleSpare);
    sureAt = sure ? version : sureAt;
    return sure;
  }

  /**
   * For an owner that leads. Tells the catalog of this pair and its log, if it has lost them. And
   * it ends an epoch in which a spare was recruited in vain, since a member that restarts cannot
   * rule that change out without the catalog.
   */
  void mendCatalog() {
    long now = self.host.clock().steadyMillis();
    if (!catalogLacksThePair() && self.site().log().isPresent() && !hasFencedSpare()) {
      agreedAtMillis = now;
    } else if (!asking && now - agreedAtMillis >= PATIENCE_MILLIS) {
      asking = true;
      agreedAtMillis = now;
      Pair pair = self.pair();
      self.catalog.refresh(
          fresh -> {
            if (fresh && pair.equals(self.pair()) && catalogLacksThePair()) {
              self.warn("tells the catalog of the pair that it has lost");
              self.catalog.propose(
                  self.pairChange(self.site().epoch(), pair.owner(), pair.replica()),
                  _ -> asking = false);
            } else if (fresh && self.site().log().isEmpty()) {
              // Otherwise two empty disks would later pass for a new site.
              self.warn("tells the catalog of the log that it has lost");
              self.catalog.propose(
                  new Change.CreateLog(self.depot, self.log.name()), _ -> asking = false);
            } else if (fresh && pair.equals(self.pair()) && hasFencedSpare()) {
              self.note("renews the pair, since a spare was recruited and then given up");
              self.catalog.propose(self.renewal(), _ -> asking = false);
            } else {
              asking = false;
            }
          });
    }
  }

  private boolean catalogLacksThePair() {
    Pair listed = Pair.of(self.site());
    Pair own = self.pair();
    return listed.epoch() < own.epoch()
        || (listed.epoch() == own.epoch()
            && !(listed.owner().equals(own.owner()) && listed.replica().equals(own.replica())));
  }

  private boolean hasFencedSpare() {
    Pair pair = self.pair();
    return peers.all().stream()
        .anyMatch(peer -> !pair.has(peer.name) && peer.fencedIn >= pair.epoch());
  }

  private boolean isIdleSpare(Peers.Peer spare) {
    return !spare.silence.lasted(TIMES.freshBeatMillis())
        && self.pair().equals(spare.pair)
        && (spare.fencedIn < self.pair().epoch() || recruited.contains(spare.name));
  }
}
