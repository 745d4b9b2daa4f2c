package dev.tallymark.tally;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.answers.AnswerLane;
import dev.tallymark.tally.answers.LogContents;
import dev.tallymark.tally.exchange.Trails;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a copy of one node's answers of a lane would give.
 *
 * @param logs by their programs' origins
 * @param passedRound the last round of a write-off after which the lane has gone on.
 */
record AnswerSummary(Trails places, Map<Long, LogContents> logs, long passedRound) {
  static byte[] of(AnswerLane answers) {
    var out = new Out();
    answers.inbox().write(out);
    out.list(
        answers.contents(_ -> true).entrySet(),
        (one, o) -> one.getValue().write(o.natural(one.getKey())));
    return out.natural(answers.merge().passedRound()).toBytes();
  }

  static AnswerSummary read(byte[] summary) {
    var in = new In(summary);
    Trails places = Trails.read(in);
    var logs = new TreeMap<Long, LogContents>();
    for (int left = in.index(); left > 0; left--) {
      logs.put(in.natural(), LogContents.read(in));
    }
    return new AnswerSummary(places, logs, in.natural());
  }
}
