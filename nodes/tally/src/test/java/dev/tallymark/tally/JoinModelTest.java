package dev.tallymark.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Spin;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks {@code lab/models/join.pml}, and that it needs each of its rules. */
class JoinModelTest {
  @Test
  void noDepotJoinsBeneathAnAnswerThatPassedASilentOne() {
    Stream.of("N=2", "N=3", "N=3 DEPOTS=2")
        .parallel()
        .forEach(
            fleet -> {
              Spin.Verdict verdict = Spin.check("join.pml", fleet.split(" ", -1));
              assertThat(verdict.holds()).as(verdict.report()).isTrue();
              assertThat(verdict.states()).isGreaterThan(1_000);
            });
  }

  @Test
  void withoutAnyOneRuleItDoes() {
    Stream.of(
            "SPONSOR_ALONE",
            "ONE_TOO_MANY_PASSED",
            "PROMISE_ASSUMED",
            "LOST_VOUCHER_COUNTS",
            "GONE_NEVER_COUNT DEPOTS=2",
            "LOST_CLOSES_IGNORED N=2",
            "LEFT_CLOSES_IGNORED N=2",
            "NO_FENCE N=2")
        .parallel()
        .forEach(
            rule ->
                assertThat(Spin.check("join.pml", ("BROKEN_" + rule).split(" ", -1)).report())
                    .as(rule)
                    .contains("assertion violated (", "errors: 1"));
  }
}
