package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.seal.Time;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeout only turns a hang into a failure. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RunawayTest {
  private static final String HITS = ".decl hit(x: symbol)\n.output hit\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a(0). a(x + 1) :- a(x).",
        "a(x) :- scan(_, _, t), x = range(t, 9000000000000000000), x < 0.",
        "a(n) :- n = count : { x = range(0, 9000000000000000000), x % 2 = 0 }.",
        "a(1) :- scan(_, _, x), scan(_, _, y), scan(_, _, z), scan(_, _, u), x * y * z * u = -1.",
        "a(w) :- tick(1ms, w), !scan(_, _, w)."
      })
  void endlessWorkYieldsWhenTheFuelRunsOut(String rules) {
    var rig = new Rig(".decl a(x: number)\n.output a\n" + rules);
    for (int at = 0; at < 1000; at++) {
      rig.scan("p", "d0", at);
    }
    rig.close(1L << 50);
    for (int i = 0; i < 20; i++) {
      assertThat(rig.engine.run(1000)).isFalse();
    }
    assertThat(rig.engine.finished()).isEmpty();
    assertThat(rig.engine.stateBytes()).isLessThan(4 << 20);
  }

  @Test
  void aSymbolThatDoublesHitsAHardBound() {
    var rig = new Rig(".decl a(x: symbol)\n.output a\na(\"x\"). a(cat(x, x)) :- a(x).");
    assertThatThrownBy(() -> rig.finish(1000)).isInstanceOf(Runaway.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "((a{1000}){1000}){1000}",
        "((a{1000})\\\\Q\\\\E{1000})\\\\Q\\\\E{1000}",
        "a{1000}(?s){1000}(?s){1000}",
        "((a?){1000}){20}",
        "(?i)\\\\x{1c80}",
        "(?i)[ж-日]"
      })
  void aComputedPatternThatIsTooLargeStopsTheProgram(String pattern) {
    var rig = new Rig(HITS + "hit(p) :- scan(p, _, _), match(cat(p, \"" + pattern + "\"), p).");
    rig.scan("a", "d0", 1);
    assertThatThrownBy(() -> rig.finish(1000))
        .isInstanceOf(Runaway.class)
        .hasMessageContaining("pattern");
  }

  @Test
  void aMatchCostsItsPatternTimesItsSubject() {
    var rig = new Rig(HITS + "hit(p) :- scan(p, _, _), match(\"(a*){500}\", p).");
    rig.scan("a".repeat(1_000), "d0", 1);
    rig.finish(1000);
    assertThat(rig.answers()).hasSize(1);
    assertThat(rig.engine.work()).isGreaterThan(100_000);
    rig.scan("a".repeat(1 << 20), "d0", 2);
    assertThatThrownBy(() -> rig.finish(1000)).isInstanceOf(Runaway.class);
  }

  @Test
  void containsTakesLinearTime() {
    var rig = new Rig(HITS + "hit(d) :- scan(p, d, _), contains(cat(p, \"b\"), cat(p, p, d)).");
    rig.scan("a".repeat(2 << 20), "b", 1);
    rig.scan("a".repeat(2 << 20), "d0", 1);
    rig.finish(1000);
    assertThat(rig.answers()).containsExactly(List.of("b"));
  }

  @Test
  void containsAgreesWithTheJdk() {
    var rig = new Rig(HITS + "hit(cat(p, \"/\", d)) :- scan(p, d, _), contains(p, d).");
    var random = new Random(1);
    var expected = new HashSet<List<Object>>();
    for (int i = 0; i < 5_000; i++) {
      String part = Integer.toBinaryString(1 + random.nextInt(100)).substring(1);
      String whole = Integer.toBinaryString(1 + random.nextInt(10_000)).substring(1);
      rig.scan(part, whole, 1);
      if (whole.contains(part)) {
        expected.add(List.of(part + "/" + whole));
      }
    }
    rig.finish(1000);
    assertThat(new HashSet<>(rig.answers())).isEqualTo(expected);
  }

  @Test
  void oneStepCannotMakeManyLongSymbols() {
    String tests =
        IntStream.range(0, 100)
            .mapToObj(i -> ", cat(p, \"" + i + "\") != d")
            .collect(Collectors.joining());
    var rig = new Rig(HITS + "hit(d) :- scan(p, d, _)" + tests + ".");
    rig.scan("a".repeat(2 << 20), "d0", 1);
    assertThatThrownBy(() -> rig.finish(1000)).isInstanceOf(Runaway.class);
    assertThat(rig.engine.stateBytes()).isLessThan(40 << 20);
  }

  @Test
  void aLongBodyCostsMoreThanAShortOne() {
    String tests =
        IntStream.range(0, 800)
            .mapToObj(i -> ", x * x != -" + (i + 1))
            .collect(Collectors.joining());
    var rig = new Rig(".decl a(x: number)\n.output a\na(x) :- x = range(0, 1000)" + tests + ".");
    rig.finish(1000);
    assertThat(rig.engine.work()).isGreaterThan(100_000);
  }

  @Test
  void aRestoreDoesNotComputeCostlyFixedRelationsAgain() throws IOException {
    var rig =
        new Rig(
            HITS
                + """
                .decl watched(d: symbol)
                watched(cat("d", to_string(x))) :- x = range(0, 3000000), x * x = 1.
                hit(p) :- scan(p, _, t), !{ watched(d), scan(p, d, u), u <= t + 10 }.
                """);
    rig.scan("a", "d0", 1);
    rig.scan("b", "d0", 1);
    rig.finish(1000);
    for (int i = 0; i < 2; i++) {
      rig.restart();
      assertThat(rig.engine.work()).isLessThan(1_000);
    }
    rig.scan("b", "d1", 2);
    rig.finish(1000);
    assertThat(rig.answers()).isEmpty();
    rig.close(100);
    rig.finish(1000);
    assertThat(rig.answers()).containsExactly(List.of("a"));
  }

  @Test
  void theQueriesOfALongRuleAreWeighed() {
    String atoms =
        IntStream.range(0, 60)
            .mapToObj(i -> ", scan(p, _, " + i + ")")
            .collect(Collectors.joining());
    assertThat(new Rig(HITS + "hit(p) :- scan(p, _, _)" + atoms + ".").engine.stateBytes())
        .isGreaterThan(1 << 20);
  }

  @Test
  void aCycleThatCannotBePutInOrderStopsRatherThanGuess() {
    var rig =
        new Rig(
            """
            .decl due(x: time)
            due(x) :- scan(p, _, t), x = to_number(p), t <= x.
            .decl a, b(x: time)
            .output a
            a(x) :- due(x), !{ b(y), y <= x }.
            b(x) :- due(x), !{ a(y), y < x }.
            """);
    rig.scan("5", "d0", 1);
    rig.scan(String.valueOf(Long.MAX_VALUE), "d0", 1);
    rig.close(Time.FOR_EVER);
    assertThatThrownBy(() -> rig.finish(1000)).isInstanceOf(Runaway.class);
  }
}
