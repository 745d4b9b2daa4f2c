package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.question.DepotLogs;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** I7: the last open depot is written off, and another takes its place. */
class SuccessorTest {
  private static final String LAST =
      """
      .decl last(parcel: symbol) .output last
      last(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.
      """;

  private static final Depot.Origin SALVAGED = Depot.Origin.TRUSTED.withSalvaged(List.of(0));

  private final ScriptedFleet fleet = new ScriptedFleet(1, 3, 1);
  private final Deployment program = fleet.deploy("last", LAST);

  @Test
  void openAnswersWaitForTheSuccessorWhoseFactsMayRefuteThem() {
    fleet.scans(List.of("lost", "found"), "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    writeOff("d000");
    assertThat(fleet.answers("t0", program)).isEmpty();
    assertThat(fleet.progressOf("t0", program)).isEqualTo(2 * HOUR);
    assertThat(poll("t0").closes().through(0)).isLessThanOrEqualTo(2 * HOUR);

    assertThat(join("d001")).hasValue(2 * HOUR);
    fleet.scan("found", "d001", 3 * HOUR, "arrive");
    fleet.close(26 * HOUR, "d001");
    for (String node : List.of("t0", "t1", "t2")) {
      assertThat(fleet.answers(node, program)).containsExactly(List.of("lost"));
    }
    assertThat(join("d002")).hasValue(26 * HOUR);
  }

  @Test
  void aSalvagedFactIsKeptButDoesNotCountAgainThroughALateness() {
    Deployment seen = loseASiteWithAScanAt(HOUR);

    sendAsLate(SALVAGED, "salvaged", HOUR);
    sendAsLate(Depot.Origin.TRUSTED, "of a handheld", HOUR);
    fleet.close(4 * HOUR, "d001");
    sendAsLate(Depot.Origin.TRUSTED, "the successor's own", 3 * HOUR);
    fleet.close(30 * HOUR, "d001");

    assertThat(fleet.answers("t0", seen))
        .containsExactlyInAnyOrder(
            List.of("salvaged", "d000"),
            List.of("of a handheld", "d001"),
            List.of("the successor's own", "d001"));
    CommittedLog log = fleet.member("d001-a").node().log();
    assertThat(Mark.of(log.prefix(log.length()).marks(), Streams.companionOf(0)).count())
        .as("late facts")
        .isEqualTo(3);
  }

  @Test
  void norDoesOneThatTheLostSiteHadNotClosed() {
    Deployment seen = loseASiteWithAScanAt(3 * HOUR);

    sendAsLate(SALVAGED, "salvaged", 3 * HOUR);
    sendAsLate(SALVAGED, "salvaged", 3 * HOUR);
    fleet.close(30 * HOUR, "d001");

    assertThat(fleet.answers("t0", seen)).containsExactly(List.of("salvaged", "d000"));
  }

  private Deployment loseASiteWithAScanAt(long time) {
    Deployment seen =
        fleet.deploy(
            "seen",
            ".late scan 6h .decl o(p: symbol, d: symbol) .output o o(p, d) :- scan{parcel: p, depot: d}.");
    fleet.scan("salvaged", "d000", time, "arrive");
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    writeOff("d000");
    assertThat(join("d001")).hasValue(2 * HOUR);
    return seen;
  }

  private void sendAsLate(Depot.Origin origin, String parcel, long time) {
    var rows = List.of(Values.encode(List.of(parcel, "d001", time, "r", "arrive", 0L, "s")));
    var replies = new ArrayList<Depot.Reply>();
    fleet.member("d001-a").call(node -> node.append(origin, 0, rows, true, replies::add));
    fleet.settle();
    assertThat(replies).singleElement().isInstanceOf(Depot.Acked.class);
  }

  @Test
  void itJoinsAboveACloseThatOnlyOneNodeHasHeard() {
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    Runnable mend = fleet.world.network().isolate(List.of("t1", "t2"));
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("lost"));
    site("d000").forEach(node -> fleet.member(node).crash());
    fleet.tally("t0").crash();
    mend.run();
    writeOff("d000");
    assertThat(join("d001")).isEmpty();

    fleet.tally("t0").start();
    fleet.world.run(30_000);
    assertThat(listed("d001").joinedAt()).hasValue(30 * HOUR);
  }

  @Test
  void andAboveOneWhoseTwinsHaveBothLostTheirDisks() {
    fleet.close(30 * HOUR, "d000");
    fleet.settle();
    site("d000").forEach(node -> fleet.member(node).crash());
    fleet.wipeAndStart("t0");
    fleet.wipeAndStart("t1");
    writeOff("d000");

    assertThat(join("d001")).hasValue(30 * HOUR);
  }

  @Test
  void andAboveOneThatOnlyAQuestionHasHeard() {
    var _ = fleet.loseSeals("d000");
    fleet.close(30 * HOUR, "d000");
    assertThat(poll("t2").closes().through(0)).isEqualTo(30 * HOUR);
    writeOff("d000");

    assertThat(join("d001")).hasValue(30 * HOUR);
  }

  @Test
  void andAboveAnEarlierSuccessorThatTheCatalogHasLost() {
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    writeOff("d000");
    Fleet before = fleet.catalog.fleet();
    assertThat(join("d001")).hasValue(2 * HOUR);
    fleet.close(30 * HOUR, "d001");
    fleet.settle();
    site("d001").forEach(node -> fleet.member(node).crash());
    List.of("t0", "t1", "t2").forEach(node -> fleet.tally(node).crash());
    fleet.catalog.loseChangesSince(before);
    List.of("t0", "t1", "t2").forEach(node -> fleet.tally(node).start());

    assertThat(join("d002")).hasValue(30 * HOUR);
  }

  @Test
  void aStreamThatTheLostSiteHadEndedStaysEnded() {
    fleet.close(2 * HOUR, "d000");
    site("d000").forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.closeOneStream("packed", Time.FOR_EVER, "d000");
    fleet.settle();
    writeOff("d000");

    assertThat(join("d001")).hasValue(2 * HOUR);
    assertThat(listed("d001").firstClose(ScriptedFleet.SCHEMA.streamNumber("packed")))
        .isEqualTo(Time.FOR_EVER);
  }

  @Test
  void nobodyFollowsASiteThatHadClosedForEverUnknownToTheCatalog() {
    site("d000").forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.close(Time.FOR_EVER, "d000");
    fleet.settle();
    assertThat(fleet.progressOf("t0", program)).isEqualTo(Time.FOR_EVER);
    writeOff("d000");

    assertThat(join("d001")).isEmpty();
  }

  private DepotLogs poll(String node) {
    var logs = new ArrayList<DepotLogs>();
    fleet.tally(node).call(tally -> tally.questions().pollDepots(logs::add));
    fleet.settle();
    return logs.getFirst();
  }

  private void writeOff(String depot) {
    site(depot).forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite(depot, "fire", "admin"));
    fleet.world.run(20_000);
  }

  private OptionalLong join(String depot) {
    fleet.catalog.apply(new Change.AddSite(depot, site(depot), "hash of " + depot));
    fleet.startDepot(depot);
    fleet.world.run(30_000);
    return listed(depot).joinedAt();
  }

  private Site listed(String depot) {
    return requireNonNull(fleet.catalog.fleet().sites().get(depot));
  }
}
