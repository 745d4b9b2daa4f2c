package dev.tallymark.simulator;

import static dev.tallymark.tally.why.Explanation.Verdict.DERIVED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.why.Explanation;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The hub is d000 until 6:00, and then d001. A hold at a hub opens a case 3 hours later. */
class WhyOfChangedStatesTest {
  private static final long HOUR = 3_600_000;

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          """
          .stream scan(parcel: symbol, depot: symbol owner, at: time clock, action: symbol)
          .static hub(depot: symbol)
          """,
          Map.of("hub", List.of(List.of("d000"))),
          1);

  @Test
  void anInsertionThatChangedNothingIsNotDerived() {
    fleet.deploy(
        "p",
        """
        .state open(parcel: symbol) .output open
        +open(p) @ t :- scan{parcel: p, depot: d, at: t, action: "hold"}, hub(d),
          !{ scan{parcel: p, at: u, action: "void"}, t < u, u <= t + 3h }.
        -open(p) @ t :- scan{parcel: p, at: t, action: "release"}.
        """,
        StartPoint.BEGINNING);
    hold("open already", "d000", 1);
    hold("open already", "d001", 5);
    hold("new", "d001", 5);
    close(6);
    var rows = StaticTable.Rows.of("hub", List.of(Values.encode(List.of("d001"))));
    var table = new NewTable(rows, OptionalLong.empty(), "admin", 0, false);
    ReplaceOutcome outcome =
        fleet.await(
            (node, done) -> node.tally().replacements().replace(node.catalog(), table, done));
    assertThat(outcome).isInstanceOf(ReplaceOutcome.Done.class);
    close(20);

    assertThat(whyInserted("open already", 1).verdict()).isEqualTo(DERIVED);
    assertThat(whyInserted("new", 5).verdict()).isEqualTo(DERIVED);
    assertThatThrownBy(() -> whyInserted("open already", 5))
        .hasMessageContaining("not among the answers");
  }

  private Explanation whyInserted(String parcel, long hour) {
    return fleet.why(
        requireNonNull(fleet.catalog.fleet().programs().get("p")),
        "open",
        Map.of("parcel", parcel, "at", hour * HOUR, "change", "insert"));
  }

  private void hold(String parcel, String depot, long hour) {
    fleet.play(new Fact("scan", depot, hour * HOUR, List.of(parcel, depot, hour * HOUR, "hold")));
  }

  private void close(long hour) {
    fleet.closeAll(hour * HOUR, "d000", "d001", "d002");
    fleet.world.run(5_000);
  }
}
