package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bounded minimum of the clock is final once the depots have closed up to what it found. */
class BoundedMinTest {
  private static final String OUT = ".decl out(m: time) .output out\n";
  private static final String FIRST_OF_DAY =
      "out(m) :- scan(p, _, t), w = bucket(t, 1d), m = min u : { scan(p, _, u), bucket(u, 1d) = w, u > 1 }.";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "out(m) :- scan(p, _, t), t = 1, m = min u : { scan(p, _, u), t < u, u <= t + 30d }.",
        "out(t + g) :- scan(p, _, t), t < 2, g = min u - t : { scan(p, _, u), t < u, u <= t + 30d }.",
        "out(m) :- scan(p, _, _), m = min u : { scan(p, _, u), 1 < u, u < 30d }.",
        "out(m) :- scan(p, _, t), t < 2, m = min u : { scan(p, _, u), t < u, u <= t + 30d }, m - t > 48.",
        "out(m) :- scan(\"P\", _, t), t < 2, m = min u : { scan(\"P\", _, u), t < u, u <= t + 30d }.",
        "out(m) :- scan(p, _, t), t < 2, m = min bucket(u, 25) : { scan(p, _, u), t < u, u <= t + 30d }.",
        "out(m) :- scan(_, d, t), t < 2, m = min u : { scan(_, d, u), t < u, u <= t + 30d }.",
        "out(t + g) :- scan(_, _, t), t < 2, g = min u - t : { scan(_, _, u), u > t, u - t < 30d }.",
        "out(m) :- m = min u : { scan(\"P\", _, u), 1 < u, u < 30d }.",
        """
        .decl due(p: symbol, t: time, e: time)
        due(p, t, t + 30d) :- scan(p, _, t), t < 2.
        out(m) :- due(p, t, e), m = min u : { scan(p, _, u), t < u, u <= e }.
        """,
        """
        out(m) :- scan(p, _, t), t < 2, m = min u : { scan(p, _, u), t < u, u <= t + 30d }.
        .decl one(p: symbol)
        one("Q").
        out(m) :- one(p), tick(1000d, w), m = min u : { scan(p, _, u), w <= u, u < w + 1d }.
        """,
        FIRST_OF_DAY
      })
  void itWaitsForNoMoreAndNoLess(String rule) {
    var rig = new Rig(OUT + rule);
    rig.scan("P", "d0", 1);
    rig.scan("P", "d0", 90);
    rig.close(40);
    rig.finish(1_000);
    rig.scan("P", "d0", 50);
    rig.close(48);
    rig.finish(1_000);
    assertThat(rig.answers()).isEmpty();

    rig.close(49);
    rig.finish(1_000);
    assertThat(rig.answers()).containsExactly(List.of(50L));

    rig.close(1L << 40);
    rig.finish(1_000);
    assertThat(rig.answers()).containsExactly(List.of(50L));
  }

  /** As pairs, the 1,000 scans would be half a million candidates. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "out(t + m) :- scan(_, d, t), m = min u : { scan(_, d, u), t < u, u <= t + 1d, u != t + 5 }.",
        "out(t + m) :- scan(_, _, t), m = min u : { scan(\"P\", _, u), t < u, u <= t + 1d, u != t + 5 }.",
        "out(t + m) :- scan(p, _, t), m = min u : { scan(p, _, u), t - 1d < u, u <= t }."
      })
  void manyMembersAreNotPaired(String rule) {
    var rig = new Rig(OUT + rule);
    for (int at = 1; at <= 1_000; at++) {
      rig.scan("P", "d0", at);
    }

    assertThat(rig.finish(1_000)).as("steps a scan").isLessThan(50);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "out(m) :- scan(_, d, t), m = min u : { scan(_, d, u), t < u, u <= t + 1d }.",
        "out(t + m) :- scan(_, d, t), m = min u : { scan(_, d, u), t < u, u <= t + 1d }.",
        "out(t + m) :- scan(_, _, t), m = min u : { scan(\"P\", _, u), t < u, u <= t + 1d }.",
        "out(t) :- scan(_, d, t), m = min u : { scan(_, d, u), t < u, u <= t + 1d }, m - t > 0.",
        "out(t + g) :- scan(_, d, t), g = min u - t : { scan(_, d, u), t < u, u <= t + 1d }.",
        "out(m) :- scan(_, _, t), m = min u : { scan(\"P\", _, u), t < u, u <= t + 1d }.",
        "out(m) :- scan(_, d, t), m = min u : { scan(_, d, u), t < u, u <= t + t + 1d }.",
        """
        .decl due(p: symbol, d: symbol, t: time, e: time)
        due(p, d, t, t + t + 1d) :- scan(p, d, t).
        out(m) :- due(_, d, t, e), m = min u : { scan(_, d, u), t < u, u <= e }.
        """,
        """
        .decl due(p: symbol, t: time, e: time)
        due(p, t, t + t + 1d) :- scan(p, _, t).
        out(m) :- due(p, t, e), m = min u : { scan(p, _, u), t < u, u <= e }.
        """
      })
  void norAreThoseOfOneThatIsGivenEarly(String rule) {
    var rig = new Rig(OUT + rule);
    for (int at = 1; at <= 4_000; at++) {
      rig.scan("P", "d0", at);
    }
    assertThat(rig.finish(4_000)).as("steps a scan").isLessThan(1_000);
    assertThat(rig.engine.pendingCandidates()).isEqualTo(3_999);
    assertThat(rig.engine.stateBytes()).isLessThan(4_000 * 512);
  }

  @Test
  void aMinimumIsEarlyAlsoWhereNoConstantBoundsTheSpan() {
    String rule =
        OUT + "out(m) :- scan(\"P\", _, t), m = min u : { scan(\"P\", _, u), t < u, u <= %s }.";
    Predicate<String> isEarly = bound -> Rig.analyze(rule.formatted(bound)).earlyMinima();
    assertThat(isEarly.test("t + 1d")).isTrue();

    assertThat(isEarly.test("t + t")).isTrue();
  }

  @Test
  void besideAnAggregateThatWaitsAsLongItStaysAFold() {
    String rule = FIRST_OF_DAY.replace("}.", "}, l = max v : { scan(p, _, v), %s }, l != m + 1.");
    assertThat(Rig.analyze(OUT + rule.formatted("bucket(v, 1d) = w")).earlyMinima()).isFalse();
    assertThat(Rig.analyze(OUT + rule.formatted("v <= w + 60")).earlyMinima()).isTrue();

    var rig = new Rig(OUT + rule.formatted("v <= w + 60"));
    rig.scan("P", "d0", 50);
    rig.close(60);
    rig.finish(1_000);
    assertThat(rig.answers()).containsExactly(List.of(50L));
  }

  @Test
  void aScanOfALaterDayIsNotLookedForInEarlierDays() {
    var rig =
        new Rig(
            OUT
                + """
      out(t) :- scan(p, _, t), !{ scan(p, _, u), start_of(u, "day", "UTC") > t, u <= t + 1d }.
      """);
    long day = 86_400_000;
    for (int i = 1; i <= 2_000; i++) {
      rig.scan("P", "d0", i * day + 5);
    }
    rig.close(1L << 40);

    assertThat(rig.finish(2_000)).as("steps a scan").isLessThan(500);
    assertThat(rig.answers()).containsExactly(List.of(2_000 * day + 5));
  }

  @Test
  void aDepotsFirstScanOfADayStaysAFold() {
    String ofDepot = OUT + FIRST_OF_DAY.replace("p, _", "_, d");
    assertThat(Rig.analyze(OUT + FIRST_OF_DAY).earlyMinima()).isTrue();
    assertThat(Rig.analyze(ofDepot).earlyMinima()).isFalse();
    var rig = new Rig(ofDepot);
    for (int at = 5_000; at > 1; at--) {
      rig.scan("P" + at, "d0", at);
    }
    rig.close(1L << 40);

    assertThat(rig.finish(5_000)).as("steps a scan").isLessThan(50);
    assertThat(rig.answers()).containsExactly(List.of(2L));
  }
}
