package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;

/**
 * The version that a run belongs to, and the stamps of its answers: after {@code from}, and up to
 * {@code until}. The rows that catch up are stamped just after {@code from}.
 */
public record Tenure(int version, long from, long until) {
  public static final Tenure FIRST = new Tenure(1, Time.NEVER, Time.FOR_EVER);

  /** Of the run that gives only the rows that catch up. */
  public static Tenure ofCatchUp(ProgramVersion version) {
    return new Tenure(version.number(), version.from(), version.from() + 1);
  }

  /** Whether a row of this stamp, if the version gives it, is one that catches up. */
  public boolean isCatchingUp(long stamp) {
    return stamp != Time.NEVER && stamp <= from;
  }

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
