package dev.tallymark.depot.disclose;

import dev.tallymark.node.ledger.Account;
import dev.tallymark.node.ledger.LedgerEntry;
import dev.tallymark.seal.Invariant;

/**
 * This node's entry for an account that is in use. A value may be disclosed only out of a
 * reservation that both members and a tally node have saved. Reserving ahead keeps the disks off an
 * answer's wait, and a crash turns what was left of the reservation into a small overcount.
 */
final class OpenAccount {
  private static final long LEAST_HEADROOM = 16;
  private static final long MOST_HEADROOM = 4_096;
  private static final long WINDOW_MILLIS = 1_000;

  private final Account account;
  private final String node;
  private long reserved;
  private long returned;

  /** The greatest {@link #reserved} that those are known to have saved. */
  private long confirmed;

  /** The values that it has disclosed, or must assume that an earlier life of the node did. */
  private long disclosed;

  private long wantedAt;
  private long windowStart;
  private long usedInWindow;

  OpenAccount(LedgerEntry stored, long now) {
    account = stored.account();
    node = stored.node();
    reserved = stored.reserved();
    returned = stored.returned();
    disclosed = stored.values();
    wantedAt = now;
  }

  LedgerEntry entry() {
    return new LedgerEntry(account, node, reserved, returned, 0, 0);
  }

  boolean covers(long values) {
    return values == 0 || disclosed + values <= confirmed - returned;
  }

  void use(long values, long now) {
    Invariant.check(covers(values), "a value is counted on two disks before it is disclosed");
    if (now - windowStart >= WINDOW_MILLIS) {
      windowStart = now;
      usedInWindow = 0;
    }
    usedInWindow += values;
    disclosed += values;
  }

  /** Reserves that many values and some more. Says whether there is something new to save. */
  boolean reserve(long values, long now) {
    wantedAt = now;
    long headroom = Math.clamp(2 * (values + usedInWindow), LEAST_HEADROOM, MOST_HEADROOM);
    if (unused() >= values + headroom * 3 / 4) {
      return hasUnconfirmed();
    }
    reserved += values + headroom - unused();
    return true;
  }

  boolean hasUnconfirmed() {
    return confirmed < reserved;
  }

  void confirm(LedgerEntry saved) {
    confirmed = Math.max(confirmed, saved.reserved());
  }

  /**
   * Gives up the rest of its reservation, and says whether there was any. That must wait until the
   * reservation is confirmed: a later life of the node might otherwise reserve less than this one
   * did, and have this return taken off its own count.
   */
  boolean returnUnused() {
    boolean returns = confirmed == reserved && unused() > 0;
    returned += returns ? unused() : 0;
    return returns;
  }

  long unused() {
    return reserved - returned - disclosed;
  }

  long wantedAt() {
    return wantedAt;
  }
}
