package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new version catches up on the ticks and the deadlines that the old one had open. */
class RowsWithNoFactTest {
  /** Each row is a tick, and the scans of the period before it. */
  private static final String REPORT =
      """
      .decl o(end: time, scans: number) .output o
      o(w, n) :- tick(%1$s, w),
          n = count : { scan{at: t}, w - %1$s < t, t <= w }, n != 0.
      """;

  /** The regions serve as a table of parcels, and of the hours at which they are due. */
  private static final String OVERDUE =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- region(p, hour), due = to_number(hour) * 1h, !{ scan{parcel: p, at: u}, u <= due }.
      """;

  private ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private Reviser ann = new Reviser(fleet, "t0");

  @Test
  void aShorterPeriodSkipsNoScan() {
    assertThat(reportsIfReplacedBy(REPORT.formatted("1h")))
        .containsExactlyInAnyOrder("12 v1", "14 v2", "30 v2");
  }

  @Test
  void anEditThatKeepsThePeriodTakesEffectAtOnce() {
    assertThat(reportsIfReplacedBy(REPORT.formatted("12h").replace("o(w, n)", "o(w, n + 1)")))
        .containsExactlyInAnyOrder("12 v1", "24 v2", "36 v2");
  }

  @Test
  void norOneThatAFilterPicksAndThatBeginsAtAListedTime() {
    String byShift =
        """
      .decl o(end: time, scans: number) .output o
      o(w, n) :- tick(1h, w), region(from, to),
            w = to_number(to) * 1h, s = to_number(from) * 1h,
          n = count : { scan{at: t}, s < t, t <= w }, n != 0.
      """;

    put(0, "0 12", "12 26", "26 40");

    assertThat(reportsIfReplaced(byShift, REPORT.formatted("1h")))
        .containsExactlyInAnyOrder("12 v2", "14 v3", "30 v3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeadlineThatMovesIntoThePastIsKept(boolean isDeployedFirst) {
    put(HOUR, "moved 30", "moved,scanned 30", "postponed 25", "cancelled 25", "same 25");
    if (isDeployedFirst) {
      ann.deploy("p", OVERDUE, StartPoint.at(19 * HOUR));
    }
    put(20 * HOUR, "moved 10", "moved,scanned 10", "postponed 40", "same 25", "history 5");
    Deployment program = ann.deploy("p", OVERDUE, StartPoint.at(19 * HOUR));
    fleet.scan("moved,scanned", "d000", 8 * HOUR, "arrive");
    fleet.scan("postponed", "d000", 35 * HOUR, "arrive");

    var stored = new Out();
    program.write(stored);
    assertThat(Deployment.read(new In(stored.toBytes()))).isEqualTo(program);
    close(50);

    assertThat(ann.rowsAt("t1", program))
        .map(row -> row.replaceAll(" v\\d+", ""))
        .containsExactlyInAnyOrder("moved", "same");
    assertThat(ann.now("p").earlierRuns()).isEmpty();
  }

  @Test
  void soIsThatOfABlindedParcel() {
    fleet = ScriptedFleet.blinded(2, 2, 1);
    ann = new Reviser(fleet, "t0");
    put(HOUR, "moved 30", "scanned 30", "cancelled 25");
    Deployment program = ann.deploy("p", OVERDUE, StartPoint.at(2 * HOUR));
    fleet.scan("scanned", "d000", 8 * HOUR, "arrive");
    close(20);

    put(20 * HOUR, "moved 10", "scanned 10");
    close(50);

    assertThat(ann.rowsAt("t1", program)).containsExactly("moved v2");
  }

  @Test
  void aTableLeavesNoRunBehind() {
    put(HOUR, "done 5", "postponed 25", "cancelled 25", "sooner 30");
    ann.deploy("p", OVERDUE);
    put(20 * HOUR, "done 5", "postponed 40", "sooner 21", "history 5");

    close(21);
    assertThat(ann.now("p").earlierRuns()).isEmpty();
  }

  @Test
  void aTableThatCanBeReadInTwoWaysLosesNeitherRow() {
    put(HOUR, "twice 30", "twice 40", "moved 30");
    Deployment program = ann.deploy("p", OVERDUE, StartPoint.at(2 * HOUR));

    put(20 * HOUR, "twice 10", "moved 10");
    close(50);

    assertThat(ann.rowsAt("t1", program)).containsExactlyInAnyOrder("moved v2", "twice v2");
  }

  @Test
  void withoutHandoverNeitherCatchesUp() {
    put(HOUR, "moved 30", "later 30");
    Deployment program = ann.deploy("p", OVERDUE, StartPoint.at(2 * HOUR));

    assertThat(offer(20 * HOUR, false, "moved 10", "later 40")).isEqualTo(done(20 * HOUR, "p"));
    close(50);

    assertThat(ann.rowsAt("t1", program)).containsExactly("later v2");
  }

  private List<String> reportsIfReplacedBy(String next) {
    return reportsIfReplaced(REPORT.formatted("12h"), next);
  }

  private List<String> reportsIfReplaced(String first, String next) {
    Deployment program = ann.deploy("p", first);
    Stream.of(3, 14, 30).forEach(hour -> fleet.scan("A", "d000", hour * HOUR, "arrive"));
    close(17);
    assertThat(ann.replace(program, next, 17 * HOUR)).isEqualTo(done(17 * HOUR, "p"));
    close(50);
    assertThat(ann.now("p").earlierRuns()).isEmpty();
    return ann.rowsAt("t1", program).stream()
        .map(row -> row.split(" "))
        .map(row -> Long.parseLong(row[0]) / HOUR + " " + row[1])
        .toList();
  }

  private void put(long from, String... lines) {
    assertThat(offer(from, true, lines)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  private ReplaceOutcome offer(long from, boolean handover, String... lines) {
    List<byte[]> rows =
        Stream.of(lines)
            .map(line -> Values.encode(List.of((Object[]) line.split(" ", 2))))
            .toList();
    var request =
        new NewTable(
            StaticTable.Rows.of("region", rows),
            OptionalLong.of(from),
            "admin",
            0,
            false,
            handover);
    var outcome = new ArrayList<ReplaceOutcome>();
    fleet
        .tally("t0")
        .call(tally -> tally.replacements().replace(fleet.catalogOf("t0"), request, outcome::add));
    return ann.finish(outcome);
  }

  private void close(int hour) {
    fleet.close(hour * HOUR, "d000", "d001");
    fleet.world.run(20_000);
  }
}
