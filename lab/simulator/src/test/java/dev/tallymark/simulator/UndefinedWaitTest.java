package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A window whose end has no value holds no fact, so it waits for nothing. That must not spread to
 * the other waits of its rule. Every scan here was due at time 0, so {@code n} is 0.
 */
class UndefinedWaitTest {
  private final ScriptedFleet fleet = new ScriptedFleet(2, 1, 1);

  @Test
  void itDoesNotStandInForAnEarlierWait() {
    assertNoAlertBeforeTheSecondDepotHasClosed("t < u, u <= max(t + 1h, t + 1h / n)");
  }

  @Test
  void itLendsNoBoundToAnotherWait() {
    assertNoAlertBeforeTheSecondDepotHasClosed("t < u, u <= bucket(t, n)");
  }

  private void assertNoAlertBeforeTheSecondDepotHasClosed(String window) {
    Deployment program =
        fleet.deploy(
            "lone",
            """
            .decl lone(parcel: symbol)
            .output lone
            lone(p) :- scan{parcel: p, at: t, due: due, status: "depart", signer: s},
                       s != "nobody", n = to_number(due),
                       !{ !{ scan{parcel: p, at: u, status: "out"}, %s },
                          scan{parcel: p, at: t, status: "arrive"} }.
            """
                .formatted(window));
    fleet.scans(List.of("met", "alone"), "d000", HOUR, "depart");
    fleet.close(5 * HOUR, "d000");
    fleet.settle();
    assertThat(fleet.answers("t0", program)).isEmpty();

    fleet.scan("met", "d001", HOUR, "arrive");
    fleet.close(5 * HOUR, "d001");
    fleet.settle();
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("alone"));
  }
}
