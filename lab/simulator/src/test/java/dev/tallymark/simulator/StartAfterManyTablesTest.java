package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A reader with a start needs no plan for the tables before it. */
class StartAfterManyTablesTest {
  private static final int TABLES = 10;

  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock, due: time)
      .static hub(depot: symbol)
      """;

  private static final String DUE_IN_ROW =
      """
      .decl o(parcel: symbol, time: time) .output o
      o(p, x) :- scan{parcel: p, depot: d, at: t, due: x}, hub(d),
          !{ scan{parcel: p, at: u}, t < u, u <= x }.
      """;

  private static final String DUE_NOT_IN_ROW = DUE_IN_ROW.replace("o(p, x)", "o(p, t)");

  private QuestionFleet fleet =
      new QuestionFleet(1, SCHEMA, Map.of("hub", List.of(List.of("d000"))), 1);

  @Test
  void aQuestionWhoseRowTellsItsWaitGivesWhatWasOpenAtItsStart() {
    scan("over", "d000", 1, 100);
    scan("open", "d000", 1, 150);
    putManyTables();

    Ask ask = askAfterTheTables(DUE_IN_ROW);

    assertThat(parcelsOf(ask)).containsExactly("open");
  }

  @Test
  void aRowThatOnlyAReplacedTableGivesDoesNotCome() {
    scan("twice", "d000", 1, 150);
    scan("twice", "d001", 1, 2);
    putHubs(10, "d001");

    assertThat(parcelsOf(askAfterTheTables(DUE_NOT_IN_ROW))).isEmpty();
  }

  /** A plan with a copy of the rules for each table is refused after about 120 of them. */
  @Test
  void thePlanForARowThatDoesNotTellItsWaitDoesNotGrowWithEachTable() {
    scan("open", "d000", 1, 150);
    putManyTables();

    Ask ask = askAfterTheTables(DUE_NOT_IN_ROW);

    assertThat(negationsOf(DUE_NOT_IN_ROW, ask))
        .as("the negations in the plan")
        .hasSizeLessThan(TABLES);
    assertThat(parcelsOf(ask)).containsExactly("open");
  }

  @Test
  void norDoesThePlanForAWaitThatListsAWholeTable() {
    String source =
        DUE_NOT_IN_ROW.replace("at: u},", "depot: e, at: u}, listed(e, _),")
            + ".decl listed(depot: symbol, rank: number) listed(d, 1) :- hub(d).";
    putManyTables();

    assertThat(negationsOf(source, askAfterTheTables(source)))
        .as("the negations in the plan")
        .hasSizeLessThan(TABLES);
  }

  @Test
  void norDoesThePlanThatLooksUpABlindedValueInANegatedTable() {
    String blinded = SCHEMA.replace("parcel: symbol", "parcel: symbol blinded");
    fleet = new QuestionFleet(1, blinded, Map.of("hub", List.of(List.of("d000"))), 1);
    String source = DUE_NOT_IN_ROW.replace("hub(d)", "!hub(p)");
    putTables(2 * TABLES);

    // If the parcel is not blinded, there are 16.
    assertThat(negationsOf(source, askAfterTheTables(source)).size())
        .as("the negations in the plan")
        .isLessThan(2 * TABLES);
  }

  private List<Analysis.Verdict> negationsOf(String source, Ask ask) {
    return Compiler.compile(
            fleet.schema(), new Source("p", source), new Layout.Fleet(1), ask.covered())
        .orElseThrow()
        .analysis()
        .points();
  }

  private Ask askAfterTheTables(String source) {
    fleet.closeAll(160 * HOUR, "d000", "d001", "d002");
    fleet.world.run(5_000);
    return fleet.start(source, Optional.of(StartPoint.at(140 * HOUR)), OptionalLong.empty());
  }

  private List<Object> parcelsOf(Ask ask) {
    return fleet.finish(ask).stream().<Object>map(row -> row.get(1)).toList();
  }

  private void scan(String parcel, String depot, int hour, int due) {
    List<Object> values = List.of(parcel, depot, hour * HOUR, due * HOUR);
    fleet.play(new Fact("scan", depot, hour * HOUR, values));
  }

  private void putManyTables() {
    putTables(TABLES);
  }

  private void putTables(int count) {
    for (int hour = 2; hour < 2 + count; hour++) {
      putHubs(hour, "d000", "planned " + hour);
    }
  }

  private void putHubs(int fromHour, String... hubs) {
    fleet.world.run(5_000);
    var rows =
        StaticTable.Rows.of(
            "hub", Stream.of(hubs).map(hub -> Values.encode(List.of(hub))).toList());
    var table = new NewTable(rows, OptionalLong.of(fromHour * HOUR), "admin", 0, false);
    ReplaceOutcome outcome =
        fleet.await(
            (node, done) -> node.tally().replacements().replace(node.catalog(), table, done));
    assertThat(outcome).isInstanceOf(ReplaceOutcome.Done.class);
  }
}
