package dev.tallymark.tally.answers;

import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Optional;

/**
 * All that one answer log had at some moment, in a form by which another log can show that it has
 * those answers too. A count does not show that, since nodes get answers in different orders.
 *
 * @param highWater a progress through this time covers them all
 */
record LogSummary(long program, long log, long length, long sum, long highWater) {
  static LogSummary of(AnswerLog log) {
    return new LogSummary(
        log.program(), log.name(), log.length(), log.sumOfFirst(log.length()), log.highWater());
  }

  /** Whether whoever has so many answers of a log, and that progress, is sure to have these. */
  boolean isWithin(AnswerLog here, long position, long progress) {
    if (program != here.program()) {
      return false;
    }
    if (highWater != Time.NEVER && progress >= highWater) {
      return true;
    }
    return position >= length
        && (log == here.name() || (sum != AnswerLog.NO_SUM && sum == here.sumOfFirst(length)));
  }

  String encode() {
    return Token.of(
        new Out().natural(program).fixed(log).natural(length).fixed(sum).signed(highWater));
  }

  static Optional<LogSummary> parse(String text) {
    return Token.parse(
        text,
        in -> new LogSummary(in.natural(), in.fixed(), in.natural(), in.fixed(), in.signed()));
  }
}
