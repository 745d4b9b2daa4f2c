package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.replace.Replacements;
import dev.tallymark.tally.why.Explanation;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A row that is not in the answers' log is still judged by the rules and tables of its time. */
class WhyOfEarlierRowsTest {
  private static final long HOUR = 3_600_000;
  private static final String LISTED =
      ".decl o(parcel: symbol, at: time) .output o o(p, t) :- scan{parcel: p, at: t}, listed(p).";

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          ".stream scan(parcel: symbol, depot: symbol owner, at: time clock) .static listed(parcel: symbol)",
          Map.of("listed", List.of(List.of("A"))),
          1);

  @Test
  void anAnswerThatHasExpired() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.empty(), OptionalLong.of(10 * HOUR)));
    fleet.deploy("p", LISTED, StartPoint.BEGINNING);
    scanBoth();
    listOnlyB();
    close(100 * HOUR);
    fleet.world.run(120_000);

    assertOnlyAIsDerived();
  }

  @Test
  void aRowFromBeforeTheStartAndALaterTable() {
    fleet.deploy("p", LISTED, after(2 * HOUR));
    scanBoth();
    listOnlyB();
    close(100 * HOUR);

    assertOnlyAIsDerived();
  }

  @Test
  void aRowFromBeforeATableAndALaterStart() {
    scanBoth();
    listOnlyB();
    close(100 * HOUR);
    var add =
        new Change.AddProgram("p", LISTED, 0, true)
            .with(fleet.compile(LISTED, after(50 * HOUR)).orElseThrow());
    fleet.<Replacements.Added>await((node, done) -> node.tally().add(node.catalog(), add, done));
    fleet.world.run(5_000);

    assertOnlyAIsDerived();
  }

  @Test
  void aRowWhoseFactsLieOnBothSidesOfATableFromBeforeTheStart() {
    String pairs =
        LISTED.replace("listed(p)", "listed(p), scan{parcel: p, at: u}, t < u, u <= t + 9h");
    scanBoth();
    listOnlyB();
    for (String parcel : List.of("A", "B")) {
      fleet.play(new Fact("scan", "d000", 7 * HOUR, List.of(parcel, "d000", 7 * HOUR)));
    }
    close(100 * HOUR);
    var add =
        new Change.AddProgram("p", pairs, 0, true)
            .with(fleet.compile(pairs, after(50 * HOUR)).orElseThrow());
    fleet.<Replacements.Added>await((node, done) -> node.tally().add(node.catalog(), add, done));
    fleet.world.run(5_000);

    Deployment program = requireNonNull(fleet.catalog.fleet().programs().get("p"));
    assertThat(fleet.why(program, "o", Map.of("parcel", "B")).verdict())
        .isEqualTo(Explanation.Verdict.DERIVED);
    assertThat(fleet.why(program, "o", Map.of("parcel", "A")).verdict())
        .isEqualTo(Explanation.Verdict.NO_CANDIDATE);
  }

  @Test
  void aLaterStreamWithTheNameOfARelationHidesNoFactThatCameTooLate() {
    String scan = ".stream scan(parcel: symbol, depot: symbol owner, at: time clock) late 1h\n";
    var late = new QuestionFleet(1, scan, Map.of(), 1);
    Deployment program =
        late.deploy(
            "p",
            """
            .decl o, seen(parcel: symbol, at: time) .output o
            seen(p, t) :- scan{parcel: p, at: t}.
            o(p, t) :- scan{parcel: p, at: t}, !{ seen(p, u), t < u, u <= t + 2h }.
            """,
            StartPoint.BEGINNING);
    var wider = new Source("schema.dl", scan + scan.replace("scan", "seen"));
    late.catalog.apply(
        new Change.ExtendSchema(SchemaChanges.NONE.followedBy(wider, late.schema()).orElseThrow()));
    late.world.run(5_000);
    late.play(new Fact("scan", "d000", HOUR, List.of("A", "d000", HOUR)));
    late.closeAll(9 * HOUR, "d000", "d001", "d002");
    late.play(new Fact("scan_late", "d000", 0, List.of("A", "d000", 2 * HOUR, 0L)));

    assertThat(late.why(program, "o", Map.of("parcel", "A")).tooLate()).hasSize(1);
  }

  private static StartPoint after(long time) {
    return new StartPoint(time, OptionalLong.empty(), StartPoint.BEGINNING.scope());
  }

  private void assertOnlyAIsDerived() {
    Deployment program = requireNonNull(fleet.catalog.fleet().programs().get("p"));
    assertThat(fleet.why(program, "o", Map.of("parcel", "A")).verdict())
        .isEqualTo(Explanation.Verdict.DERIVED);
    assertThat(fleet.why(program, "o", Map.of("parcel", "B")).verdict())
        .isEqualTo(Explanation.Verdict.NO_CANDIDATE);
  }

  private void scanBoth() {
    for (String parcel : List.of("A", "B")) {
      fleet.play(new Fact("scan", "d000", HOUR, List.of(parcel, "d000", HOUR)));
    }
    close(3 * HOUR);
  }

  private void close(long through) {
    fleet.closeAll(through, "d000", "d001", "d002");
    fleet.world.run(5_000);
  }

  private void listOnlyB() {
    var rows = StaticTable.Rows.of("listed", List.of(Values.encode(List.of("B"))));
    var table = new NewTable(rows, OptionalLong.of(5 * HOUR), "admin", 0, false);
    ReplaceOutcome outcome =
        fleet.await(
            (node, done) -> node.tally().replacements().replace(node.catalog(), table, done));
    assertThat(outcome).isInstanceOf(ReplaceOutcome.Done.class);
  }
}
