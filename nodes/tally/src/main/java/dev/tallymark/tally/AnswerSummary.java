package dev.tallymark.tally;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.answers.AnswerLane;
import dev.tallymark.tally.exchange.Trails;
import java.util.HashMap;
import java.util.Map;

/**
 * What a copy of one node's answers of a lane would give.
 *
 * @param progress of each log, by its program's origin
 * @param passedRound the last round of a write-off after which the lane has gone on. An earlier
 *     build does not say, and goes on after any.
 */
record AnswerSummary(Trails places, Map<Long, Long> progress, long passedRound) {
  static byte[] of(AnswerLane answers) {
    var out = new Out();
    answers.inbox().write(out);
    out.list(
        answers.progress().entrySet(), (one, o) -> o.natural(one.getKey()).signed(one.getValue()));
    return out.natural(answers.merge().passedRound()).toBytes();
  }

  static AnswerSummary read(byte[] summary) {
    var in = new In(summary);
    Trails places = Trails.read(in);
    var progress = new HashMap<Long, Long>();
    for (int left = in.index(); left > 0; left--) {
      progress.put(in.natural(), in.signed());
    }
    return new AnswerSummary(places, progress, in.hasMore() ? in.natural() : Long.MAX_VALUE);
  }
}
