package dev.tallymark.depot.disclose;

import dev.tallymark.node.Host;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.node.ledger.LedgerEntry;
import dev.tallymark.node.ledger.LedgerSheet;
import dev.tallymark.node.ledger.LedgerStore;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * This node's counts of tuples and bytes. Nearly every program has some in each period, so they are
 * saved together, as a {@link LedgerSheet}.
 */
final class TrafficSheets {
  /** A series keeps the accounts of removed programs, so another begins after so many sheets. */
  static final int SHEETS_A_SERIES = 120;

  private final Host host;
  private final LedgerStore store;
  private final LedgerReplication replication;
  private final Map<Account, LedgerEntry> entries = new LinkedHashMap<>();
  private long series;
  private long serial;
  private boolean isUnsaved;

  TrafficSheets(Host host, LedgerStore store, LedgerReplication replication) {
    this.host = host;
    this.store = store;
    this.replication = replication;
  }

  void add(Account account, long tuples, long bytes) {
    // The partner must have the last sheet of a series, since the next may lack some accounts.
    if (!isUnsaved && serial >= SHEETS_A_SERIES && replication.hasPushedSheet()) {
      entries.clear();
    }
    if (entries.isEmpty()) {
      store.fileSheets();
      series = host.random().nextLong();
      serial = 0;
    }
    LedgerEntry before =
        entries.get(account) instanceof LedgerEntry known
            ? known
            : store.get(account, replication.ownName());
    entries.put(account, before.withMoreTraffic(tuples, bytes));
    isUnsaved = true;
  }

  void save() {
    if (isUnsaved) {
      isUnsaved = false;
      replication.push(LedgerSheet.of(series, ++serial, entries.values()));
    }
  }
}
