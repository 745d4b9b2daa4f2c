package dev.tallymark.node.ledger;

import dev.tallymark.node.Batch;
import dev.tallymark.node.DamagedStore;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/**
 * A node's copy of a site's ledger, on disk. Entries are never deleted.
 *
 * @param depot empty for the node's own site
 */
public record LedgerStore(Disk disk, Optional<String> depot) {
  public static final int ENTRIES_PER_PAGE = 1_000;

  private static final int BYTES_PER_PAGE = 1 << 20;

  private static final byte[] SHEETS = Space.LEDGER_SHEETS.key().toBytes();

  /** It leaves out the sheets that have not been {@linkplain #fileSheets filed}. */
  public LedgerEntry get(Account account, String node) {
    return disk.get(keyOf(account, node)) instanceof byte[] stored
        ? LedgerEntry.read(new In(stored))
        : new LedgerEntry(account, node, 0, 0, 0, 0);
  }

  /** Takes at most one entry for each account and node. They are durable after the next sync. */
  public void merge(List<LedgerEntry> entries) {
    var batch = new Batch();
    for (LedgerEntry entry : entries) {
      LedgerEntry held = get(entry.account(), entry.node());
      if (!held.merge(entry).equals(held)) {
        batch.put(keyOf(entry.account(), entry.node()), held.merge(entry).encode());
      }
    }
    if (!batch.edits().isEmpty()) {
      disk.write(batch);
    }
  }

  /** Merges another copy's {@link #pageAfter}. It is mostly equal, which one scan shows. */
  public void mergePage(Optional<LedgerEntry> last, List<LedgerEntry> page) {
    var held = new HashSet<ByteBuffer>();
    for (Disk.Item item : page.isEmpty() ? List.<Disk.Item>of() : itemsAfter(last)) {
      held.add(ByteBuffer.wrap(item.value()));
    }
    merge(page.stream().filter(one -> !held.contains(ByteBuffer.wrap(one.encode()))).toList());
  }

  /** Keeps the newest sheet of a node of its own site. It is durable after the next sync. */
  public void keep(String node, LedgerSheet sheet) {
    byte[] key = Space.LEDGER_SHEETS.key().text(node).toBytes();
    if (disk.get(key) instanceof byte[] stored) {
      LedgerSheet held = LedgerSheet.read(new In(stored));
      if (held.series() != sheet.series()) {
        merge(held.entries());
      } else if (held.serial() >= sheet.serial()) {
        return;
      }
    }
    disk.write(new Batch().put(key, sheet.write(new Out()).toBytes()));
  }

  /** Moves the entries of the sheets to their own keys. */
  public void fileSheets() {
    for (Disk.Item item :
        disk.scan(SHEETS, Space.after(SHEETS), Integer.MAX_VALUE, Integer.MAX_VALUE)) {
      merge(LedgerSheet.read(new In(item.value())).entries());
      disk.write(new Batch().delete(item.key()));
    }
  }

  /** Takes what the node's damaged stores still have, since its partner's may be damaged too. */
  public void mergeDamagedStores() {
    for (DamagedStore damaged : disk.damagedStores()) {
      for (byte[] stored : damaged.readableUnder(prefix().toBytes())) {
        merge(List.of(LedgerEntry.read(new In(stored))));
      }
      for (byte[] stored : damaged.readableUnder(SHEETS)) {
        merge(LedgerSheet.read(new In(stored)).entries());
      }
    }
  }

  /** The entries that follow this one, or the first ones. It is empty at the end. */
  public List<LedgerEntry> pageAfter(Optional<LedgerEntry> last) {
    return itemsAfter(last).stream().map(item -> LedgerEntry.read(new In(item.value()))).toList();
  }

  private List<Disk.Item> itemsAfter(Optional<LedgerEntry> last) {
    if (last.isEmpty() && depot.isEmpty()) {
      fileSheets();
    }
    byte[] prefix = prefix().toBytes();
    byte[] from =
        last.map(it -> new Out().raw(keyOf(it.account(), it.node())).octet(0).toBytes())
            .orElse(prefix);
    return disk.scan(from, Space.after(prefix), ENTRIES_PER_PAGE, BYTES_PER_PAGE);
  }

  private Out prefix() {
    Out key = Space.LEDGER.key();
    depot.ifPresent(key::text);
    return key;
  }

  private byte[] keyOf(Account account, String node) {
    return prefix().text(account.program()).text(account.author()).text(node).toBytes();
  }
}
