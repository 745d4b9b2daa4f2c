package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Facts expire while a new arrangement, which began early for an older program, is filled (N7). */
class ExpiryDuringBackfillTest {
  private static final String WIDER =
      """
      .decl strayed(parcel: symbol, route: symbol, at: time)
      .output strayed
      strayed(p, r, t) :- scan{parcel: p, route: r, due: x, at: t},
                          !{ scan{parcel: p, route: r, due: x, at: u}, t < u, u <= t + 50h }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);

  @Test
  void bothProgramsGoOn() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(100 * HOUR), OptionalLong.empty()));
    Deployment older = fleet.deploy("older", example("missing").replace("+ 24h", "+ 200h"));
    for (int hour = 1; hour <= 120; hour++) {
      fleet.scan("P" + hour, "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, "d000");
    }
    fleet.world.run(45_000);
    // Just after one twin's time for a checkpoint, and five seconds before the other's.
    fleet.world.run(10_800 - fleet.world.now() % 10_000);
    long start = fleet.member("d000-a").node().log().start();

    // The twins order the arrangement, but no seal of its rows reaches them.
    Runnable mend = fleet.loseSeals("d000");
    fleet.catalog.apply(new Change.AddProgram("wider", WIDER, 70 * HOUR, true));
    Deployment wider = requireNonNull(fleet.catalog.fleet().programs().get("wider"));
    fleet.world.run(100);
    fleet.close(160 * HOUR, "d000");
    assertThat(
            fleet.world.runUntil(() -> fleet.member("d000-a").node().log().start() > start, 9_000))
        .isTrue();
    mend.run();
    fleet.close(400 * HOUR, "d000");
    fleet.settle();

    assertThat(fleet.answers("t0", older)).hasSize(120);
    assertThat(fleet.answers("t0", wider)).hasSize(51);
  }
}
