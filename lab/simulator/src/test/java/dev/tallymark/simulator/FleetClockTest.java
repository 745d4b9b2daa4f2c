package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.SiteCloses;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class FleetClockTest {
  private static final OptionalLong WALL = OptionalLong.of(2_000);

  private final Genesis manual = SmallFleet.genesis(ScriptedFleet.SCHEMA, 4, 0, 1, 1);
  private Fleet fleet = manual.fleet();

  @Test
  void itIsThatOfMostDepotsByTheirLatestSettings() {
    report("d000", 1, WALL);
    report("d001", 1, WALL);
    assertThat(ClosingClock.allowanceOf(fleet, manual)).as("a tie").isEmpty();

    report("d002", 2, WALL);
    report("d002", 1, OptionalLong.empty());
    assertThat(ClosingClock.allowanceOf(fleet, manual)).isEqualTo(WALL);
  }

  @Test
  void depotsThatHaveLeftDoNotChooseANewcomersClock() {
    report("d000", 1, WALL);
    for (String depot : List.of("d001", "d002", "d003")) {
      var closes =
          new SiteCloses(Time.FOR_EVER, List.of(), true, Time.NEVER, Time.NEVER, Time.NEVER);
      fleet = Transition.of(fleet, new Change.ReportCloses(depot, closes)).fleet();
    }

    assertThat(ClosingClock.allowanceForNewcomer(fleet, manual)).isEqualTo(WALL);
  }

  private void report(String depot, long revision, OptionalLong allowance) {
    var change = new Change.ReportClock(depot, new ClosingClock(revision, allowance));
    fleet = Transition.of(fleet, change).fleet();
  }
}
