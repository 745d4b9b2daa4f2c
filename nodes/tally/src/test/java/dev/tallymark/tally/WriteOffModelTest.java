package dev.tallymark.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Spin;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks {@code lab/models/write-off.pml}, and that it needs each of its rules. */
class WriteOffModelTest {
  @Test
  void allAnswersThatRestOnAWriteOffComeFromOneState() {
    Spin.Verdict verdict = Spin.check("write-off.pml", "CRASHES=3");
    assertThat(verdict.holds()).as(verdict.report()).isTrue();
    assertThat(verdict.states()).isGreaterThan(10_000);
  }

  @Test
  void withoutAnyOneRuleTheyDoNot() {
    Stream.of(
            "NO_FENCE",
            "HEAR_OTHER_SHARDS",
            "ANY_TWIN_CLOSES",
            "SECOND_CHOICE",
            "COPY_ANY",
            "TOKEN_IS_NODE")
        .parallel()
        .forEach(
            rule ->
                assertThat(Spin.check("write-off.pml", "BROKEN_" + rule).report())
                    .as(rule)
                    .contains("assertion violated (", "errors: 1"));
  }
}
