package dev.tallymark.node.ledger;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collection;
import java.util.List;

/**
 * One node's traffic for thousands of accounts, which is sent and stored as one value. A later
 * sheet of a series has every entry of an earlier one, so it takes that one's place unread.
 */
public record LedgerSheet(long series, long serial, byte[] entryBytes) {
  public static LedgerSheet of(long series, long serial, Collection<LedgerEntry> entries) {
    return new LedgerSheet(series, serial, new Out().list(entries, LedgerEntry::write).toBytes());
  }

  List<LedgerEntry> entries() {
    return new In(entryBytes).list(LedgerEntry::read);
  }

  Out write(Out out) {
    return out.fixed(series).natural(serial).bytes(entryBytes);
  }

  static LedgerSheet read(In in) {
    return new LedgerSheet(in.fixed(), in.natural(), in.bytes());
  }
}
