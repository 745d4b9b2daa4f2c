package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.Depot;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four times the facts of one key should take about four times the work, and not sixteen. */
class WorkOfBusyKeysTest {
  private static final long DAY = 24 * HOUR;

  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "1, false"})
  void theCompleteAlertOverOneBarcodeWhoseScansAreTakenBack(int oneIn, boolean isLatestFirst)
      throws IOException {
    Path room = Path.of(System.getProperty("tallymark.home"), "examples/carrier/room");
    String schema = Files.readString(room.resolve("schema.dl")).replaceAll("\\.static .*", "");
    String alert =
        Files.readString(room.resolve("alert.dl")) + "\n.decl zone(depot: symbol, name: symbol)";

    assertLinear(
        count -> {
          OfficeFleet fleet = fleetOf(schema).withOffice();
          Deployment program = fleet.deploy("alert", alert);
          var scans = new ArrayList<byte[]>();
          var voids = new ArrayList<byte[]>();
          for (long i = 0; i < count; i++) {
            long at = DAY + i * (20 * HOUR / count);
            scans.add(Values.encode(List.of("NOREAD", "d000", at, "arrive")));
            if (i % oneIn == 0) {
              voids.add(Values.encode(List.of("NOREAD", at, "d000", at + 1)));
            }
          }
          assertThat(fleet.append("d000", "scan", scans)).isInstanceOf(Depot.Acked.class);
          assertThat(fleet.append("d000", "voided", isLatestFirst ? voids.reversed() : voids))
              .isInstanceOf(Depot.Acked.class);
          fleet.close(60 * DAY, OfficeFleet.OFFICE);
          return workThrough(4 * DAY, fleet, program);
        });
  }

  @Test
  void aTopByHop() {
    assertLinear(
        count -> {
          OfficeFleet fleet =
              fleetOf(".stream weighed(depot: symbol owner, at: time clock, grams: number)");
          Deployment program =
              fleet.deploy(
                  "heaviest",
                  """
                  .decl o(depot: symbol, from: time, grams: number) .output o
                  o(d, w, n) :- weighed{depot: d, at: t}, w = hop(t, 3h, 1h),
                    n = top(3) g : { weighed{depot: d, at: u, grams: g}, w <= u, u < w + 3h }.
                  """,
                  StartPoint.BEGINNING,
                  LocalWork.ALL_ON_SHARDS);
          var rows = new ArrayList<byte[]>();
          for (long i = 0; i < count; i++) {
            rows.add(Values.encode(List.of("d000", DAY + i, i * 7_919 % 30_011)));
          }
          assertThat(fleet.append("d000", "weighed", rows)).isInstanceOf(Depot.Acked.class);
          long work = workThrough(2 * DAY, fleet, program);
          assertThat(fleet.rows(program)).hasSize(9);
          return work;
        });
  }

  @Test
  @KnownBug("the growth of the work")
  void aCounter() {
    assertLinearInOneParcel(
        """
        .state seen(parcel: symbol, n: number)
        +seen(p, 1) @ t :- scan{parcel: p, at: t}, !seen(p, _) @ t.
        +seen(p, n + 1) @ t :- scan{parcel: p, at: t}, seen(p, n) @ t.
        -seen(p, n) @ t :- scan{parcel: p, at: t}, seen(p, n) @ t.
        o(p, t, n) :- scan{parcel: p, at: t}, seen(p, n) @ t.
        """);
  }

  @Test
  @KnownBug("the growth of the work")
  void aStateThatEachOtherStatusReplaces() {
    assertLinearInOneParcel(
        """
        .state last(parcel: symbol, status: number)
        +last(p, s) @ t :- scan{parcel: p, at: t, status: s}.
        -last(p, s) @ t :- scan{parcel: p, at: t, status: n}, last(p, s) @ t, s != n.
        o(p, t, s) :- scan{parcel: p, at: t}, last(p, s) @ t.
        """);
  }

  private static void assertLinearInOneParcel(String rules) {
    assertLinear(
        count -> {
          OfficeFleet fleet =
              fleetOf(
                  ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: number)");
          Deployment program =
              fleet.deploy("o", ".decl o(parcel: symbol, at: time, n: number) .output o\n" + rules);
          var rows = new ArrayList<byte[]>();
          for (long i = 0; i < count / 4; i++) {
            rows.add(Values.encode(List.of("NOREAD", "d000", DAY + i, i % 5)));
          }
          assertThat(fleet.append("d000", "scan", rows)).isInstanceOf(Depot.Acked.class);
          return workThrough(2 * DAY, fleet, program);
        });
  }

  private static void assertLinear(LongUnaryOperator workFor) {
    long few = workFor.applyAsLong(600);
    assertThat(few).isPositive();
    assertThat(workFor.applyAsLong(2_400)).as("the growth of the work").isLessThan(5 * few);
  }

  private static OfficeFleet fleetOf(String schema) {
    return new OfficeFleet(Language.schema(new Source("schema", schema)).orElseThrow(), 1, 1, 1, 1);
  }

  private static long workThrough(long close, OfficeFleet fleet, Deployment program) {
    fleet.close(close, "d000");
    fleet.nodes.world.run(60_000);
    assertThat(fleet.nodes.progressOf("t0", program)).isGreaterThan(close - DAY);
    var usage = new ArrayList<Tally.Usage>();
    fleet.nodes.tally("t0").call(node -> node.usage(program, usage::add));
    fleet.nodes.settle();
    return usage.getFirst().meters().orElseThrow().work();
  }
}
