package dev.tallymark.node.ledger;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * What one node of a site has let out for one account. Only that node changes it, and each figure
 * only rises. So two copies are merged by taking the greater of each, in any order.
 *
 * @param node its name, perhaps followed by that of one of its lives
 * @param reserved how many values it has been ready to disclose
 * @param returned how many of those it has since promised never to use
 */
public record LedgerEntry(
    Account account, String node, long reserved, long returned, long tuples, long bytes) {

  /** Never less than the values that the node has disclosed. */
  public long values() {
    return reserved - returned;
  }

  public LedgerEntry withMoreTraffic(long moreTuples, long moreBytes) {
    return new LedgerEntry(
        account, node, reserved, returned, tuples + moreTuples, bytes + moreBytes);
  }

  LedgerEntry merge(LedgerEntry other) {
    return new LedgerEntry(
        account,
        node,
        Math.max(reserved, other.reserved),
        Math.max(returned, other.returned),
        Math.max(tuples, other.tuples),
        Math.max(bytes, other.bytes));
  }

  byte[] encode() {
    var out = new Out();
    write(out);
    return out.toBytes();
  }

  void write(Out out) {
    out.text(account.program()).text(account.author()).text(node);
    out.natural(reserved).natural(returned).natural(tuples).natural(bytes);
  }

  static LedgerEntry read(In in) {
    return new LedgerEntry(
        new Account(in.text(), in.text()),
        in.text(),
        in.natural(),
        in.natural(),
        in.natural(),
        in.natural());
  }
}
