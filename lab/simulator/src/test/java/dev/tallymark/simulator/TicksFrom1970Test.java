package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A program with a tick is deployed with no start, and the first closes are at a real date. */
class TicksFrom1970Test {
  private static final long DAY = 24 * ScriptedFleet.HOUR;
  private static final String QUIET =
      ".decl o(w: time) .output o o(w) :- tick(1d, w), %s !{ scan{depot: \"d000\", at: t}, w <= t, t < w + 1d }.";

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser admin = new Reviser(fleet, "t0");

  @Test
  void itIsSuspendedBeforeItsFirstAlertUnlessItsRulesBoundItsTicks() {
    Deployment endless = admin.deploy("endless", QUIET.formatted(""));
    Deployment dated = admin.deploy("dated", QUIET.formatted("a = 20000, w / 1d >= a,"));
    fleet.close(20_001 * DAY - 1, "d000");
    fleet.world.run(30_000);

    assertThat(fleet.answers("t0", endless)).hasSize(0);
    assertThat(fleet.tally("t0").node().suspended(endless).orElseThrow())
        .contains("1970", "`start`");
    assertThat(fleet.answers("t0", dated)).containsExactly(List.of(20_000 * DAY));
  }

  @Test
  void aHolidayDoesNotStopAFleetThatStandsIn1970() {
    Deployment program = admin.deploy("p", QUIET.formatted(""));
    fleet.close(20_000 * DAY, "d001");
    fleet.settle();
    fleet.close(DAY - 1, "d000");
    fleet.settle();

    assertThat(fleet.answers("t0", program)).containsExactly(List.of(0L));
  }
}
