package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An answer that follows from a tick and needs no close comes while a depot closes nothing. */
class StreamedTicksTest {
  /** A parcel of one letter has a target of 0, which is met with nothing counted. */
  private static final String ON_TARGET =
      """
      .decl on_target(parcel: symbol, hour: time)
      .output on_target
      on_target(p, h) :- scan{parcel: p, at: t}, tick(1h, h), t <= h, h < t + 1h,
          count : { scan{parcel: q, at: u}, h - 1h < u, u <= h,
                    !{ scan{parcel: q, at: v}, u < v, v <= h + 2h } } >= strlen(p) - 1.
      """;

  @Test
  void aThresholdThatHoldsOfZeroDoesNotWaitForTheClosesInsideItsCount() {
    var fleet = new ScriptedFleet(2, 2, 2);
    Deployment program = fleet.deploy("on_target", ON_TARGET);
    fleet.scans(List.of("a", "bb"), "d000", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("a", HOUR));

    fleet.close(5 * HOUR, "d001");
    assertThat(fleet.answers("t0", program))
        .containsExactly(List.of("a", HOUR), List.of("bb", HOUR));
  }
}
