package dev.tallymark.tally.times;

import dev.tallymark.seal.Invariant;

/**
 * The times of a tally node that depend on each other. None of them decides an answer.
 *
 * @param beatMillis between the seals that a twin with programs repeats
 * @param dormantBeatMillis the same, for a twin with none
 * @param heardMillis a twin that is silent for longer is not counted on to cover for the other
 * @param silentMillis a receiver waits so long for the second twin, when the first refuses it
 * @param tellEveryMillis between the words to the other nodes that a shard is missed
 * @param tellAfterMillis a shard is missed after this silence
 * @param toldForMillis such a word holds for so long
 * @param isolatedMillis after this silence a node says that it cannot serve, unless most miss the
 *     shard
 * @param lostMillis after this silence of a twin another node offers to take its place
 * @param goneMillis after this, a twin that is handing over has no say in suspensions
 * @param lookMillis between a slot's looks at its twin
 * @param movingLookMillis the same, while its shard moves
 * @param handoverMillis a lane's word that both new twins are good holds for so long
 * @param offerMillis another node's word that its twin is good holds for so long
 */
public record TallyTimes(
    long beatMillis,
    long dormantBeatMillis,
    long heardMillis,
    long silentMillis,
    long tellEveryMillis,
    long tellAfterMillis,
    long toldForMillis,
    long isolatedMillis,
    long lostMillis,
    long goneMillis,
    long lookMillis,
    long movingLookMillis,
    long handoverMillis,
    long offerMillis) {
  public static final TallyTimes TIMES =
      new TallyTimes(
          /* beatMillis= */ 1000,
          /* dormantBeatMillis= */ 10000,
          /* heardMillis= */ 2000,
          /* silentMillis= */ 5000,
          /* tellEveryMillis= */ 2000,
          /* tellAfterMillis= */ 8000,
          /* toldForMillis= */ 10000,
          /* isolatedMillis= */ 15000,
          /* lostMillis= */ 20000,
          /* goneMillis= */ 60000,
          /* lookMillis= */ 1000,
          /* movingLookMillis= */ 900,
          /* handoverMillis= */ 1500,
          /* offerMillis= */ 3000);

  public TallyTimes {
    Invariant.check(beatMillis < heardMillis, "a twin that is well is always heard");
    Invariant.check(2 * beatMillis < silentMillis, "one lost beat gives up no outbox");
    Invariant.check(2 * beatMillis < tellAfterMillis, "nor does it make a shard missed");
    Invariant.check(dormantBeatMillis % beatMillis == 0, "a dormant twin skips whole beats");
    Invariant.check(dormantBeatMillis < lostMillis, "a twin with no programs is not replaced");
    Invariant.check(
        tellAfterMillis + 2 * tellEveryMillis < isolatedMillis,
        "a node hears that the others miss a shard before it blames itself");
    Invariant.check(2 * tellEveryMillis < toldForMillis, "one lost word changes no verdict");
    Invariant.check(lostMillis < goneMillis, "a twin is replaced before it loses its say");
    Invariant.check(
        movingLookMillis % beatMillis != 0,
        "looks drift, since under steady deploys a twin may be good for one part of each beat");
    Invariant.check(
        movingLookMillis < handoverMillis, "the words of all lanes can be fresh at once");
    Invariant.check(
        Math.max(lookMillis, movingLookMillis) < offerMillis,
        "the replies to one look are fresh at the next");
  }

  public long beatsWhileDormant() {
    return dormantBeatMillis / beatMillis;
  }
}
