package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.RunToMove;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** New shards get a reference's rows of any age, although scans and ended rows have expired. */
class ReshardingReferencesTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol)
      .reference cancelled(parcel: symbol blinded key, at: time clock)
      .reference tier(depot: symbol key, at: time clock, name: symbol)
      """;
  private static final String RULE =
      """
      .decl o(parcel: symbol, tier: symbol) .output o
      o(p, n) :- scan{parcel: p, depot: d, at: t, status: "pickup"}, tier{depot: d, name: n} @ t,
                 !cancelled{parcel: p} @ t + 24h, !{ scan{parcel: p, at: u, status: "done"}, t < u, u <= t + 24h }.
      """;

  private final List<List<Object>> expected = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, 3, 50, false", "2, 1, 50, false", "2, 3, 8, true"})
  void aReaderGivesTheSameRows(int from, int to, long keptHours, boolean gathers) {
    var fleet =
        new OfficeFleet(Language.schema(new Source("schema", SCHEMA)).orElseThrow(), 1, 2, 2, from)
            .withOffice();
    fleet.change("tier", false, "d000", 0L, "silver");
    fleet.change("tier", false, "d001", 0L, "plain");
    fleet.change("tier", false, "d000", 5 * HOUR, "gold");
    Deployment reader = fleet.deploy("o", RULE);
    fleet.nodes.catalog.apply(
        new Change.Retain(OptionalLong.of(keptHours * HOUR), OptionalLong.empty()));
    for (long hour = 10; hour < 90; hour += 10) {
      play(fleet, hour);
    }
    assertThat(fleet.nodes.catalog.fleet().retention().expiredThrough()).isGreaterThan(10 * HOUR);

    fleet.nodes.catalog.apply(new Change.Reshard(Collections.nCopies(to, List.of("t0", "t1"))));
    fleet.nodes.world.run(20_000);
    assertThat(fleet.nodes.tally("t0").node().runsToMove())
        .map(RunToMove::step)
        .isEqualTo(gathers ? List.of(RunToMove.Step.GATHERING) : List.of());
    for (long hour = 90; hour < 150; hour += 10) {
      play(fleet, hour);
    }
    assertThat(fleet.nodes.catalog.fleet().generations().leaving()).isEmpty();

    fleet.close(200 * HOUR, "d000", "d001", OFFICE);
    assertThat(fleet.nodes.answers("t1", reader)).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** The depots have no new facts to let go, so the purge runs ahead of their expiry. */
  @Test
  void aReaderThatLagsBehindThePurgeIsNotCalledBlocked() {
    var fleet =
        new OfficeFleet(Language.schema(new Source("schema", SCHEMA)).orElseThrow(), 1, 2, 2, 1)
            .withOffice();
    fleet.change("tier", false, "d000", 0L, "silver");
    fleet.deploy("o", RULE);
    fleet.retain(8 * HOUR);
    play(fleet, 10);
    play(fleet, 20);
    play(fleet, 30);
    fleet.nodes.world.network().lose(one -> one.topic() == Topic.FLOW);
    fleet.change("tier", false, "d000", 150 * HOUR, "gold");
    fleet.close(200 * HOUR, "d000", "d001", OFFICE);
    fleet.nodes.world.run(25_000);
    assertThat(fleet.purgedThrough())
        .isGreaterThan(fleet.nodes.catalog.fleet().retention().expiredThrough() + 100 * HOUR);

    fleet.nodes.catalog.apply(new Change.Reshard(Collections.nCopies(2, List.of("t0", "t1"))));
    fleet.nodes.world.run(20_000);
    assertThat(fleet.nodes.tally("t0").node().runsToMove())
        .map(RunToMove::step)
        .containsExactly(RunToMove.Step.GATHERING);
  }

  /** Of the four parcels of each round, one is cancelled and one is done. */
  private void play(OfficeFleet fleet, long hour) {
    long at = hour * HOUR;
    for (String kind : List.of("lost", "cancelled", "done")) {
      fleet.send("scan", kind + hour, "d000", at, "pickup");
    }
    fleet.send("scan", "far" + hour, "d001", at, "pickup");
    fleet.send("scan", "done" + hour, "d001", at + HOUR, "done");
    fleet.change("cancelled", false, "cancelled" + hour, at + HOUR);
    expected.add(List.of("lost" + hour, "gold"));
    expected.add(List.of("far" + hour, "plain"));
    fleet.close(at + 9 * HOUR, "d000", "d001", OFFICE);
    fleet.nodes.world.run(25_000);
  }
}
