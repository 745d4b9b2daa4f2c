package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.question.Ask;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A question as of a time, and the count of the rows that wait. */
class AsOfTest {
  private static final String MISSING =
      """
      .decl missing(parcel: symbol, at: time)
      missing(p, t) :- scan{parcel: p, at: t, status: s}, s != "delivered",
                       !{ scan{parcel: p, at: u}, t < u, u <= t + 100 }.
      """;
  private static final String LATEST =
      """
      .decl o(parcel: symbol, status: symbol) .output o
      o(p, s) :- scan{parcel: p, at: t, status: s}, %s !{ scan{parcel: p, at: u}, u > t }.
      """;

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          ".stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol)",
          Map.of(),
          2);

  AsOfTest() {
    scan("lost", "d000", 100, "arrive");
    scan("done", "d000", 100, "arrive");
    scan("done", "d001", 150, "delivered");
    scan("open", "d001", 450, "arrive");
    scan("open", "d002", 520, "depart");
    scan("later", "d002", 700, "arrive");
    fleet.closeAll(600, "d000", "d001");
    fleet.closeAll(900, "d002");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "p = \"open\","})
  void theLatestScanNeedsNoBound(String filter) {
    String rules = LATEST.formatted(filter);
    assertThatThrownBy(() -> fleet.start(rules, Optional.empty(), OptionalLong.of(500)))
        .hasMessageContaining("unbounded-need");

    assertThat(fleet.finish(asOf(rules, OptionalLong.of(500))))
        .contains(List.of("o", "open", "arrive"))
        .hasSize(filter.isEmpty() ? 3 : 1);
    Ask closed = asOf(rules, OptionalLong.empty());
    assertThat(fleet.finish(closed))
        .contains(List.of("o", "open", "depart"))
        .hasSize(filter.isEmpty() ? 3 : 1);
    assertThat(closed.asOf()).hasValue(600);
    assertThat(closed.countWaitingRows(() -> true)).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n = count : missing(_, _)",
        "n = count : { scan{parcel: p, at: t, status: \"arrive\"}, !{ scan{parcel: p, at: u}, t < u, u <= t + 100 } }"
      })
  void noParcelCountsAsMissingBeforeItsTime(String count) {
    String rules = MISSING + ".decl o(n: number) .output o, missing o(n) :- " + count + ".";
    Ask ask = asOf(rules, OptionalLong.of(500));

    assertThat(fleet.finish(ask))
        .containsExactlyInAnyOrder(List.of("o", 1L), List.of("missing", "lost", 100L));
    assertThat(ask.countWaitingRows(() -> true)).hasValue(1);
  }

  @Test
  void aBoundHoldsBesideAnAtomThatHasNone() {
    String rules =
        """
        .decl o(parcel: symbol) .output o
        o(p) :- scan{parcel: p, at: t, status: "arrive"},
                !{ scan{parcel: p, at: u}, t < u, u <= t + 100, scan{parcel: p, at: v}, v >= u }.
        """;
    assertThat(fleet.finish(asOf(rules, OptionalLong.of(500))))
        .containsExactly(List.of("o", "lost"));
  }

  @Test
  void aMinimumAndAThresholdThatAreFinalCountThoughTheirBoundsLieLater() {
    String rules =
        """
        .decl next(parcel: symbol, at: time) .decl busy(parcel: symbol)
        next(p, m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 9000 }.
        busy(p) :- scan{parcel: p, at: t}, count : { scan{parcel: p, at: u}, u <= t + 9000 } >= 2.
        .decl o(a: number, b: number) .output o
        o(a, b) :- a = count : next(_, _), b = count : busy(_).
        """;
    assertThat(fleet.finish(asOf(rules, OptionalLong.empty())))
        .containsExactly(List.of("o", 2L, 2L));
  }

  @Test
  void ticksEndThere() {
    String rules =
        """
        .decl o(w: time, n: number) .output o
        o(w, n) :- tick(200, w), n = count : { scan{at: t}, t >= w }.
        """;
    assertThat(fleet.finish(asOf(rules, OptionalLong.of(500))))
        .containsExactlyInAnyOrder(
            List.of("o", 0L, 4L), List.of("o", 200L, 1L), List.of("o", 400L, 1L));
  }

  @Test
  void aLateFactCountsFromWhenItWasRecorded() {
    fleet.play(new Fact("scan_late", "d000", 601, List.of("lost", "d000", 300L, "depart", 601L)));
    fleet.closeAll(800, "d000", "d001");
    String rules = ".late scan 1s\n" + LATEST.formatted("p = \"lost\",");

    assertThat(fleet.finish(asOf(rules, OptionalLong.of(600))))
        .containsExactly(List.of("o", "lost", "arrive"));
    assertThat(fleet.finish(asOf(rules, OptionalLong.of(601))))
        .containsExactly(List.of("o", "lost", "depart"));
  }

  @Test
  void aQuestionThatWaitsOutALatenessSaysSo() {
    String rules =
        """
        .late scan 1s
        .decl o(parcel: symbol) .output o
        o(p) :- scan{parcel: p, at: t}, t <= 500, !{ scan{parcel: p, at: u}, t < u, u <= 500 }.
        """;
    Ask ask = fleet.start(rules, Optional.empty(), OptionalLong.empty());

    assertThat(fleet.finish(ask)).isEmpty();
    assertThat(ask.countWaitingRows(() -> true)).hasValue(3);
  }

  @Test
  void theCountReadsNoFactThatTheQuestionDoesNot() {
    fleet.catalog.apply(new Change.Expire(200, 200));
    Ask ask =
        fleet.start(
            MISSING + ".output missing", Optional.of(StartPoint.at(400)), OptionalLong.empty());

    assertThat(fleet.finish(ask)).isEmpty();
    assertThat(ask.countWaitingRows(() -> true)).hasValue(1);
    assertThat(fleet.catalog.fleet().programs()).isEmpty();
  }

  private Ask asOf(String rules, OptionalLong time) {
    var options =
        new Ask.Options(Optional.empty(), Optional.empty(), Optional.empty(), true, false);
    return new Ask(fleet, new Source("q.dl", rules), Optional.empty(), time, options);
  }

  private void scan(String parcel, String depot, long at, String status) {
    fleet.play(new Fact("scan", depot, at, List.of(parcel, depot, at, status)));
  }
}
