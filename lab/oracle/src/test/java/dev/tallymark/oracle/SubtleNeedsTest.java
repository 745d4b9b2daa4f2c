package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.oracle.random.RandomCases;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shapes that random programs seldom take, and on which the analyzer's argument is tightest. */
class SubtleNeedsTest {
  private static final int CASES = 16;

  private static final String RELATIONS =
      """
      .decl s(d: symbol, t: time)
      s(d, t) :- scan{depot: d, at: t}.
      .decl a(d: symbol, t: time)
      .decl b(d: symbol, t: time)
      .decl c(d: symbol, t: time)
      .output a
      .output b
      .output c
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        // Ties between two points of a cycle.
        "a(d, t) :- s(d, t), !b(_, t). b(d, t) :- move{depot: d, at: t}, !a(_, t - 1).",
        "a(d, t) :- s(d, t), !b(_, t). b(d, t) :- s(d, t), !c(_, t). c(d, t + 1) :- a(d, t).",
        "a(d, t) :- move{depot: d, at: t}, !b(_, t - 1). b(d, t) :- s(d, t), !a(_, t).",
        // One point looks ahead, and the other further back.
        "a(d, t) :- s(d, t), !b(_, t + 2). b(d, t) :- move{depot: d, at: t}, !a(_, t - 3).",
        // The fall is elsewhere in the cycle, or outweighs a rise.
        "a(d, t) :- s(d, t), !b(d, t). b(d, t + 1) :- a(d, t). b(d, t + 2) :- a(d, t).",
        "a(d, t) :- s(d, t), !b(_, t - 3). b(d, t - 2) :- a(d, t).",
        "a(d, t) :- s(d, t), !b(_, t + 2). b(d, t + 3) :- a(d, t). c(d, t) :- s(d, t), !a(_, t).",
        // Candidates that only an earlier decision derives.
        "a(d, t) :- s(d, t). a(d, t + 1) :- a(d, t), t < 20, !{ a(e, u), e != d, u = t - 1 }.",
        "a(d, t) :- s(d, t), count : { a(_, u), t - 3 <= u, u < t } < 2.",
        "a(d, t) :- s(d, t), t < 6. a(d, t) :- s(d, t), m = max u : { a(_, u), u < t }, a(d, m).",
        "a(d, t) :- s(d, t), !{ a(_, u), bucket(u, 3) = bucket(t, 3) - 3 }.",
        // A cycle that looks ahead in a stream.
        "a(d, t) :- s(d, t), !move{depot: d, at: t + 2}, !{ a(_, u), t - 2 <= u, u < t }.",
        """
        .state on(d: symbol)
        +on(d) @ t :- s(d, t), !on(d) @ t.
        -on(d) @ t :- s(d, t), on(d) @ t.
        a(d, t) :- move{next: d, at: t}, on(d) @ t.
        """,
        // A lower point waits for more than the rule above can see.
        """
        b(d, t) :- move{next: d, at: t}, !{ s(d, t), region(d, "north") }.
        a(d, t) :- pack{depot: d, at: t}, !b(_, t).
        """,
        // Groups through other relations.
        """
        b(r, t) :- s(d, t), region(d, r).
        a(d, t) :- move{depot: d, at: t}, !{ region(d, r), b(r, u), u <= t + 1, t <= u }.
        """,
        """
        b(d, t) :- move{next: d, at: t}, region(d, "north"), !s(d, t + 1).
        a(d, t) :- pack{depot: d, at: t}, !b(_, t).
        """,
        "b(d, t) :- s(d, t). b(d, t) :- b(e, t), region(e, r), region(d, r). a(d, t) :- move{next: d, at: t}, !b(d, t).",
        // Bounds through results, other columns and recursion.
        """
        b(d, m) :- s(d, t), m = min u : { move{at: u}, t < u, u <= t + 3 }.
        a(d, t) :- pack{depot: d, at: t}, !b(_, t).
        """,
        """
        b(d, x) :- scan{depot: d, at: t, due: x}, t <= x + 1, !{ move{at: u}, t < u, u <= x }.
        a(d, t) :- pack{depot: d, at: t}, !b(_, t).
        """,
        "a(d, t) :- scan{depot: d, at: t, due: x, weight: n}, !{ move{at: u}, t < u, u <= max(x, t + n) }.",
        "a(d, t) :- s(d, t), !{ move{at: u}, u / 3 = t / 3 }. b(d, t) :- s(d, t), !a(_, t + 1).",
        """
        b(d, bucket(t, 2)) :- s(d, t). c(d, bucket(t + 1, 3)) :- b(d, t).
        a(d, t) :- move{next: d, at: t}, !{ c(d, u), t - 3 < u, u < t }.
        """,
        "b(d, t) :- s(d, t). b(d, u) :- b(d, t), move{at: u}, t < u, u <= t + 2. a(d, t) :- pack{depot: d, at: t}, !b(d, t)."
      })
  void answersAreFinalAndComplete(String rules) {
    assertThat(judged(rules)).anyMatch(answer -> !answer.need().parts().isEmpty());
  }

  @Test
  void aThresholdThatIsBeneathOnlyItselfStreams() {
    String rules =
        "a(d, t) :- s(d, t), t < 4. a(d, t) :- s(d, t), count : { a(_, u), u < t } >= 2.";
    assertThat(judged(rules)).isNotEmpty().allMatch(answer -> answer.need().parts().isEmpty());
  }

  private static List<Answer> judged(String rules) {
    var answers = new ArrayList<Answer>();
    for (long seed : Campaign.seeds(CASES).toArray()) {
      Case subject = RandomCases.around(RELATIONS + rules, seed);
      Layout layout = seed % 2 == 0 ? new Layout.OneProcess() : new Layout.Fleet(2);
      answers.addAll(
          Judge.check(subject, Judge.compile(subject, layout).orElseThrow(), layout, seed));
    }
    return answers;
  }
}
