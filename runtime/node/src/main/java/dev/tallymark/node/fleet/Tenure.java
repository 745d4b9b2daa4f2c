package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;

/**
 * The version that a run belongs to, and the stamps of its answers: after {@code from}, and up to
 * {@code until}. The next version may begin before that, while this one decides its last
 * candidates.
 */
public record Tenure(int version, long from, long until) {
  public static final Tenure FIRST = new Tenure(1, Time.NEVER, Time.FOR_EVER);

  /** An answer that follows from no fact belongs to every version that derives it. */
  public boolean includes(long stamp) {
    return stamp == Time.NEVER || (from < stamp && stamp <= until);
  }

  void write(Out out) {
    out.natural(version).signed(from).signed(until);
  }

  static Tenure read(In in) {
    return new Tenure(in.index(), in.signed(), in.signed());
  }
}
