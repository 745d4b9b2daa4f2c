package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A program waits at each pickup's own depot until it is due, and one depot leaves the fleet. */
class ChangesAfterADepotEndsTest {
  private static final long DAY = 24 * HOUR;
  private static final String OVERDUE =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, depot: d, at: t, status: "pickup", due: e},
              !{ scan{parcel: p, depot: d, at: u, status: "depart"}, t < u, u <= e }.
      """;
  private static final String EDITED = OVERDUE.replace("depart", "loaded");

  private final ScriptedFleet fleet = new ScriptedFleet(3, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");
  private final Deployment overdue = ann.deploy("overdue", OVERDUE);

  @Test
  @KnownBug("an edit after the retirement")
  void aRetiredDepotsDistantDeadlineBarsNoEdit() {
    long now = fleet.world.wallMillis();
    fleet.dueScans(List.of("P"), "d001", now, "pickup", now + 365 * DAY);
    fleet.close(now + 1, "d000", "d002");
    fleet.close(Time.FOR_EVER, "d001");
    fleet.world.run(20_000);

    assertThat(ann.replace(overdue, EDITED))
        .as("an edit after the retirement")
        .isInstanceOfSatisfying(
            ReplaceOutcome.Done.class, done -> assertThat(done.at()).isLessThan(now + DAY));
  }

  @Test
  void norDoesItBarOneOfAProgramThatHidesItsFacts() {
    long now = fleet.world.wallMillis();
    fleet.dueScans(List.of("P"), "d001", now, "pickup", now + 365 * DAY);
    fleet.close(now + 1, "d000", "d002");
    fleet.close(Time.FOR_EVER, "d001");
    Deployment again = ann.deploy("again", OVERDUE, StartPoint.hidingBefore(now + 1));
    fleet.world.run(20_000);

    assertThat(ann.replace(again, EDITED)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void anEditPassesLongAfterARetiredDepotsLastDeadline() {
    passDays(0, 3, "d000", "d001", "d002");
    fleet.close(Time.FOR_EVER, "d001");
    passDays(3, 15, "d000", "d002");

    assertThat(ann.replace(overdue, EDITED)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void andLongAfterAWrittenOffOnes() {
    passDays(0, 3, "d000", "d001", "d002");
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    passDays(3, 15, "d000", "d002");

    assertThat(ann.replace(overdue, EDITED))
        .as("an edit after the write-off")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void butAWaitThatIsOpenAtAnotherDepotStillBarsIt() {
    fleet.dueScans(List.of("P"), "d000", 1, "pickup", 365 * DAY);
    passDays(0, 3, "d000", "d001", "d002");
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    passDays(3, 15, "d000", "d002");

    assertThat(ann.replace(overdue, EDITED).toString()).contains("handover=false");
  }

  /** Facts are kept for four days, and each is due within an hour. */
  private void passDays(int from, int to, String... depots) {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(4 * DAY), OptionalLong.empty()));
    for (long day = from; day < to; day++) {
      fleet.world.setWallMillis((day + 1) * DAY);
      for (String depot : depots) {
        fleet.dueScans(
            List.of(depot + day), depot, day * DAY + HOUR, "pickup", day * DAY + 2 * HOUR);
      }
      fleet.close((day + 1) * DAY, depots);
      fleet.world.run(20_000);
    }
  }
}
