package dev.tallymark.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Spin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealModelTest {
  @Test
  void noSealClosesEarlyAndNoneStaysOpen() throws Exception {
    Spin.Verdict verdict = Spin.check("seal.pml");
    assertThat(verdict.holds()).as(verdict.report()).isTrue();
  }

  @Test
  void noProgramIsSealedByAnOrderThatLackedIt() throws Exception {
    Spin.Verdict verdict = Spin.check("amend.pml");
    assertThat(verdict.holds()).as(verdict.report()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SEAL_FOR_ALL", "COUNT_REPEATS", "KEEP_TRAIL", "NEVER_REOPEN"})
  void aBrokenWayOfAmendingFails(String variant) throws Exception {
    assertThat(Spin.check("amend.pml", variant).report()).contains("assertion violated");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COUNT_DELIVERIES", "REUSE_FLOW", "CLAIM_BEFORE_STATE", "NEVER_GONE"})
  void aBrokenVariantFails(String variant) throws Exception {
    assertThat(Spin.check("seal.pml", variant).report()).contains("assertion violated");
  }
}
