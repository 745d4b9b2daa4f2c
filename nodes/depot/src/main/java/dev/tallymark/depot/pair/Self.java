package dev.tallymark.depot.pair;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Point;
import dev.tallymark.node.Batch;
import dev.tallymark.node.DamagedStore;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Invariant;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all parts of one node share: its host, its log and its standing. */
final class Self {
  private static final Logger LOGGER = LoggerFactory.getLogger(Member.class);

  /** Present while its log is one that was restored, and that no pair has gone on from. */
  static final byte[] RESTORED = Space.PAIR.key().octet(1).toBytes();

  /**
   * Present from a start at which the host could not vouch for the store, until a pair has gone on.
   * The host vouches again as soon as the catalog has answered, which says nothing of the log.
   */
  private static final byte[] UNVOUCHED = Space.PAIR.key().octet(4).toBytes();

  /** The ledger is asked for every second. If it still does not come, facts matter more. */
  private static final long LEDGER_PATIENCE_MILLIS = 2_500;

  final Host host;
  final Catalog catalog;
  final SpeedMeter meter;
  final Fitness fitness;
  final String depot;
  final Log log;
  final SiteClock time;
  final OldCopyGuard oldCopies = new OldCopyGuard(this);
  final long incarnation;

  private final BooleanSupplier lacksLedger;
  private Standing standing;
  private long attempts;
  private boolean restored;
  private boolean mayBeRolledBack;
  private boolean justStarted = true;
  private boolean leaving;
  private long createdLog = Log.UNNAMED;
  private long ledgerDue = Long.MAX_VALUE;
  private long lastForgottenEpoch = Long.MAX_VALUE;

  /** The ends of this log and its partner's, if they have parted and the twins have been asked. */
  private List<Point> askedAbout = List.of();

  Self(Host host, Catalog catalog, Site site, Log log, BooleanSupplier lacksLedger) {
    this.lacksLedger = lacksLedger;
    this.host = host;
    this.catalog = catalog;
    meter = new SpeedMeter(host.clock());
    fitness = new Fitness(host, catalog, meter);
    this.log = log;
    depot = site.depot();
    time = new SiteClock(host.clock());
    incarnation = freshName(host);
    standing = Standing.load(host.disk(), Pair.of(site));
    restored = host.disk().get(RESTORED) != null;
    mayBeRolledBack = host.disk().get(UNVOUCHED) != null;
    if (!mayBeRolledBack && !host.disk().isKnownToBeCurrent()) {
      mayBeRolledBack = true;
      host.disk().write(new Batch().put(UNVOUCHED, new byte[0]));
    }
    log.setAside().usedIn(standing.pair().epoch());
  }

  /** Never 0, and never drawn before: a counter on disk could come back old. */
  static long freshName(Host host) {
    return host.random().nextLong() | 1;
  }

  String name() {
    return host.name();
  }

  Site site() {
    return requireNonNull(catalog.current().sites().get(depot));
  }

  Standing standing() {
    return standing;
  }

  Pair pair() {
    return standing.pair();
  }

  boolean isMember() {
    return pair().has(name());
  }

  /** Whether it is a member that may commit nothing more with its partner. */
  boolean fencedOff() {
    return isMember() && standing.fenced();
  }

  String partner() {
    return pair().partnerOf(name());
  }

  Claim claim() {
    return new Claim(
        log.name(), standing.registered(), standing.synced(), standing.ancestry(), log.end());
  }

  /** Whether a digest shows that its log has all of a copy that ends at this point. */
  boolean holds(Point end) {
    return end.position() >= log.start() && log.passesThrough(end);
  }

  /**
   * Whether its log lacks what another copy knows to be committed. It reads no earlier entry if it
   * has that copy's end.
   */
  boolean lacksCommit(Point end, Optional<Point> lastCommit) {
    return !log.passesThrough(end) && !lastCommit.map(log::passesThrough).orElse(true);
  }

  boolean hasAskedTwinsAbout(Point partnersEnd) {
    return askedAbout.equals(List.of(log.end(), partnersEnd));
  }

  void askedTwinsAbout(Point partnersEnd) {
    askedAbout = List.of(log.end(), partnersEnd);
  }

  /**
   * Gives up a log that parts from the chosen one before its own start, and so cannot be cut back.
   * The node starts again with no entries, since all its parts count on the start never falling.
   */
  void abandonLog(long partsAt) {
    Invariant.check(partsAt < log.start(), "what is committed stays");
    log.abandon(
        new Batch()
            .put(Standing.KEY, standing.registered(false).unsynced().encode())
            .delete(RESTORED));
    throw new Disk.Failure(
        Disk.Failure.Kind.FORGOTTEN, "its log was of a history that the site has abandoned");
  }

  /** The catalog is fresh, so the terms that a restored log has forgotten are of no later epoch. */
  void restoreConfirmed() {
    lastForgottenEpoch = Math.min(lastForgottenEpoch, Math.max(pair().epoch(), site().epoch()));
  }

  long lastForgottenEpoch() {
    return lastForgottenEpoch;
  }

  boolean isPastForgottenTerms() {
    return pair().epoch() > lastForgottenEpoch;
  }

  Message.Invitation nextInvitation() {
    return new Message.Invitation(incarnation, ++attempts);
  }

  /** Durable with the next sync. */
  void save(Standing next) {
    if (!next.equals(standing)) {
      standing = next;
      next.save(host.disk());
    }
  }

  /** Whether its process has been told to stop. */
  boolean isLeaving() {
    return leaving;
  }

  void leave() {
    leaving = true;
  }

  /** Whether its machine may have gone back whole, which looks like any reboot. */
  boolean mayBeRolledBack() {
    return mayBeRolledBack;
  }

  boolean hasJustStarted() {
    return justStarted;
  }

  /**
   * Whether its disk shows that this depot is not a new one. A store that was set aside does,
   * unless it is certain to have had no registered log.
   */
  boolean hasHadALog() {
    return standing.registered()
        || host.disk().damagedStores().stream().anyMatch(Self::mayHaveHadALog);
  }

  private static boolean mayHaveHadALog(DamagedStore store) {
    List<byte[]> saved = store.latest(Standing.KEY);
    return saved.isEmpty() || saved.stream().map(Standing::decode).anyMatch(Standing::registered);
  }

  /** Gives a name to a new log. */
  long createLog() {
    createdLog = freshName(host);
    return createdLog;
  }

  /** Then it has been there for all of that log's life. */
  boolean hasCreated(long logName) {
    return logName == createdLog;
  }

  /** Members that do not know their log to be registered meet again, before they take any call. */
  void reconciled() {
    log.setAside().usedIn(pair().epoch());
    justStarted &= !standing.registered();
    if (mayBeRolledBack && !justStarted) {
      mayBeRolledBack = false;
      host.disk().write(new Batch().delete(UNVOUCHED));
    }
    lastForgottenEpoch = Long.MAX_VALUE;
    askedAbout = List.of();
  }

  /** Whether it has no entry, and does not know that its depot may write one. */
  boolean awaitsAdmission() {
    return log.length() == 0 && site().joinedAt().isEmpty();
  }

  /** Whether it is a member whose disk is being filled, and has not got the site's ledger yet. */
  boolean awaitsLedger() {
    if (!isMember()
        || !standing.registered()
        || standing.synced() > 0
        || !lacksLedger.getAsBoolean()) {
      return false;
    }
    long now = host.clock().steadyMillis();
    ledgerDue = Math.min(ledgerDue, now + LEDGER_PATIENCE_MILLIS);
    return now < ledgerDue;
  }

  boolean isRestored() {
    return restored;
  }

  /** Durable with the next sync. */
  void markRestored(boolean next) {
    if (next != restored) {
      restored = next;
      host.disk()
          .write(next ? new Batch().put(RESTORED, new byte[0]) : new Batch().delete(RESTORED));
    }
  }

  /** Makes this node's log a copy of the named one, though perhaps an empty copy. */
  void belongTo(long logName, boolean registered) {
    if (log.name() != logName) {
      save(standing.registered(false).unsynced());
      log.rename(logName);
    }
    save(standing.registered(registered || standing.registered()));
  }

  void send(String to, Message message) {
    host.network().send(to, Topic.PAIR, Wire.encode(message));
  }

  void warn(String event) {
    LOGGER.warn("{} {}", name(), event);
  }

  void note(String event) {
    LOGGER.info("{} (epoch {}, {} entries) {}", name(), pair().epoch(), log.length(), event);
  }

  Change.ChangePair pairChange(long epoch, String owner, String replica) {
    return new Change.ChangePair(depot, epoch, owner, replica, standing().ancestry().lastTermId());
  }

  /** A new epoch for the same members, which makes void any other change that was asked for. */
  Change.ChangePair renewal() {
    return pairChange(pair().epoch(), pair().owner(), pair().replica());
  }
}
