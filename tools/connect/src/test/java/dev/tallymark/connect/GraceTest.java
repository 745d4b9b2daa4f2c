package dev.tallymark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class GraceTest {
  private final AtomicLong now = new AtomicLong();
  private final Grace grace = new Grace(Duration.ofSeconds(15), now::get);

  @Test
  void aTimeInWhichNobodyAskedKafkaStartsTheGraceAgain() {
    assertThat(isOverAfter(14, 1)).isFalse();
    assertThat(isOverAfter(1, 1)).isTrue();
    assertThat(isOverAfter(1, 20)).isFalse();
    assertThat(isOverAfter(14, 1)).isFalse();
    assertThat(isOverAfter(1, 1)).isTrue();
  }

  private boolean isOverAfter(int replies, int secondsApart) {
    for (int i = 0; i < replies; i++) {
      now.addAndGet(Duration.ofSeconds(secondsApart).toNanos());
      grace.heard();
    }
    return grace.wasOverAt(now.get());
  }
}
