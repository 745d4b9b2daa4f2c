package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A tally node comes back with its disk whole, and should take only what it can use. */
class ReturningNodeTest {
  @Test
  @KnownBug("the bytes that it was sent")
  void aGapInOneProgramsLogBringsNoAnswersOfAnother() {
    var fleet = new ScriptedFleet(1, 3, 1);
    Deployment seen = fleet.deploy("seen", Reviser.hits("arrive"));
    var add = new Change.AddProgram("empty", Reviser.hits("never"), 0, true);
    fleet.catalog.apply(add.with(add.options().withPriority(Priority.BACKGROUND)));
    int answers = 30_000;
    fleet.scans(parcels("P", answers), "d000", HOUR, "arrive");
    fleet.close(HOUR, "d000");
    fleet.world.run(60_000);
    assertThat(fleet.answers("t2", seen)).hasSize(answers);

    fleet.tally("t2").crash();
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    Deployment empty = new Reviser(fleet, "t0").now("empty");
    var fromItsProgress =
        CompiledProgram.compile(empty, fleet.genesis(), empty.startAfter(2 * HOUR));
    assertThat(
            fleet.catalog.apply(
                new Change.SetPriority(empty.id(), Priority.NORMAL, fromItsProgress)))
        .isEqualTo(Catalog.Outcome.CHANGED);
    fleet.close(3 * HOUR, "d000");
    fleet.world.run(15_000);
    var bytes = new AtomicLong();
    fleet
        .world
        .network()
        .tap(sent -> bytes.addAndGet(sent.to().equals("t2") ? sent.body().length : 0));
    fleet.tally("t2").start();
    fleet.world.run(30_000);

    assertThat(fleet.progressOf("t2", seen)).isEqualTo(3 * HOUR);
    assertThat(bytes.get()).as("the bytes that it was sent").isLessThan(2L * answers);
  }

  private static List<String> parcels(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }
}
