package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.node.fleet.Versions;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program owes the rows that a table from before its start was still waiting on. */
class StartAfterTableTest {
  /** The name of a depot's region gives the hours to wait. */
  private static final String MISSING =
      """
      .decl o(parcel: symbol, at: time) .output o
      o(p, t) :- scan{parcel: p, depot: d, at: t}, region(d, r), hours = strlen(r),
          !{ scan{parcel: p, at: u}, t < u, u <= t + hours * 1h }.
      """;

  private static final String LOST =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, depot: d, at: t}, region(d, _),
          !{ scan{parcel: p, at: u}, t < u, u <= t + 20h }.
      """;

  private static final StartPoint START = StartPoint.at(22 * HOUR);

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theyComeWhetherTheTableOrTheProgramWasFirst(boolean tableIsFirst) {
    ann.putRegion("ten  hours", HOUR);
    if (tableIsFirst) {
      ann.putRegion("2h", 20 * HOUR);
    }
    Deployment program = ann.deploy("p", MISSING, START);
    ann.putRegion("2h", 20 * HOUR);
    scanAroundTheTable();
    close(100);

    assertThat(parcelsOf(program))
        .containsExactlyInAnyOrder("open", "open for long", "open for longest", "own");
  }

  /** The first version began with the table, and gave up nothing but what came before its start. */
  @Test
  void aReplacementBeforeTheStartKeepsTheRowsThatAreOpenAtALaterTable() {
    ann.putRegion("2h", HOUR);
    ann.putRegion("2H", 20 * HOUR);
    Deployment program = ann.deploy("p", LOST, StartPoint.at(50 * HOUR));
    fleet.scan("open", "d000", 19 * HOUR, "arrive");

    String shorter =
        LOST.replace("(d, _)", "(d, \"2h\")").replace("20h", "4h")
            + "o(p) :- scan{parcel: p, status: \"lost\"}.";
    assertThat(ann.replace(program, shorter, 10 * HOUR)).isEqualTo(done(10 * HOUR, "p"));
    close(100);

    assertThat(parcelsOf(program)).containsExactly("open");
  }

  @Test
  void theyComeAfterAResume() {
    Deployment program = startAfterAShorterTable();
    close(23);
    Deployment now = ann.now("p");
    fleet.catalog.apply(
        new Change.ResumeProgram(
            now.id(), 1, CompiledProgram.compile(now, fleet.genesis(), now.startAfter(23 * HOUR))));
    close(100);

    assertThat(parcelsOf(program))
        .containsExactlyInAnyOrder("open", "open for long", "open for longest", "own");
  }

  @Test
  void theyComeAfterAnotherTableAndAReplacement() {
    Deployment program = startAfterAShorterTable();
    close(23);
    assertThat(ann.putRegion("2H", 24 * HOUR)).isEqualTo(done(24 * HOUR, "p"));
    close(26);
    assertThat(ann.replace(program, MISSING + "// again", 26 * HOUR))
        .isEqualTo(done(26 * HOUR, "p"));
    close(100);

    assertThat(parcelsOf(program)).contains("open", "open for long", "own");
  }

  /** Its waits are not known in advance, so each table decides the scans of its own time. */
  @Test
  void noneComesThatWasFinalUnderATableInBetweenEvenAfterAResume() {
    ann.putRegion("ten  hours", HOUR);
    ann.putRegion("1", 20 * HOUR);
    ann.putRegion("2h", 21 * HOUR);
    fleet.scan("open", "d000", 16 * HOUR, "arrive");
    fleet.scan("given", "d000", 20 * HOUR + 1, "arrive");
    fleet.scan("decided", "d000", 21 * HOUR, "arrive");
    Deployment program = ann.deploy("p", MISSING, START);
    close(23);
    Deployment now = ann.now("p");
    fleet.catalog.apply(
        new Change.ResumeProgram(
            now.id(), 1, CompiledProgram.compile(now, fleet.genesis(), now.startAfter(23 * HOUR))));
    close(100);

    assertThat(parcelsOf(program)).containsExactly("open");
  }

  /** The first table gave one row at 21.5 hours, and another at 22. */
  @Test
  void noneComesThatWasFinalAtTheStartOnceTheTextIsReplaced() {
    Deployment program = startAfterAShorterTable();
    fleet.scan("decided late", "d000", 11 * HOUR + HOUR / 2, "arrive");
    close(23);
    assertThat(
            ann.replace(program, MISSING.replace("hours =", "p != \"test\", hours ="), 23 * HOUR))
        .isEqualTo(done(23 * HOUR, "p"));
    close(100);

    assertThat(parcelsOf(program))
        .containsExactlyInAnyOrder("open", "open for long", "open for longest", "own");
  }

  /** The table at the start refuted the row. The one before it and the new text derive it. */
  @Test
  void aRowThatTheFirstTextNeverGaveStillComesFromALaterText() {
    String oneHour = MISSING.replace("region(d, r), hours = strlen(r)", "hours = 1");
    ann.putRegion("4  h", HOUR);
    ann.putRegion("ten  hours", 20 * HOUR);
    Deployment program = ann.deploy("p", MISSING, START);
    fleet.scan("open", "d000", 19 * HOUR + HOUR / 2, "arrive");
    fleet.scan("open", "d000", 25 * HOUR, "arrive");
    close(23);
    assertThat(ann.replace(program, oneHour, 23 * HOUR)).isEqualTo(done(23 * HOUR, "p"));
    close(100);

    assertThat(parcelsOf(program)).containsExactly("open", "open");
  }

  /** The founding table puts d000 in no region, so the longer wait applies. */
  @Test
  void theyComeFromAFoundingTableWhoseRelationIsAnOutput() {
    String outsideRegions =
        """
        .output region
        o(p, t) :- scan{parcel: p, depot: d, at: t}, !region(d, _),
            !{ scan{parcel: p, at: u}, t < u, u <= t + 5h }.
        """;
    Deployment program = ann.deploy("p", MISSING + outsideRegions);
    fleet.scan("open", "d000", 17 * HOUR, "arrive");
    assertThat(ann.putRegion("2h", 20 * HOUR)).isEqualTo(done(20 * HOUR, "p"));
    close(100);

    assertThat(ann.rowsAt("t0", program)).contains("open v1");
  }

  @Test
  void aTableWhoseWaitsAreOverIsNotEvaluated() {
    ann.putRegion("south", 10 * HOUR);

    assertThat(ann.deploy("p", LOST, StartPoint.at(30 * HOUR)).earlierRuns()).isEmpty();
  }

  @Test
  void aTableWithEndlessWaitsFromBeforeTheSinceIsNotEvaluated() {
    ann.putRegion("south", 10 * HOUR);
    var start = new StartPoint(30 * HOUR, OptionalLong.of(11 * HOUR));

    assertThat(ann.deploy("p", MISSING, start).earlierRuns()).isEmpty();
  }

  @Test
  void aReaderWhoseRowHasNoTimeTakesANewTableOnceFactsHaveExpired() {
    ann.putRegion("north", 0);
    Deployment program = ann.deploy("p", LOST, StartPoint.at(0));
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(60 * HOUR), OptionalLong.empty()));
    fleet.scan("expired", "d000", HOUR, "arrive");
    fleet.scan("open", "d000", 81 * HOUR, "arrive");
    close(100);
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isGreaterThan(HOUR);

    assertThat(ann.putRegion("south", 100 * HOUR)).isEqualTo(done(100 * HOUR, "p"));
    close(130);
    assertThat(ann.rowsAt("t0", program)).containsExactly("expired v1", "open v2");
  }

  @Test
  void itsShorterWindowLosesNothingOnceFactsHaveExpired() {
    ann.putRegion("north", 0);
    Deployment program = ann.deploy("p", LOST, StartPoint.at(0));
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(60 * HOUR), OptionalLong.empty()));
    fleet.scan("expired", "d000", HOUR, "arrive");
    fleet.scan("only just open", "d000", 80 * HOUR + 1, "arrive");
    close(100);
    fleet.world.run(60_000);

    assertThat(ann.replace(program, LOST.replace("20h", "2h"), 100 * HOUR))
        .isEqualTo(done(100 * HOUR, "p"));
    close(130);
    assertThat(ann.rowsAt("t0", program)).containsExactly("expired v1", "only just open v1");
  }

  @Test
  void aRuleAboutAFixedDateThatHasExpiredBarsNoTable() {
    String fixedDate = "o(d) :- region(d, _), !{ scan{depot: d, at: u}, 1h <= u, u <= 5h }.";
    ann.deploy("p", LOST + fixedDate);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(60 * HOUR), OptionalLong.empty()));
    fleet.scan("expired", "d000", HOUR, "arrive");
    close(100);
    fleet.world.run(60_000);

    assertThat(ann.putRegion("south", 100 * HOUR))
        .as("a table for a reader with a fixed date")
        .isEqualTo(done(100 * HOUR, "p"));
  }

  /** An earlier build's plan has the table at the start, and none from before it. */
  @Test
  void theyComeToAProgramThatAnEarlierBuildPlanned() {
    var tables = startAfterAShorterTable().startPoint().scope().tables();
    var scope = new RunScope(Time.FOR_EVER, tables, List.of());
    var alone = new StartPoint(START.start(), START.since(), scope);
    CompiledProgram earlier =
        CompiledProgram.compile(ScriptedFleet.SCHEMA, 1, new Source("old", MISSING), alone)
            .orElseThrow()
            .asOfAnEarlierBuild(ScriptedFleet.SCHEMA);
    var add = new Change.AddProgram("old", MISSING, 0, true).with(earlier);
    var single = new Versions(Tenure.FIRST, List.of(), List.of(), /* tablesKnown= */ 2);
    fleet.catalog.apply(add.with(add.options().withVersions(single)));
    close(100);

    List<String> parcels = parcelsOf(ann.now("old"));
    assertThat(parcels).contains("own");
    assertThat(parcels)
        .as("the rows of an earlier build's plan")
        .containsExactlyInAnyOrder("open", "open for long", "open for longest", "own");
  }

  private Deployment startAfterAShorterTable() {
    ann.putRegion("ten  hours", HOUR);
    ann.putRegion("2h", 20 * HOUR);
    scanAroundTheTable();
    return ann.deploy("p", MISSING, START);
  }

  private void scanAroundTheTable() {
    fleet.scan("decided before the start", "d000", 12 * HOUR, "arrive");
    fleet.scan("open", "d000", 15 * HOUR, "arrive");
    fleet.scan("open for long", "d000", 18 * HOUR, "arrive");
    fleet.scan("open for longest", "d000", 19 * HOUR, "arrive");
    fleet.scan("own", "d000", 21 * HOUR, "arrive");
  }

  private void close(int hour) {
    fleet.close(hour * HOUR, "d000", "d001");
    fleet.world.run(10_000);
  }

  private List<String> parcelsOf(Deployment program) {
    return ann.rowsAt("t0", program).stream().map(row -> row.replaceAll(" v\\d+$", "")).toList();
  }
}
