package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.VersionGap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B7 and I7: d002 is planned, and no answer needs d001, which is silent. */
class SealedRosterTest {
  private static final String HEAD =
      """
      .decl hub(depot: symbol, area: symbol)
      hub("d000", "north"). hub("d002", "north"). hub("d001", "south").
      .decl out(parcel: symbol) .output out
      """;

  private static final String UNSEEN =
      """
      out(p) :- scan{parcel: p, depot: "d000", at: t},
                !{ scan{parcel: p, depot: d, at: u}, hub(d, "north"), t < u, u <= t + 24h }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 2);

  @ParameterizedTest
  @ValueSource(
      strings = {
        UNSEEN,
        """
        out(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, depot: "d002", at: u}, t < u, u <= t + 24h }.
        """,
        """
        out(p) :- scan{parcel: p, status: n, at: t}, !{ scan{parcel: p, depot: n, at: u}, t < u, u <= t + 24h }.
        """,
        """
        out("lost") :- tick(1d, w), !{ scan{depot: "d002", at: u}, bucket(u, 1d) = w }.
        """,
        """
        out("lost") :- hub(d, g), scan{depot: d, at: t}, w = bucket(t, 1d),
                       n = count : { hub(e, g), scan{depot: e, at: u}, bucket(u, 1d) = w }, n = 1.
        """,
        """
        .decl gone(parcel: symbol, route: symbol, day: time)
        gone(p, r, w) :- scan{parcel: p, route: r, depot: "d000", at: t}, w = bucket(t, 1d),
                         !{ scan{parcel: p, depot: d, at: u}, hub(d, "north"), t < u, u <= t + 1h }.
        out(p) :- gone(p, r, w), n = count : { gone(_, r, w) }, n = 1.
        """
      })
  void itsAnswersComeOnceTheirOwnTimeIsClosed(String rules) {
    Deployment program = fleet.deploy("out", HEAD + rules);
    fleet.scan("lost", "d000", 1, "d002");
    fleet.close(23 * HOUR, "d000");
    assertThat(answersOf(program)).isEmpty();

    fleet.close(30 * HOUR, "d000");
    assertThat(answersOf(program)).containsExactly(List.of("lost"));
  }

  @Test
  void aSlowSponsorThenAdmitsItAboveThoseAnswers() {
    Deployment program = unseenThroughHour30();
    assertThat(answersOf(program)).containsExactly(List.of("lost"));
    for (String tally : List.of("t0", "t1")) {
      fleet.world.run(40_000);
      fleet.tally(tally).crash();
      fleet.tally(tally).start();
    }

    assertThat(joinThroughD001()).isEqualTo(30 * HOUR);

    fleet.scans(List.of("found", "later"), "d000", 31 * HOUR, "arrive");
    fleet.close(60 * HOUR, "d000");
    assertThat(answersOf(program)).containsExactly(List.of("lost"));
    fleet.scan("found", "d002", 32 * HOUR, "arrive");
    fleet.close(60 * HOUR, "d002");
    assertThat(answersOf(program)).containsExactlyInAnyOrder(List.of("lost"), List.of("later"));
  }

  @Test
  void andSoItDoesIfTheCatalogHasLostTheSeal() {
    Deployment program = fleet.deploy("out", HEAD + UNSEEN);
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d001");
    Fleet old = fleet.catalog.fleet();
    fleet.close(30 * HOUR, "d000");
    assertThat(answersOf(program)).containsExactly(List.of("lost"));
    List.of("t0", "t1").forEach(tally -> fleet.tally(tally).crash());
    fleet.catalog.loseChangesSince(
        old.withGap(
            VersionGap.between(
                old, old, fleet.catalog.fleet().version() + Change.SkipVersions.COUNT, 1)));

    assertThat(joinThroughD001()).isEqualTo(30 * HOUR);
  }

  @Test
  void twinsThatHearNeitherTheCatalogNorTheSponsorWait() {
    Deployment program = fleet.deploy("out", HEAD + UNSEEN);
    List.of("t0", "t1").forEach(tally -> fleet.catalog.setCutOff(tally, true));
    fleet.scans(List.of("found", "lost"), "d000", 1, "arrive");
    fleet.close(HOUR, "d001");
    fleet.loseSeals("d001");
    assertThat(joinThroughD001()).isEqualTo(HOUR);
    fleet.close(30 * HOUR, "d000");
    assertThat(answersOf(program)).isEmpty();

    List.of("t0", "t1").forEach(tally -> fleet.catalog.setCutOff(tally, false));
    assertThat(answersOf(program)).isEmpty();
    fleet.scan("found", "d002", 2 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d002");
    assertThat(answersOf(program)).containsExactly(List.of("lost"));
  }

  @Test
  void ifNoAnswerWaitsForItItJoinsAsEarlyAsItsSponsorAllows() {
    Deployment program = fleet.deploy("out", HEAD + UNSEEN.replace("north", "south"));
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d001");
    fleet.close(30 * HOUR, "d000");

    assertThat(answersOf(program)).isEmpty();
    assertThat(joinThroughD001()).isEqualTo(HOUR);
  }

  @Test
  void aHolidayDoesNotPassToIt() {
    Deployment program = fleet.deploy("out", HEAD + UNSEEN);
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d001");
    fleet.closeAhead(300 * HOUR, "d000");

    assertThat(answersOf(program)).isEmpty();
    assertThat(joinThroughD001()).isEqualTo(HOUR);
  }

  private Deployment unseenThroughHour30() {
    Deployment program = fleet.deploy("out", HEAD + UNSEEN);
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d001");
    fleet.close(30 * HOUR, "d000");
    return program;
  }

  private List<List<Object>> answersOf(Deployment program) {
    fleet.world.run(5_000);
    return fleet.answers("t0", program);
  }

  private long joinThroughD001() {
    site("d000").forEach(member -> fleet.catalog.setCutOff(member, true));
    fleet.catalog.apply(new Change.AddSite("d002", site("d002"), "a hash"));
    fleet.startDepot("d002");
    fleet.world.run(10_000);
    site("d000").forEach(member -> fleet.catalog.setCutOff(member, false));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().sites().get("d002")).joinedAt().orElseThrow();
  }
}
