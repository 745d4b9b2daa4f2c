package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored rows account for the work that they cause later, and for no more than that. */
class SoundProgramsTest {
  private static final int PARCELS = 10_000;
  private static final String RECALL =
      """
      .decl recalled(parcel: symbol, at: time)
      .output recalled
      recalled(p, u) :- scan{route: r, at: u, status: "recall"}, scan{route: r, parcel: p, at: t, status: "arrive"}, u - 24h <= t, t <= u%s.""";

  private ScriptedFleet fleet =
      new ScriptedFleet(1, 1, 1, new Quotas(20_000_000, 256 << 10, 40), _ -> 256 << 20);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recallsMayListTheStoredScansAfterARestOrARestart(boolean restarts) {
    Deployment recalled = fleet.deploy("recalled", RECALL.formatted(""));
    arrive(PARCELS);
    if (restarts) {
      restart();
    }
    for (int hour = 2; hour <= 4; hour++) {
      recall(hour * HOUR);
    }

    assertThat(fleet.tally("t0").node().suspended(recalled)).isEmpty();
    assertThat(fleet.answers("t0", recalled).size()).isEqualTo(3 * PARCELS);
  }

  @Test
  void butTheSameScansDoNotPayForEver() {
    Deployment recalled = fleet.deploy("recalled", RECALL.formatted(""));
    arrive(PARCELS);
    for (int minute = 1;
        minute <= 60 && fleet.tally("t0").node().suspended(recalled).isEmpty();
        minute++) {
      recall(HOUR + minute * 60_000L);
    }

    assertThat(fleet.tally("t0").node().suspended(recalled))
        .get()
        .asString()
        .contains("it derived");
  }

  @Test
  void aRecursionThatFindsOneStoredRowAgainAndAgainEarnsNothingByThat() {
    Deployment endless =
        fleet.deploy(
            "endless",
            """
        .decl n(parcel: symbol, at: time, n: number)
        .output n
        n(p, u, 0) :- scan{parcel: p, at: u, status: "recall"}.
        n(p, u, n + 1) :- n(p, u, n), scan{parcel: p, at: t}, u - 24h <= t, t <= u.""");
    arrive(5 * PARCELS);
    recall(2 * HOUR);

    assertThat(fleet.tally("t0").node().suspended(endless)).isPresent();
    assertThat(fleet.answers("t0", endless).size()).isLessThan(100_000);
  }

  @Test
  void theCandidatesOfARecallMayMoveToTheDiskAfterARestart() {
    fleet = new ScriptedFleet(1, 1, 1, new Quotas(4_000_000_000L, 128 << 20, 2), _ -> 256 << 20);
    Deployment recalled =
        fleet.deploy(
            "recalled",
            RECALL.formatted(
                ", !{ scan{route: r, at: v, parcel: q}, q != p, u < v, v <= u + 2h }"));
    arrive(10 * PARCELS);
    restart();
    recall(2 * HOUR);
    fleet.scan("end", "d000", 3 * HOUR, "end");
    fleet.close(5 * HOUR, "d000");
    fleet.settle();

    assertThat(fleet.tally("t0").node().suspended(recalled)).isEmpty();
    assertThat(fleet.progressOf("t0", recalled)).isEqualTo(5 * HOUR);
    assertThat(fleet.answers("t0", recalled)).isEmpty();
  }

  @Test
  void aCloseMayDecideMoreCountsThanTheMemoryHolds() {
    fleet = new ScriptedFleet(1, 1, 1, new Quotas(4_000_000_000L, 128 << 20, 2), _ -> 256 << 20);
    String source =
        """
        .decl seen(parcel: symbol, day: time, status: symbol)
        seen(p, w, s) :- scan{parcel: p, status: s, at: t}, w = bucket(t, 1d).
        .decl busy(parcel: symbol, day: time, statuses: number)
        .output busy
        busy(p, w, n) :- seen(p, w, _), n = count : { seen(p, w, _) }, n > %d.""";
    Deployment twice = fleet.deploy("twice", source.formatted(1));

    fleet.scans(List.of("a long first parcel", "a long second parcel"), "d000", 1, "load");
    arrive(7 * PARCELS);
    fleet.scans(List.of("a long first parcel", "a long second parcel"), "d000", 2 * HOUR, "depart");
    fleet.scan("a long first parcel", "d000", 3 * HOUR, "delivered");
    fleet.close(24 * HOUR, "d000");
    fleet.settle();

    assertThat(fleet.tally("t0").node().suspended(twice)).isEmpty();
    assertThat(fleet.answers("t0", twice))
        .containsExactlyInAnyOrder(
            List.of("a long first parcel", 0L, 3L), List.of("a long second parcel", 0L, 2L));
  }

  @Test
  void theNextScanOfABusyLabelKeepsLittle() {
    assertKeepsLittle(
        "o(p, m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 24h }.");
  }

  @Test
  void soDoesASlidingCount() {
    assertKeepsLittle(
        "o(r, t) :- scan{route: r, at: t}, count : { scan{route: r, at: u}, t - 1h < u, u <= t } >= 400.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "!region(\"none\", _), "})
  void andOneOfALabel(String lookup) {
    assertKeepsLittle(
        "o(p, t) :- scan{parcel: p, at: t}, %scount : { scan{parcel: p, at: u}, t - 1h < u, u <= t } >= 400."
            .formatted(lookup));
  }

  private void assertKeepsLittle(String rule) {
    Deployment program = fleet.deploy("busy", ".decl o(p: symbol, t: time) .output o " + rule);
    for (int at = 1; at <= 600; at++) {
      fleet.scan("NOREAD", "d000", at, "arrive");
    }
    assertKeepsLittle(program);
  }

  /** Each arrival is for a moment the next one of every departure. */
  @Test
  void soDoesTheNextScanOfARouteIfTheLatestComesFirst() {
    Deployment program =
        fleet.deploy(
            "busy",
            """
            .decl o(t: time, m: time) .output o
            o(t, m) :- scan{route: r, at: t, status: "depart"},
                       m = min u : { scan{route: r, at: u, status: "arrive"}, t < u, u <= t + 24h }.""");
    for (int at = 1; at <= 600; at++) {
      fleet.scan("P" + at, "d000", at <= 300 ? at : 1_000 - at, at <= 300 ? "depart" : "arrive");
    }
    assertKeepsLittle(program);
    fleet.close(399, "d000");
    assertThat(fleet.answers("t0", program))
        .hasSize(300)
        .allMatch(row -> row.getLast().equals(400L));
  }

  private void assertKeepsLittle(Deployment program) {
    fleet.settle();
    var usage = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(program, usage::add));
    fleet.settle();
    assertThat(usage.getFirst().meters().map(Meters::stateBytes).orElse(Long.MAX_VALUE))
        .as("pairs of scans")
        .isLessThan(600 * 2_048);
  }

  private void arrive(int parcels) {
    for (int first = 0; first < parcels; first += 1_000) {
      fleet.scans(
          IntStream.range(first, first + 1_000)
              .mapToObj(i -> i + " is a long name.".repeat(5))
              .toList(),
          "d000",
          2 + first,
          "arrive");
      fleet.close(2 + first, "d000");
      fleet.world.run(100);
    }
    fleet.close(HOUR, "d000");
    fleet.world.run(25_000);
  }

  private void restart() {
    fleet.tally("t0").powerCut();
    fleet.tally("t0").start();
    fleet.settle();
  }

  private void recall(long at) {
    fleet.scan("notice", "d000", at, "recall");
    fleet.close(at, "d000");
    fleet.settle();
  }
}
