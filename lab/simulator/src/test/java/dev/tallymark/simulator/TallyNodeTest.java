package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static dev.tallymark.simulator.ScriptedFleet.rowsOf;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Mark;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.view.TwinView;
import dev.tallymark.tally.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a tally node gives its clients, with real depots behind it. */
class TallyNodeTest {
  private static final List<Object> LOST = List.of("lost", "d000", 1L);

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);
  private final Deployment missing = fleet.deploy("missing", example("missing"));

  @Test
  void aSealShowsEachDepotsCloseAndCountAtAnyNode() {
    raiseAlert();
    String seal =
        ((Tally.Answer) fleet.events("t0", missing, Optional.empty()).getFirst())
            .seal()
            .orElseThrow();
    assertThat(fleet.tally("t2").node().evidence(seal))
        .isEqualTo(
            new Tally.Marks(
                List.of(
                    new Tally.Witness("d000", "scan", new Mark(25 * HOUR, 1)),
                    new Tally.Witness("d001", "scan", new Mark(25 * HOUR, 0)))));
    assertThat(fleet.tally("t2").node().evidence("x" + seal)).isEqualTo(new Tally.NoSuchSeal());

    fleet.catalog.apply(new Change.RemoveProgram(missing.id()));
    fleet.settle();
    assertThat(fleet.tally("t2").node().evidence(seal)).isEqualTo(new Tally.Gone());
  }

  @Test
  void aCursorResumesAtAnotherNodeWithoutWhatProgressCovered() {
    raiseAlert();
    String cursor = fleet.events("t0", missing, Optional.empty()).getLast().cursor();
    fleet.scan("later", "d001", 26 * HOUR, "arrive");
    fleet.close(51 * HOUR, "d000", "d001");
    fleet.settle();
    for (String node : List.of("t0", "t1", "t2")) {
      assertThat(rowsOf(fleet.events(node, missing, Optional.of(cursor))))
          .containsExactly(List.of("later", "d001", 26 * HOUR));
    }
  }

  @Test
  void waitingNamesTheDepotThatIsBehind() {
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d001");
    fleet.close(25 * HOUR, "d000");
    fleet.settle();
    var replies = new ArrayList<Optional<List<Tally.Waiting>>>();
    fleet.tally("t2").call(node -> node.waiting(missing, replies::add));
    fleet.settle();
    assertThat(replies)
        .containsExactly(
            Optional.of(List.of(new Tally.Waiting("d001", "scan", HOUR, 24 * HOUR + 1))));
  }

  @Test
  void aLookShowsEachDepotsCloseAndForHowLongItHasStood() {
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d000", "d001");
    fleet.settle();
    fleet.close(25 * HOUR, "d000");
    fleet.settle();
    View view = look();
    assertThat(view.nodes()).containsOnlyKeys("t0", "t1", "t2");
    assertThat(requireNonNull(view.outputs().get(missing.id())).progress()).isEqualTo(HOUR);
    TwinView twin = view.shards().getFirst().firstEntry().getValue();
    TwinView.Close moved = twin.depots().get(0).closes().getFirst();
    TwinView.Close stuck = twin.depots().get(1).closes().getFirst();
    assertThat(moved.mark()).isEqualTo(new Mark(25 * HOUR, 1));
    assertThat(stuck.mark()).isEqualTo(new Mark(HOUR, 0));
    assertThat(stuck.stillMillis()).isGreaterThan(moved.stillMillis());
    assertThat(twin.costs()).extracting(TwinView.Cost::program).containsExactly(missing.id());
  }

  @Test
  void aLookDoesNotWaitForANodeThatIsDown() {
    fleet.tally("t0").crash();
    View view = look();
    assertThat(view.nodes()).containsOnlyKeys("t1", "t2");
    assertThat(view.shards())
        .allSatisfy(twins -> assertThat(twins).isNotEmpty().doesNotContainKey("t0"));
  }

  private View look() {
    var views = new ArrayList<View>();
    fleet.tally("t2").call(node -> node.look(views::add));
    fleet.settle();
    assertThat(views).hasSize(1);
    return views.getFirst();
  }

  @Test
  void aRestartGoesOnFromTheCheckpointWithoutTheDepots() {
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(25 * HOUR, "d000");
    fleet.world.run(15_000);
    fleet.world.network().isolate(site("d000"));
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).powerCut();
      fleet.tally(node).start();
    }
    fleet.close(25 * HOUR, "d001");
    assertThat(fleet.answers("t0", missing)).containsExactly(LOST);
  }

  @Test
  void whenEveryTallyDiskIsLostAllIsRebuiltFromTheDepots() {
    raiseAlert();
    for (String node : List.of("t0", "t1", "t2")) {
      fleet.tally(node).wipe();
      fleet.tally(node).start();
    }
    assertThat(fleet.tally("t2").node().health()).isInstanceOf(Health.NotServing.class);
    assertThat(
            fleet.world.runUntil(
                () -> fleet.tally("t2").node().health() instanceof Health.Serving, 10_000))
        .isTrue();
    assertThat(rowsOf(fleet.events("t2", missing, Optional.empty()))).containsExactly(LOST);
  }

  @Test
  void aLostTwinIsReplacedOnAnotherNode() {
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.tally("t0").wipe();
    fleet.world.run(30_000);
    assertThat(fleet.catalog.fleet().shards().getFirst()).containsExactlyInAnyOrder("t1", "t2");
    fleet.tally("t1").crash();
    fleet.close(25 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t2", missing)).containsExactly(LOST);
  }

  @Test
  void aSealWhoseEvidenceWasLostIsShownByALaterClose() {
    raiseAlert();
    String seal =
        ((Tally.Answer) fleet.events("t0", missing, Optional.empty()).getFirst())
            .seal()
            .orElseThrow();
    // As after a rebuild that found the answer by another derivation: no answer here has this need.
    var rebuilt = new ScriptedFleet(2, 3, 1);
    rebuilt.deploy("missing", example("missing"));
    rebuilt.close(30 * HOUR, "d000", "d001");
    rebuilt.settle();
    assertThat(rebuilt.tally("t2").node().evidence(seal)).isEqualTo(new Tally.NotHereYet());
    rebuilt.world.run(100);
    assertThat(((Tally.Marks) rebuilt.tally("t2").node().evidence(seal)).marks())
        .hasSize(2)
        .allMatch(witness -> witness.mark().through() == 30 * HOUR);
  }

  private void raiseAlert() {
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(25 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", missing)).containsExactly(LOST);
  }
}
