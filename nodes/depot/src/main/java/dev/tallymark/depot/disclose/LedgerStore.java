package dev.tallymark.depot.disclose;

import dev.tallymark.node.Batch;
import dev.tallymark.node.DamagedStore;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;

/** A node's copy of its site's ledger, on disk. Entries are never deleted. */
record LedgerStore(Disk disk) {
  static final int ENTRIES_PER_PAGE = 1_000;

  private static final int BYTES_PER_PAGE = 1 << 20;

  LedgerEntry get(Account account, String node) {
    return disk.get(keyOf(account, node)) instanceof byte[] stored
        ? LedgerEntry.read(new In(stored))
        : new LedgerEntry(account, node, 0, 0, 0, 0);
  }

  /** Takes at most one entry for each account and node. They are durable after the next sync. */
  void merge(List<LedgerEntry> entries) {
    var batch = new Batch();
    for (LedgerEntry entry : entries) {
      LedgerEntry held = get(entry.account(), entry.node());
      if (!held.merge(entry).equals(held)) {
        var out = new Out();
        held.merge(entry).write(out);
        batch.put(keyOf(entry.account(), entry.node()), out.toBytes());
      }
    }
    if (!batch.edits().isEmpty()) {
      disk.write(batch);
    }
  }

  /** Takes what the node's damaged stores still have, since its partner's may be damaged too. */
  void mergeDamagedStores() {
    for (DamagedStore damaged : disk.damagedStores()) {
      for (byte[] stored : damaged.readableUnder(Space.LEDGER.key().toBytes())) {
        merge(List.of(LedgerEntry.read(new In(stored))));
      }
    }
  }

  /** The entries that follow this one, or the first ones. It is empty at the end. */
  List<LedgerEntry> pageAfter(Optional<LedgerEntry> last) {
    byte[] prefix = Space.LEDGER.key().toBytes();
    byte[] from =
        last.map(it -> new Out().raw(keyOf(it.account(), it.node())).octet(0).toBytes())
            .orElse(prefix);
    return disk.scan(from, Space.after(prefix), ENTRIES_PER_PAGE, BYTES_PER_PAGE).stream()
        .map(item -> LedgerEntry.read(new In(item.value())))
        .toList();
  }

  private static byte[] keyOf(Account account, String node) {
    return Space.LEDGER.key().text(account.program()).text(account.author()).text(node).toBytes();
  }
}
