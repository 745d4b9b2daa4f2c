package dev.tallymark.server.wire;

import static dev.tallymark.server.wire.ConnectionBudget.CONNECTION_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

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
