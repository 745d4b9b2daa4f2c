package dev.tallymark.node;

import dev.tallymark.seal.Invariant;

/**
 * The times and sizes by which a site shares its line, and by which both ends judge a silence on
 * it. See {@code journal/one-scheduler-shares-a-sites-line.md}.
 *
 * @param queueMillis the delay that the site's own messages may add to a round trip
 * @param thinBytesAMilli the rate of the thinnest line for which these limits are meant
 * @param pieceBytes the least part of a long message that is sent by itself
 * @param leastWindowBytes what may always be on its way
 * @param restingWindowBytes what may be on its way before the line's rate is known
 * @param criticalBytes how far the critical lane may go beyond the window
 * @param silenceMillis a node whose receipt is this late is sent no more, and holds up no other
 * @param shareMillis how often one piece of those that have long waited leaves out of turn
 * @param timingMillis how often the round trip of the empty line is measured
 * @param replyMillis the longest that a tally node waits for a reply before it asks again
 * @param greetingMillis the longest time between two messages of a flow, even on a full line
 * @param flowSilenceMillis after this, a twin no longer waits for a depot
 * @param passSilenceMillis after this, a twin gives up a pass of a backfill
 * @param leaseMillis after this, a depot gives up a pass whose twin has said nothing
 */
public record LineLimits(
    long queueMillis,
    long thinBytesAMilli,
    int pieceBytes,
    long leastWindowBytes,
    long restingWindowBytes,
    long criticalBytes,
    long silenceMillis,
    long shareMillis,
    long timingMillis,
    long replyMillis,
    long greetingMillis,
    long flowSilenceMillis,
    long passSilenceMillis,
    long leaseMillis) {
  public static final LineLimits USUAL =
      new LineLimits(
          50, 32, 1_200, 2_500, 4_000, 16 << 10, 300, 500, 10_000, 3_000, 2_000, 3_000, 5_000,
          10_000);

  public LineLimits {
    Invariant.check(2L * pieceBytes <= leastWindowBytes, "one piece follows another at once");
    Invariant.check(pieceBytes / thinBytesAMilli < queueMillis, "one piece is no queue");
    Invariant.check(
        leastWindowBytes <= restingWindowBytes
            && restingWindowBytes / thinBytesAMilli < silenceMillis,
        "a first burst on a thin line is no silence");
    Invariant.check(
        10 * pieceBytes / thinBytesAMilli < shareMillis, "shares take under a tenth of a line");
    Invariant.check(2 * queueMillis < silenceMillis, "a full line is no silence");
    Invariant.check(
        greetingMillis + (restingWindowBytes + criticalBytes) / thinBytesAMilli < flowSilenceMillis,
        "a flow that waits for the line is still heard");
    Invariant.check(
        flowSilenceMillis < passSilenceMillis && 2 * greetingMillis < passSilenceMillis,
        "a pass outlasts a lost greeting, and is not ordered again from a silent depot");
    Invariant.check(passSilenceMillis < leaseMillis, "the twin gives a pass up before the depot");
  }
}
