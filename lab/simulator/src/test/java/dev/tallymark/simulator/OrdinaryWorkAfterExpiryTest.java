package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Facts are kept for five days, which is more than any of these calls needs. */
class OrdinaryWorkAfterExpiryTest {
  private static final long DAY = 24 * HOUR;
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: symbol, due: time)
                  .reference cancelled(parcel: symbol key, at: time clock)
                  .reference account(customer: symbol key, at: time clock)
                  .static zone(depot: symbol, name: symbol)
                  """))
          .orElseThrow();
  private static final String LATE =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, depot: d, at: t, status: "pickup", due: e}, t <= e, %s,
              !{ scan{parcel: p, at: u, status: "done"}, t < u, u <= e }.
      """;

  private static final String READ_FIRST =
      """
      .decl mine(parcel: symbol, at: time, due: time) .decl o(parcel: symbol) .output o
      mine(p, t, e) :- scan{parcel: p, depot: d, at: t, status: "pickup", due: e}, %s.
      o(p) :- mine(p, t, e), !{ scan{parcel: p, at: u, status: "done"}, t < u, u <= e }.
      """;

  private final OfficeFleet fleet = new OfficeFleet(SCHEMA, 1, 2, 2, 1).withOffice();
  private final Reviser ann = new Reviser(fleet.nodes, "t0");

  @Test
  void aReaderOfAllHistoryAndOfAReferenceBarsNoTable() {
    fleet.deploy(
        "moved",
        """
        .state held(parcel: symbol)
        +held(p) @ t :- scan{parcel: p, at: t, status: "hold"}, !cancelled{parcel: p} @ t.
        -held(p) @ t :- scan{parcel: p, at: t, status: "release"}.
        .decl o(parcel: symbol, zone: symbol) .output o
        o(p, z) :- scan{parcel: p, depot: d, at: t, status: "depart"}, held(p) @ t, zone(d, z).
        """);
    expire();

    assertThat(ann.putTable("zone", List.of(List.of("d000", "Europe/Paris"))))
        .isInstanceOfSatisfying(
            ReplaceOutcome.Done.class,
            done ->
                assertThat(done.warnings())
                    .singleElement()
                    .asString()
                    .startsWith("`moved` is suspended"));
  }

  @Test
  void aFinishedPickupThatWasDueNextYearBarsNoEdit() {
    editAfterAFinishedPickup("!cancelled{parcel: p} @ e");
  }

  @Test
  void norIfItReadsAnotherKeyAsOfItsDeadline() {
    editAfterAFinishedPickup("account{customer: d} @ e + 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "account{customer: d} @ t",
        "!account{customer: p} @ t, !account{customer: \"x\"} @ t"
      })
  void norIfItReadsAsOfThePickupButAnOpenOneKeepsItsAlert(String read) {
    String late = READ_FIRST.formatted(read);
    fleet.retain(5 * DAY);
    fleet.change("account", false, "d000", 1L);
    Deployment program = fleet.deploy("late", late);
    fleet.send("scan", "done", "d000", HOUR, "pickup", 365 * DAY);
    fleet.send("scan", "done", "d001", 2 * HOUR, "done", 0L);
    fleet.send("scan", "expired", "d000", HOUR, "pickup", 15 * DAY);
    fleet.send("scan", "kept", "d000", 13 * DAY, "pickup", 17 * DAY);
    expire();
    String edited = late.replace("u <= e", "u <= e + 2h");

    assertThat(ann.replace(program, edited).toString()).contains("waits ends at " + 15 * DAY);
    closeOnDay(16);
    assertThat(ann.replace(program, edited)).isInstanceOf(ReplaceOutcome.Done.class);
    closeOnDay(18);
    assertThat(fleet.rows(program)).containsExactly(List.of("expired"), List.of("kept"));
  }

  @Test
  void norDoesAWriteOff() {
    String late = READ_FIRST.formatted("account{customer: d} @ t");
    Deployment program = fleet.deploy("late", late);
    fleet.send("scan", "P", "d001", HOUR, "pickup", 5 * HOUR);
    closeOnDay(1);
    ScriptedFleet.site("d001").forEach(node -> fleet.nodes.member(node).crash());
    fleet.nodes.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.nodes.world.run(60_000);
    fleet.nodes.world.setWallMillis(3 * DAY);
    fleet.close(3 * DAY, "d000", OfficeFleet.OFFICE);
    fleet.nodes.world.run(60_000);

    assertThat(ann.replace(program, late.replace("u <= e", "u <= e + 2h")))
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  private void closeOnDay(int day) {
    fleet.nodes.world.setWallMillis(day * DAY);
    fleet.close(day * DAY, "d000", "d001", OfficeFleet.OFFICE);
    fleet.nodes.world.run(60_000);
  }

  @Test
  void anOpenPickupBesideSuchAReadIsNeverDroppedInSilence() {
    String late = LATE.formatted("account{customer: d} @ e + 1");
    fleet.retain(5 * DAY);
    fleet.change("account", false, "d000", 1L);
    Deployment program = fleet.deploy("late", late);
    fleet.send("scan", "P", "d000", HOUR, "pickup", 16 * DAY);
    expire();

    ReplaceOutcome outcome = ann.replace(program, late.replace("t <= e,", "t <= e, p != \"Z\","));
    fleet.nodes.world.setWallMillis(17 * DAY);
    fleet.close(17 * DAY, "d000", "d001", OfficeFleet.OFFICE);

    assertThat(fleet.rows(program)).as("after %s", outcome).containsExactly(List.of("P"));
  }

  @Test
  void norIsOneThatWaitsOnlyForTheOffice() {
    String late = LATE.formatted("account{customer: d} @ e + 1");
    fleet.retain(5 * DAY);
    fleet.change("account", false, "d000", 1L);
    Deployment program = fleet.deploy("late", late);
    fleet.send("scan", "P", "d000", HOUR, "pickup", 15 * DAY);
    expire();
    fleet.nodes.world.setWallMillis(16 * DAY);
    fleet.close(16 * DAY, "d000", "d001");

    ReplaceOutcome outcome = ann.replace(program, late.replace("t <= e,", "t <= e, p != \"Z\","));
    fleet.nodes.world.setWallMillis(17 * DAY);
    fleet.close(17 * DAY, "d000", "d001", OfficeFleet.OFFICE);

    assertThat(fleet.rows(program)).as("after %s", outcome).containsExactly(List.of("P"));
  }

  private void editAfterAFinishedPickup(String read) {
    String late = LATE.formatted(read);
    fleet.retain(5 * DAY);
    Deployment program = fleet.deploy("late", late);
    fleet.send("scan", "P", "d000", HOUR, "pickup", 365 * DAY);
    fleet.send("scan", "P", "d001", 2 * HOUR, "done", 0L);
    expire();

    assertThat(ann.replace(program, late.replace("u <= e", "u <= e + 2h")))
        .as("an edit with no wait open")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void aStateUnderALatenessGoesOnUpToAnEditOfTomorrow() {
    String open =
        """
        .state o(parcel: symbol, since: time) .output o .late scan 3h
        +o(p, t) @ t :- scan{parcel: p, at: t}.
        -o(p, t) @ t + 10h :- scan{parcel: p, at: t}.
        """;
    fleet.offer("open", open, StartPoint.at(HOUR), LocalWork.AT_DEPOTS);
    expire();

    assertThat(ann.replace(ann.now("open"), open.replace("10h", "11h"), 17 * DAY))
        .isInstanceOf(ReplaceOutcome.Done.class);
    fleet.send("scan", "P", "d000", 16 * DAY, "damaged", 0L);
    fleet.nodes.world.setWallMillis(20 * DAY);
    fleet.close(19 * DAY, "d000", "d001", OfficeFleet.OFFICE);
    assertThat(fleet.rows(ann.now("open")))
        .filteredOn(row -> row.contains("P"))
        .containsExactly(
            List.of("P", 16 * DAY, 16 * DAY, "insert"),
            List.of("P", 16 * DAY, 16 * DAY + 10 * HOUR, "delete"));
  }

  @Test
  @KnownBug("an edit of a state")
  void aStateWhoseTuplesDoNotEndIsEditedToo() {
    String held =
        """
        .state o(parcel: symbol) .output o
        +o(p) @ t :- scan{parcel: p, at: t, status: "hold"}.
        -o(p) @ t :- scan{parcel: p, at: t, status: "release"}.
        """;
    Deployment program = fleet.deploy("held", held);
    expire();

    assertThat(ann.replace(program, held.replace("release", "cleared")))
        .as("an edit of a state")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void aCountOfAStateWhoseTuplesAllEndIsDeployed() {
    expire();
    String backlog =
        """
        .state open(parcel: symbol, since: time)
        +open(p, t) @ t :- scan{parcel: p, at: t, status: "damaged"}.
        -open(p, t) @ t + 3d :- scan{parcel: p, at: t, status: "damaged"}.
        .decl o(day: time, cases: number) .output o
        o(w, n) :- tick(1d, w), n = count : { open(_p, _since) @ w + 1 }.
        """;

    assertThat(fleet.offer("backlog", backlog, StartPoint.at(14 * DAY), LocalWork.AT_DEPOTS))
        .as("a count of tuples that end within three days")
        .isEqualTo(Catalog.Outcome.CHANGED);
    fleet.send("scan", "just", "d000", 15 * DAY + 1, "damaged", 0L);
    fleet.send("scan", "later", "d000", 16 * DAY, "damaged", 0L);
    fleet.nodes.world.setWallMillis(20 * DAY);
    fleet.close(19 * DAY, "d000", "d001", OfficeFleet.OFFICE);
    assertThat(fleet.rows(ann.now("backlog")))
        .map(row -> (Long) row.getFirst() / DAY + ": " + row.getLast())
        .containsExactlyInAnyOrder("15: 0", "16: 2", "17: 2", "18: 2", "19: 0");
  }

  @Test
  void aWaitUntilTomorrowBeginsInAListedZoneIsPlanned() {
    String unseen =
        """
        .decl o(parcel: symbol) .output o
        o(p) :- scan{parcel: p, depot: d, at: t}, zone(d, z),
                !{ scan{parcel: p, at: u}, t < u, u < start_of(t + 1d, "day", z) }.
        """;

    assertThat(
            CompiledProgram.compile(SCHEMA, 1, new Source("p", unseen), StartPoint.BEGINNING)
                .value())
        .as("a wait until tomorrow")
        .isPresent();
  }

  @Test
  @KnownBug("the deadlines in the catalog")
  void aDeadlineThatNoProgramReadsStaysAtItsDepot() {
    long due = 400 * DAY + 1234;
    fleet.send("scan", "P", "d000", HOUR, "pickup", due);
    expire();

    assertThat(fleet.nodes.catalog.fleet().sites().values())
        .flatMap(site -> site.status().history().deadlines().spans())
        .as("the deadlines in the catalog")
        .noneMatch(span -> span.latest() == due);
  }

  private void expire() {
    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.of(5 * DAY), OptionalLong.empty()));
    fleet.send("scan", "old", "d000", 3 * HOUR, "arrive", 0L);
    fleet.nodes.world.setWallMillis(14 * DAY);
    fleet.close(14 * DAY, "d000", "d001", OfficeFleet.OFFICE);
    fleet.nodes.world.run(60_000);
    assertThat(fleet.nodes.catalog.fleet().retention().expiredThrough()).isGreaterThan(3 * HOUR);
  }
}
