package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * Has an old version evaluate what the next one passes over, and give those of its own rows that it
 * meets there. So the facts decide, and each such row is one that both versions derive.
 *
 * @param output its name in the next version
 * @param clock the next version passes over the derivations with no fact after this
 * @param through the old version's facts up to this clock are held against those
 * @param listed and so are these deadlines
 * @param firstKept the facts before this clock are gone, or of no interest
 */
public record Bridge(
    Sequel next, String output, long clock, long through, Listed listed, long firstKept) {
  /**
   * Deadlines from tables that may take the place of a rule on facts, or leave theirs to one.
   *
   * @param addsPastOnes whether the next version has new ones that are past. The old one then keeps
   *     the open rows of their subjects.
   * @param lastGone the old version has open ones up to this time that the next lacks
   * @param subject the columns that show what they are about. If that has one deadline in all, rows
   *     meet when they agree in these columns.
   */
  public record Listed(boolean addsPastOnes, long lastGone, List<Integer> subject) {
    static final Listed NONE = new Listed(false, Time.NEVER, List.of());
  }

  Bridge withFactsFrom(long first) {
    return new Bridge(next, output, clock, through, listed, Math.max(first, firstKept));
  }

  void write(Out out) {
    next.write(out);
    out.text(output)
        .signed(clock)
        .signed(through)
        .flag(listed.addsPastOnes)
        .signed(listed.lastGone);
    out.list(listed.subject, (column, o) -> o.natural(column)).signed(firstKept);
  }

  static Bridge read(In in) {
    return new Bridge(
        Sequel.read(in),
        in.text(),
        in.signed(),
        in.signed(),
        new Listed(in.flag(), in.signed(), List.copyOf(in.list(In::index))),
        in.signed());
  }
}
