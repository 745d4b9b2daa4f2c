package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.tally.exchange.StageCuts;
import java.util.List;
import org.junit.jupiter.api.Test;

class PresentTest {
  private static final long HOUR = 3_600_000;
  private static final long NOW = 50 * HOUR;

  private final Present present = Present.of(List.of(closed(HOUR, NOW), closed(NOW, NOW)));

  @Test
  void aProgramIsBehindIfAnyDepotIsFarBehindForIt() {
    assertThat(present.isFarAheadOf(closed(HOUR, NOW))).isTrue();
    assertThat(present.isFarAheadOf(closed(NOW - 1_000, NOW))).isFalse();
  }

  @Test
  void butNotIfThatDepotIsBehindForAll() {
    assertThat(Present.of(List.of(closed(HOUR, NOW))).isFarAheadOf(closed(HOUR, NOW))).isFalse();
  }

  @Test
  void itMovesOnlyWithTheLastDepotsLiveClose() {
    assertThat(Present.of(List.of(closed(2 * HOUR, NOW), closed(NOW, NOW + 1)))).isEqualTo(present);
    assertThat(Present.of(List.of(closed(NOW + 1, NOW + 1)))).isNotEqualTo(present);
  }

  @Test
  void aLaterStageThatPassesACloseOnMakesNoNewClose() {
    Present before = staged(NOW, NOW - 1_000);

    assertThat(staged(NOW, NOW).hasNewCloseSince(before)).isFalse();
    assertThat(staged(NOW + 1_000, NOW - 1_000).hasNewCloseSince(before)).isTrue();
  }

  private static Present staged(long... closes) {
    return Present.of(
        List.of(
            StageCuts.of(
                closes.length, stage -> closed(closes[stage - 1], closes[stage - 1]).at(1))));
  }

  private static StageCuts closed(long hub, long other) {
    var roster = new Roster(List.of("d000", "d001"));
    return StageCuts.of(1, _ -> new Cut(roster, Math.max(hub, other), new long[][] {{hub, other}}));
  }
}
