package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.question.DepotLogs;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * How far the depots had come when a table was asked for. Questions, and programs that have been
 * removed, leave no mark in any answer log, so the depots must say what they may have had. A
 * question that has gone past what every depot had closed is noted in the catalog.
 *
 * @param closed no table may begin before this
 * @param seen the fleet chooses no earlier time, since answers may have streamed up to it
 */
record ClosedPast(long closed, long seen) {
  static final ClosedPast NONE = new ClosedPast(Time.NEVER, Time.NEVER);

  /**
   * One depot that is ahead, for a holiday or by mistake, does not put the table off. It counts
   * only if it is not past the time of day, and has not said that it closed ahead.
   */
  static ClosedPast of(DepotLogs logs, Fleet fleet, long wallMillis) {
    long least = logs.ends().values().stream().mapToLong(LogEnd::horizon).min().orElse(Time.NEVER);
    long closed = Math.max(least, closedByAll(logs));
    long seen = closed;
    for (Map.Entry<String, LogEnd> reply : logs.ends().entrySet()) {
      LogEnd end = reply.getValue();
      boolean ahead =
          fleet.sites().get(reply.getKey()) instanceof Site site
              && site.status()
                  .closedAhead()
                  .filter(it -> it.horizon() >= end.horizon())
                  .isPresent();
      if (!ahead && end.horizon() <= wallMillis) {
        closed = Math.max(closed, end.horizon());
        seen = end.newest() <= wallMillis ? Math.max(seen, end.newest()) : seen;
      }
    }
    return new ClosedPast(Math.min(closed, LookBack.LAST_CLOCK), Math.max(closed, seen));
  }

  ClosedPast andQuestionsThrough(long end) {
    return new ClosedPast(Math.max(closed, end), Math.max(seen, end));
  }

  /** A depot that has closed a stream for ever holds no question back, whatever its horizon. */
  private static long closedByAll(DepotLogs logs) {
    return IntStream.range(0, logs.closes().streams())
        .mapToLong(
            stream ->
                logs.ends().keySet().stream()
                    .mapToLong(depot -> logs.closes().through(stream, depot))
                    .min()
                    .orElse(Time.NEVER))
        .filter(through -> through != Time.FOR_EVER)
        .max()
        .orElse(Time.NEVER);
  }
}
