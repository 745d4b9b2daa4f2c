package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NarrowerRulesTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream s(parcel: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();

  /** The first rules are narrower than the second, and not the other way round. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          s(p, _, u), t < u, u <= t + 9h               | s(q, _, u), t < u, u <= t + 9h
          s(p, _, u), t < u, u <= t + 1h               | s(p, _, v), v > t, v < t + 9h
          s(p, _, u), t < u, u < t + 9h                | s(p, _, u), t < u, u <= t + 9h
          s(p, "d001", u), t < u                       | s(p, _, u), t < u
          s(p, _, u), t < u, p != "a"                  | s(p, _, u), t < u
          t > 5, !{ s(p, _, u), t < u, u <= t + 1h }   | t > 5
          r(p, 3). r(p, 0) :- s(p, _, _). r(p, n + 1) :- r(p, n), n < 9 | r(p, 3). r(p, 0) :- s(p, _, _). r(p, n + 1) :- r(p, n)
          r(p, 0). r(p, 0) :- s(p, "d001", _)          | r(p, 0). r(p, 0) :- s(p, "d001", _). r(p, 0) :- s(p, "d002", _)
          """)
  void addedConditionsAreSeen(String narrow, String wide) {
    assertThat(new NarrowerRules(analysis(wide), analysis(narrow)).holdFor("o")).isTrue();
    assertThat(new NarrowerRules(analysis(narrow), analysis(wide)).holdFor("o")).isFalse();
  }

  private static Analysis analysis(String more) {
    String source =
        ".decl r(p: symbol, n: number) .decl o(p: symbol, t: time) .output o"
            + " o(p, t) :- s(p, _, t), %s.".formatted(more);
    return Language.check(SCHEMA, new Source("p", source)).then(Analyzer::analyze).orElseThrow();
  }
}
