package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a change, every tally node has the same rows, and the same versions of the sealed ones. */
class NodesAgreeTest {
  private static final List<Topic> ANSWERS = List.of(Topic.FLOW, Topic.COPY);

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  @KnownBug("the rows of a node that lagged")
  void onRowsThatStreamedJustBeforeASuspendedProgramWasReplaced() {
    Deployment program = ann.deploy("p", Reviser.hits("arrive"));
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.settle();
    Runnable mend =
        fleet.world.network().lose(m -> m.to().equals("t2") && ANSWERS.contains(m.topic()));
    fleet.scans(List.of("A", "B", "C"), "d000", 31 * HOUR, "arrive");
    fleet.scans(List.of("D", "E", "F"), "d001", 32 * HOUR, "arrive");
    fleet.settle();
    fleet.catalog.apply(new Change.ResumeProgram(program.id(), 0));
    fleet.world.runUntil(
        () -> fleet.tally("t0").node().suspended(ann.now("p")).isPresent(), 60_000);

    assertThat(ann.replace(program, Reviser.hits("depart"), 40 * HOUR))
        .isEqualTo(Reviser.done(40 * HOUR, "p"));
    mend.run();
    ann.now("p").runs().forEach(run -> fleet.catalog.apply(new Change.ResumeProgram(run.id(), 1)));
    fleet.close(100 * HOUR, "d000", "d001");
    fleet.world.run(60_000);

    assertThat(ann.rowsAt("t0", program)).hasSize(6);
    assertThat(ann.rowsAt("t2", program))
        .as("the rows of a node that lagged")
        .containsExactlyInAnyOrderElementsOf(ann.rowsAt("t0", program));
  }

  @Test
  @KnownBug("the version at the other twin")
  void onTheVersionOfARowThatWaitedForEveryDepotUpToATimeBeforeTheChange() {
    String rules =
        """
        .decl o(parcel: symbol) .output o
        o(p) :- scan{parcel: p, at: t}, !{ packed{item: p, at: u}, t - %dh < u, u <= t - 5h }.
        """;
    Deployment program = ann.deploy("p", rules.formatted(6));
    ann.replace(program, rules.formatted(7), 10 * HOUR);
    fleet.close(7 * HOUR, "d000", "d001");
    fleet.settle();
    List<String> twins = fleet.catalog.fleet().shards().getFirst();
    var network = fleet.world.network();
    var _ = network.cut(twins.subList(0, 1), twins.subList(1, 2));
    var _ = network.cut(twins.subList(0, 1), site("d000"));
    var _ = network.cut(twins.subList(1, 2), site("d001"));
    fleet.scan("A", "d001", 9 * HOUR, "arrive");
    fleet.scan("A", "d000", 11 * HOUR, "arrive");
    fleet.settle();
    network.heal();
    fleet.close(100 * HOUR, "d000", "d001");
    fleet.world.run(60_000);

    assertThat(ann.rowsAt(twins.getFirst(), program)).containsExactly("A v1");
    assertThat(ann.rowsAt(twins.getLast(), program))
        .as("the version at the other twin")
        .containsExactly("A v1");
  }
}
