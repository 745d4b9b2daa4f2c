package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program has moved to a lane that cannot catch up while a depot is off. The old one answers. */
class MovedOnHolidayTest {
  private static final String MISSING = ScriptedFleet.example("missing");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);
  private final Reviser admin = new Reviser(fleet, "t0");
  private final Deployment program = admin.deploy("missing", MISSING);

  MovedOnHolidayTest() {
    fleet.scan("early", "d000", HOUR, "arrive");
    fleet.scan("open", "d001", 29 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.closeAhead(900 * HOUR, "d001");
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.SetPriority(program.id(), Priority.CRITICAL));
    fleet.world.run(30_000);
  }

  @Test
  void aReplacementDoesNotEndTheOldLane() {
    assertThat(admin.replace(admin.now("missing"), MISSING.replace("24h", "25h"), 500 * HOUR))
        .isEqualTo(Reviser.done(500 * HOUR, "missing"));

    expectItGoesOn();
  }

  /** After the longer time it has given up the search for a copy of the answers. */
  @ParameterizedTest
  @ValueSource(ints = {4_000, 15_000})
  void norDoesANodeOnAnEmptyDisk(int millisWithoutACopy) {
    Runnable mend = fleet.world.network().lose(message -> message.topic() == Topic.COPY);
    fleet.wipeAndStart("t2");
    fleet.world.run(millisWithoutACopy);
    mend.run();

    expectItGoesOn();
  }

  @Test
  void norDoesItEndBeforeTheProgramHasHadAnyProgress() {
    var young = new ScriptedFleet(2, 1, 1);
    var author = new Reviser(young, "t0");
    Deployment missing = author.deploy("missing", MISSING);
    young.scan("lost", "d001", HOUR, "arrive");
    young.closeAhead(900 * HOUR, "d001");
    ScriptedFleet.site("d001").forEach(node -> young.member(node).crash());
    young.catalog.apply(new Change.SetPriority(missing.id(), Priority.CRITICAL));
    young.world.run(30_000);
    young.close(100 * HOUR, "d000");
    young.settle();

    assertThat(author.rowsAt("t0", missing)).containsExactly("lost v1");
  }

  private void expectItGoesOn() {
    fleet.close(100 * HOUR, "d000");
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("early v1", "open v1");
    assertThat(admin.progressAt("t0", program)).isEqualTo(100 * HOUR);
  }
}
