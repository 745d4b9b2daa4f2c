package dev.tallymark.depot.pair;

import dev.tallymark.node.fleet.Change;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Swaps a spare in for a partner that is gone.
 *
 * <p>Only a member that knows it has all that was committed may do it, and a disk cannot tell it
 * so, for the disk may be an old copy: it must have been reconciled since it started. It copies its
 * log to the spare, fences the old pair on its disk, and then asks the catalog. So the new pair
 * starts with two whole copies, and the old one can commit nothing that they lack.
 */
final class Failover {
  /** What it needs of the member's sessions. */
  interface Sessions {
    void recruit(String spare);

    /** Ends the session, and lets the member go back to its partner unless it is fenced. */
    void reset();

    @Nullable Reconcile recruiting();
  }

  private static final long PARTNER_SILENCE_MILLIS = 1000;

  /**
   * A spare beats once a second. One that has missed a beat will do only if nobody else is left.
   */
  private static final long SPARE_BEAT_MILLIS = 1400;

  private static final long SPARE_SILENCE_MILLIS = 3000;

  /** For a partner that is heard but is not in step: it may be copying, or unable to hear. */
  private static final long STEP_PATIENCE_MILLIS = 1800;

  private static final int MAX_DOUBLINGS = 5;

  /** A node is silent while it works through one call. It is allowed to be this slow at it. */
  private static final long WEIGHT_PER_MILLI = 2000;

  private static final long HEAVY_CALL_MILLIS = 10_000;

  /** A spare is told of new entries once a second, so it is warm though this far behind. */
  private static final long WARM_ENTRIES = 2000;

  private final Self self;
  private final Peers peers;
  private final Silence outOfStep;
  private final LostPairChanges lostChanges;
  private final Sessions sessions;

  /** This process knows that its log has all that was committed. */
  private boolean whole;

  /**
   * The epoch in which it was last reconciled. A spare that was added later is not recruited: the
   * partner may not know of it, and would not ask it whether the pair has changed.
   */
  private long reconciledIn;

  private int changesWithoutStep;
  private boolean asking;
  private long slackMillis;
  private long slackUntil = Long.MIN_VALUE;

  /** What it fenced the pair for. Forgotten in a restart, since the fence may be on an old disk. */
  private Change.@Nullable ChangePair change;

  private boolean fenceDurable = true;

  Failover(
      Self self, Peers peers, Silence outOfStep, LostPairChanges lostChanges, Sessions sessions) {
    this.lostChanges = lostChanges;
    this.outOfStep = outOfStep;
    this.self = self;
    this.peers = peers;
    this.sessions = sessions;
  }

  void reconciled() {
    whole = self.isMember() && self.standing().registered();
    reconciledIn = self.pair().epoch();
    changesWithoutStep = 0;
    lostChanges.ruleOut();
  }

  void pairChanged(Pair old, Pair next) {
    whole &= next.epoch() == old.epoch() + 1 && next.has(self.name());
    changesWithoutStep = Math.min(changesWithoutStep + 1, MAX_DOUBLINGS);
    change = null;
  }

  /** Else each owner in turn is replaced while it takes the call, and the call is never taken. */
  void expectHeavyCall(long weight) {
    slackMillis = Math.max(slack(), Math.min(weight / WEIGHT_PER_MILLI, HEAVY_CALL_MILLIS));
    slackUntil = self.host.clock().steadyMillis() + HEAVY_CALL_MILLIS;
  }

  void tick() {
    Reconcile recruiting = sessions.recruiting();
    if (self.fencedOff()) {
      propose();
    } else if (recruiting != null) {
      if (!worthRecruiting(peers.get(recruiting.peer))) {
        sessions.reset();
      }
    } else if (!asking && spareDue().isPresent()) {
      // Without the catalog no pair can change, and the old one is then the best hope.
      ifCatalogAnswers(() -> spareDue().ifPresent(this::recruit), () -> {});
    }
  }

  private void recruit(String spare) {
    lostChanges.recruits(spare);
    sessions.recruit(spare);
  }

  /** The spare has the whole log on its disk. */
  void recruited(Reconcile session) {
    // Only the catalog can lift a fence, and the copy may have taken long: so ask once more.
    ifCatalogAnswers(
        () -> {
          if (session.ended()) {
            return;
          }
          if (lostChanges.areRuledOut()) {
            fence(session.peer);
          } else {
            sessions.reset();
          }
        },
        () -> {
          if (!session.ended()) {
            sessions.reset();
          }
        });
  }

  private Optional<String> spareDue() {
    // A catalog at another epoch would refuse the change, and so never lift the fence.
    if (!whole
        || self.fencedOff()
        || self.site().isWrittenOff()
        || self.site().epoch() != self.pair().epoch()) {
      return Optional.empty();
    }
    // Its partner's copy is not given up for one that may yet turn out to be damaged.
    if (!self.host.disk().isChecked() || self.oldCopies.lacking().isPresent()) {
      return Optional.empty();
    }
    if (!lostChanges.areRuledOut()) {
      return Optional.empty();
    }
    long patience = STEP_PATIENCE_MILLIS << Math.max(0, changesWithoutStep - 1);
    boolean due = outOfStep.lasted(slack() + (partnerSilent() ? PARTNER_SILENCE_MILLIS : patience));
    return peers.all().stream()
        .filter(peer -> due && !self.pair().has(peer.name) && worthRecruiting(peer))
        .filter(peer -> peer.since <= reconciledIn)
        .max(Comparator.comparingLong(peer -> peer.length))
        .map(peer -> peer.name);
  }

  private boolean worthRecruiting(Peers.Peer spare) {
    return partnerSilent()
        ? !spare.silence.lasted(SPARE_SILENCE_MILLIS)
        : !spare.silence.lasted(SPARE_BEAT_MILLIS)
            && spare.length + WARM_ENTRIES >= peers.get(self.partner()).length;
  }

  private long slack() {
    return self.host.clock().steadyMillis() < slackUntil ? slackMillis : 0;
  }

  private boolean partnerSilent() {
    return peers.get(self.partner()).silence.lasted(PARTNER_SILENCE_MILLIS);
  }

  private void fence(String spare) {
    self.note("fences the pair, to go on with " + spare);
    change = new Change.ChangePair(self.depot, self.pair().epoch(), self.name(), spare);
    self.save(self.standing().fence());
    sessions.reset();
    fenceDurable = false;
    self.host
        .disk()
        .sync(
            () -> {
              fenceDurable = true;
              propose();
            });
  }

  /** After a restart it asks for the same two members, which voids the change that it forgot. */
  private void propose() {
    if (!asking && fenceDurable && self.fencedOff()) {

      asking = true;
      self.catalog.propose(
          change == null || !lostChanges.areRuledOut() ? self.pair().renewed(self.depot) : change,
          _ -> asking = false);
    }
  }

  private void ifCatalogAnswers(Runnable then, Runnable otherwise) {
    asking = true;
    self.catalog.refresh(
        fresh -> {
          asking = false;
          (fresh ? then : otherwise).run();
        });
  }
}
