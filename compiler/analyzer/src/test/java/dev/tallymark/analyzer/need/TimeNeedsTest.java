package dev.tallymark.analyzer.need;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeNeedsTest {
  private static final String RELATIONS =
      """
      .decl hourly(w: time)
      hourly(bucket(t, 1h)) :- packed{at: t}.
      .decl daily(w: time)
      daily(bucket(w, 1d)) :- hourly(w).
      .decl later(t: time)
      later(t + 10m) :- packed{at: t}.
      .decl quiet(t: time)
      quiet(t) :- packed{at: t}, !{ packed{at: u}, t < u, u <= t + 2h }.
      .decl either(a: time, b: time)
      either(t, x) :- scan{at: t, due: x}, t <= x.
      either(x, t) :- scan{at: t, due: x}.
      .decl chain(from: time, to: time)
      chain(t, t) :- packed{at: t}.
      chain(f, u) :- chain(f, l), packed{at: u}, l < u, u <= l + 1h.
      .decl last(t: time, before: time)
      last(t, m) :- packed{at: t}, m = max s : { customs{at: s}, s < t }.
      .decl slack(by: number)
      slack(5m). slack(20m).
      .decl never(t: time)
      never(t) :- never(t), packed{at: t}.
      .decl o(t: time)
      """;

  private static String program(String body) {
    return RELATIONS + "o(t) :- scan{at: t, due: x}, w = bucket(t, 1h), !{ " + body + " }.";
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          packed{at: t}                                        | t
          packed{at: u}, u < t                                 | t - 1ms
          packed{at: u}, t + 5s > u                            | t + 5s - 1ms
          packed{at: u}, u = t - 1h                            | t - 1h
          packed{at: u}, u - t <= 24h                          | t + 24h
          packed{at: u}, t - u >= 1h                           | t - 1h
          packed{at: u}, u + 5m < t                            | t - 5m - 1ms
          packed{at: u}, u <= t + 2 * 12h                      | t + 24h
          packed{at: u}, u <= 1000                             | 1000
          packed{at: u}, t < u, u <= x                         | x
          packed{at: u}, u <= x, u <= t + 1h                   | min(x, t + 1h)
          packed{at: u}, u <= t + 2h, u <= t + 1h              | t + 1h
          packed{at: u}, u <= min(t, x)                        | min(t, x)
          packed{at: u}, u <= max(t, x) + 1h                   | max(t, x) + 1h
          packed{at: u}, max(u, x) <= t                        | t
          packed{at: u}, u <= t + (x - t) / 2                  | t + (x - t) / 2
          packed{at: u}, packed{at: v}, u < v, v < t           | t - 1ms
          packed{at: u}, v = u + 1h, v <= t                    | t - 1h
          packed{at: u}, bucket(u, 1h) = w                     | w + 1h - 1ms
          packed{at: u}, bucket(u, 1h) <= w                    | w + 1h - 1ms
          packed{at: u}, bucket(u, 1h) < w                     | w - 1ms
          packed{at: u}, bucket(u, 1h) = w - 1h                | w - 1ms
          packed{at: u}, bucket(u, 10m) = w                    | w + 10m - 1ms
          packed{at: u}, bucket(u + 30m, 1h) = w               | w + 30m - 1ms
          packed{at: u}, bucket(u, 1h) = bucket(t, 1h)         | bucket(t, 1h) + 1h - 1ms
          packed{at: u}, bucket(u, 1h) < t                     | bucket(t - 1ms, 1h) + 1h - 1ms
          packed{at: u}, u < bucket(t, 1d)                     | bucket(t, 24h) - 1ms
          packed{at: u}, u / 1h = t / 1h                       | t / 3600000 * 3600000 + 1h - 1ms
          packed{at: u}, u - u % 1h = w                        | w + 1h - 1ms
          packed{at: u}, k = range(0, 3), u = t + k * 1h       | t + 2h
          packed{at: u}, slack(k), u <= t + k                  | t + 20m
          packed{at: u}, slack(k), u + k <= t                  | t - 5m
          packed{at: u}, t < u, u < t                          | t - 1ms
          hourly(w)                                            | w + 1h - 1ms
          hourly(v), v < w                                     | w - 1ms
          hourly(v), v <= t                                    | bucket(t, 1h) + 1h - 1ms
          hourly(v), packed{at: u}, u < v + 2h, v <= t         | bucket(t, 1h) + 2h - 1ms
          daily(bucket(t, 1d))                                 | bucket(t, 24h) + 24h - 1ms
          later(t)                                             | t - 10m
          quiet(u), u < t                                      | t + 2h - 1ms
          packed{at: u}, u < t, !{ packed{at: v}, v < u + 1h } | t + 1h - 2ms
          chain(_, l), l <= t                                  | t
          never(t)                                             | t
          """)
  void boundsTheClock(String body, String through) {
    assertThat(Analyzed.needs("o", program(body)))
        .containsExactly("packed, every depot, " + through);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          packed{at: u}
          packed{at: u}, t < u
          packed{at: u}, u != t
          packed{at: u}, u <= 9223372036854775807
          packed{at: u}, min(u, x) <= t
          packed{at: u}, u % 1h = 0
          packed{at: u}, packed{at: v}, v <= t
          packed{at: u}, !{ packed{at: v}, u <= v, v <= t }
          scan{due: u}, u <= t
          chain(t, _)
          last(_, t)
          either(u, _), u <= t
          """)
  void refusesWhatNothingBounds(String body) {
    assertThat(Analyzed.errors(program(body)))
        .extracting(Diagnostic::code)
        .containsExactly("unbounded-need");
  }

  @Test
  void aBoundThatOnlyOneRuleHasStillCounts() {
    assertThat(Analyzed.needs("o", program("either(_, u), u <= t")))
        .containsExactly("scan, every depot, t");
  }

  @Test
  void aMaximumHasTheBoundsOfItsTarget() {
    assertThat(Analyzed.needs("o", program("last(t, m), dispatch{at: u}, u <= m + 1h")))
        .containsExactly(
            "packed, every depot, t",
            "customs, every depot, t - 1ms",
            "dispatch, every depot, t + 1h - 1ms");
  }

  @Test
  void anArgumentIsShownAsItWasWritten() {
    assertThat(Analyzed.needs("o", RELATIONS + "o(t) :- scan{at: t}, !packed{at: t + 1h}."))
        .containsExactly("packed, every depot, t + 1h");
  }

  @Test
  void eachStreamHasItsOwnTime() {
    assertThat(Analyzed.needs("o", program("packed{at: u}, customs{at: v}, u + 1h <= v, v <= t")))
        .containsExactly("packed, every depot, t - 1h", "customs, every depot, t");
  }

  @Test
  void aLateStreamIsClosedByWhenItWasRecorded() {
    assertThat(Analyzed.needs("o", program("packed_late{at: t, recorded: r}, r <= t + 1h")))
        .containsExactly("packed_late, every depot, t + 1h");
  }

  @Test
  void recursionThatLooksEverFurtherAheadNeedsALimit() {
    String program =
        """
        .decl back(t: time, limit: time)
        back(t, x) :- scan{at: t, due: x}, t <= x.
        back(t - 1m, x) :- back(t, x), t > 0.
        .decl o(t: time)
        o(t) :- scan{at: t, due: x}, !back(t, %s).
        """;
    assertThat(Analyzed.needs("o", program.formatted("x"))).containsExactly("scan, every depot, x");
    assertThat(Analyzed.errors(program.formatted("_")))
        .extracting(Diagnostic::code)
        .containsExactly("unbounded-need");
  }

  @Test
  void aReadOfAStateWithoutDeletesWaitsOnlyWhenNegated() {
    String program =
        """
        .state seen(parcel: symbol)
        +seen(p) @ t :- customs{parcel: p, at: t}.
        .decl o(p: symbol)
        o(p) :- scan{parcel: p, at: t}, %sseen(p) @ t.
        """;
    assertThat(Analyzed.needs("o", program.formatted(""))).isEmpty();
    assertThat(Analyzed.needs("o", program.formatted("!")))
        .containsExactly("customs, every depot, t - 1ms");
  }

  @Test
  void aWitnessIsSpentOnceNoCandidateCanPrecedeIt() {
    Program program =
        Analyzed.program(
            """
            .decl o(t: time)
            o(u) :- scan{at: t}, w = bucket(t, 1h), w < u, packed{at: u}.
            """);
    Rule rule = program.rules().getFirst();
    List<Literal> others =
        rule.body().stream()
            .filter(l -> !(l instanceof Literal.Atom a && a.relation().equals("packed")))
            .toList();
    var u = (Term.Variable) rule.head().arguments().getFirst();
    assertThat(Analyzed.words(Needs.of(program).settle(others, Set.of(u))))
        .containsExactly("scan, every depot, bucket(u - 1ms, 1h) + 1h - 1ms");
  }
}
