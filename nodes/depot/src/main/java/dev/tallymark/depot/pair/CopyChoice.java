package dev.tallymark.depot.pair;

import dev.tallymark.node.fleet.PairOrigin;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * Chooses between the two members' copies of the log. One whole copy replaces another only if it
 * holds all of it, if it descends from it, or if the twins or the catalog refute the other. The
 * numbers of terms, lengths, marks and clocks prove nothing once a site has been rolled back.
 */
record CopyChoice(Copy mine, Copy theirs) {
  /**
   * One member's copy, as it compares with the other's.
   *
   * @param start the entries before this one have expired
   * @param holdsOthersEnd its digests show that it has all of the other
   * @param lacksOthersCommit it lacks an entry that the other knows to be committed
   * @param refuted it lacks an entry that a twin or the catalog has seen
   * @param restored it was put back, and no pair has gone on from it
   */
  record Copy(
      Claim claim,
      long start,
      boolean holdsOthersEnd,
      boolean lacksOthersCommit,
      boolean refuted,
      boolean restored) {}

  enum Verdict {
    MINE,
    THEIRS,
    /** Ancestry will decide, unless a twin objects within a moment. */
    ASK_TWINS_BRIEFLY,
    ASK_EVERY_TWIN,
    /** Either may be the live log, so only the operator can choose. */
    FORKED
  }

  /**
   * @param twinsWereAsked both copies have been held against the twins, as an earlier verdict asked
   * @param catalogEpoch the site's epoch, in a catalog that is fresh if every twin was asked
   */
  Verdict verdict(boolean twinsWereAsked, long catalogEpoch, Optional<PairOrigin> origin) {
    if (!mayHaveParted()) {
      return theOneThat((one, _) -> areWhole() && one.holdsOthersEnd)
          .orElse(
              Claim.STRENGTH.compare(theirs.claim, mine.claim) > 0 ? Verdict.THEIRS : Verdict.MINE);
    }
    if (mine.refuted || theirs.refuted) {
      return theirs.refuted ? Verdict.MINE : Verdict.THEIRS;
    }
    Optional<Verdict> heir = theOneThat(CopyChoice::descends);
    if (twinsWereAsked) {
      // An epoch that the catalog has not reached is from a history that the fleet has abandoned.
      return heir.or(
              () ->
                  theOneThat(
                      (one, other) ->
                          other.claim.epoch() < one.claim.epoch()
                              && one.claim.epoch() <= catalogEpoch
                              && origin.map(it -> wentOnWithout(one, other, it)).orElse(true)))
          .orElse(Verdict.FORKED);
    }
    if (heir.isEmpty()) {
      return Verdict.ASK_EVERY_TWIN;
    }
    Copy winner = heir.get() == Verdict.MINE ? mine : theirs;
    Copy loser = heir.get() == Verdict.MINE ? theirs : mine;
    if (hasExpiredPast(winner, loser)) {
      return heir.get(); // every twin had saved that history before it expired
    }
    // Mostly the ancestor only has calls that got no reply, and a site that is cut off must serve.
    return winner.lacksOthersCommit || winner.restored
        ? Verdict.ASK_EVERY_TWIN
        : Verdict.ASK_TWINS_BRIEFLY;
  }

  /** Whether both are whole, and no digest shows that one has all of the other. */
  boolean mayHaveParted() {
    return areWhole() && !mine.holdsOthersEnd && !theirs.holdsOthersEnd;
  }

  private boolean areWhole() {
    return mine.claim.log() == theirs.claim.log() && mine.claim.isWhole() && theirs.claim.isWhole();
  }

  private static boolean descends(Copy one, Copy other) {
    Ancestry ancestry = one.claim.ancestry();
    return ancestry.descendsFrom(other.claim.ancestry())
        || (ancestry.endsInSameTermAs(other.claim.ancestry()) && hasExpiredPast(one, other));
  }

  /** Whether the catalog's last pair began from the one copy, after the other had ended. */
  private static boolean wentOnWithout(Copy one, Copy other, PairOrigin origin) {
    return other.claim.epoch() < origin.epoch()
        && one.claim.ancestry().termIds().contains(origin.termId());
  }

  private static boolean hasExpiredPast(Copy one, Copy other) {
    return one.start > other.claim.end().position();
  }

  /** Empty if the test holds of both, or of neither. */
  private Optional<Verdict> theOneThat(BiPredicate<Copy, Copy> beats) {
    boolean mineDoes = beats.test(mine, theirs);
    return mineDoes == beats.test(theirs, mine)
        ? Optional.empty()
        : Optional.of(mineDoes ? Verdict.MINE : Verdict.THEIRS);
  }
}
