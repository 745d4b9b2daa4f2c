package dev.tallymark.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each bound is about two thirds of the heap that such an engine was measured to take. */
class WeightOfRulesTest {
  private static final String HEAD = ".decl o(t: time) .output o ";

  @Test
  void aFactOfTheSourceIsAQuery() {
    String facts = repeated(5_000, i -> "w(\"k" + i + "\").");

    assertThat(weightOf(HEAD + ".decl w(p: symbol) o(t) :- scan(p, _, t), w(p). " + facts))
        .isGreaterThan(2_000 << 10);
  }

  @Test
  void aComparisonCountsThoughItNeedsNoRegister() {
    String tests = repeated(900, _ -> ", p != d");
    String rules = repeated(10, i -> "o(t) :- scan(p, d, t), t != " + i + tests + ". ");

    assertThat(weightOf(HEAD + rules)).isGreaterThan(950 << 10);
  }

  private static long weightOf(String program) {
    Engine engine = new Rig(program).engine;
    return engine.stateBytes() + engine.basicCodeBytes();
  }

  private static String repeated(int times, IntFunction<String> text) {
    return IntStream.range(0, times).mapToObj(text).collect(joining());
  }
}
