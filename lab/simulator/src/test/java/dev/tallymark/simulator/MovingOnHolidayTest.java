package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import org.junit.jupiter.api.Test;

/** A program with a scheduled version changes lanes just before a depot is switched off (F13). */
class MovingOnHolidayTest {
  private static final String MISSING = ScriptedFleet.example("missing");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser admin = new Reviser(fleet, "t0");
  private final Deployment program = admin.deploy("missing", MISSING);

  MovingOnHolidayTest() {
    fleet.scan("early", "d000", HOUR, "arrive");
    fleet.scan("open", "d001", 29 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    assertThat(admin.replace(program, MISSING.replace("24h", "25h"), 500 * HOUR))
        .isEqualTo(Reviser.done(500 * HOUR, "missing"));
    fleet.closeAhead(900 * HOUR, "d001");
  }

  @Test
  void anEarlierVersionThatHasCaughtUpGoesOn() {
    move();
    switchOff();

    expectItGoesOn();
  }

  @Test
  void soDoesOneThatIsStillCatchingUp() {
    Runnable mend =
        fleet
            .world
            .network()
            .lose(message -> message.topic() == Topic.FLOW && message.from().startsWith("d001"));
    move();
    switchOff();
    mend.run();

    expectItGoesOn();
  }

  private void move() {
    for (Deployment run : admin.now("missing").versionRuns()) {
      fleet.catalog.apply(new Change.SetPriority(run.id(), Priority.CRITICAL));
    }
    assertThat(admin.now("missing").firstRunOutside(Priority.CRITICAL)).isEmpty();
    fleet.settle();
  }

  private void switchOff() {
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
  }

  private void expectItGoesOn() {
    fleet.close(100 * HOUR, "d000");
    fleet.world.run(30_000);
    assertThat(admin.progressAt("t0", program))
        .as("the progress during the holiday")
        .isEqualTo(100 * HOUR);
    assertThat(admin.rowsAt("t0", program)).containsExactly("early v1", "open v1");
  }
}
