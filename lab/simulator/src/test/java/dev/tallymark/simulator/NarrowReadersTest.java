package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Programs that differ in a constant read one arrangement, and sleep through each other's rows. */
class NarrowReadersTest {
  private static final String TWICE =
      """
      .decl twice(parcel: symbol)
      .output twice
      twice(p) :- scan{parcel: p, status: %1$s, at: t}, scan{parcel: p, status: %1$s, at: u}, u > t, u < t + 1h.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 1, 1);

  @Test
  void eachRowWakesTheReadersWhoseConstantItHas() {
    Deployment broad = fleet.deploy("broad", TWICE.formatted("s"));
    Deployment arrived = fleet.deploy("arrived", TWICE.formatted("\"arrive\""));
    Deployment departed = fleet.deploy("departed", TWICE.formatted("\"depart\""));
    fleet.scan("P", "d000", 1, "arrive");
    fleet.scan("Q", "d000", 1, "depart");
    fleet.settle();

    fleet.scan("P", "d001", 2, "arrive");
    assertThat(fleet.answers("t0", arrived)).containsExactly(List.of("P"));
    assertThat(fleet.answers("t0", departed)).isEmpty();

    fleet.scan("Q", "d001", 2, "depart");
    assertThat(fleet.answers("t0", departed)).containsExactly(List.of("Q"));
    assertThat(fleet.answers("t0", broad)).hasSize(2);
  }
}
