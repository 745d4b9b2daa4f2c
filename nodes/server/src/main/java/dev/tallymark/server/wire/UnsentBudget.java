package dev.tallymark.server.wire;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Counts the replies that wait in memory for clients who do not read them, and chooses which
 * connection to close when they are too large together. The owner with the most bytes waiting loses
 * the connection that has waited longest.
 */
final class UnsentBudget<C> {
  private final class Account {
    final String owner;

    /** In the order in which they began to wait. */
    final LinkedHashMap<C, Long> waiting = new LinkedHashMap<>();

    long bytes;

    Account(String owner) {
      this.owner = owner;
    }
  }

  private final long limit;
  private final Map<String, Account> byOwner = new HashMap<>();
  private final Map<C, Account> byConnection = new HashMap<>();
  private long used;

  UnsentBudget(long limit) {
    this.limit = limit;
  }

  void set(C connection, String owner, long bytes) {
    Account account =
        byConnection.computeIfAbsent(connection, _ -> byOwner.computeIfAbsent(owner, Account::new));
    long more = bytes - account.waiting.getOrDefault(connection, 0L);
    account.waiting.put(connection, bytes);
    account.bytes += more;
    used += more;
  }

  void remove(C connection) {
    if (byConnection.remove(connection) instanceof Account account
        && account.waiting.remove(connection) instanceof Long bytes) {
      account.bytes -= bytes;
      used -= bytes;
      if (account.waiting.isEmpty()) {
        byOwner.remove(account.owner);
      }
    }
  }

  /** Takes out the next connection to close. One reply alone may be larger than the limit. */
  Optional<C> evict() {
    if (used <= limit || byConnection.size() == 1) {
      return Optional.empty();
    }
    Account largest = Collections.max(byOwner.values(), Comparator.comparingLong(one -> one.bytes));
    C victim = largest.waiting.firstEntry().getKey();
    remove(victim);
    return Optional.of(victim);
  }
}
