package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rows that a program cannot finish with yet wait in the store, and not in its own memory. */
class BacklogTest {
  private static final long MIB = 1 << 20;
  private static final int HOURS = 160;
  private static final long PARCELS = 1_000;

  /** Its engine is handed every arrival, and keeps it until every depot has closed that hour. */
  private static final String HOURLY =
      """
      .decl seen(parcel: symbol, hour: time)
      seen(p, w) :- scan{parcel: p, at: t, status: "arrive"}, scan{parcel: p, at: u},
                    t <= u, u <= t + 1m, w = bucket(u, 1h).
      .decl parcels(hour: time, n: number)
      .output parcels
      parcels(w, n) :- seen(_, w), n = count : { seen(_, w) }.
      """;

  private static final String SORTED_TWICE =
      """
      .decl twice(parcel: symbol)
      .output twice
      twice(p) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u, u <= t + 1m.
      """;

  private ScriptedFleet fleet = new ScriptedFleet(2, 1, 1, Quotas.DEFAULT, _ -> 60 * MIB);

  @Test
  void aSilentDepotDelaysAProgramWhoseWindowFits() {
    fleet = new ScriptedFleet(2, 1, 2, Quotas.DEFAULT, _ -> 60 * MIB);
    Deployment hourly = deployWithoutSpill(HOURLY);
    send("d000", HOURS);
    assertThat(fleet.tally("t0").node().suspended(hourly)).isEmpty();
    send("d001", HOURS);
    assertEveryHourIsCounted(hourly);
  }

  @Test
  void soItDoesThroughARestart() {
    Deployment hourly = deployWithoutSpill(HOURLY);
    send("d000", HOURS);
    fleet.world.run(30_000);
    fleet.tally("t0").crash();
    send("d001", HOURS);
    fleet.tally("t0").start();
    assertEveryHourIsCounted(hourly);
  }

  @Test
  void aNewProgramReadsAStoreOfMixedClocksInOrderOfTime() {
    var _ = fleet.deploy("keeper", ScriptedFleet.example("missing").replace("24h", "30d"));
    send("d000", HOURS);
    send("d001", HOURS);
    assertEveryHourIsCounted(deployWithoutSpill(HOURLY));
  }

  @Test
  void whileThereIsRoomAnswersStreamPastASilentDepot() {
    Deployment both = deployWithoutSpill(HOURLY + SORTED_TWICE);
    send("d000", 20);
    fleet.scan("again", "d000", 40 * HOUR, "sorted");
    fleet.scan("again", "d000", 40 * HOUR + 1, "sorted");
    assertThat(fleet.answers("t0", both)).containsExactly(List.of("again"));
  }

  private Deployment deployWithoutSpill(String source) {
    fleet.tally("t0").disk().setScratchCapacity(0);
    Deployment program = fleet.deploy("hourly", source);
    fleet.close(1, "d000", "d001");
    return program;
  }

  private void send(String depot, int hours) {
    for (int hour = 1; hour <= hours; hour++) {
      String name = " is a long name.".repeat(14) + depot + hour;
      fleet.scans(
          IntStream.range(0, (int) PARCELS).mapToObj(i -> i + name).toList(),
          depot,
          hour * HOUR,
          "arrive");
      fleet.close((hour + 1) * HOUR - 1, depot);
      fleet.world.run(100);
    }
  }

  private void assertEveryHourIsCounted(Deployment hourly) {
    fleet.world.run(50_000);
    assertThat(fleet.tally("t0").node().suspended(hourly)).isEmpty();
    assertThat(fleet.answers("t0", hourly))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(1, HOURS)
                .mapToObj(hour -> List.<Object>of(hour * HOUR, 2 * PARCELS))
                .toList());
  }
}
