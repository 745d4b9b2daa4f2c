package dev.tallymark.tally.answers;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * Enough of one answer log for another node to tell whether it lacks something.
 *
 * @param sum of the hashes of its rows. Logs that have had the same rows have the same.
 * @param intact it has the rows that ran ahead of each stop by a version up to this one
 */
public record LogContents(long progress, long highWater, long sum, int intact) {
  static LogContents of(AnswerLog log) {
    return new LogContents(
        log.progress(), log.highWater(), log.sumOfFirst(log.length()), log.intact());
  }

  public boolean isBehind(LogContents other) {
    return progress < other.progress || highWater < other.highWater;
  }

  public Out write(Out out) {
    return out.signed(progress).signed(highWater).fixed(sum).natural(intact);
  }

  public static LogContents read(In in) {
    return new LogContents(in.signed(), in.signed(), in.fixed(), in.index());
  }
}
