package dev.tallymark.simulator;

import static dev.tallymark.tally.why.Explanation.Verdict.DERIVED;
import static dev.tallymark.tally.why.Explanation.Verdict.REFUTED;
import static dev.tallymark.tally.why.Explanation.Verdict.WAITING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.why.Explanation;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A window of 2 hours becomes one of 20 at 10:00. The scan at 1:00 has had its total of 1 by then,
 * and the new version counts 2 for it. The scan at 9:00 has had none.
 */
class WhyOfSecondTotalsTest {
  private static final long HOUR = 3_600_000;

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          """
          .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
          .static window(parcel: symbol, hours: number)
          """,
          Map.of("window", List.of(List.of("A", 2L))),
          1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyKeepsItsFirstTotal(boolean answersExpire) {
    if (answersExpire) {
      fleet.catalog.apply(new Change.Retain(OptionalLong.empty(), OptionalLong.of(10 * HOUR)));
    }
    lengthenTheWindow();
    close(100);
    fleet.world.run(120_000);

    Explanation second = why(Map.of("parcel", "A", "at", HOUR, "n", 2L));
    assertThat(second.verdict()).isEqualTo(REFUTED);
    assertThat(totalOf(second.tree().getFirst().because().getFirst().because().getFirst().row()))
        .isEqualTo(1L);
    Explanation key = why(Map.of("parcel", "A", "at", HOUR));
    assertThat(key.verdict()).isEqualTo(DERIVED);
    assertThat(key.tree()).map(root -> totalOf(root.row())).containsExactly(1L);
    assertThat(why(Map.of("parcel", "A", "at", 9 * HOUR, "n", 1L)).verdict()).isEqualTo(DERIVED);
  }

  @Test
  void aSecondTotalIsNotWaitedFor() {
    lengthenTheWindow();
    close(11);

    assertThat(why(Map.of("parcel", "A", "at", HOUR, "n", 2L)).verdict()).isEqualTo(REFUTED);
    assertThat(why(Map.of("parcel", "A", "at", 9 * HOUR, "n", 1L)).verdict()).isEqualTo(WAITING);
  }

  @Test
  void aTotalAloneDoesNotFindASecondOne() {
    lengthenTheWindow();
    close(100);

    assertThatThrownBy(() -> why(Map.of("n", 2L))).hasMessageContaining("keep their first");
  }

  @Test
  void aLabelWithNoYearKeepsItsFirstTotalForThatYearAlone() {
    fleet.deploy(
        "p",
        """
        .decl o(parcel: symbol, day: symbol, n: number) .output o
        o(p, format_time(w, "%m-%d"), n) :- scan{parcel: p, at: t}, w = bucket(t, 1d), window(p, h),
          h >= 0, h <= 20, n = count : { scan{parcel: p, at: u}, w <= u, u <= w + h * 1h }.
        """,
        StartPoint.BEGINNING);
    scanAndLengthen();
    close(100);

    assertThat(why(Map.of("parcel", "A", "day", "01-01", "n", 2L)).verdict()).isEqualTo(REFUTED);

    for (long hour : List.of(8_761L, 8_762L, 8_763L)) {
      fleet.play(new Fact("scan", "d000", hour * HOUR, List.of("A", "d000", hour * HOUR)));
    }
    close(8_765);
    assertThat(why(Map.of("parcel", "A", "day", "01-01", "n", 3L)).verdict()).isEqualTo(WAITING);
  }

  private static Object totalOf(Map<String, Term> row) {
    return QuestionFleet.valueOf(requireNonNull(row.get("n")));
  }

  private Explanation why(Map<String, Object> row) {
    return fleet.why(requireNonNull(fleet.catalog.fleet().programs().get("p")), "o", row);
  }

  private void lengthenTheWindow() {
    fleet.deploy(
        "p",
        """
        .decl o(parcel: symbol, at: time, n: number) .output o
        o(p, t, n) :- scan{parcel: p, at: t}, window(p, h), h >= 0, h <= 20,
          n = count : { scan{parcel: p, at: u}, t <= u, u <= t + h * 1h }.
        """,
        StartPoint.BEGINNING);
    scanAndLengthen();
  }

  private void scanAndLengthen() {
    for (long at : List.of(HOUR, 9 * HOUR)) {
      fleet.play(new Fact("scan", "d000", at, List.of("A", "d000", at)));
    }
    close(9);
    var rows = StaticTable.Rows.of("window", List.of(Values.encode(List.of("A", 20L))));
    var table = new NewTable(rows, OptionalLong.of(10 * HOUR), "admin", 0, false);
    ReplaceOutcome outcome =
        fleet.await(
            (node, done) -> node.tally().replacements().replace(node.catalog(), table, done));
    assertThat(outcome).isInstanceOf(ReplaceOutcome.Done.class);
  }

  private void close(long hour) {
    fleet.closeAll(hour * HOUR, "d000", "d001", "d002");
    fleet.world.run(5_000);
  }
}
