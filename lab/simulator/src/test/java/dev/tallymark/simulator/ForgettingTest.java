package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForgettingTest {
  private static final String TWICE =
      """
      .decl twice(parcel: symbol, at: time) .output twice
      twice(p, u) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u, u <= t + 1h.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 1, 1);

  @Test
  void aProgramThatNoCloseCanMakeDeriveStillDropsItsState() {
    Deployment twice = fleet.deploy("twice", TWICE);
    List<String> parcels = IntStream.range(0, 10_000).mapToObj(i -> "parcel" + i).toList();
    fleet.scans(parcels, "d000", 1, "arrive");
    fleet.scans(parcels, "d001", 2, "arrive");
    assertThat(fleet.answers("t0", twice)).hasSameSizeAs(parcels);
    long full = stateBytesOf(twice);

    fleet.close(10 * HOUR, "d000", "d001");
    fleet.world.run(30_000);

    assertThat(fleet.progressOf("t0", twice)).isEqualTo(10 * HOUR);
    assertThat(stateBytesOf(twice)).isLessThan(full / 2);
  }

  private long stateBytesOf(Deployment program) {
    var replies = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(program, replies::add));
    fleet.settle();
    return replies.getFirst().meters().orElseThrow().stateBytes();
  }
}
