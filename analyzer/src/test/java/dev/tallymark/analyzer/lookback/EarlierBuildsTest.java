package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What nodes of an earlier build can read during an upgrade, and which of their plans must go. */
class EarlierBuildsTest {
  private static final long START = 1_800_000_000_000L;

  private static final String OUT =
      """
      .decl out(p: symbol) .output out
      .decl patience(route: symbol, n: number)
      patience(r, n) :- route_stop(r, _), n = sum 2 : { route_stop(r, d) }.
      """;

  @ParameterizedTest
  @ValueSource(strings = {"reached", "page_once", "cut_off", "route_in_trouble", "worst_depot"})
  void theGuardsOfAnExampleNameNoNewFunctor(String example) {
    assertReadable(Analyzed.example(example));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "u <= t + 24h",
        "u <= x + 1h",
        "u <= x + 1h, u <= t + 7d",
        "u <= t + n",
        "u <= t + n * 1h",
        "u <= end_of(t, \"day\", \"Europe/London\")"
      })
  void norDoThoseOfAUsualWindow(String window) {
    String rule =
        """
        out(p) :- scan{parcel: p, depot: d, at: t, due: x, route: r}, patience(r, n),
                  !{ scan{parcel: p, depot: d, at: u}, t < u, %s }.
        """;
    assertReadable(new Source("test.dl", OUT + rule.formatted(window)));
  }

  @Test
  void aPlanIsSuspectIfEqualVariablesOrAnUndefinedValueCouldHideAWait() {
    assertThat(mayHaveErred("u <= t + 1h")).isFalse();
    assertThat(mayHaveErred("u = t, t + n <= u")).isTrue();
    assertThat(mayHaveErred("u = range(t, t + 4 / n)")).isTrue();
  }

  @Test
  void theOldGuardOfAnEndIsNoMissingWait() {
    String rule = "out(p) :- scan{parcel: p, at: t}, part_of(t, \"weekday\", \"UTC\") >= 6%s.";

    assertThat(mayBeUnsafe(rule.formatted(""), rule.formatted(", t <= " + START))).isFalse();
  }

  @Test
  void norIsAWaitForEveryDepotWhereThisBuildAwaitsThoseOfATable() {
    String rule =
        """
        out(p) :- scan{parcel: q, at: t}, p = q,
                  !{ dispatch{at: u}, u <= t + 1h, !{ %s dispatch{depot: d, at: v}, v <= t + %s } }.
        """;
    String written = rule.formatted("region(d, _),", "5h");

    assertThat(mayBeUnsafe(written, rule.formatted("", "5h"))).isFalse();
    assertThat(mayBeUnsafe(written, rule.formatted("", "4h"))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "u <= bucket(t, 1h)",
        "e = \"d001\", u <= t + 5h",
        "route_stop(_, e), u <= t + 5h"
      })
  void norIfTheOtherWaitIsNoLongerInSomeOtherWay(String other) {
    String rule =
        """
        out(p) :- scan{parcel: q, at: t}, p = q,
                  !{ dispatch{depot: e, at: u}, %s,
                     !{ %s dispatch{depot: d, at: v}, v <= t + %s } }.
        """;
    String written = rule.formatted(other, "region(d, _),", "5h");

    assertThat(mayBeUnsafe(written, rule.formatted(other, "", "5h"))).isFalse();
    assertThat(mayBeUnsafe(written, rule.formatted(other.replace("5h", "4h"), "", "4h"))).isTrue();
  }

  /** The second rule is planned as an earlier build planned the first. */
  private static boolean mayBeUnsafe(String written, String planned) {
    return EarlierPlanners.mayBeUnsafe(
        Analyzed.program(OUT + written),
        Compiler.compile(Analyzed.SCHEMA, new Source("test.dl", OUT + planned), Plans.SHARDED)
            .orElseThrow(),
        Plans.SHARDED,
        StartPoint.BEGINNING);
  }

  private static boolean mayHaveErred(String window) {
    String text =
        OUT
            + "out(p) :- scan{parcel: p, at: t, route: r}, patience(r, n), !{ dispatch{at: u}, %s }."
                .formatted(window);
    return EarlierPlanners.mayHaveErred(
        Analyzed.program(text), Analyzed.analysis(text), StartPoint.BEGINNING);
  }

  private static void assertReadable(Source source) {
    for (long until : List.of(Time.FOR_EVER, START + 1000)) {
      var startPoint = new StartPoint(START, OptionalLong.empty(), RunScope.WHOLE.endingAt(until));
      assertThat(
              Compiler.compile(Analyzed.SCHEMA, source, Plans.SHARDED, startPoint)
                  .orElseThrow()
                  .plan()
                  .toString()
                  .contains(Functor.WAIT_TIME.name()))
          .as("names WAIT_TIME")
          .isFalse();
    }
  }
}
