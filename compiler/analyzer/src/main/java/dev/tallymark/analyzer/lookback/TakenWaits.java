package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * Says that a run has gone on with the waits that were open on facts which it does not read.
 *
 * @param first a rule that rests on one fact takes none with an earlier clock
 * @param ofAllRules whether that holds of the other rules too
 * @param count how many waits the run has in their place. They are in its plan alone.
 */
public record TakenWaits(long first, boolean ofAllRules, int count) {
  /** What does for the rules of both. */
  public TakenWaits and(TakenWaits other) {
    return new TakenWaits(Math.max(first, other.first), ofAllRules || other.ofAllRules, count);
  }

  public TakenWaits withCount(int taken) {
    return new TakenWaits(first, ofAllRules, taken);
  }

  void write(Out out) {
    out.signed(first).flag(ofAllRules).natural(count);
  }

  static TakenWaits read(In in) {
    return new TakenWaits(in.signed(), in.flag(), in.index());
  }
}
