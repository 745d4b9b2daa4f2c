package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A program that reads no stream follows the furthest one that every depot has closed. */
class StreamlessProgressTest {
  private static final String STOPS =
      """
      .decl stop(depot: symbol) .output stop
      stop(d) :- route_stop(_, d), d = "d000".
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");
  private final Deployment stops = ann.deploy("stops", STOPS);

  @Test
  void streamsThatStayOpenDoNotHoldItOrItsNextVersionBack() {
    fleet.close(HOUR, "d000", "d001");
    closeEverywhere("scan", 2 * HOUR);
    fleet.closeOneStream("dispatch", 100 * HOUR, "d000");
    fleet.settle();
    assertThat(fleet.progressOf("t0", stops)).isEqualTo(2 * HOUR);

    assertThat(ann.replace(stops, STOPS.replace("d000", "d001"), 5 * HOUR))
        .isEqualTo(Reviser.done(5 * HOUR, "stops"));
    assertThat(fleet.answers("t0", stops)).containsExactly(List.of("d000"));
    closeEverywhere("scan", 6 * HOUR);

    assertThat(fleet.answers("t0", stops)).containsExactly(List.of("d000"), List.of("d001"));
    assertThat(fleet.progressOf("t0", stops)).isEqualTo(6 * HOUR);
  }

  @Test
  void itEndsOnlyWithTheLastStream() {
    closeEverywhere("dispatch", Time.FOR_EVER);
    closeEverywhere("scan", HOUR);
    assertThat(fleet.progressOf("t0", stops)).isEqualTo(HOUR);

    fleet.close(Time.FOR_EVER, "d000", "d001");
    fleet.settle();
    assertThat(fleet.progressOf("t0", stops)).isEqualTo(Time.FOR_EVER);
  }

  private void closeEverywhere(String stream, long through) {
    List.of("d000", "d001").forEach(depot -> fleet.closeOneStream(stream, through, depot));
    fleet.settle();
  }
}
