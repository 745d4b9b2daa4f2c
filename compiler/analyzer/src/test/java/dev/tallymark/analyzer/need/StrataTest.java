package dev.tallymark.analyzer.need;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.core.Diagnostic;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrataTest {
  private static final String RELATIONS =
      """
      .decl s(t: time)
      s(t) :- scan{at: t}.
      .decl a(t: time)
      .decl b(t: time)
      .decl two(x: time, t: time)
      """;

  private static String orders(String rules) {
    return Analyzed.analysis(RELATIONS + rules).strata().orders().entrySet().stream()
        .map(order -> order.getKey().head().relation() + " by " + Printer.print(order.getValue()))
        .sorted()
        .collect(Collectors.joining("; "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a(t) :- s(t), !a(t - 1).                                        | a by t
          a(t) :- s(t), n = count : { a(u), u < t }, n < 3.               | a by t
          a(t) :- s(t), !{ a(u), u < bucket(t, 1h) }.                     | a by t
          a(t) :- s(t), !{ s(u), u <= t, !{ a(v), v < u } }.              | a by t
          a(t) :- s(t), !{ b(u), u < t }. b(t) :- a(t).                   | a by t
          a(t) :- s(t), !b(t). b(t + 1h) :- a(t).                         | a by t + 1ms
          a(t) :- s(t), !b(t - 10). b(t - 5) :- a(t).                     | a by t
          a(t) :- s(t), !b(t). b(t) :- s(t), !a(t - 5).                   | a by t + 1ms; b by t
          a(t) :- s(t), !b(t). b(t) :- s(t), !a(t - 1).                   | a by t * 3 + 1ms; b by t * 3
          two(x, t) :- scan{at: t, due: x}, !{ two(_, u), u < t }.        | two by t
          a(t) :- s(t). a(u) :- a(t), s(u). b(t) :- s(t), !s(t + 1).      | ''
          """)
  void ordersCandidatesByTheTimeThatFalls(String rules, String expected) {
    assertThat(orders(rules)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a(t) :- s(t), !a(t).
          a(t) :- s(t), !{ a(u), u <= t }.
          a(t) :- s(t), !a(t + 1).
          a(t) :- s(t), !a(bucket(t, 1h)).
          a(t) :- s(t), !b(t). b(t) :- s(t), !a(t).
          a(t) :- s(t), !b(t - 5). b(t - 5) :- a(t).
          a(t) :- s(t), !a(t - 5). a(t - 1) :- a(t), s(t - 1).
          a(t) :- s(t), count : { a(t) } >= 1.
          a(t) :- s(t), !{ s(t), !a(t) }.
          a(t) :- s(t), !{ a(u), !{ s(t), u >= t } }.
          two(x, t) :- scan{at: t, due: x}, !{ two(_, u), u < t }, !{ two(y, _), y < x }.
          .decl win(n: number) win(n) :- n = range(0, 9), !win(n - 1).
          """)
  void refusesACycleAroundWhichTimeDoesNotFall(String rules) {
    assertThat(Analyzed.errors(RELATIONS + rules))
        .extracting(Diagnostic::code)
        .containsExactly("unstratified-cycle");
  }

  @Test
  void aStateMayDependOnItsOwnPast() {
    String toggle =
        """
        .state on(depot: symbol)
        +on(d) @ t :- scan{depot: d, at: t}, !on(d) @ t.
        -on(d) @ t :- scan{depot: d, at: t}, on(d) @ t.
        .decl o(d: symbol, t: time)
        o(d, t) :- packed{depot: d, at: t}, on(d) @ t.
        """;
    assertThat(Analyzed.analysis(toggle).strata().orders()).hasSize(2);
    assertThat(Analyzed.needs("o", toggle)).containsExactly("scan, depot d, t - 1ms");
  }

  @Test
  void candidatesAreNotOrderedByTheResultThatTheyWaitFor() {
    assertThat(
            orders(
                "two(t, t) :- s(t). two(m, t) :- s(t), m = max u : { two(x, u), u < t }, x > 0, t < m."))
        .isEqualTo("two by t");
  }

  @Test
  void componentsComeAfterWhatFeedsThem() {
    Strata strata =
        Analyzed.analysis(RELATIONS + "two(t, t) :- b(t). b(t) :- a(t). a(t) :- b(t); s(t).")
            .strata();
    assertThat(
            strata.components().stream()
                .filter(c -> !c.rules().isEmpty())
                .map(c -> Set.copyOf(c.relations())))
        .containsExactly(Set.of("s"), Set.of("a", "b"), Set.of("two"));
  }

  @Test
  void showsEachEdgeOfTheCycle() {
    String program =
        """
        .decl page(depot: symbol, at: time)
        .decl busy(depot: symbol, at: time)
        page(d, t) :- scan{depot: d, at: t}, !{ busy(d, s), s <= t }.
        busy(d, t) :- page(d, t).
        """;
    assertThat(Diagnostics.render(Analyzed.errors(program)))
        .isEqualTo(
            """
            error[unstratified-cycle]: `page` depends on itself through a negation, and time does not fall on the way
             --> test.dl:3:38
              |
            3 | page(d, t) :- scan{depot: d, at: t}, !{ busy(d, s), s <= t }.
              |                                      ^^^^^^^^^^^^^^^^^^^^^^^ `page` needs all of `busy` here
            4 | busy(d, t) :- page(d, t).
              |               ---------- `busy` reads `page` here
              = note: the cycle is page -> busy -> page
              = note: a tuple could decide its own fate, so there is no one right set of answers
              = help: read only earlier tuples of `busy`: add `s < t` beside it
            """);
  }
}
