package dev.tallymark.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnsentBudgetTest {
  private final UnsentBudget<String> budget = new UnsentBudget<>(100);

  @Test
  void theOwnerWithTheMostLosesTheConnectionThatHasWaitedLongest() {
    budget.set("slow", "ann", 40);
    budget.set("stalled", "bob", 10);
    budget.set("new", "bob", 30);
    assertThat(budget.evict()).isEmpty();

    budget.set("stalled", "bob", 35);
    assertThat(budget.evict()).contains("stalled");
    assertThat(budget.evict()).isEmpty();
  }

  @Test
  void oneReplyAloneMayBeOverTheLimit() {
    budget.set("earlier", "ann", 60);
    budget.remove("earlier");
    budget.set("large", "ann", 500);
    assertThat(budget.evict()).isEmpty();
  }
}
