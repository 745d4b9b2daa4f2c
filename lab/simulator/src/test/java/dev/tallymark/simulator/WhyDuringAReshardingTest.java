package dev.tallymark.simulator;

import static dev.tallymark.tally.why.Explanation.Verdict.DERIVED;
import static dev.tallymark.tally.why.Explanation.Verdict.REFUTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The program is still on the old shards, and the probes run on the new ones. */
class WhyDuringAReshardingTest {
  /** It goes by parcel and then by route, which is one stage on one shard and two on several. */
  private static final String ROUTES =
      """
      .decl alone(parcel: symbol, route: symbol, at: time)
      alone(p, r, t) :- scan{parcel: p, route: r, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 5ms }.
      .decl o(route: symbol, from: time, parcels: number) .output o
      o(r, w, n) :- alone(_, r, t), w = bucket(t, 100ms), n = count : { alone(_, r, u), w <= u, u < w + 100ms }.
      """;

  @ParameterizedTest
  @CsvSource({"2, 1", "1, 3"})
  void theVerdictsAreThoseOfAnyOtherTime(int before, int after) {
    var fleet =
        new QuestionFleet(
            1,
            ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, route: symbol)",
            Map.of(),
            before);
    fleet.allowsLookups = false;
    Deployment program = fleet.deploy("p", ROUTES, StartPoint.BEGINNING);
    for (long parcel = 0; parcel < 12; parcel++) {
      String depot = "d00" + parcel % 3;
      fleet.play(new Fact("scan", depot, parcel, List.of("P" + parcel, depot, parcel, "R")));
    }
    fleet.closeAll(1_000, "d000", "d001", "d002");
    fleet.world.run(5_000);
    fleet.catalog.apply(new Change.Reshard(Collections.nCopies(after, List.of("t0", "t1"))));
    fleet.world.run(100);

    assertThat(fleet.why(program, "o", Map.of("route", "R", "from", 0L, "parcels", 12L)).verdict())
        .isEqualTo(DERIVED);
    assertThat(fleet.why(program, "o", Map.of("route", "R", "from", 0L, "parcels", 4L)).verdict())
        .isEqualTo(REFUTED);
  }
}
