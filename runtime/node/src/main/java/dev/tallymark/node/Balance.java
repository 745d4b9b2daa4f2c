package dev.tallymark.node;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * What a program had earned and used when it was saved. A restart or a copy must neither forgive a
 * runaway, nor take from a sound program what its input has earned.
 *
 * @param workOwed is negative for savings, and so is {@code outputOwed}
 * @param explainedBytes the most of its state that its input accounts for
 * @param foundInputs so many stored rows account for some of that
 */
public record Balance(
    boolean isAtWork, long workOwed, long outputOwed, long explainedBytes, long foundInputs) {
  public void write(Out out) {
    out.flag(isAtWork).signed(workOwed).signed(outputOwed);
    out.signed(explainedBytes).natural(foundInputs);
  }

  public static Balance read(In in) {
    return new Balance(in.flag(), in.signed(), in.signed(), in.signed(), in.natural());
  }
}
