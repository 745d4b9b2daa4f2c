package dev.tallymark.depot.pair;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.Base;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.LogRemnants;
import dev.tallymark.depot.log.Point;
import dev.tallymark.node.Batch;
import dev.tallymark.node.DamagedStore;
import dev.tallymark.node.Space;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Puts a log together again at a site where neither member has a whole one.
 *
 * <p>A member whose store was set aside reads from it what it once claimed. It then takes each
 * entry from that store or from any node of the site, until the digest shows that it has that very
 * log again. The result counts as a restored copy, which the tally nodes must confirm.
 *
 * <p>If the damage hides where the log ended, or leaves a hole, it goes on only with the operator's
 * consent, and then takes entries until no node of the site has another. Consent at any node holds
 * for the site. Each node then searches its own damaged stores for the facts beyond the hole.
 *
 * <p>A member with a whole log never answers, so that its partner is refilled in the usual way.
 */
final class Mending {
  /** Present while the operator consents to a log whose end is not known. */
  static final byte[] CONSENT = Space.PAIR.key().octet(2).toBytes();

  private final Self self;
  private final Peers peers;

  /** Ends the session, which counts on the log standing still. */
  private final Runnable beforeChange;

  /** The strongest claim of its damaged stores, once that has been looked for. */
  private Optional<Claim> formerClaim = Optional.empty();

  private boolean isSuperseded;

  /** The claim of a backup that was restored into a spare. */
  private Optional<Claim> sparesClaim = Optional.empty();

  private boolean hasConsent;

  private final StrandedSearch search;

  /** The nodes, this one too, that have taken up the search from what it has reached. */
  private final Set<String> searchers = new HashSet<>();

  /** The nodes that have nothing to add to what it has reached. */
  private final Set<String> exhausted = new HashSet<>();

  Mending(Self self, Peers peers, Runnable beforeChange) {
    this.self = self;
    this.peers = peers;
    this.beforeChange = beforeChange;
    search = new StrandedSearch(self, this::isNeeded);
    hasConsent = self.host.disk().get(CONSENT) != null;
  }

  /** Present while its damaged stores may have facts that are nowhere else. */
  Optional<String> warning() {
    return search.isUnderWay() || (hasConsent && !searchers.contains(self.name()))
        ? Optional.of(
            "it is still searching its damaged stores, so a backup or a salvage may lack facts; keep the damaged-TIME directories")
        : Optional.empty();
  }

  /** {@code lost} says that the owner has found no whole log in the pair. */
  void tick(boolean lost) {
    if (isNeeded()
        && (hasConsent || !damagedStores().isEmpty() || (lost && peers.includeSpares()))) {
      want(self.partner(), true);
    }
  }

  void receive(String from, Message.Want want) {
    boolean leadsOrSoonWill = self.isMember() && hasWholeLog() && !self.isRestored();
    if (leadsOrSoonWill || !self.site().log().equals(OptionalLong.of(want.log()))) {
      return;
    }
    Log log = self.log;
    Point point = want.from();
    boolean ours = log.name() == want.log();
    List<Entry> entries = List.of();
    Optional<Base> base = Optional.empty();
    if (want.entries()) {
      var remnants = new LogRemnants(damagedStores(), want.log());
      boolean inLog = ours && point.position() >= log.start() && log.passesThrough(point);
      entries = inLog ? log.chunk(point.position(), log.length()) : entries;
      entries = entries.isEmpty() ? remnants.after(point, Long.MAX_VALUE) : entries;
      base = ours && log.start() > point.position() ? Optional.of(log.base()) : remnants.base();
    }
    if (hasConsent && !self.isMember()) {
      self.send(from, new Message.Consent());
    }
    boolean restoredSpare = ours && self.isRestored() && !self.isMember();
    self.send(
        from,
        new Message.Offer(
            point, entries, base, restoredSpare ? Optional.of(self.claim()) : Optional.empty()));
  }

  void receive(String from, Message.Offer offer) {
    if (!isNeeded() || !offer.from().equals(reached())) {
      return;
    }
    sparesClaim = offer.claim().filter(claim -> claim.log() == logName()).or(() -> sparesClaim);
    Optional<Claim> goal = goal();
    if ((goal.isPresent() && advanceTowards(goal.get(), offer)) || advanceBlindly(from, offer)) {
      if (isNeeded()) {
        want(self.partner(), remnants().after(reached(), reached().position() + 1).isEmpty());
      }
    } else if (from.equals(self.partner())) {
      peers.all().stream()
          .filter(peer -> !self.pair().has(peer.name))
          .forEach(spare -> want(spare.name, true));
    }
  }

  void spareHasConsent() {
    if (isNeeded() && !hasConsent) {
      hasConsent = true;
      self.host.disk().write(SiteBackup.restoringFromDamagedStores());
    }
  }

  void receive(String from, Message.Search order) {
    if (self.site().log().equals(OptionalLong.of(order.log()))) {
      search.beginAt(order.from());
      if (!self.isMember()) {
        dropConsent();
      }
      self.host.disk().sync(() -> self.send(from, new Message.Searches(order.from())));
    }
  }

  void receive(String from, Message.Searches reply) {
    if (isNeeded() && reply.from() == reached().position()) {
      searchers.add(from);
    }
  }

  /** The pair has a whole log again, so nothing that was claimed before may be claimed anew. */
  void reconciled() {
    isSuperseded = true;
    formerClaim = Optional.empty();
    sparesClaim = Optional.empty();
    if (hasWholeLog()) {
      self.host.disk().supersedeDamagedStores();

      useUpConsent();
    }
  }

  /** No log is to be mended any more, but its damaged stores may have facts that this one lacks. */
  void useUpConsent() {
    if (hasConsent && !searchers.contains(self.name())) {
      search.beginAt(0);
    }
    dropConsent();
    searchers.clear();
  }

  private void dropConsent() {
    if (hasConsent) {
      hasConsent = false;
      self.host.disk().write(new Batch().delete(CONSENT));
    }
  }

  /** Returns whether anything has changed. */
  private boolean advanceTowards(Claim goal, Message.Offer offer) {
    long end = goal.end().position();
    return reached().position() >= end ? finish(goal) : take(offer, end);
  }

  /** The same, with no claim to go by. */
  private boolean advanceBlindly(String from, Message.Offer offer) {
    if (!hasConsent) {
      return false;
    }
    if (take(offer, Long.MAX_VALUE)) {
      return true;
    }
    exhausted.add(from);
    if (!peers.all().stream().allMatch(peer -> exhausted.contains(peer.name))) {
      return false;
    }
    long hole = reached().position();
    if (searchers.add(self.name())) {
      search.beginAt(hole);
    }
    if (!searchers.contains(from)) {
      // A spare gives up its consent on this order, so the copy here must be durable.
      var order = new Message.Search(logName(), hole);
      self.host.disk().sync(() -> self.send(from, order));
    }
    // An empty log would pass for that of a quiet depot.
    return hole > 0
        && !search.isUnderWay()
        && peers.all().stream().allMatch(peer -> searchers.contains(peer.name))
        && finish(new Claim(logName(), true, SiteBackup.WEAKEST_TERM, Ancestry.NONE, reached()));
  }

  /** Takes the next entries before a position, from its own stores or else from the offer. */
  private boolean take(Message.Offer offer, long end) {
    Point at = reached();
    List<Entry> own = remnants().after(at, end);
    List<Entry> entries = own.isEmpty() ? offer.entries() : own;
    Optional<Base> base =
        remnants()
            .base()
            .filter(it -> liesBetween(it, at, end))
            .or(() -> offer.base().filter(it -> entries.isEmpty() && liesBetween(it, at, end)));
    if (base.isEmpty() && entries.isEmpty()) {
      return false;
    }
    beforeChange.run();
    exhausted.clear();
    searchers.clear();
    self.belongTo(logName(), true);
    if (base.isPresent()) {
      self.log.restart(base.get());
    } else {
      self.log.append(entries.subList(0, (int) Math.min(entries.size(), end - at.position())));
    }
    self.host.disk().sync(() -> {}); // so that a power cut does not undo a long copy
    return true;
  }

  private boolean liesBetween(Base base, Point from, long end) {
    long position = base.point().position();
    return base.log() == logName() && from.position() < position && position <= end;
  }

  private boolean finish(Claim goal) {
    self.belongTo(logName(), true);
    if (goal.end().position() < self.log.start() || !self.log.passesThrough(goal.end())) {
      return false;
    }
    beforeChange.run();
    self.markRestored(true);
    self.save(self.standing().syncedIn(goal.synced(), goal.ancestry()));
    self.warn("has put its log together again, with " + self.log.length() + " entries");
    return true;
  }

  private Optional<Claim> goal() {
    // A store that gave no claim may have been unreadable only for a while.
    if (formerClaim.isEmpty() && !isSuperseded) {
      formerClaim =
          damagedStores().stream().flatMap(store -> claimOf(store).stream()).max(Claim.STRENGTH);
    }
    return formerClaim.or(() -> sparesClaim);
  }

  private Optional<Claim> claimOf(DamagedStore store) {
    return store.readable(Standing.KEY).stream()
        .map(Standing::decode)
        .max(Comparator.comparingLong(Standing::term).thenComparingLong(Standing::synced))
        .filter(standing -> standing.synced() > 0)
        .flatMap(
            standing ->
                remnants()
                    .endIn(store)
                    .map(
                        end ->
                            new Claim(
                                logName(), true, standing.synced(), standing.ancestry(), end)));
  }

  private void want(String node, boolean entries) {
    self.send(node, new Message.Want(logName(), reached(), entries));
  }

  private Point reached() {
    return self.log.name() == logName() ? self.log.end() : new Point(0, logName());
  }

  private boolean isNeeded() {
    return self.isMember()
        && self.site().log().isPresent()
        && !hasWholeLog()
        && (self.log.name() == logName() || self.log.length() == 0);
  }

  private boolean hasWholeLog() {
    return self.claim().given(self.site().log()).isWhole();
  }

  private long logName() {
    return self.site().log().orElseThrow();
  }

  private LogRemnants remnants() {
    return new LogRemnants(damagedStores(), logName());
  }

  private List<DamagedStore> damagedStores() {
    return self.host.disk().damagedStores();
  }
}
