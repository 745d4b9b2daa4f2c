package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rule whose only wait is a read as of its tick. A change at the tick itself does not count. */
class ReadsAtATickTest {
  private static final String RULES =
      """
      .state gold(customer: symbol)
      +gold(c) @ t :- booked{parcel: "joins", customer: c, at: t}.
      -gold(c) @ t :- booked{parcel: "leaves", customer: c, at: t}.
      .decl o(at: time, n: number) .output o
      o(w, n) :- tick(10s, w), %s.
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n = count : { account{customer: c, tier: "gold"} @ w }      | 0 1 2 1
          n = count : { gold(c) @ w }                                 | 0 1 2 1
          account{customer: "a", tier: "gold"} @ w, n = 1             | - 1 1 -
          gold("a") @ w, n = 1                                        | - 1 1 -
          !account{customer: "b"} @ w, n = 1                          | 1 1 - -
          !gold("b") @ w, n = 1                                       | 1 1 - -
          """)
  void itGivesARowOnceItsTickIsClosed(String read, String expected) {
    for (LocalWork where : List.of(LocalWork.AT_DEPOTS, LocalWork.ALL_ON_SHARDS)) {
      var fleet = new OfficeFleet(1, 2, 2, 2).withOffice();
      Deployment program = fleet.deploy("o", RULES.formatted(read), StartPoint.BEGINNING, where);
      join(fleet, "a", 5_000);
      join(fleet, "b", 10_000);
      fleet.change("account", true, "a", 20_000L, "", 0L);
      fleet.send("booked", "leaves", "d001", 20_000L, "a");

      fleet.close(99_000, "d000");
      fleet.close(29_999, "d001", OfficeFleet.OFFICE);
      fleet.nodes.world.run(20_000);
      assertThat(valuesOf(fleet, program)).isEqualTo(expected.substring(0, 6) + "-");

      fleet.close(30_000, "d001", OfficeFleet.OFFICE);
      fleet.nodes.world.run(20_000);
      assertThat(valuesOf(fleet, program)).isEqualTo(expected);
    }
  }

  @Test
  void aReadAtADepotThatOnlyTheBracesNameDoesNotCrashThePlanner() {
    var source =
        new Source(
            "o",
            """
            .state inside(p: symbol, d: symbol)
            +inside(p, d) @ t :- scan{parcel: p, depot: d, at: t, status: "arrive"}.
            -inside(p, d) @ t :- scan{parcel: p, depot: d, at: t, status: "depart"}.
            .decl o(w: time, n: number) .output o
            o(w, 1) :- tick(1h, w),
                       n = count : { scan{parcel: p, depot: d, at: t}, w < t, t < w + 5, inside(p, d) @ w }.
            """);

    assertThatNoException()
        .isThrownBy(
            () ->
                Compiler.compile(
                    ScriptedFleet.SCHEMA, source, new Layout.Fleet(1, LocalWork.AT_DEPOTS)));
  }

  private static void join(OfficeFleet fleet, String customer, long at) {
    fleet.change("account", false, customer, at, "gold", 1L);
    fleet.send("booked", "joins", "d000", at, customer);
  }

  private static String valuesOf(OfficeFleet fleet, Deployment program) {
    String[] values = {"-", "-", "-", "-"};
    fleet
        .rows(program)
        .forEach(row -> values[(int) ((Long) row.getFirst() / 10_000)] = row.getLast().toString());
    return String.join(" ", values);
  }
}
