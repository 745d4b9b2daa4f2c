package dev.tallymark.tally.answers;

/**
 * How far one node's log of a program's answers has come.
 *
 * @param highWater no subscriber of that log has had an answer or a progress past this time
 * @param mayLackAnswers the log may have lost answers from before its progress
 */
public record LogMark(long progress, long highWater, boolean mayLackAnswers) {
  public LogMark(long progress, long highWater) {
    this(progress, highWater, false);
  }
}
