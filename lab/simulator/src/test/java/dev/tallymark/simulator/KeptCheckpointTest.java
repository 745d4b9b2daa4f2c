package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A twin that alone suspends a program keeps the checkpoint that has it, and heals from it (N8).
 */
class KeptCheckpointTest {
  private static final List<String> TWINS = List.of("t0", "t1");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 2);
  private final Set<Long> blamedAtT0 = new HashSet<>();
  private final Set<Long> blamedAtT1 = new HashSet<>();
  private final List<Object> parcels = new ArrayList<>();
  private final Deployment missing;
  private final Deployment quiet;
  private int hour = 1;

  KeptCheckpointTest() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    quiet = fleet.deploy("quiet", ScriptedFleet.example("missing").replace("24h", "23h"));
    scanForHours(5);
    fleet.world.run(45_000);
    fleet.tally("t0").watchWith(new VerdictTest.Blaming(blamedAtT0));
    fleet.tally("t1").watchWith(new VerdictTest.Blaming(blamedAtT1));
  }

  /** The fault outlasts several attempts at healing, facts keep coming, and nodes restart. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5_000, 30_100, 31_000, 100_000})
  void bothTwinsEndWithAllOfBothPrograms(int millisToRestart) {
    blamedAtT0.add(missing.mark());
    blamedAtT1.add(quiet.mark());
    long expired = logStart();
    assertThat(expired).isPositive();
    TWINS.forEach(this::restart);
    scanForHours(3);
    fleet.world.run(millisToRestart);
    restart("t1");
    scanForHours(30);
    fleet.world.run(100_000);
    assertThat(logStart()).as("while the fault lasts").isEqualTo(expired);
    blamedAtT0.clear();
    blamedAtT1.clear();
    fleet.world.run(400_000);

    assertThat(logStart()).as("once it has ended").isGreaterThan(expired);
    assertAllAnswersWithout(millisToRestart % 2_000 == 0 ? "t0" : "t1");
  }

  @Test
  void aVerdictIsLiftedWhenTheTwinCopiesOneThatRunsTheProgram() {
    fleet.tally("t0").watchWith(VerdictTest.Lifting.of(missing));
    restart("t0");
    scanForHours(3);
    fleet.world.run(60_000);

    assertAllAnswersWithout("t1");
  }

  @Test
  void checkpointsGoOnOnceBothTwinsHaveSuspendedTheProgram() {
    blamedAtT0.add(missing.mark());
    blamedAtT1.add(missing.mark());
    long expired = logStart();
    TWINS.forEach(this::restart);
    scanForHours(10);
    fleet.world.run(90_000);

    assertThat(logStart()).isGreaterThan(expired);
  }

  private void assertAllAnswersWithout(String lost) {
    assertThat(TWINS).allMatch(node -> fleet.tally(node).node().isWhole());
    fleet.tally(lost).crash();
    fleet.close(100 * HOUR, "d000", "d001");
    for (Deployment program : List.of(missing, quiet)) {
      assertThat(fleet.answers(lost.equals("t0") ? "t1" : "t0", program))
          .map(List::getFirst)
          .containsExactlyInAnyOrderElementsOf(parcels);
    }
  }

  /** Each hour one parcel is scanned for the last time, and another is delivered elsewhere. */
  private void scanForHours(int hours) {
    for (int end = hour + hours; hour < end; hour++) {
      parcels.add("lost" + hour);
      fleet.scan("lost" + hour, "d000", hour * HOUR, "arrive");
      fleet.scan("fine" + hour, "d000", hour * HOUR, "arrive");
      fleet.scan("fine" + hour, "d001", hour * HOUR + 1, "delivered");
      fleet.close(hour * HOUR + 1, "d000", "d001");
    }
  }

  private long logStart() {
    return fleet.member("d000-a").node().log().start();
  }

  private void restart(String node) {
    fleet.tally(node).crash();
    fleet.tally(node).start();
  }
}
