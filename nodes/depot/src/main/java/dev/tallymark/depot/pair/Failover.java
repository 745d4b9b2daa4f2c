package dev.tallymark.depot.pair;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Swaps a spare in for a partner that is gone, or far slower.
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

    boolean inStep();

    /** It has asked for a pair of this epoch, with itself as the owner. */
    void expectToLead(long epoch);
  }

  /** The catalog is not asked again so soon after it has committed. */
  private static final long CATALOG_FRESH_MILLIS = 150;

  // The part of each second in which a planned failover may begin, clear of the closes.
  private static final long CALM_FROM_MILLIS = 100;
  private static final long CALM_UNTIL_MILLIS = 650;

  private static final int MAX_DOUBLINGS = 5;

  /** A node is silent while it works through one call. It is allowed to be this slow at it. */
  private static final long WEIGHT_PER_MILLI = 2000;

  private static final long HEAVY_CALL_MILLIS = 10_000;
  private static final long LONGEST_CALL_MILLIS = 30_000;

  /** After an outage of the tally nodes, the partner needs time to find that they are back. */
  private static final long UNFIT_MILLIS = 4000;

  /** A spare is told of new entries once a second, so it is warm though this far behind. */
  private static final long WARM_ENTRIES = 2000;

  private final Self self;
  private final Peers peers;
  private final Silence outOfStep;
  private final PartnerWatch watch;
  private final Alarm calm;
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
  private long catalogFreshUntil = Long.MIN_VALUE;

  /** Since when the partner has been doubted or is to make way, in steady time. */
  private OptionalLong preparingSince = OptionalLong.empty();

  /** Since when the catalog has answered, while a fit spare could have relieved the partner. */
  private long unfitSince = Long.MAX_VALUE;

  private long slackMillis;
  private long slackUntil = Long.MIN_VALUE;

  /** What it fenced the pair for. Forgotten in a restart, since the fence may be on an old disk. */
  private Change.@Nullable ChangePair change;

  private boolean fenceDurable = true;

  Failover(
      Self self,
      Peers peers,
      Silence outOfStep,
      PartnerWatch watch,
      LostPairChanges lostChanges,
      Sessions sessions) {
    this.watch = watch;
    calm = new Alarm(self.host.clock(), this::tick);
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

  boolean isWhole() {
    return whole;
  }

  void pairChanged(Pair old, Pair next) {
    whole &= next.epoch() == old.epoch() + 1 && next.has(self.name());
    changesWithoutStep = Math.min(changesWithoutStep + 1, MAX_DOUBLINGS);
    change = null;
    preparingSince = OptionalLong.empty();
    // A member had all that was committed, so one that is soon back need not show that it keeps up.
    peers.all().stream()
        .filter(peer -> whole && old.has(peer.name))
        .forEach(peer -> peer.lag.heard(self.log.committed(), self.log.committed(), now()));
  }

  /** Else each owner in turn is replaced while it takes the call, and the call is never taken. */
  void expectHeavyCall(long weight) {
    allowSilence(Math.min(weight / WEIGHT_PER_MILLI, HEAVY_CALL_MILLIS), HEAVY_CALL_MILLIS);
  }

  /** The same for a call whose weight did not show how long it would take. */
  void expectLongCall(long tookMillis) {
    long millis = 2 * Math.min(tookMillis, LONGEST_CALL_MILLIS);
    allowSilence(millis, HEAVY_CALL_MILLIS + millis);
  }

  private void allowSilence(long millis, long forMillis) {
    slackMillis = Math.max(slack(), millis);
    slackUntil = Math.max(slackUntil, now() + forMillis);
  }

  /** Looks at what is known now. It may be called at any time. */
  void tick() {
    Reconcile recruiting = sessions.recruiting();
    if (relief().isEmpty()) {
      unfitSince = Long.MAX_VALUE;
    }
    if (self.fencedOff()) {
      propose();
    } else if (recruiting != null) {
      if (!worthRecruiting(peers.get(recruiting.peer))) {
        sessions.reset();
      }
    } else if (maySurvive()) {
      prepare();
      if (!asking && spareDue().isPresent()) {
        // Without the catalog no pair can change, and the old one is then the best hope.
        ifCatalogCommits(() -> spareDue().ifPresent(this::recruit), () -> {});
      } else if (!asking && relief().isPresent()) {
        ifCatalogCommits(this::relievePartner, () -> unfitSince = Long.MAX_VALUE);
      }
    }
  }

  /** A spare with which this member would do better than with its partner, who is unfit. */
  private Optional<String> relief() {
    if (!whole
        || !partner().unfit
        || now() - partner().beatAt > TIMES.spareSilenceMillis()
        || self.fitness.isUnfit()
        || self.fitness.missesTwins()) {
      return Optional.empty();
    }
    return spares()
        .filter(spare -> !spare.unfit && couldStepInAtOnce(spare, partner().length))
        .map(spare -> spare.name)
        .findFirst();
  }

  private void relievePartner() {
    unfitSince = Math.min(unfitSince, now());
    if (maySurvive()
        && sessions.recruiting() == null
        && partner().beatAt - unfitSince >= UNFIT_MILLIS) {
      relief().ifPresent(this::recruit);
    }
  }

  /** The partner has been heard, so a spare must answer anew when it is next doubted. */
  void partnerHeard() {
    boolean wasSilent = watch.isSilent();
    watch.heard();
    if (preparingSince.isPresent() && !isPartnerToMakeWay()) {
      preparingSince = OptionalLong.empty();
    }
    if (wasSilent
        && sessions.recruiting() instanceof Reconcile recruiting
        && isFarBehind(peers.get(recruiting.peer), partner())) {
      self.note("gives up on the slow spare " + recruiting.peer + ", since its partner is back");
      outOfStep.broken(); // or the partner's absence would count as a failure to get in step
      sessions.reset();
    }
  }

  /** Whether a spare runs, and has so much of the log that it could step in at once. */
  boolean hasWarmSpare() {
    return spares().anyMatch(spare -> couldStepInAtOnce(spare, self.log.committed()));
  }

  /**
   * Asks the spares and the catalog whether they are there, while the partner has its last chance.
   */
  private void prepare() {
    if (!watch.isDoubted() && !isPartnerToMakeWay()) {
      return;
    }
    long since = preparingSince.orElse(now());
    preparingSince = OptionalLong.of(since);
    spares()
        .filter(spare -> spare.heardAt < since)
        .forEach(spare -> self.send(spare.name, new Message.Ping()));
    if (isPartnerToMakeWay() && millisToCalm() > 0) {
      calm.within(millisToCalm());
    }
    if (!asking && spares().anyMatch(spare -> !spare.silence.lasted(TIMES.spareSilenceMillis()))) {
      ifCatalogCommits(() -> spareDue().ifPresent(this::recruit), () -> {});
    }
  }

  private long millisToCalm() {
    long phase = Math.floorMod(self.host.clock().wallMillis() - CALM_FROM_MILLIS, 1000);
    return phase < CALM_UNTIL_MILLIS - CALM_FROM_MILLIS ? 0 : 1000 - phase;
  }

  private void recruit(String spare) {
    lostChanges.recruits(spare);
    sessions.recruit(spare);
  }

  /** The spare has the whole log on its disk. */
  void recruited(Reconcile session) {
    Runnable giveUp =
        () -> {
          if (!session.ended()) {
            sessions.reset();
          }
        };
    // A warm spare is done while the catalog's last commit is fresh, so that costs no second trip.
    ifCatalogCommits(
        () -> {
          if (!session.ended() && lostChanges.areRuledOut()) {
            fence(session.peer);
          } else {
            giveUp.run();
          }
        },
        giveUp);
  }

  private boolean maySurvive() {
    // A catalog at another epoch would refuse the change, and so never lift the fence.
    if (!whole
        || self.fencedOff()
        || self.site().isWrittenOff()
        || self.site().epoch() != self.pair().epoch()) {
      return false;
    }
    // Its partner's copy is not given up for one that may yet turn out to be damaged.
    if (!self.host.disk().isChecked() || self.oldCopies.lacking().isPresent()) {
      return false;
    }
    return !self.isLeaving() && lostChanges.areRuledOut();
  }

  private Optional<String> spareDue() {
    if (!maySurvive() || sessions.recruiting() != null) {
      return Optional.empty();
    }
    long patience = TIMES.stepPatienceMillis() << Math.max(0, changesWithoutStep - 1);
    boolean stuck = !sessions.inStep() && outOfStep.lasted(slack() + patience);
    boolean going = isPartnerGone() || (partner().leaving && millisToCalm() == 0);
    // A spare's fresh answer also shows that it is not this node which has stopped hearing.
    long since = preparingSince.orElse(Long.MAX_VALUE);
    return spares()
        .filter(
            peer ->
                stuck
                    || (peer.heardAt >= since
                        && (going || (isFarQuicker(peer) && millisToCalm() == 0))))
        .filter(this::worthRecruiting)
        .max(Comparator.comparingLong(peer -> peer.length))
        .map(peer -> peer.name);
  }

  /** It still serves, so it is replaced between two closes. */
  private boolean isPartnerToMakeWay() {
    return partner().leaving || spares().anyMatch(this::isFarQuicker);
  }

  /** Whether this member would commit much later with the one node than with the other. */
  private boolean isFarBehind(Peers.Peer one, Peers.Peer other) {
    long together =
        Math.max(self.meter.speed().usualMillis(), peers.speedOf(other).expectedMillis());
    return peers.speedOf(one).isFarBehind(together);
  }

  private boolean isFarQuicker(Peers.Peer spare) {
    return isFarBehind(partner(), spare)
        && now() - spare.beatAt < TIMES.freshBeatMillis()
        && couldStepInAtOnce(spare, partner().length)
        && !spare.unfit
        && !self.fitness.isUnfit()
        && !self.fitness.missesTwins();
  }

  private boolean isPartnerGone() {
    boolean mayBeWorking = slack() > 0 && !outOfStep.lasted(TIMES.mostPatienceMillis() + slack());
    return watch.isSilent() && (partner().hungUp || !mayBeWorking);
  }

  private Stream<Peers.Peer> spares() {
    return peers.all().stream()
        .filter(peer -> !self.pair().has(peer.name) && peer.since <= reconciledIn);
  }

  private boolean worthRecruiting(Peers.Peer spare) {
    if (watch.isSilent()) {
      return !spare.leaving && !spare.hungUp && !spare.silence.lasted(TIMES.spareSilenceMillis());
    }
    return isWarm(spare, partner().length);
  }

  /** A partner that still serves is given up only for such a spare. */
  private boolean couldStepInAtOnce(Peers.Peer spare, long length) {
    return isWarm(spare, length) && spare.lag.keepsUp(now());
  }

  private static boolean isWarm(Peers.Peer spare, long length) {
    return !spare.leaving
        && !spare.hungUp
        && !spare.silence.lasted(TIMES.freshBeatMillis())
        && spare.hearsUs
        && spare.length + WARM_ENTRIES >= length;
  }

  private long slack() {
    return now() < slackUntil ? slackMillis : 0;
  }

  private Peers.Peer partner() {
    return peers.get(self.partner());
  }

  private long now() {
    return self.host.clock().steadyMillis();
  }

  private void fence(String spare) {
    self.note("fences the pair, to go on with " + spare);
    change = self.pairChange(self.pair().epoch(), self.name(), spare);
    self.save(self.standing().fence());
    sessions.reset();
    sessions.expectToLead(self.pair().epoch() + 1);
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
          change == null || !lostChanges.areRuledOut() ? self.renewal() : change,
          _ -> asking = false);
    }
  }

  /**
   * Only a change of the catalog lifts a fence, and voters whose disks hang still answer reads. So
   * it has them commit a change that is always refused: a pair of one node.
   */
  private void ifCatalogCommits(Runnable then, Runnable otherwise) {
    if (now() < catalogFreshUntil) {
      then.run();
      return;
    }
    asking = true;
    self.catalog.propose(
        new Change.ChangePair(self.depot, self.pair().epoch(), self.name(), self.name()),
        outcome -> {
          boolean fresh = outcome != Catalog.Outcome.UNKNOWN;
          asking = false;
          catalogFreshUntil = fresh ? now() + CATALOG_FRESH_MILLIS : Long.MIN_VALUE;
          (fresh ? then : otherwise).run();
        });
  }
}
