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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What nodes of an earlier build can read during an upgrade. */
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
