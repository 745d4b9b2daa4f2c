package dev.tallymark.server.wire;

import static dev.tallymark.server.wire.ConnectionBudget.CONNECTION_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.KnownBug;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
  @Test
  void theOwnerWithTheMostLosesTheOneThatWasUsedLeastRecently() {
    var budget = new ConnectionBudget<Integer>(3 * CONNECTION_BYTES, 0);
    budget.add(0, "scanner");
    budget.add(1, "flood");
    budget.add(2, "flood");
    budget.add(1, "flood");
    assertThat(budget.evict()).isEmpty();
    budget.add(3, "flood");
    assertThat(budget.evict()).contains(2);
    assertThat(budget.evict()).isEmpty();
  }

  @Test
  void idleStrangersFromManyAddressesGoBeforeAScannersNewConnections() {
    var budget = new ConnectionBudget<Integer>(250 * CONNECTION_BYTES, 0);
    for (int i = 0; i < 250; i++) {
      budget.add(i, "address " + i);
    }
    for (int i = 0; i < 16; i++) {
      budget.add(1_000 + i, "scanner");
      assertThat(budget.evict()).contains(i);
    }
  }

  /** Until it has shown its token, nothing tells a scanner's connection from the others. */
  @Test
  @KnownBug("outlasts a flood from its own address")
  void aScannersNewConnectionOutlastsAFloodFromItsOwnAddress() {
    var budget = new ConnectionBudget<Integer>(250 * CONNECTION_BYTES, 0);
    for (int i = 0; i < 500; i++) {
      budget.add(i, "router");
      var _ = budget.evict();
    }
    assertThat(budget.holds(0))
        .as("a new connection outlasts a flood from its own address")
        .isTrue();
  }

  @Test
  void longHeadersGoBeforeOlderConnectionsFromTheSameAddress() {
    var budget = new ConnectionBudget<Integer>(10 * CONNECTION_BYTES, 0);
    budget.add(0, "router");
    budget.setHeldBytes(0, 200);
    budget.add(1, "router");
    budget.setHeldBytes(1, 60_000);
    assertThat(budget.evict()).contains(1);
    assertThat(budget.evict()).isEmpty();
  }

  @Test
  void everyNodeOfALargeFleetKeepsItsConnection() {
    var budget = new ConnectionBudget<Integer>(CONNECTION_BYTES, 1);
    for (int node = 0; node < 10; node++) {
      budget.add(node, "node " + node);
    }
    assertThat(budget.evict()).isEmpty();
  }
}
