package dev.tallymark.analyzer.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.language.core.Rule;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class UnifyEqualVariablesTest {
  private static String unified(String body) {
    Rule rule =
        Analyzed.program(".decl f(x: float) .decl r(d: symbol) r(d) :- " + body + ".")
            .rules()
            .getFirst();
    Clause clause = UnifyEqualVariables.apply(new Clause(rule, rule, Optional.empty()));
    return Printer.print(clause.rule().body()).replaceAll("#\\d+", "");
  }

  @Test
  void givesEqualVariablesOneName() {
    assertThat(unified("region(d, r), route_stop(r, e), d = e"))
        .isEqualTo("region(d, r), route_stop(r, d)");
  }

  @Test
  void keepsTheOuterNameInsideAPoint() {
    assertThat(unified("region(d, _), !{ route_stop(_, e), e = d }"))
        .isEqualTo("region(d, _), !route_stop(_, d)");
  }

  @Test
  void leavesATestOfTwoOuterVariablesInItsPoint() {
    assertThat(unified("region(d, r), !{ route_stop(r, _), d = r }")).contains("d = r");
  }

  @Test
  void leavesFloats() {
    assertThat(unified("region(d, _), f(x), f(y), x = y")).contains("x = y");
  }
}
