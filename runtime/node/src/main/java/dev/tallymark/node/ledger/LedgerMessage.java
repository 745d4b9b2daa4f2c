package dev.tallymark.node.ledger;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;

/**
 * What the nodes of a site tell each other, and the tally nodes, about its ledger.
 *
 * @param id is the asker's, and the reply repeats it
 * @param epoch of the pair, as the sender knows it
 * @param sheet is pushed like entries, but only within the site
 */
public record LedgerMessage(
    Kind kind, long id, long epoch, List<LedgerEntry> entries, Optional<LedgerSheet> sheet) {
  public enum Kind {
    /** Asks the partner to save these entries. */
    PUSH,
    /** It has, durably. */
    SAVED,
    /** Asks for the entries after the one that it carries, or for the first ones. */
    PULL,
    /** Those entries. There are none after the last. */
    PAGE
  }

  public LedgerMessage(Kind kind, long id, long epoch, List<LedgerEntry> entries) {
    this(kind, id, epoch, entries, Optional.empty());
  }

  public byte[] encode() {
    Out out = new Out().octet(kind.ordinal()).fixed(id).natural(epoch);
    out.list(entries, LedgerEntry::write);
    return sheet.map(one -> one.write(out)).orElse(out).toBytes();
  }

  public static LedgerMessage decode(byte[] body) {
    var in = new In(body);
    return new LedgerMessage(
        in.constant(Kind.values()),
        in.fixed(),
        in.natural(),
        in.list(LedgerEntry::read),
        in.hasMore() ? Optional.of(LedgerSheet.read(in)) : Optional.empty());
  }
}
