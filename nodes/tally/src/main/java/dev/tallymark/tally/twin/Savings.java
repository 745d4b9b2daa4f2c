package dev.tallymark.tally.twin;

import dev.tallymark.node.Host;
import dev.tallymark.tally.copy.FencedState;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.copy.TwinStore;
import dev.tallymark.tally.exchange.Inbox;
import dev.tallymark.tally.exchange.Outbox;
import dev.tallymark.tally.exchange.Trails;
import java.util.List;
import java.util.Set;

/**
 * What follows from a checkpoint: a summary for nodes that might copy it, receipts for the shards
 * that fed it, and shorter outboxes.
 */
final class Savings {
  private final Host host;
  private final TwinStore store;
  private final Inbox inbox;
  private final List<Outbox> outboxes;
  private byte[] given = new byte[0];
  private FencedState fenced = FencedState.NONE;
  private FencedState durablyFenced = FencedState.NONE;
  private boolean wasWhole;
  private Trails saved = new Trails();
  private Set<Long> programs = Set.of();
  private boolean good;
  private boolean hasBeenWhole;
  private boolean isRestoredDurably;

  /** Counts the calls of {@link #startOver}, so that a sync from before one counts for nothing. */
  private long starts;

  Savings(Host host, TwinStore store, Inbox inbox, List<Outbox> outboxes) {
    this.host = host;
    this.store = store;
    this.inbox = inbox;
    this.outboxes = outboxes;
  }

  /** A checkpoint begins. {@code whole}: the twin has caught up with every sender. */
  void begin(byte[] given, FencedState fenced, boolean whole) {
    this.fenced = fenced;
    this.given = given;
    wasWhole = whole || hasBeenWhole;
  }

  /** The twin has caught up with every sender, so each checkpoint that begins from now counts. */
  void noteWhole() {
    hasBeenWhole = true;
  }

  boolean hasBeenWhole() {
    return hasBeenWhole;
  }

  boolean hasStartedOver() {
    return starts > 0;
  }

  /** The checkpoint is written, though not yet durable. */
  void committed(List<Long> leftOut) {
    byte[] holdings = Holdings.encode(given, leftOut, fenced);
    store.setHoldings(holdings);
    Holdings durable = Holdings.decode(holdings);
    programs = durable.programs();
    outboxes.forEach(Outbox::checkpointed);
    boolean whole = wasWhole;
    long start = starts;
    host.disk()
        .sync(
            () -> {
              saved = durable.trails();
              durablyFenced = durable.fenced();
              good |= whole && start == starts;
            });
  }

  /** The twin has started from a checkpoint, which may not be durable yet. */
  void restored(List<Long> leftOut) {
    committed(leftOut);
    host.disk().sync(() -> isRestoredDurably = leftOut.isEmpty());
  }

  /** Whether it started from a checkpoint that is durable, and has caught up from there. */
  boolean hasGoneOnFromCheckpoint() {
    return isRestoredDurably && hasBeenWhole && !hasStartedOver();
  }

  /** The twin had no programs, so that it caught up then says nothing of those that it has now. */
  void startOver() {
    starts++;
    wasWhole = false;
    hasBeenWhole = false;
    good = false;
  }

  /** Whether the last checkpoint has the program's state. */
  boolean hasSaved(long program) {
    return programs.contains(program);
  }

  FencedState durablyFenced() {
    return durablyFenced;
  }

  /** Whether a checkpoint of this run is durable that was made after catching up. */
  boolean isGood() {
    return good;
  }

  /** {@code mayVouch}: other shards may trim their outboxes on the word of this twin. */
  void confirm(boolean mayVouch) {
    inbox.confirm(mayVouch ? saved : new Trails());
  }

  void trim(long version) {
    if (!store.isLent() && !store.isKeeping()) {
      outboxes.forEach(outbox -> outbox.trim(version));
    }
  }
}
