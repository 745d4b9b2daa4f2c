package dev.tallymark.depot.pair;

import java.util.OptionalLong;

/**
 * Finds out, after a start, which pair the site has. Until then the node takes part in nothing.
 *
 * <p>An old disk may have forgotten two things. One is a later pair, which its old partner may not
 * have heard of either: the catalog knows of it, and so does one of the other nodes. The other is
 * its own request for a change, which may still be on its way: a spare knows if it was recruited,
 * and a new epoch for the same two members makes such a request void.
 */
final class Orientation {
  /** The spares are given this long to answer before the catalog is troubled with a change. */
  private static final long PATIENCE_MILLIS = 400;

  private final Self self;
  private final Peers peers;
  private final Runnable onNews;
  private final long started;

  /** The epoch that the catalog had at some time since the start. */
  private OptionalLong confirmed = OptionalLong.empty();

  private boolean asking;
  private boolean done;

  Orientation(Self self, Peers peers, Runnable onNews) {
    this.self = self;
    this.peers = peers;
    this.onNews = onNews;
    started = self.host.clock().steadyMillis();
  }

  boolean done() {
    done = done || ((confirmed.isPresent() || wholeSiteHasAnswered()) && !mayHaveAskedForAChange());
    return done;
  }

  void tick() {
    if (done() || asking || (!peers.includeSpares() && knowsEveryNode())) {
      return;
    }
    if (confirmed.isEmpty()) {
      asking = true;
      self.catalog.refresh(
          fresh -> {
            confirmed = fresh ? OptionalLong.of(self.site().epoch()) : confirmed;
            answered();
          });
    } else if (self.host.clock().steadyMillis() - started >= PATIENCE_MILLIS) {
      asking = true;
      self.catalog.propose(self.renewal(), _ -> answered());
    }
  }

  private boolean wholeSiteHasAnswered() {
    return peers.allAnswered() && knowsEveryNode();
  }

  /** Not if a peer has told of a change of spares that this node's catalog lacks. */
  private boolean knowsEveryNode() {
    return self.pair().sparesSince() <= self.site().status().sparesSince();
  }

  private void answered() {
    asking = false;
    onNews.run();
  }

  private boolean mayHaveAskedForAChange() {
    Pair pair = self.pair();
    boolean ruledOut =
        confirmed.isPresent()
            && (pair.epoch() > confirmed.getAsLong() || self.site().log().isEmpty());
    return self.isMember()
        && !ruledOut
        && peers.all().stream()
            .filter(peer -> !pair.has(peer.name))
            .anyMatch(spare -> !spare.answered || spare.fencedIn >= pair.epoch());
  }
}
