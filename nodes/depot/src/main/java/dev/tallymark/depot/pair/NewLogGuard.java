package dev.tallymark.depot.pair;

import dev.tallymark.node.Permit;

/**
 * Keeps a site that has lost every disk from passing for a new one. The catalog knows of its log,
 * but may have been lost too. So a log is begun only with a {@link Permit}, which is good for one.
 */
final class NewLogGuard {
  /** A node on an empty disk mostly hears of the log from the catalog within this time. */
  private static final long QUIET_MILLIS = 1_000;

  private final Self self;
  private final Peers peers;
  private boolean hasUsedPermit;
  private long waitedMillis;

  NewLogGuard(Self self, Peers peers) {
    this.self = self;
    this.peers = peers;
  }

  Permit ownPermit() {
    return knowsOfALog() ? Permit.NONE : self.host.disk().permit();
  }

  /** Whether it is a member that has found no trace of a log, and may not begin one. */
  boolean awaitsPermit() {
    if (knowsOfALog() || !self.isMember()) {
      return false;
    }
    return peers.get(self.partner()).answered
        && !self.site().mayBeginLog(pairsPermit(), self.catalog.current())
        && !peers.anyHadLog()
        && !self.hasHadALog();
  }

  /**
   * Members that are installed afresh may get founding tickets again, and a silent spare may be the
   * only one that knows of their log. So until it has answered they count as moved machines, for
   * which the catalog must be sure.
   */
  Permit pairsPermit() {
    return awaitsSpare() ? Permit.MOVED : membersPermit();
  }

  private Permit membersPermit() {
    return ownPermit().and(peers.get(self.partner()).permit);
  }

  private boolean awaitsSpare() {
    return membersPermit() == Permit.FOUNDING && !peers.allAnswered();
  }

  String reason() {
    if (awaitsSpare() && self.site().mayBeginLog(Permit.FOUNDING, self.catalog.current())) {
      return "both members' disks are empty, and it waits for %s to confirm that the depot is new; start or remove that spare, or run `tallymark %s %s` on this machine to begin an empty log"
          .formatted(
              peers.all().stream().filter(peer -> !peer.answered).map(peer -> peer.name).toList(),
              Permit.COMMAND,
              self.name());
    }
    return "both members' disks are empty, and it has heard of no log of the depot; bring a disk back, restore the backups of the catalog and the site, or run `tallymark %s %s` on this machine to begin an empty log. If the depot is new, run `tallymark up --found` on both members' machines instead"
        .formatted(Permit.COMMAND, self.name());
  }

  /** Must be called before the log takes a fact. */
  void usePermitIfLogExists() {
    if (!hasUsedPermit && knowsOfALog()) {
      hasUsedPermit = true;
      self.host.disk().usePermit();
    }
  }

  void tick(long passedMillis) {
    usePermitIfLogExists();
    long before = waitedMillis;
    waitedMillis = awaitsPermit() ? before + passedMillis : 0;

    if (before < QUIET_MILLIS && waitedMillis >= QUIET_MILLIS) {
      self.warn("will not serve: " + reason());
    }
  }

  private boolean knowsOfALog() {
    return self.standing().registered() || self.site().log().isPresent();
  }
}
