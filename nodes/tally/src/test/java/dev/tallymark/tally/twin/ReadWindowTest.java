package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.StageCuts;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadWindowTest {
  private static final long HOUR = 3_600_000;
  private static final long MIB = 1 << 20;

  private final ReadWindow window = new ReadWindow();

  @Test
  void aProgramReadsFreelyUntilItHasUsedItsAllowanceAndThenALeadOverItsBase() {
    window.weigh(MIB, 2 * MIB);
    assertThat(window.ceiling()).isEqualTo(Time.FOR_EVER);

    window.weigh(3 * MIB, 2 * MIB);
    assertThat(window.ceiling()).isEqualTo(Time.NEVER);

    window.follow(10 * HOUR, 3 * MIB);
    assertThat(window.ceiling()).isEqualTo(16 * HOUR);
  }

  @Test
  void itGivesUpOnASilentShardButNotOnItsOwnLongBatch() {
    assertThat(window.isWorthWaitingFor(HOUR, true, 0)).isTrue();
    assertThat(window.isWorthWaitingFor(HOUR, true, 300_000)).isTrue();
    assertThat(window.isWorthWaitingFor(HOUR, false, 330_000)).isTrue();
    assertThat(window.isWorthWaitingFor(HOUR, false, 370_000)).isFalse();
  }

  @Test
  void onTheSlowerTwinItsBaseMayBeThatOfAnEarlyStage() {
    long[] closes = {20 * HOUR, 5 * HOUR, 48 * HOUR};
    var roster = new Roster(List.of("d000"));
    StageCuts finished = StageCuts.of(3, stage -> Cut.level(roster, 1, closes[stage - 1]));

    assertThat(new Gauge(3, List.of(0), false).hindmost(finished)).isSameAs(finished.at(2));
    assertThat(new Gauge(4, List.of(0), false).hindmost(finished)).isNull();
  }
}
