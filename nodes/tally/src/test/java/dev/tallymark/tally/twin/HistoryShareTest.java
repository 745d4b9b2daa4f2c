package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tallymark.tally.twin.HistoryShare.Rival;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryShareTest {
  private final HistoryShare share = new HistoryShare(0);
  private long now;

  @ParameterizedTest
  @CsvSource({
    "LIVE, 500, 3, 0.2",
    "LIVE, 1, 3, 0.2",
    "LIVE, 1, 300, 0.2",
    "BUSY, 500, 6, 0.5",
    "BEHIND, 500, 12, 0.8",
    "BEHIND, 1, 12, 0.8"
  })
  void historyGetsItsPartHoweverLongItsStepsAndTheTurnsAre(
      Rival rival, long stepMillis, long turnMillis, double part) {
    long spent = 0;
    while (now < 100_000) {
      share.beginTurn(rival, now);
      for (; share.hasTimeLeft(); share.stepped(now)) {
        now += stepMillis;
        spent += stepMillis;
      }
      now += turnMillis;
    }
    assertThat((double) spent / now).isCloseTo(part, within(0.01));
  }

  @Test
  void itWaitsForNobodyOnceTheProgramsRest() {
    share.beginFreeTurn(0);
    share.stepped(900);
    share.beginTurn(Rival.LIVE, 903);
    assertThat(share.hasTimeLeft()).isFalse();

    share.beginFreeTurn(906);
    assertThat(share.hasTimeLeft()).isTrue();
  }
}
