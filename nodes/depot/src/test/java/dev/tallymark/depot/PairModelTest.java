package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Spin;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks {@code lab/models/pair.pml}, and that it needs each of its rules. */
class PairModelTest {
  private static final String ROLLBACK = "ROLLBACKS=1 EPOCHS=0 LOSSES=1";

  @Test
  void nothingAckedIsLost() {
    Stream.of(
            "LOSSES=2",
            "LOSSES=1 CRASHES=1 SESSIONS=2 WRITES=1",
            "EPOCHS=0 WRITES=3 CRASHES=1 SESSIONS=2",
            ROLLBACK)
        .parallel()
        .forEach(
            bounds -> {
              Spin.Verdict verdict = Spin.check("pair.pml", bounds.split(" "));
              assertThat(verdict.holds()).as("%s%n%s", bounds, verdict.report()).isTrue();
              assertThat(verdict.states()).as(bounds).isGreaterThan(100_000);
            });
  }

  @Test
  void withoutAnyOneRuleSomethingIs() {
    Stream.of(
            "ACK_ON_ONE_DISK",
            "LONGEST_LOG_WINS",
            "LATER_TERM_WINS " + ROLLBACK,
            "STALE_SURVIVOR",
            "CHANGE_BEFORE_COPY",
            "NO_FENCE",
            "TRUST_OWN_EPOCH",
            "FORGET_CHANGE")
        .parallel()
        .forEach(
            rule ->
                assertThat(Spin.check("pair.pml", ("BROKEN_" + rule).split(" ")).report())
                    .as(rule)
                    .contains("assertion violated (", "errors: 1"));
  }
}
