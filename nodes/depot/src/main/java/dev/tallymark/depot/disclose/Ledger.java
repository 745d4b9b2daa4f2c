package dev.tallymark.depot.disclose;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.node.ledger.LedgerEntry;
import dev.tallymark.node.ledger.LedgerMessage;
import dev.tallymark.node.ledger.LedgerStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Counts what leaves a depot, by account. The count of disclosed values is never too low, whichever
 * of its members crash, or lose their disks. Tuples and bytes are saved afterwards, so a crash can
 * lose the last of those.
 */
final class Ledger {
  /** An account that has disclosed nothing for this long returns its reservation. */
  private static final long IDLE_MILLIS = 10_000;

  private static final long SWEEP_MILLIS = 5_000;

  /** A push that takes longer shows that the partner is away. */
  private static final long STALLED_MILLIS = 200;

  /** How long a reader waits for the other nodes' newest entries. */
  private static final long READ_PATIENCE_MILLIS = 1_000;

  private final Host host;
  private final LedgerStore store;
  private final LedgerReplication replication;
  private final TrafficSheets traffic;
  private final Runnable collectTraffic;
  private final Runnable reserved;
  private final Alarm saving;
  private final Alarm sweep;
  private final Alarm readDeadline;
  private final Map<Account, OpenAccount> open = new TreeMap<>();

  /** The accounts that have changed since they were last pushed. Reservations go first. */
  private final LinkedHashSet<Account> unsaved = new LinkedHashSet<>();

  private final List<Consumer<Optional<SortedMap<Account, LedgerTotals>>>> readers =
      new ArrayList<>();

  private OptionalLong pushingSince = OptionalLong.empty();

  /**
   * @param tallies those that keep copies of its reservations
   * @param collectTraffic has {@link #addTraffic} called with what has left since it last ran
   * @param reserved is run when {@link #covers} may have become true
   */
  Ledger(Host host, Site site, List<String> tallies, Runnable collectTraffic, Runnable reserved) {
    this.host = host;
    this.collectTraffic = collectTraffic;
    this.reserved = reserved;
    store = new LedgerStore(host.disk(), Optional.empty());
    store.mergeDamagedStores();
    replication = new LedgerReplication(host, store, site, tallies, new FromPartner());
    traffic = new TrafficSheets(host, store, replication);
    saving = new Alarm(host.clock(), this::save);
    sweep = new Alarm(host.clock(), this::sweep);
    readDeadline = new Alarm(host.clock(), this::answerReaders);
    replication.pull();
  }

  void follow(Site site, List<String> tallies) {
    replication.follow(site, tallies);
  }

  void askedBy(String tally) {
    replication.askedBy(tally);
  }

  void receive(String from, LedgerMessage message) {
    replication.receive(from, message);
  }

  /** Whether this node may count, because it knows what it has counted before. */
  boolean isCaughtUp() {
    return replication.isCaughtUp();
  }

  /** Whether a reservation would probably be confirmed soon. */
  boolean isResponsive() {
    return isCaughtUp()
        && replication.isInPair()
        && (now() - pushingSince.orElse(now()) < STALLED_MILLIS || replication.awaitsOnlyOffSite());
  }

  boolean covers(Account account, long values) {
    return isCaughtUp() && opened(account).covers(values);
  }

  /** Only values that it {@link #covers}. */
  void count(Account account, long values) {
    opened(account).use(values, now());
  }

  /** Makes sure that it will come to cover so many values, and reserves a little ahead. */
  void reserve(Account account, long values) {
    if (isCaughtUp() && opened(account).reserve(values, now())) {
      unsaved.addFirst(account);
      saving.within(0);
    }
  }

  /** Only once it {@link #isCaughtUp}. */
  void addTraffic(Account account, long tuples, long bytes) {
    traffic.add(account, tuples, bytes);
    saving.within(0);
  }

  /** The whole site's totals. They are empty if this node's copy may be old. */
  void read(Consumer<Optional<SortedMap<Account, LedgerTotals>>> done) {
    readers.add(done);
    readDeadline.within(READ_PATIENCE_MILLIS);
    replication.pull();
  }

  private OpenAccount opened(Account account) {
    sweep.within(SWEEP_MILLIS);
    return open.computeIfAbsent(
        account, _ -> new OpenAccount(store.get(account, replication.ownName()), now()));
  }

  private void save() {
    traffic.save();
    if (pushingSince.isPresent() || unsaved.isEmpty()) {
      return;
    }
    var entries = new ArrayList<LedgerEntry>();
    var reserving = new ArrayList<LedgerEntry>();
    while (!unsaved.isEmpty() && entries.size() < LedgerStore.ENTRIES_PER_PAGE) {
      OpenAccount account = requireNonNull(open.get(unsaved.removeFirst()));
      entries.add(account.entry());
      if (account.hasUnconfirmed()) {
        reserving.add(account.entry());
      }
    }
    pushingSince = OptionalLong.of(now());
    replication.push(
        entries,
        reserving,
        () -> {
          pushingSince = OptionalLong.empty();
          entries.forEach(entry -> requireNonNull(open.get(entry.account())).confirm(entry));
          reserved.run();
          save();
        });
  }

  private void sweep() {
    returnUnused(now() - IDLE_MILLIS);
    if (pushingSince.isEmpty()) {
      open.entrySet()
          .removeIf(one -> one.getValue().unused() == 0 && !unsaved.contains(one.getKey()));
    }
    save();
    if (!open.isEmpty()) {
      sweep.within(SWEEP_MILLIS);
    }
  }

  private void returnUnused(long wantedBy) {
    open.forEach(
        (account, one) -> {
          if (one.wantedAt() <= wantedBy && one.returnUnused()) {
            unsaved.add(account);
          }
        });
  }

  /** Makes this node's entries on its disk as exact as they can be. */
  private void settle() {
    collectTraffic.run();
    returnUnused(now());
    store.merge(open.values().stream().map(OpenAccount::entry).toList());
    save();
  }

  private void answerReaders() {
    var waiting = List.copyOf(readers);
    readers.clear();
    readDeadline.cancel();
    if (!isCaughtUp() || !replication.hasCopyFromOffSite()) {
      waiting.forEach(reader -> reader.accept(Optional.empty()));
      return;
    }
    settle();
    var totals = new TreeMap<Account, LedgerTotals>();
    List<LedgerEntry> page = store.pageAfter(Optional.empty());
    for (; !page.isEmpty(); page = store.pageAfter(Optional.of(page.getLast()))) {
      for (LedgerEntry entry : page) {
        var own = new LedgerTotals(entry.values(), entry.tuples(), entry.bytes());
        totals.merge(entry.account(), own, LedgerTotals::plus);
      }
    }
    host.disk().sync(() -> waiting.forEach(reader -> reader.accept(Optional.of(totals))));
  }

  private long now() {
    return host.clock().steadyMillis();
  }

  private final class FromPartner implements LedgerReplication.Listener {
    @Override
    public void pulled() {
      if (!readers.isEmpty() && replication.hasPulledAll()) {
        answerReaders();
      }
      reserved.run();
    }

    @Override
    public void settle() {
      Ledger.this.settle();
    }
  }
}
