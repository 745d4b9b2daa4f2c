package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Spin;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks {@code lab/models/reboot.pml}, and that it needs each of its rules. */
class RebootModelTest {
  @ParameterizedTest
  @ValueSource(strings = {"WRITES=1", "NO_NEWS WRITES=3 STARTS=3"})
  void aSiteThatIsNotCutOffServesNoOldCopy(String bounds) {
    Spin.Verdict verdict = Spin.check("reboot.pml", bounds.split(" "));

    assertThat(verdict.holds()).as(verdict.report()).isTrue();
    assertThat(verdict.states()).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FIRST_NODE",
        "MAJORITY",
        "TRUST_A_REBOOT",
        "FORGET_DOUBT",
        "KEEP_OLD_REPLIES",
        "TRUST_ANY_REPORT",
        "WATCH_THROUGH_A_RESTART",
        "WATCH_WITHOUT_ITS_NEWS"
      })
  void withoutAnyOneRuleItDoes(String rule) {
    assertThat(Spin.check("reboot.pml", "BROKEN_" + rule).report())
        .contains("assertion violated (", "errors: 1");
  }
}
