package dev.tallymark.node.lookup;

import dev.tallymark.analyzer.lookup.FactSelector;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * Asks a depot to run a stage on some of its facts, and under its closes.
 *
 * @param account and {@code author} are whom the depot's ledger charges
 * @param linked what the selectors' links have given so far, at any depot
 * @param stage an outline that has the whole stage as its remainder
 * @param since no earlier fact counts
 * @param through no later fact or close counts
 */
public record LookupRequest(
    String account,
    String author,
    List<FactSelector> selectors,
    List<LinkedValue> linked,
    Outline stage,
    long since,
    long through) {

  /** Its length in a message. */
  public int bytes() {
    var out = new Out();
    write(out);
    return out.size();
  }

  void write(Out out) {
    out.text(account)
        .text(author)
        .list(selectors, FactSelector::write)
        .list(linked, LinkedValue::write);
    stage.write(out);
    out.signed(since).signed(through);
  }

  static LookupRequest read(In in) {
    return new LookupRequest(
        in.text(),
        in.text(),
        in.list(FactSelector::read),
        in.list(LinkedValue::read),
        Outline.read(in),
        in.signed(),
        in.signed());
  }
}
