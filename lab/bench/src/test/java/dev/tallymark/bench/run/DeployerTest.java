package dev.tallymark.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeployerTest {
  @Test
  void withoutStartItGoesBackByEachDifferentSpanOutsideComments() {
    String source =
        "// 7d\n w = bucket(t, 1h), u <= t + 36 * 1h, v <= t + 36 * 1h, region(d, \"d007\")";
    assertThat(Deployer.lookBack(source)).isEqualTo(Duration.ofHours(37).toMillis());
  }
}
