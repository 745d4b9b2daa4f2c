package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuditAllowanceTest {
  private boolean overgrown;
  private final AuditAllowance allowance = new AuditAllowance(() -> overgrown);

  private long admitted(String name, boolean forbidden) {
    return IntStream.range(0, 1_000).filter(_ -> allowance.admits(name, forbidden)).count();
  }

  @Test
  void aFloodOfForbiddenCallsIsSummedUp() {
    assertThat(admitted("eve", true)).isEqualTo(AuditAllowance.FORBIDDEN_CALLS);
    assertThat(admitted("eve", false)).isEqualTo(1_000);

    var unnoted = new HashMap<String, Long>();
    allowance.endPeriod(unnoted::put);
    assertThat(unnoted).isEqualTo(Map.of("eve", 1_000L - AuditAllowance.FORBIDDEN_CALLS));
  }

  @Test
  void anOvergrownLogTakesAFewCallsOfEachCaller() {
    overgrown = true;

    assertThat(admitted("eve", false)).isEqualTo(AuditAllowance.CALLS_WHEN_OVERGROWN);
    assertThat(admitted("ann", false)).isEqualTo(AuditAllowance.CALLS_WHEN_OVERGROWN);
  }
}
