package dev.tallymark.depot.pair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.Point;
import dev.tallymark.depot.pair.CopyChoice.Copy;
import dev.tallymark.depot.pair.CopyChoice.Verdict;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Two whole copies, of which no digest shows that one holds the other. No twin refutes either. */
class CopyChoiceTest {
  @Test
  void aDescendantWinsThoughItIsShorter() {
    var choice = new CopyChoice(copy(0, 0, 90, 11L), copy(0, 0, 20, 11L, 13L));

    assertThat(choice.verdict(false, 0, Optional.empty())).isEqualTo(Verdict.ASK_TWINS_BRIEFLY);
    assertThat(choice.verdict(true, 0, Optional.empty())).isEqualTo(Verdict.THEIRS);
  }

  @Test
  void anOldDiskGivesWayAtOnceToALogOfItsOwnHistoryThatHasExpiredPastIt() {
    Copy old = copy(0, 0, 20, 11L);

    assertThat(new CopyChoice(old, copy(0, 50, 90, 11L)).verdict(false, 0, Optional.empty()))
        .isEqualTo(Verdict.THEIRS);
    assertThat(new CopyChoice(copy(0, 50, 90, 11L, 13L), old).verdict(false, 0, Optional.empty()))
        .isEqualTo(Verdict.MINE);
  }

  @Test
  void onlyAnEpochThatTheCatalogHasReachedDecidesAFork() {
    var choice = new CopyChoice(copy(1, 0, 20, 11L, 13L), copy(2, 50, 90, 11L, 15L));

    assertThat(choice.verdict(false, 2, Optional.empty())).isEqualTo(Verdict.ASK_EVERY_TWIN);
    assertThat(choice.verdict(true, 2, Optional.empty())).isEqualTo(Verdict.THEIRS);
    assertThat(choice.verdict(true, 1, Optional.empty())).isEqualTo(Verdict.FORKED);
  }

  @Test
  void aFullAncestryForgetsItsOldestTermsAndKnowsTheCopyThatGaveWay() {
    Ancestry first = Ancestry.NONE.followedBy(1, Ancestry.NONE);
    Ancestry full = first;
    for (long id = 2; id <= Ancestry.MAX_TERMS; id++) {
      full = full.followedBy(id, full);
    }
    Ancestry fork = first.followedBy(-1, first);
    Ancestry next = full.followedBy(-2, fork);

    assertThat(full.descendsFrom(first)).isTrue();
    assertThat(full.descendsFrom(fork)).isFalse();
    assertThat(next.termIds()).hasSize(Ancestry.MAX_TERMS);
    assertThat(List.of(full, fork)).allMatch(next::descendsFrom);
    assertThat(next.descendsFrom(first)).isFalse();
  }

  @Test
  void twoStoresOfAnEarlierFormatKnowThatTheyShareTheirTerm() {
    Out format3 = new Out().natural(2).text("a").text("b").flag(false).flag(true);
    Standing old = Standing.decode(format3.natural(8).natural(7).natural(1).toBytes());

    assertThat(old)
        .isEqualTo(
            new Standing(new Pair(2, "a", "b", 1), false, true, 8, 7, Ancestry.ofNumberedTerm(7)));
    assertThat(Standing.decode(old.encode())).isEqualTo(old);
    assertThat(old.ancestry().endsInSameTermAs(Ancestry.ofNumberedTerm(7))).isTrue();
  }

  private static Copy copy(long epoch, long start, long length, Long... termIds) {
    long term = new Pair(epoch, "a", "b", 0).termZero() + termIds.length;
    var claim = new Claim(1, true, term, new Ancestry(List.of(termIds)), new Point(length, length));
    return new Copy(claim, start, false, false, false, false);
  }
}
