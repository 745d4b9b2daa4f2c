package dev.tallymark.analyzer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.core.Diagnostic;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AnalyzerTest {
  private static final String RELATIONS =
      """
      .decl s(t: time, x: time)
      s(t, x) :- scan{at: t, due: x}.
      .decl o(t: time)
      .decl p(t: time)
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          o(t) :- s(t, _), count : { s(t, _) } >= 3.                            | Streams
          o(t) :- s(t, _), 3 < count : { s(_, _) }.                             | Streams
          o(t) :- s(t, _), n = count : { s(_, _) }, n != 0.                     | Streams
          o(t) :- s(t, _), max x : { s(_, x) } > t.                             | Streams
          o(t) :- s(t, _), m = max u : { s(u, _) }, m - t > 1h.                 | Streams
          o(t) :- s(t, _), m = max x : { s(t, x) }, m - t > 1h.                 | Waits
          o(t) :- s(t, _), m = max x : { s(_, x) }, m > t + 1h.                 | Streams
          o(t) :- s(t, _), m = min u : { s(u, _) }, t - m > 1h.                 | Streams
          o(t) :- s(t, _), min x : { s(_, x) } <= t.                            | Streams
          o(t) :- s(t, _), count : { s(t, _) } = 3.                             | Waits
          o(t) :- s(t, _), count : { s(t, _) } <= 3.                            | Waits
          o(t) :- s(t, _), n = count : { s(t, _) }, n >= 3, n < 9.              | Waits
          o(t) :- s(t, _), min x : { s(t, x) } > t.                             | Waits
          o(t) :- s(t, _), sum x : { s(t, x) } > 3.                             | Waits
          o(m) :- s(t, _), m = max x : { s(t, x) }, m > t.                      | Waits
          o(t) :- s(t, _), count : { s(t, _) } > count : { packed{at: t} }.     | Streams Waits
          o(t) :- s(t, _), count : { s(u, _), !packed{at: u} } >= 3.            | Streams Waits
          o(t) :- s(t, _), count : { s(t, _) } >= 3. p(t) :- s(t, _), !o(t).    | Waits Waits
          o(t) :- s(t, _), count : { s(t, _) } >= 3. p(t) :- o(t), !s(t, 0).    | Streams Waits
          o(t) :- scan{at: t, depot: d}, !region(d, "north").                   | Timeless
          """)
  void judgesEachPoint(String rules, String verdicts) {
    assertThat(Analyzed.analysis(RELATIONS + rules).points())
        .extracting(verdict -> verdict.getClass().getSimpleName())
        .containsExactlyInAnyOrder(verdicts.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          o(w) :- tick(1h, w), !{ s(t, _), t <= w }.                            | true
          o(w) :- tick(1h, w), !{ s(t, _), bucket(t, 1h) = w }.                 | true
          o(w) :- tick(1h, w), end = w + 1h, !{ s(t, _), t < end }.             | true
          o(t) :- s(t, _), !{ tick(1h, w), w <= t, !s(w, _) }.                  | true
          o(w) :- tick(1h, w), p(w). p(t) :- s(t, _), !packed{at: t}.           | true
          o(w) :- tick(1h, w).                                                  | false
          o(w) :- tick(1h, w), s(w, _).                                         | false
          o(w) :- tick(1h, w), !{ s(t, _), t < w }.                             | false
          o(w) :- tick(1h, w), !{ s(t, _), t <= w, t <= 5000 }.                 | false
          o(w) :- tick(1h, w), count : { s(w, _) } >= 3.                        | false
          o(w) :- tick(1h, w), !region("d1", _).                                | false
          """)
  void aTickNeedsAWaitAtOrAfterIt(String rules, boolean accepted) {
    assertThat(Analyzed.errors(RELATIONS + rules))
        .extracting(Diagnostic::code)
        .isEqualTo(accepted ? List.of() : List.of("tick-without-need"));
  }

  @Test
  void reportsEveryErrorAtOnce() {
    String rules =
        """
        o(t) :- s(t, _), !packed{item: "x"}.
        o(w) :- tick(1h, w).
        p(t) :- s(t, _), !p(t).
        """;
    assertThat(Analyzed.errors(RELATIONS + rules))
        .extracting(Diagnostic::code)
        .containsExactly("unbounded-need", "tick-without-need", "unstratified-cycle");
  }

  @Test
  void suggestsABoundThatPasses() {
    String program =
        """
        .decl missing(parcel: symbol, at: time)
        missing(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u }.
        """;
    assertThat(Diagnostics.render(Analyzed.errors(program)))
        .isEqualTo(
            """
            error[unbounded-need]: this negation could never be final
             --> test.dl:2:42
              |
            2 | missing(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u }.
              |                                          ^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^ a fact of `scan` from any later time could still change it
              |                                             ---------------------- nothing bounds this clock from above
              = note: depots close a stream through a time, so an answer can wait only for facts whose clock has an upper bound
              = help: say how far ahead to look: `!{ scan{parcel: p, at: u}, u <= t + 24h, t < u }`
            """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "!packed{item: p}",
        "!packed(p, _, _, _)",
        "!s(_, t)",
        "!{ scan{parcel: p, at: u}, t < u }",
        "!{ scan{parcel: p, at: u}, u <= t, packed{item: p} }",
        "count : { packed{item: p} }",
        "max u : { packed{item: p, at: u} }"
      })
  void theSuggestedRewritePasses(String point) {
    String rule =
        RELATIONS + "o(t) :- scan{parcel: p, at: t}, %s" + (point.startsWith("!") ? "." : " = 1.");
    String help = Analyzed.errors(rule.formatted(point)).getFirst().help().orElseThrow();
    String rewrite = help.substring(help.indexOf('`') + 1, help.lastIndexOf('`'));
    assertThat(Analyzed.errors(rule.formatted(rewrite))).isEmpty();
  }
}
