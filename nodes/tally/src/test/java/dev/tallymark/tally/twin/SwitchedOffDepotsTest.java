package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import org.junit.jupiter.api.Test;

/**
 * A plan for one process has every step in its one stage, so it can stand for any depot's stage.
 */
class SwitchedOffDepotsTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();

  @Test
  void aStageThatTicksAloneCanMakeSendMayOweSomething() {
    assertThat(sendsOnlyForFacts("out(h) :- tick(1h, h), !{ scan{at: u}, h - 1h < u, u <= h }."))
        .isFalse();
    assertThat(sendsOnlyForFacts("out(1h).")).isFalse();
  }

  @Test
  void aStageWhoseEveryRuleNeedsAFactOwesNothingWithoutOne() {
    assertThat(sendsOnlyForFacts("out(t) :- scan{at: t}, !{ scan{at: u}, t < u, u <= t + 1h }."))
        .isTrue();
    assertThat(
            sendsOnlyForFacts(
                "out(t) :- scan{at: t}, count : { scan{at: u}, t < u, u <= t + 1h } > 2."))
        .isTrue();
  }

  private static boolean sendsOnlyForFacts(String rule) {
    var source = new Source("program", ".decl out(at: time)\n.output out\n" + rule);
    return SwitchedOffDepots.sendsOnlyForFacts(
        Compiler.compile(SCHEMA, source, new Layout.OneProcess())
            .orElseThrow()
            .stages()
            .getFirst());
  }
}
