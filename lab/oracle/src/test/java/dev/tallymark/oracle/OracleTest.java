package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The judge's own answers, against ones worked out by a model from docs/language.md. */
class OracleTest {
  private static final String SCHEMA =
      ".stream e(key: symbol, depot: symbol owner, at: time clock)";

  /** Each fact is a key and a clock, such as {@code a3}. */
  private static List<String> answers(String rules, long since, long horizon, String... facts) {
    var all = new ArrayList<Fact>();
    for (String fact : facts) {
      long at = Long.parseLong(fact.substring(1));
      all.add(new Fact("e", "d", at, List.of(fact.substring(0, 1), "d", at)));
    }
    String program = ".decl out(key: symbol, n: number)\n.output out\n" + rules;
    return new Oracle(SCHEMA, Map.of(), program, since)
        .model(all, horizon).getOrDefault("out", Set.of()).stream()
            .map(row -> "" + row.get(0) + row.get(1))
            .sorted()
            .toList();
  }

  @Test
  void negationHasLocalVariables() {
    String rule = "out(k, t) :- e{key: k, at: t}, !{ e{key: k, at: u}, t < u, u <= t + 2ms }.";
    assertThat(answers(rule, 0, 0, "a1", "a3", "a6", "b2")).containsExactly("a3", "a6", "b2");
    assertThat(answers(rule, 3, 0, "a1", "a3", "a6", "b2")).containsExactly("a3", "a6");
  }

  @Test
  void aChangeIsInForceJustAfterItsTimeAndAnInsertWinsATie() {
    String rules =
        """
        .state on()
        +on() @ t :- e("i", _, t).
        -on() @ t :- e("d", _, t).
        out("t", t) :- t = range(0, 10), on() @ t.
        """;
    assertThat(answers(rules, 0, 0, "i1", "d3", "i6", "d6", "d8"))
        .containsExactly("t2", "t3", "t7", "t8");
  }

  @Test
  void ticksRunFromSinceToTheHorizon() {
    String rule = "out(\"w\", w) :- tick(2ms, w), !{ e(_, _, t), bucket(t, 2ms) = w }.";
    assertThat(answers(rule, 1, 8, "a5")).containsExactly("w2", "w6", "w8");
  }

  @Test
  void recursionThroughNegationFollowsTime() {
    String rule = "out(k, t) :- e(k, _, t), !{ out(k, s), t - 2ms <= s, s < t }.";
    assertThat(answers(rule, 0, 0, "a1", "a2", "a3", "a4", "a5", "a6", "a7"))
        .containsExactly("a1", "a4", "a7");
  }

  @Test
  void aWildcardCountsOnlyInABodyOfOneAtom() {
    String rules =
        """
        out("one", count : { e(k, _, _) }).
        out("two", count : { e(k, _, _), e(k, _, _) }).
        out("sum", sum t : { e("z", _, t) }).
        out("min", min t : { e("z", _, t) }).
        """;
    assertThat(answers(rules, 0, 0, "a1", "a2", "b2")).containsExactly("one3", "sum0", "two2");
  }

  @Test
  void everyTiedMemberIsAWitness() {
    String rule = "out(k, m) :- m = max t : { e(k, _, t) }.";
    assertThat(answers(rule, 0, 0, "a1", "b2", "c2")).containsExactly("b2", "c2");
  }

  @Test
  void aVariableThatOnlyTheResultWouldBindIsAWitness() {
    String rules =
        """
        .state on(key: symbol)
        +on(k) @ t :- e(k, _, t).
        out(k, m) :- m = max t : { e(k, _, t) }, on(k) @ m.
        """;
    assertThat(answers(rules, 0, 0, "a1", "b1", "b2", "c2")).containsExactly("b2");
  }

  @Test
  void aMinimumInsideACountHasWitnessesUnlessItUsesTheCountsVariables() {
    String[] facts = {"a1", "a4", "b2", "b4", "c1"};
    String latest = "out(k, n) :- m = max t : { e(k, _, t) }, n = count : { e(\"b\", _, u), %s }.";
    String first = "min v : { e(k, _, v) } <= u";
    assertThat(answers(latest.formatted(first), 0, 0, facts)).containsExactly("a2");
    assertThat(answers(latest.formatted(first + ", u < 0"), 0, 0, facts)).containsExactly("a0");
    assertThat(answers(latest.formatted("min v : { e(k, _, v), v >= u } = u"), 0, 0, facts))
        .containsExactly("a1", "b2");
  }

  @Test
  void aMaximumThatOnlyCountsByAWitnessTakesItFromOutside() {
    String rule =
        """
        out(k, m) :- _ = max t : { e(k, _, t) },
                     m = max n : { e("c", _, u), n = count : { e(k, _, v), v > u } }.
        """;
    assertThat(answers(rule, 0, 0, "a2", "a4", "b4", "c1", "c3")).containsExactly("a2", "b1");
  }

  @Test
  void aMinimumInsideACountHasNoWitnessIfItUsesAVariableOfTheMaximumAroundBoth() {
    String rule =
        """
        out(k, m) :- _ = max t : { e(k, _, t) },
          m = max n : { e("c", _, u), n = count : { e("c", _, w), min v : { e(k, _, v), v > u } > w } }.
        """;
    assertThat(answers(rule, 0, 0, "a2", "a4", "b4", "c1", "c3")).containsExactly("a2", "b2");
  }

  @Test
  void divisionByZeroDerivesNothing() {
    String rule = "out(k, 6 / t) :- e(k, _, t), (k = \"a\" ; !(t < 3)).";
    assertThat(answers(rule, 0, 0, "a0", "a1", "b2", "b3")).containsExactly("a6", "b2");
  }
}
