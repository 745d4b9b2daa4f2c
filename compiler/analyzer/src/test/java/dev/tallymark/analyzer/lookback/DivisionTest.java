package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a change divides an output, and for how long the old version goes on. */
class DivisionTest {
  private static final long HOUR = 3_600_000;
  private static final long AT = 100 * HOUR + 5;
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
          .stream scan(parcel: symbol, depot: symbol owner, at: time clock, due: time)
          .static patience(depot: symbol, hours: number)
          .static expected(parcel: symbol, due: time)
          """))
          .orElseThrow();

  private static final String MISSING =
      "o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + %s }.";
  private static final String HOURLY =
      """
      .decl lost(parcel: symbol, hour: time)
      lost(p, w) :- scan{parcel: p, at: t}, w = bucket(t, 1h), !{ scan{parcel: p, at: u}, t < u, u <= t + %s }.
      o(to_string(n), w) :- lost(_, w), n = count : { lost(_, w) }.
      """;

  @Test
  void anEditThatKeepsTheWaitTakesEffectAtOnceAndNeedsNoGuard() {
    ClockBounds rules = bounds(MISSING.formatted("24h"));
    Division division = between(rules, rules);

    assertThat(division.clocks()).containsEntry("o", AT - 24 * HOUR);
    assertThat(division.previousUntil()).isEqualTo(AT);
    assertThat(rules.stretches(Division.NONE, Time.NEVER, division)).isEmpty();
    assertThat(rules.stretches(division, AT, Division.NONE)).isEmpty();
  }

  @Test
  void aShorterWindowLetsTheOldRunGoOnForTheDifference() {
    ClockBounds old = bounds(MISSING.formatted("24h"));
    Division division = between(old, bounds(MISSING.formatted("10h")));

    assertThat(division.clocks()).containsEntry("o", AT - 10 * HOUR);
    assertThat(division.previousUntil()).isEqualTo(AT + 14 * HOUR);
    assertThat(old.stretches(Division.NONE, Time.NEVER, division)).isEmpty();
  }

  @Test
  void aLongerWindowLeavesOutWhatTheOldRulesHaveDecided() {
    ClockBounds next = bounds(MISSING.formatted("24h"));
    Division division = between(bounds(MISSING.formatted("10h")), next);

    assertThat(division.previousUntil()).isEqualTo(AT);
    assertThat(next.stretches(division, AT, Division.NONE).values())
        .map(Stretch::after)
        .containsExactly(AT - 10 * HOUR);
    assertThat(next.stretches(division, AT + 14 * HOUR, Division.NONE)).isEmpty();
  }

  @Test
  void aCountIsDividedAtTheEndOfAnHour() {
    Division division = between(bounds(HOURLY.formatted("24h")), bounds(HOURLY.formatted("12h")));

    assertThat(division.clocks()).containsEntry("o", 88 * HOUR - 1);
    assertThat(division.previousUntil()).isEqualTo(112 * HOUR - 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= end_of(t, DAY) + 1h }.",
        "o(p, x) :- scan{parcel: p, at: t}, x = end_of(t, DAY), !{ scan{parcel: p, at: u}, t < u, u <= x }.",
        "on(p, x) :- scan{parcel: p, at: t}, x = end_of(t, DAY). o(p, x) :- on(p, x), !{ scan{at: u}, u = x }.",
        "on(p, w) :- scan{parcel: p, at: t}, w = start_of(t, DAY). o(to_string(n), w) :- on(_, w), n = count : { on(_, w) }.",
        "on(p, start_of(t, DAY)) :- scan{parcel: p, at: t}. o(to_string(n), w) :- on(_, w), n = count : { on(_, w) }.",
        "on(p, end_of(t, DAY)) :- scan{parcel: p, at: t}. o(to_string(n), w) :- on(_, w), n = count : { on(_, w) }.",
        "on(p, t - t % 1d) :- scan{parcel: p, at: t}. o(to_string(n), w) :- on(_, w), n = count : { on(_, w) }.",
        "o(to_string(n), w) :- scan{at: t}, w = t - t % 1d, n = count : { scan{at: u}, u - u % 1d = w }.",
        "on(p, t / 1d) :- scan{parcel: p, at: t}. o(to_string(n), w) :- on(_, w), n = count : { on(_, w) }.",
        "on(p, t / 1d * 1d) :- scan{parcel: p, at: t}. o(to_string(n), w) :- on(_, w), n = count : { on(_, w) }.",
        "on(p, bucket(t, 1d) + 1d) :- scan{parcel: p, at: t}. o(to_string(n), w) :- on(_, w), n = count : { on(_, w) }.",
        "o(to_string(n), w) :- scan{at: t}, w = start_of(t, DAY), n = count : { scan{at: u}, start_of(u, DAY) = w }."
      })
  void aWindowOfADayIsDividedAtItsEnd(String text) {
    ClockBounds rules =
        bounds(".decl on(parcel: symbol, day: time) " + text.replace("DAY", "\"day\", \"UTC\""));
    Division division = between(rules, rules);

    assertThat(division.clocks()).containsEntry("o", 96 * HOUR - 1);
    assertThat(division.previousUntil()).isEqualTo(AT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "w = hop(t, 3h, 1h), n = count : { scan{depot: d, at: u}, w <= u, u < w + 3h }",
        "patience(d, h), w = bucket(t + h * 1h, 1d), n = count : { scan{depot: d, at: u}, bucket(u + h * 1h, 1d) = w }",
        "patience(d, h), w = bucket(t + h * 1h, 1d) - h * 1h, n = count : { scan{depot: d, at: u}, w <= u, u < w + 1d }",
        "patience(d, h), w = t - (t + h * 1h) % 1d, n = count : { scan{depot: d, at: u}, w <= u, u < w + 1d }"
      })
  void windowsThatNoClockKeepsApartAreDividedByTheirColumn(String body) {
    for (String head : List.of("to_string(n), w", "format_time(w, \"%F %H\"), n")) {
      ClockBounds rules =
          bounds("o(%s) :- scan{depot: d, at: t}, %s.".formatted(head, body), hours(2, 5));
      Division division = between(rules, rules);

      assertThat(division.windowOf("o")).as(head).isPresent();
      assertThat(division.previousUntil()).isLessThan(AT + 24 * HOUR);
    }
  }

  @Test
  void aTickCountsForItsWholePeriod() {
    ClockBounds rules =
        bounds("o(\"quiet\", w) :- tick(1h, w), !{ scan{at: t}, w <= t, t < w + 3h }.");

    assertThat(between(rules, rules).clocks()).containsEntry("o", 98 * HOUR - 1);
  }

  @Test
  void aWaitFromATableIsBoundedByItsRows() {
    String rules =
        MISSING.formatted("h * 1h").replace("at: t},", "depot: d, at: t}, patience(d, h),");
    Division division = between(bounds(rules, hours(20, 24)), bounds(rules, hours(12, 30)));

    assertThat(division.clocks()).containsEntry("o", AT - 12 * HOUR);
    assertThat(division.previousUntil()).isEqualTo(AT + 12 * HOUR);
  }

  @Test
  void theRangeOfATableBoundsTheLookBack() {
    ClockBounds rules =
        bounds(MISSING.formatted("h * 1h").replace("at: t},", "depot: d, at: t}, patience(d, h),"));
    RunScope scope = RunScope.WHOLE.with(List.of(new ColumnRange("patience", 1, 2, 30)));
    var start = new StartPoint(AT, OptionalLong.empty(), scope);

    assertThat(RestrictedProgram.of(rules.analysis(), start).lookBack().earliest())
        .isEqualTo(AT - 30 * HOUR + 1);
  }

  @Test
  void aClockIsNeverBelowTheOneBefore() {
    ClockBounds slow = bounds(MISSING.formatted("24h"));
    Division first = between(bounds(MISSING.formatted("1h")), slow);
    Division second =
        Division.between(slow, first, slow, editTo(slow), AT + HOUR, Time.NEVER, Assertions::fail);

    assertThat(second.clocks()).isEqualTo(first.clocks());
    assertThat(second.previousUntil()).isEqualTo(AT + HOUR);
  }

  @Test
  void aJoinGoesOnForItsSpanIfThatIsBounded() {
    String join = "o(p, t) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u%s.";
    ClockBounds bounded = bounds(join.formatted(", u <= t + 5h"));
    ClockBounds unbounded = bounds(join.formatted(""));

    assertThat(between(bounded, unbounded).previousUntil()).isEqualTo(AT + 5 * HOUR);
    assertThat(bounded.unboundedJoins(between(bounded, unbounded))).isEmpty();
    assertThat(between(unbounded, bounded).previousUntil()).isEqualTo(AT);
    assertThat(unbounded.unboundedJoins(between(unbounded, bounded))).containsExactly("o");
  }

  @Test
  void aRecursionThroughAllWindowsIsAnUnboundedJoin() {
    String rules =
        """
        .decl seen(parcel: symbol, hour: time)
        seen(p, bucket(t, 1h)) :- scan{parcel: p, at: t}.
        o(p, w) :- seen(p, w), !{ scan{parcel: p, at: u}, w + 1h <= u, u <= w + %s }.
        o(p, w) :- o(p, _), seen(_, w).
        """;
    ClockBounds old = bounds(rules.formatted("2h"));
    Division division = between(old, bounds(rules.formatted("3h")));

    assertThat(division.previousUntil()).isLessThan(Time.FOR_EVER);
    assertThat(old.unboundedJoins(division)).containsExactly("o");
  }

  @Test
  void aReadOfAStateIsNoPositiveFact() {
    ClockBounds rules =
        bounds(
            """
        .state seen(parcel: symbol)
        +seen(p) @ t :- scan{parcel: p, at: t}.
        o(p, t) :- scan{parcel: p, at: t}, seen(p) @ t.
        """);

    assertThat(rules.unboundedJoins(between(rules, rules))).isEmpty();
    assertThat(between(rules, rules).previousUntil()).isEqualTo(AT);
  }

  private static Division between(ClockBounds old, ClockBounds next) {
    return Division.between(
        old, Division.NONE, next, editTo(next), AT, Time.NEVER, Assertions::fail);
  }

  private static TableChange editTo(ClockBounds next) {
    return TableChange.none(next.analysis().program().relation("o").span().source().text());
  }

  private static TableRanges hours(long least, long most) {
    return (_, _) -> Optional.of(LongStream.of(least, most).summaryStatistics());
  }

  private static ClockBounds bounds(String rules) {
    return bounds(rules, TableRanges.UNKNOWN);
  }

  private static ClockBounds bounds(String rules, TableRanges ranges) {
    var source = new Source("p", ".decl o(what: symbol, at: time) .output o " + rules);
    return new ClockBounds(
        Language.check(SCHEMA, source).then(Analyzer::analyze).orElseThrow(), ranges);
  }
}
