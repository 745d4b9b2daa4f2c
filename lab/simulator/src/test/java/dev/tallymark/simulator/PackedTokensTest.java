package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Answers that hold tokens lie packed at both twins, and in their checkpoints. None is lost. */
class PackedTokensTest {
  private static final int ANSWERS = 12_000;
  private static final List<String> PARCELS =
      IntStream.range(0, ANSWERS).mapToObj(i -> "P" + i).toList();

  private final ScriptedFleet fleet = ScriptedFleet.blinded(1, 2, 1);
  private final Deployment quiet = fleet.deploy("quiet", ScriptedFleet.QUIET);
  private Runnable mend = () -> {};

  @BeforeEach
  void closeWithoutSeals() {
    for (int first = 0; first < ANSWERS; first += 1_000) {
      fleet.scans(PARCELS.subList(first, first + 1_000), "d000", HOUR, "arrive");
    }
    fleet.settle();
    mend = fleet.loseSeals("d000");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(25_000);
  }

  @Test
  void oneTwinLosesItsDiskAndTheOtherRestarts() {
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.wipeAndStart("t1");
    fleet.world.run(15_000);
    mend.run();

    assertAllHaveCome(quiet);
  }

  @Test
  void bothTwinsCrashAgainAndAgainWhileTheyAreDisclosed() {
    mend.run();
    for (int millis = 5; millis < 3_000; millis *= 3) {
      fleet.world.run(millis);
      restartBoth();
    }

    assertAllHaveCome(quiet);
  }

  @Test
  void aCapSuspendsTheirProgramHalfwayAndItIsResumed() {
    cap(ANSWERS / 2);
    mend.run();
    fleet.world.run(25_000);
    restartBoth();
    fleet.world.run(15_000);
    assertThat(fleet.tally("t0").node().suspended(quiet)).isPresent();
    assertThat(fleet.progressOf("t0", quiet)).isLessThan(2 * HOUR);

    cap(100 * ANSWERS);
    fleet.catalog.apply(new Change.ResumeProgram(quiet.id(), 1));
    assertAllHaveCome(requireNonNull(fleet.catalog.fleet().programs().get("quiet")));
  }

  private void cap(long values) {
    String scope = DisclosureCap.ofProgram("quiet");
    fleet.catalog.apply(new Change.CapDisclosures(scope, OptionalLong.of(values)));
    fleet.settle();
  }

  private void restartBoth() {
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).crash();
      fleet.tally(node).start();
    }
  }

  private void assertAllHaveCome(Deployment program) {
    fleet.world.run(30_000);
    for (String node : List.of("t0", "t1")) {
      List<Object> parcels = fleet.answers(node, program).stream().map(List::getFirst).toList();
      assertThat(parcels.size()).isEqualTo(ANSWERS);
      assertThat(Set.copyOf(parcels).containsAll(PARCELS)).isTrue();
      assertThat(fleet.progressOf(node, program)).isEqualTo(5 * HOUR);
    }
  }
}
