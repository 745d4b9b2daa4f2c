package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program catches up at each table after its start, and has no run for an earlier one. */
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

  private static final StartPoint START = StartPoint.at(19 * HOUR);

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
        .containsExactlyInAnyOrder("first", "open", "open for long", "open for longest", "own");
  }

  @Test
  void noneComesThatCaughtUpBeforeTheStart() {
    ann.putRegion("ten hours", HOUR);
    ann.putRegion("2h", 20 * HOUR);
    scanAroundTheTable();

    Deployment program = ann.deploy("p", MISSING, StartPoint.at(22 * HOUR));
    assertThat(program.earlierRuns()).isEmpty();
    close(100);

    assertThat(parcelsOf(program)).containsExactly("own");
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
        .containsExactlyInAnyOrder("first", "open", "open for long", "open for longest", "own");
  }

  @Test
  void theyComeAfterAnotherTableAndAReplacement() {
    Deployment program = startAfterAShorterTable();
    close(23);
    assertThat(ann.putRegion("2H", 24 * HOUR)).isEqualTo(done(24 * HOUR, "p"));
    close(26);
    assertThat(
            ann.replace(program, MISSING.replace("hours =", "p != \"test\", hours ="), 26 * HOUR))
        .isEqualTo(done(26 * HOUR, "p"));
    close(100);

    assertThat(parcelsOf(program)).contains("open", "open for long", "own");
  }

  @Test
  void noneComesThatWasFinalAtTheStartOnceTheTextIsReplaced() {
    Deployment program = startAfterAShorterTable();
    fleet.scan("decided late", "d000", 8 * HOUR + HOUR / 2, "arrive");
    close(23);
    assertThat(
            ann.replace(program, MISSING.replace("hours =", "p != \"test\", hours ="), 23 * HOUR))
        .isEqualTo(done(23 * HOUR, "p"));
    close(100);

    assertThat(parcelsOf(program))
        .containsExactlyInAnyOrder("first", "open", "open for long", "open for longest", "own");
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

    assertThat(ann.rowsAt("t0", program)).contains("open v2");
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
    assertThat(ann.rowsAt("t0", program)).containsExactly("expired v1", "only just open v2");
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

  private Deployment startAfterAShorterTable() {
    ann.putRegion("ten  hours", HOUR);
    ann.putRegion("2h", 20 * HOUR);
    scanAroundTheTable();
    return ann.deploy("p", MISSING, START);
  }

  private void scanAroundTheTable() {
    fleet.scan("decided before the start", "d000", 9 * HOUR, "arrive");
    fleet.scan("first", "d000", 10 * HOUR, "arrive");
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
