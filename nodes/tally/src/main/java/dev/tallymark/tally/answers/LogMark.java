package dev.tallymark.tally.answers;

/**
 * How far one node's log of a program's answers has come.
 *
 * @param highWater no subscriber of that log has had an answer or a progress past this time
 * @param mayLackAnswers the log may have lost answers from before its progress
 * @param forgottenThrough an earlier build may have left no trace of the answers up to this time
 */
public record LogMark(
    long progress, long highWater, boolean mayLackAnswers, long forgottenThrough) {}
