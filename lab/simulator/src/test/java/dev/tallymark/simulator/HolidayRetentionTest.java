package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A close ahead makes no fact and no answer older. */
class HolidayRetentionTest {
  private static final long DAY = 24 * HOUR;

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 3", "false, 1", "false, 3"})
  void freshFactsAndAnswersStayUntilTheirTimeHasCome(boolean byWall, int depots) {
    var fleet = new ScriptedFleet(depots, 2, 1);
    String[] all = fleet.catalog.fleet().sites().keySet().toArray(String[]::new);
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.world.setWallMillis(10 * DAY);
    if (byWall) {
      for (String depot : all) {
        fleet.catalog.apply(new Change.ReportClock(depot, new ClosingClock(1, OptionalLong.of(0))));
      }
    }
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(7 * DAY), OptionalLong.of(7 * DAY)));
    String last = all[depots - 1];
    fleet.scan("old", last, HOUR, "arrive");
    fleet.scan("fresh", last, 8 * DAY, "arrive");
    fleet.close(10 * DAY, all);

    for (String depot : all) {
      fleet.closeAhead(24 * DAY, depot);
    }
    fleet.world.run(60_000);

    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("fresh", last, 8 * DAY));
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isLessThan(4 * DAY);

    fleet.world.setWallMillis(20 * DAY);
    fleet.world.run(60_000);

    assertThat(fleet.answers("t0", missing)).isEmpty();
  }
}
