package dev.tallymark.depot.pair;

import dev.tallymark.depot.log.Entries;
import dev.tallymark.seal.Invariant;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replica's side of a session, or a recruited spare's: it copies, syncs, and then says so. */
final class Follow extends Session {
  private static final int MAX_EARLY_APPENDS = 1024;
  private static final long MAX_EARLY_WEIGHT = 16 << 20;

  /** An owner that sends entries at least this often is missed as soon as it stops. */
  private static final long BUSY_GAP_MILLIS = 80;

  private final Message.Invitation invitation;
  private final Message.State state;
  private final Runnable onAdopted;

  /** Appends that overtook an earlier one, by position. */
  private final TreeMap<Long, Message.Append> early = new TreeMap<>();

  private long earlyWeight;
  private @Nullable CatchUp catchUp;
  private boolean adopted;
  private boolean streaming;
  private boolean syncing;
  private long durable;
  private long probe;
  private long grewAt;
  private long lastGapMillis = Long.MAX_VALUE;

  Follow(Self self, String peer, Message.Hello hello, Runnable onAdopted) {
    super(self, peer, Self.freshName(self.host));
    invitation = hello.invitation();
    this.onAdopted = onAdopted;
    grewAt = self.host.clock().steadyMillis();
    state =
        new Message.State(
            invitation,
            name,
            self.standing().term(),
            self.claim(),
            self.oldCopies.lacking(),
            self.isRestored(),
            self.hasJustStarted(),
            self.mayBeRolledBack(),
            self.holds(hello.end()),
            self.lacksCommit(hello.end(), hello.lastCommit()),
            self.log.start(),
            self.log.lastCommit());
  }

  Message.Invitation invitation() {
    return invitation;
  }

  boolean adopted() {
    return adopted;
  }

  /** Whether the owner has begun to lead. */
  boolean streaming() {
    return streaming;
  }

  /** When the owner should next be heard. It closes, or asks for an answer, on each second. */
  long millisToNextWord() {
    long toSecond = self.time.millisToPartnersSecond();
    long quiet = self.host.clock().steadyMillis() - grewAt;
    boolean busy = lastGapMillis <= BUSY_GAP_MILLIS && quiet <= BUSY_GAP_MILLIS;
    return busy ? Math.min(toSecond, BUSY_GAP_MILLIS - PartnerWatch.LEEWAY_MILLIS) : toSecond;
  }

  void greet() {
    send(state);
  }

  /** Asks for nothing, which brings a Gone if the peer has left the session. */
  void probe() {
    send(new Message.Fetch(name, 0, 0));
  }

  @Override
  void receive(Message.InSession message) {
    switch (message) {
      case Message.Fetch fetch -> CatchUp.serve(self, peer, fetch, self.log.length());
      case Message.Adopt adopt when catchUp == null -> adopt(adopt.claim());
      case Message.Adopt _ when adopted -> acknowledge();
      case Message.Rebase rebase when catchUp != null -> catchUp.receive(rebase.base());
      case Message.Chunk chunk when catchUp != null -> catchUp.receive(chunk);
      case Message.Append append when adopted -> take(append);
      default -> {}
    }
  }

  private void adopt(Claim claim) {

    self.belongTo(claim.log(), claim.registered());
    catchUp =
        new CatchUp(
            this,
            claim.end(),
            self::abandonLog,
            onceLedgerIsCopied(
                () -> {
                  self.log.truncate(claim.end().position());
                  Standing synced = self.standing().syncedIn(claim.synced(), claim.ancestry());
                  self.save(self.isMember() ? synced : synced.fence());
                  self.markRestored(false);
                  afterSync(this::finishAdopting);
                }));
    catchUp.proceed();
  }

  private void finishAdopting() {
    adopted = true;
    durable = self.log.length();
    acknowledge();
    onAdopted.run();
  }

  private void take(Message.Append append) {
    streaming = true;
    self.time.heard(append.wallMillis());
    probe = Math.max(probe, append.probe());
    long before = self.log.length();
    // First too, so that the news reaches the disk with these entries.
    self.log.commit(Math.min(append.committed(), before));
    if (append.from().position() <= before) {
      apply(append);
    } else if (early.size() < MAX_EARLY_APPENDS && earlyWeight < MAX_EARLY_WEIGHT) {
      if (!append.entries().isEmpty()
          && early.putIfAbsent(append.from().position(), append) == null) {
        earlyWeight += weight(append);
      }
    }
    while (!early.isEmpty() && early.firstKey() <= self.log.length()) {
      Message.Append next = early.pollFirstEntry().getValue();
      earlyWeight -= weight(next);
      apply(next);
    }
    self.log.commit(append.committed());
    self.log.uncacheCommittedFacts();
    if (self.log.length() > before) {
      long now = self.host.clock().steadyMillis();
      lastGapMillis = now - grewAt;
      grewAt = now;
    }
    if (self.log.length() == before) {
      acknowledge();
    } else {
      sync();
    }
  }

  private void apply(Message.Append append) {
    Invariant.check(self.log.passesThrough(append.from()), "a session has one history");
    long known = self.log.length() - append.from().position();
    if (known < append.entries().size()) {
      self.log.append(append.entries().subList((int) known, append.entries().size()));
      self.meter.logGrew(weight(append));
    }
  }

  /** One sync at a time: whatever arrives meanwhile shares the next. */
  private void sync() {
    long length = self.log.length();
    if (!syncing && durable < length) {
      syncing = true;
      afterSync(
          () -> {
            syncing = false;
            durable = length;
            acknowledge();
            sync();
          });
    }
  }

  private void acknowledge() {
    send(new Message.Ack(name, self.log.length(), durable, probe, self.host.clock().wallMillis()));
  }

  private static long weight(Message.Append append) {
    return append.entries().stream().mapToLong(Entries::weight).sum();
  }
}
