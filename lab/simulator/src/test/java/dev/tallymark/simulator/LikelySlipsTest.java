package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.CompiledProgram;
import org.junit.jupiter.api.Test;

/** Each of these rules is valid, and is nearly always a mistake. */
class LikelySlipsTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream sale(item: symbol, shop: symbol owner, at: time clock, kind: symbol, pence: number)
                  .stream promo(item: symbol, shop: symbol owner, at: time clock)
                  """))
          .orElseThrow();

  @Test
  void aSumThatCountsASaleOnceForEachPromotionGetsAWarning() {
    assertWarns(
        """
        .decl o(day: time, pence: number) .output o
        o(w, n) :- tick(1d, w), n = sum m : { sale{item: i, at: t, pence: m}, w - 1d < t, t <= w,
                                              promo{item: i, at: v}, w - 1d < v, v <= w }.
        """);
  }

  @Test
  void soDoesAWordThatLacksItsQuotesTwice() {
    assertWarns(
        """
        .decl o(item: symbol) .output o
        o(i) :- sale{item: i, at: t, kind: refund}, sale{item: i, at: u, kind: refund},
                t < u, u <= t + 1d.
        """);
  }

  private static void assertWarns(String text) {
    var compiled = CompiledProgram.compile(SCHEMA, 1, new Source("p", text), StartPoint.at(HOUR));
    assertThat(compiled.value()).as("%s", compiled.diagnostics()).isPresent();
    assertThat(compiled.diagnostics()).as("a warning").isNotEmpty();
  }
}
