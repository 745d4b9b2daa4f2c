package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.JoinQuorum;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The depots' part of I7. */
class RosterTest {
  private static final String NEW = "d900";

  @Test
  void aNewDepotStartsClosedThroughTheTimeOfItsNews() {
    var rig = new Rig(1, 3, 0, false).serving();
    rig.close(rig.a, 100);
    Machine<DepotNode> newcomer = add(rig);
    rig.serving();

    assertThat(rig.history.entries().getLast()).isEqualTo(new Entry.Join(NEW, 100));
    assertThat(rig.listed(NEW).joinedAt()).hasValue(100);
    assertThat(rig.append(newcomer, scan("P1", 100))).isEqualTo(new Depot.Late(List.of(0)));
    assertThat(rig.append(newcomer, scan("P1", 101))).isEqualTo(Rig.acked(1));
    assertThat(rig.history(NEW).marks()).containsOnly(new Mark(100, 0));
    rig.world.run(10_000);
    assertThat(rig.history("d002").entries())
        .as("the depot beyond the quorum")
        .containsExactly(new Entry.Quorum(new JoinQuorum(2, 3)));
  }

  @Test
  void aDepotThatTheCatalogHasLostWaitsUntilItIsAddedAgain() {
    var rig = Rig.manual(0);
    var before = rig.catalog.fleet();
    Machine<DepotNode> newcomer = add(rig);
    assertThat(rig.serving().append(newcomer, scan("P1", 5))).isEqualTo(Rig.acked(1));

    rig.catalog.loseChangesSince(before);
    rig.world.run(10_000);
    assertThat(newcomer.node().health().toString()).contains("does not list this node");
    assertThat(rig.append(newcomer, scan("P2", 6))).isInstanceOf(Depot.Unavailable.class);

    rig.catalog.apply(new Change.AddSite(NEW, SmallFleet.nodes(NEW, 0), "hash"));
    rig.serving().world.run(10_000);
    assertThat(rig.listed(NEW).joinedAt()).isPresent();
    assertThat(rig.audit(newcomer, Scans.SCAN).orElseThrow()).hasSize(1);
  }

  @Test
  void andThenTellsTheCatalogOfItsLogAgain() {
    var rig = Rig.manual(0);
    var before = rig.catalog.fleet();
    Machine<DepotNode> newcomer = add(rig);
    assertThat(rig.serving().append(newcomer, scan("P1", 5))).isEqualTo(Rig.acked(1));
    long log = rig.listed(NEW).log().orElseThrow();

    rig.catalog.loseChangesSince(before);
    rig.world.run(10_000);
    rig.catalog.apply(new Change.AddSite(NEW, SmallFleet.nodes(NEW, 0), "hash"));
    rig.serving().world.run(20_000);

    assertThat(rig.listed(NEW).log()).hasValue(log);
  }

  @Test
  void andTakesNoMoreFactsUpToTheTimeAtWhichItJoinsAgain() {
    var rig = Rig.manual(0);
    var before = rig.catalog.fleet();
    Machine<DepotNode> newcomer = add(rig);
    assertThat(rig.serving().append(newcomer, scan("P1", 5))).isEqualTo(Rig.acked(1));
    rig.catalog.loseChangesSince(before);
    rig.world.run(10_000);
    rig.catalog.apply(new Change.AddSite(NEW, SmallFleet.nodes(NEW, 0), "hash"));
    List<Machine<DepotNode>> sponsor = List.of(rig.a, rig.b);
    sponsor.forEach(Machine::crash);
    rig.world.run(10_000);

    rig.catalog.apply(new Change.Admit(NEW, 100));
    rig.world.run(10_000);

    assertThat(rig.append(newcomer, scan("P2", 100))).isEqualTo(new Depot.Late(List.of(0)));
    assertThat(rig.append(newcomer, scan("P2", 101))).isEqualTo(Rig.acked(1));
  }

  @Test
  void itTakesNoFactsUntilTheNewsIsOnTwoDisks() {
    var rig = Rig.manual(0);
    rig.b.crash();
    Machine<DepotNode> newcomer = add(rig);
    assertThat(rig.append(newcomer, scan("P1", 5))).isInstanceOf(Depot.Unavailable.class);
    assertThat(newcomer.node().health().toString()).contains("admitted");
    assertThat(rig.listed(NEW).joinedAt()).isEmpty();

    rig.b.start();
    assertThat(rig.serving().append(newcomer, scan("P1", 5))).isEqualTo(Rig.acked(1));
    assertThat(rig.history.entries()).containsExactly(new Entry.Join(NEW, Time.NEVER));
  }

  @Test
  void aDepotThatClosedInAWrongYearDoesNotPassThatOnToANewcomer() {
    var rig = new Rig(1, 2, 0, false).serving();
    assertThat(rig.close(rig.a, 1_800_000_000_000_000L)).isInstanceOf(Depot.Refused.class);
    assertThat(rig.close(rig.a, 2_000_000_000_000L)).isInstanceOf(Depot.Closed.class);
    rig.close(rig.machine("d001-a"), 70);
    add(rig);
    rig.serving(List.of(rig.machine(NEW + "-a")));
    assertThat(rig.listed(NEW).joinedAt()).hasValue(70);
  }

  @Test
  void aNewcomerWaitsForTheDepotThatOpensFirstThoughThatIsSwitchedOff() {
    var rig = new Rig(1, 2, 0, true).serving();
    long morning = rig.world.wallMillis() + 600_000;
    rig.a.call(node -> node.closeAhead(morning + 90 * 86_400_000L, Scans.ALL, _ -> {}));
    rig.machine("d001-a").call(node -> node.closeAhead(morning, Scans.ALL, _ -> {}));
    rig.world.run(5_000);
    rig.machine("d001-a").crash();
    add(rig);
    rig.world.run(60_000);
    rig.machine("d001-a").start();
    rig.world.run(30_000);

    assertThat(rig.listed(NEW).joinedAt()).hasValue(morning);
  }

  @Test
  void aDepotThatIsDownOrHasLeftIsPassedOver() {
    var rig = new Rig(1, 4, 0, false).serving();
    rig.a.crash();
    rig.close(rig.machine("d001-a"), Time.FOR_EVER);
    rig.close(rig.machine("d002-a"), 70);
    rig.close(rig.machine("d003-a"), 60);
    add(rig);
    rig.serving(List.of(rig.machine(NEW + "-a")));
    assertThat(rig.listed(NEW).joinedAt()).hasValue(70);
  }

  @Test
  void whicheverSponsorWinsItsNewsIsTheOneThatHolds() {
    for (long seed = 0; seed < 20; seed++) {
      var rig = new Rig(seed, 4, 0, true).serving();
      rig.catalog.setMaxLagMillis(4000);
      rig.world.run(3000);
      add(rig);
      rig.serving().world.run(100);
      long at = rig.listed(NEW).joinedAt().orElseThrow();
      assertThat(IntStream.range(0, 4).mapToObj(i -> rig.history(SmallFleet.depot(i)).entries()))
          .anyMatch(entries -> entries.contains(new Entry.Join(NEW, at)));
      assertThat(rig.history(NEW).entries().getFirst())
          .isEqualTo(new Entry.Close(List.of(new Mark(at, 0), new Mark(at, 0))));
    }
  }

  @Test
  void aStreamThatEveryDepotHasEndedIsEndedForANewcomerToo() {
    var rig = new Rig(1, 2, 0, false).serving();
    endSecondStream(rig, rig.a);
    endSecondStream(rig, rig.machine("d001-a"));
    Machine<DepotNode> newcomer = add(rig);
    rig.world.run(10_000);

    assertThat(rig.append(newcomer, scan("P1", 5))).isEqualTo(Rig.acked(1));
    assertThat(rig.history(NEW).marks().getLast().through()).isEqualTo(Time.FOR_EVER);
  }

  @Test
  void aStreamThatASilentDepotStillTakesStaysOpenForANewcomer() {
    var rig = new Rig(1, 2, 0, false).serving();
    endSecondStream(rig, rig.a);
    rig.close(rig.machine("d001-a"), 70);
    rig.machine("d001-a").pause();
    add(rig);
    rig.world.run(60_000);
    rig.machine("d001-a").resume();
    rig.world.run(20_000);

    assertThat(rig.history(NEW).marks()).containsOnly(new Mark(70, 0));
  }

  @Test
  void aNewcomerTakesTheClockThatTheFleetHasNow() {
    var rig = Rig.manual(0);
    var wall = new ClosingClock(1, OptionalLong.of(1_000));
    rig.catalog.apply(new Change.ReportClock(Rig.DEPOT, wall));
    add(rig);
    rig.world.run(20_000);

    assertThat(rig.listed(NEW).status().clock()).contains(wall);
    assertThat(rig.history(NEW).marks().getFirst().through())
        .isGreaterThan(rig.world.wallMillis() - 3_000);
  }

  private static void endSecondStream(Rig rig, Machine<DepotNode> at) {
    at.call(node -> node.close(Time.FOR_EVER, List.of(1), _ -> {}));
    rig.world.run(1_000);
  }

  private static Machine<DepotNode> add(Rig rig) {
    List<String> nodes = SmallFleet.nodes(NEW, 0);
    rig.startSite(NEW, nodes);
    rig.world.run(100);
    rig.catalog.apply(new Change.AddSite(NEW, nodes, "token"));
    return rig.machine(nodes.getFirst());
  }
}
