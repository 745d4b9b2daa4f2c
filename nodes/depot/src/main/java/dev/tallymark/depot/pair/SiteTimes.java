package dev.tallymark.depot.pair;

import dev.tallymark.seal.Invariant;

/**
 * The times of a site's protocol that depend on each other. None of them decides what is committed.
 *
 * @param beatMillis between a node's beats to and from a spare, and between the owner's questions
 * @param freshBeatMillis a node whose last beat is older has missed one
 * @param spareSilenceMillis a spare that is silent for so long is not recruited
 * @param leastPatienceMillis pings may go unanswered for so long on a calm machine
 * @param mostPatienceMillis and for so long on the busiest
 * @param stepPatienceMillis for a partner that is heard but is not in step: it may be copying, or
 *     unable to hear
 * @param slowSyncMillis a member whose syncs take so long is unfit
 * @param shortPauseMillis after a shorter pause the scanners' backlog is in the sockets, and comes
 *     at once
 * @param inStepMillis a member turns no call away until it has waited so long for its partner, not
 *     counting its own pauses
 * @param callMillis a call is then given up
 * @param scannersPatienceMillis after pauses of both members that add up to this, scanners may have
 *     given up by themselves
 * @param reportMillis between the owner's reports, each of which the tally nodes answer
 * @param uplinkSilenceMillis an owner that has had no such answer for so long is unfit
 */
public record SiteTimes(
    long beatMillis,
    long freshBeatMillis,
    long spareSilenceMillis,
    long leastPatienceMillis,
    long mostPatienceMillis,
    long stepPatienceMillis,
    long slowSyncMillis,
    long shortPauseMillis,
    long inStepMillis,
    long callMillis,
    long scannersPatienceMillis,
    long reportMillis,
    long uplinkSilenceMillis) {
  public static final SiteTimes TIMES =
      new SiteTimes(
          /* beatMillis= */ 1000,
          /* freshBeatMillis= */ 1400,
          /* spareSilenceMillis= */ 3000,
          /* leastPatienceMillis= */ 100,
          /* mostPatienceMillis= */ 1000,
          /* stepPatienceMillis= */ 1800,
          /* slowSyncMillis= */ 1500,
          /* shortPauseMillis= */ 3000,
          /* inStepMillis= */ 3500,
          /* callMillis= */ 4000,
          /* scannersPatienceMillis= */ 5000,
          /* reportMillis= */ 5000,
          /* uplinkSilenceMillis= */ 8000);

  public SiteTimes {
    Invariant.check(
        beatMillis < freshBeatMillis && freshBeatMillis < 2 * beatMillis,
        "one missed beat shows, and a late one does not");
    Invariant.check(2 * beatMillis < spareSilenceMillis, "one lost beat costs no spare");
    Invariant.check(
        0 < leastPatienceMillis && leastPatienceMillis <= mostPatienceMillis,
        "patience has a range");
    Invariant.check(
        mostPatienceMillis < stepPatienceMillis,
        "a partner that is heard gets longer than a silent one");
    Invariant.check(stepPatienceMillis < inStepMillis, "a spare steps in before calls are refused");
    Invariant.check(2 * slowSyncMillis < inStepMillis, "a fit member's two syncs fail no call");
    Invariant.check(shortPauseMillis < inStepMillis, "a short pause fails no call");
    Invariant.check(inStepMillis < callMillis, "a caller hears why it failed");
    Invariant.check(callMillis < scannersPatienceMillis, "a scanner waits for its answer");
    Invariant.check(reportMillis < uplinkSilenceMillis, "an owner is asked before it is missed");
  }
}
