package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.List;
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
    assertThat(rig.history("d001").entries()).isEmpty();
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
  void aDepotThatClosedInMicrosecondsDoesNotPassThatOnToANewcomer() {
    var rig = new Rig(1, 2, 0, false).serving();
    rig.close(rig.a, 1_800_000_000_000_000L);
    rig.close(rig.machine("d001-a"), 70);
    add(rig);
    rig.serving(List.of(rig.machine(NEW + "-a")));
    assertThat(rig.listed(NEW).joinedAt()).hasValue(70);
  }

  @Test
  void aDepotThatIsDownOrHasLeftIsPassedOver() {
    var rig = new Rig(1, 3, 0, false).serving();
    rig.a.crash();
    rig.close(rig.machine("d001-a"), Time.FOR_EVER);
    rig.close(rig.machine("d002-a"), 70);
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

  private static Machine<DepotNode> add(Rig rig) {
    List<String> nodes = SmallFleet.nodes(NEW, 0);
    rig.startSite(NEW, nodes);
    rig.world.run(100);
    rig.catalog.apply(new Change.AddSite(NEW, nodes, "token"));
    return rig.machine(nodes.getFirst());
  }
}
