package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.VersionGap;
import dev.tallymark.seal.Time;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** I7: d002 is planned, and only d001, which lags, can admit it. */
class PlannedDepotTest {
  private static final String UNSEEN =
      """
      .decl north(depot: symbol)
      north("d000"). north("d002").
      .decl out(parcel: symbol) .output out
      out(p) :- scan{parcel: p, depot: "d000", at: t},
                !{ scan{parcel: p, depot: d, at: u}, north(d), t < u, u <= t + 24h }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 2);

  /** Voters that hear every node, and find no newer copy, leave no gap. */
  @ParameterizedTest
  @ValueSource(strings = {"a gap", "no gap", "a gap, and d000 leaves"})
  void itJoinsBelowNoAnswerThoughTheCatalogLosesChanges(String loss) {
    Deployment program = fleet.deploy("out", UNSEEN);
    fleet.scan("p", "d000", 1, "arrive");
    fleet.close(HOUR, "d001");
    Fleet old = fleet.catalog.fleet();
    site("d000").forEach(member -> fleet.catalog.setCutOff(member, true));
    site("d001").forEach(member -> fleet.catalog.setCutOff(member, true));
    fleet.close(30 * HOUR, "d000");
    fleet.settle();
    long reliedOn = fleet.answers("t0", program).isEmpty() ? HOUR : 24 * HOUR + 1;

    List.of("t0", "t1").forEach(tally -> fleet.tally(tally).crash());
    long resumedAt = fleet.catalog.fleet().version() + Change.SkipVersions.COUNT;
    fleet.catalog.loseChangesSince(
        loss.equals("no gap") ? old : old.withGap(VersionGap.between(old, old, resumedAt, 1)));
    site("d001").forEach(member -> fleet.catalog.setCutOff(member, false));
    if (!loss.equals("no gap")) {
      site("d000").forEach(member -> fleet.catalog.setCutOff(member, false));
    }
    if (loss.endsWith("leaves")) {
      fleet.close(Time.FOR_EVER, "d000");
      fleet.world.run(20_000);
      site("d000").forEach(member -> fleet.member(member).crash());
    }
    fleet.catalog.apply(new Change.AddSite("d002", site("d002"), "a hash"));
    fleet.startDepot("d002");
    fleet.world.run(20_000);

    assertThat(requireNonNull(fleet.catalog.fleet().sites().get("d002")).joinedAt().orElseThrow())
        .isGreaterThanOrEqualTo(reliedOn);
  }
}
