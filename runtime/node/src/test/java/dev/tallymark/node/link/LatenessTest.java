package dev.tallymark.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LatenessTest {
  @Test
  void theAllowanceKeepsTheShareAndIsAtMostAnEighthTooLarge() {
    var lateness = new Lateness();
    for (long millis = 0; millis < 100_000; millis++) {
      lateness.add(millis, 1);
    }
    for (double share : List.of(0.0001, 0.5, 0.99, 0.999, 1.0)) {
      long exact = Math.round(share * 100_000);
      long allowance = lateness.allowanceToKeep(share).orElseThrow();
      assertThat(allowance).isBetween(exact, exact + exact / 8);
      assertThat(lateness.keptBy(allowance)).isGreaterThanOrEqualTo(exact);
    }
  }

  @Test
  void factsFromTheFutureAreOnTimeAndNoFactsNeedNoAllowance() {
    var lateness = new Lateness();
    assertThat(lateness.allowanceToKeep(1)).isEmpty();
    lateness.add(-5_000, 3);
    assertThat(lateness.allowanceToKeep(1)).hasValue(1);
  }
}
