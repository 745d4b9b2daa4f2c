package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.HeapSize;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.tally.Tally;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One batch with a long symbol makes each program that keeps nothing evaluate it alone (P8). */
class WideEntryTest {
  /** A depot's quota is a share of this JVM's heap, and together they must need more than that. */
  private static final long PROGRAMS = Math.max(45, 45 * HeapSize.BYTES / (3L << 30));

  private static final int PARCELS = 400;

  private final ScriptedFleet fleet =
      new ScriptedFleet(
          1,
          2,
          1,
          new Quotas(Quotas.DEFAULT.work(), Quotas.DEFAULT.outputBytes(), 1),
          _ -> 100L << 30);

  @Test
  void liveProgramsTakeTurnsAtIt() {
    Collection<Deployment> programs = deployAll();
    scanWideBatch();

    assertAllAnswer(programs);
  }

  @Test
  void soDoProgramsThatReadItLater() {
    scanWideBatch();
    IntStream.range(0, 300).forEach(i -> fleet.scan("p" + i, "d000", 2 * HOUR, "depart"));

    assertAllAnswer(deployAll());
  }

  private Collection<Deployment> deployAll() {
    for (int i = 0; i < PROGRAMS; i++) {
      String source =
          """
          .decl seen(parcel: symbol, at: time)
          .output seen
          seen(p, t) :- scan{parcel: p, at: t, status: "arrive", signer: s}, s != "%d".
          """;
      fleet.catalog.apply(new Change.AddProgram("p" + i, source.formatted(i), 0, true));
    }
    fleet.settle();
    return fleet.catalog.fleet().programs().values();
  }

  private void scanWideBatch() {
    List<String> parcels =
        IntStream.range(0, PARCELS).mapToObj(i -> i + "P".repeat(2_000)).toList();
    fleet.scans(parcels, "d000", 1, "arrive");
    fleet.close(HOUR, "d000");
  }

  private void assertAllAnswer(Collection<Deployment> programs) {
    fleet.world.run(20_000);
    assertThat(
            programs.stream()
                .filter(one -> fleet.tally("t0").node().suspended(one).isPresent())
                .count())
        .as("programs that are suspended")
        .isZero();
    for (Deployment program : programs) {
      List<Tally.Event> events = fleet.events("t0", program, Optional.empty());
      assertThat(ScriptedFleet.rowsOf(events).size()).isEqualTo(PARCELS);
      assertThat(events.getLast()).isInstanceOf(Tally.Progress.class);
    }
  }
}
