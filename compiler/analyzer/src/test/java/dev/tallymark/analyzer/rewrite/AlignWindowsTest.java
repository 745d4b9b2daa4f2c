package dev.tallymark.analyzer.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlignWindowsTest {
  private static List<String> steps(String window) {
    return Plans.steps(
        ".decl r(w: time) .output r r(w) :- tick(1h, w), !{ customs{at: t}, " + window + " }.");
  }

  @Test
  void aWindowOfOnePeriodBecomesABucketAndKeepsItsNeed() {
    for (String window : List.of("w <= t, t < w + 1h", "w + 1h - 1 >= t, t > w - 1")) {
      assertThat(steps(window))
          .anyMatch(step -> step.contains("w = bucket(t, 1h)"))
          .anyMatch(step -> step.endsWith("after [customs at all through w + 1h - 1ms]"));
    }
  }

  @Test
  void anyOtherWindowStays() {
    for (String window :
        List.of("w < t, t < w + 1h", "w <= t, t <= w + 1h", "w <= t, t < w + 2h")) {
      assertThat(steps(window)).noneMatch(step -> step.contains("bucket"));
    }
  }
}
