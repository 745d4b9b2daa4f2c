package dev.tallymark.tally;

import dev.tallymark.node.fleet.Deployment;
import java.util.OptionalLong;

/**
 * A run that is still in the leaving generation of shards.
 *
 * @param until the progress that it waits for, if it does
 * @param detail for an operator, if there is more to say than the step
 */
public record RunToMove(Deployment run, Step step, OptionalLong until, String detail) {
  /** What it waits for. Only the last needs an operator. */
  public enum Step {
    /** For its turn. */
    QUEUED,
    /** For its successor to read the history. */
    BACKFILLING,
    /** Facts of its look-back are gone, so its successor starts later, with the facts to come. */
    GATHERING,
    /** For its own end, as a question or a catch-up does. */
    ENDING,
    BLOCKED
  }
}
