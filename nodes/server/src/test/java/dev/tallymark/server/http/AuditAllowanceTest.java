package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuditAllowanceTest {
  private boolean overgrown;
  private final AuditAllowance allowance = new AuditAllowance(() -> overgrown);

  private long admitted(String name) {
    return IntStream.range(0, 1_000).filter(_ -> allowance.admits(name)).count();
  }

  @Test
  void callsAreOnlySummedUpOnceTheLogIsOvergrown() {
    assertThat(admitted("eve")).isEqualTo(1_000);
    overgrown = true;
    assertThat(admitted("eve")).isZero();

    var unnoted = new HashMap<String, Long>();
    allowance.endPeriod(unnoted::put);
    assertThat(unnoted).isEqualTo(Map.of("eve", 1_000L));
  }

  @Test
  void anOvergrownLogTakesAFewCallsOfEachCaller() {
    overgrown = true;

    assertThat(admitted("eve")).isEqualTo(AuditAllowance.CALLS_WHEN_OVERGROWN);
    assertThat(admitted("ann")).isEqualTo(AuditAllowance.CALLS_WHEN_OVERGROWN);
  }
}
