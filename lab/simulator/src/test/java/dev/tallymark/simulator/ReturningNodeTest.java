package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A tally node comes back with its disk whole, and should take only what it can use. */
class ReturningNodeTest {
  private static final long MIB = 1 << 20;

  /**
   * It goes by parcel and then by time, so its rows pass between the shards, and take work there.
   */
  private static final String TWO_STAGES =
      """
      .decl alone(parcel: symbol, at: time)
      alone(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1ms }.
      .decl o(parcel: symbol) .output o
      o(p) :- alone(p, t), alone(q, t), i = range(0, 2000 + strlen(p) - strlen(q)), i < 0.
      """;

  /** No heap runs out here. The queue shows in that the program is stopped for its memory. */
  @Test
  void theRowsThatItMissedComeNoFasterThanItsMemoryAllows() {
    var fleet = new ScriptedFleet(1, 2, 2, Quotas.DEFAULT, _ -> 4 * MIB);
    Deployment program = fleet.deploy("two", TWO_STAGES);
    fleet.close(1, "d000");
    fleet.world.run(30_000);
    fleet.tally("t1").crash();
    for (int hour = 1; hour <= 50; hour++) {
      long from = hour * HOUR;
      List<byte[]> scans =
          LongStream.range(from, from + 1_000)
              .mapToObj(at -> Values.encode(List.of("P" + at, "d000", at, "r", "arrive", 0L, "x")))
              .toList();
      fleet.member("d000-a").call(node -> node.append(0, scans, false, _ -> {}));
      fleet.close(from + HOUR - 1, "d000");
      fleet.world.run(100);
    }
    assertThat(stopsOf(fleet, program)).as("with one twin").isEmpty();

    // Work takes no virtual time, so the turns are spaced out.
    fleet.busyThreads.slowDown(1);
    fleet.tally("t1").start();
    var stops = new HashSet<Tally.Stop>();
    for (int look = 0; look < 200; look++) {
      fleet.world.run(50);
      fleet.tally("t1").call(node -> node.usage(program, usage -> stops.addAll(usage.stops())));
    }

    assertThat(stops).as("the twins that have stopped").isEmpty();
    assertThat(fleet.tally("t1").node().isWhole()).isTrue();
  }

  @Test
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

  private static List<Tally.Stop> stopsOf(ScriptedFleet fleet, Deployment program) {
    var usage = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(program, usage::add));
    fleet.world.runUntil(() -> !usage.isEmpty(), 30_000);
    return usage.getFirst().stops();
  }
}
