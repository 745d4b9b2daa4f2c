package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A question may end past what most depots have closed, and still no table begins before that. */
class QuestionAheadOfTheDepotsTest {
  private static final String SCHEMA =
      """
      .stream scan(depot: symbol owner, at: time clock)
      .reference account(customer: symbol key, at: time clock, region: symbol)
      .static region(depot: symbol, name: symbol)
      """;
  private static final String AT_ONE_DEPOT =
      ".decl o(region: symbol) .output o o(r) :- scan{depot: \"d000\"}, region(\"d000\", r).";
  private static final String OF_ACCOUNTS =
      ".decl o(customer: symbol) .output o o(c) :- account{customer: c, region: r} @ 1h, region(_, r).";

  private final QuestionFleet fleet =
      new QuestionFleet(1, SCHEMA, Map.of("region", List.of(List.of("d000", "north"))), 1);

  QuestionAheadOfTheDepotsTest() {
    fleet.world.setWallMillis(200 * HOUR);
    fleet.play(new Fact("scan", "d000", 50 * HOUR, List.of("d000", 50 * HOUR)));
    fleet.closeAll(10 * HOUR, "d000", "d001", "d002");
  }

  @Test
  void aTableBeginsAfterItThoughItsDepotIsOff() {
    fleet.closeAll(100 * HOUR, "d000");
    assertThat(fleet.finish(ask(AT_ONE_DEPOT, OptionalLong.of(100 * HOUR))))
        .containsExactly(List.of("o", "north"));
    var _ = fleet.world.network().isolate(ScriptedFleet.site("d000"));

    assertThat(putTable(OptionalLong.of(20 * HOUR)))
        .isEqualTo(new ReplaceOutcome.Closed(100 * HOUR));
    assertThat(putTable(OptionalLong.empty())).isEqualTo(Reviser.done(100 * HOUR));
  }

  @Test
  void noQuestionPutsTablesOffIntoTheFuture() {
    fleet.closeAll(900 * HOUR, "d000");

    assertThatThrownBy(() -> fleet.finish(ask(AT_ONE_DEPOT, OptionalLong.of(900 * HOUR))))
        .hasMessageContaining("final only up to");
    assertThat(putTable(OptionalLong.empty())).isEqualTo(Reviser.done(10 * HOUR));
    assertThat(fleet.finish(ask(AT_ONE_DEPOT, OptionalLong.empty()))).hasSize(1);
  }

  @Test
  void oneOfReferencesAndTablesEndsWhereTheDepotsHaveClosed() {
    openOfficeThrough(100 * HOUR);

    Ask usual = ask(OF_ACCOUNTS, OptionalLong.empty());
    assertThat(usual.through()).isEqualTo(10 * HOUR);
    var _ = fleet.finish(usual);
    var _ = fleet.finish(ask(OF_ACCOUNTS, OptionalLong.of(60 * HOUR)));

    assertThat(putTable(OptionalLong.empty())).isEqualTo(Reviser.done(60 * HOUR));
  }

  @Test
  void butItNeedsNoneOfThem() {
    openOfficeThrough(100 * HOUR);
    for (String depot : List.of("d000", "d001", "d002")) {
      var _ = fleet.world.network().isolate(ScriptedFleet.site(depot));
    }

    assertThat(ask(OF_ACCOUNTS, OptionalLong.empty()).through()).isEqualTo(100 * HOUR);
  }

  @Test
  void oneOfReferencesAndTicksEndsWhereTheDepotsHaveClosed() {
    openOfficeThrough(100 * HOUR);

    Ask ticking =
        ask(
            ".decl o(hour: time, n: number) .output o o(w, n) :- tick(5h, w), n = count : { account{} @ w + 1 }.",
            OptionalLong.empty());

    assertThat(ticking.through()).isEqualTo(10 * HOUR);
    assertThat(fleet.finish(ticking)).contains(List.of("o", 10 * HOUR, 0L));
  }

  private void openOfficeThrough(long time) {
    fleet.catalog.apply(new Change.AddSite("office", ScriptedFleet.site("office"), "a hash", true));
    fleet.startDepot("office");
    fleet.world.run(20_000);
    fleet.closeAll(time, "office");
  }

  private ReplaceOutcome putTable(OptionalLong from) {
    var rows = StaticTable.Rows.of("region", List.of(Values.encode(List.of("d000", "south"))));
    var table = new NewTable(rows, from, "admin", 0, false);
    return fleet.await(
        (node, done) -> node.tally().replacements().replace(node.catalog(), table, done));
  }

  private Ask ask(String source, OptionalLong through) {
    return fleet.start(source, Optional.empty(), through);
  }
}
