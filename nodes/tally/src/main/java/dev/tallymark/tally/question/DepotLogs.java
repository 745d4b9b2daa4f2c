package dev.tallymark.tally.question;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;

/**
 * Where the depots' logs ended at some moment after a question was asked.
 *
 * @param closes has nothing closed at a depot that is silent
 * @param lengths of the logs of the depots that replied
 * @param silent the depots that did not reply, without those that are written off
 * @param ends the replies, by depot
 */
public record DepotLogs(
    Cut closes,
    SortedMap<String, Long> lengths,
    List<String> silent,
    SortedMap<String, LogEnd> ends) {
  /** An office that closes by the clock always has its last seconds' changes. */
  private static final long USUAL_LAG_MILLIS = 15_000;

  /**
   * Whether the office has acknowledged a change of one of these streams, up to a time, that it has
   * not closed. No tally node has such a change.
   */
  public boolean hasOpenChanges(IntStream streams, long through, boolean isOnWallClock) {
    List<Long> first =
        ends.get(Reference.OFFICE) instanceof LogEnd end ? end.firstOpen() : List.of();
    long limit = isOnWallClock ? Saturating.subtract(through, USUAL_LAG_MILLIS) : through;
    return streams
        .filter(stream -> stream >= 0 && stream < first.size())
        .mapToLong(first::get)
        .anyMatch(clock -> clock != Time.FOR_EVER && clock <= limit);
  }
}
