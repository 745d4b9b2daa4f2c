package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Who is suspended when the arrangements of a lane do not fit. */
class ArrangementFairnessTest {
  private static final int STATUSES = 10;

  /** It has to keep every scan with one status for years. */
  private static final String HOARDER =
      """
      .decl first(parcel: symbol)
      .output first
      first(p) :- scan{parcel: p, at: t, status: "rare"}, !{ scan{parcel: p, at: u, status: "%s"}, t < u, u <= t + 1000d }.""";

  private final ScriptedFleet fleet = new ScriptedFleet(1, 1, 1, Quotas.DEFAULT, _ -> 8 << 20);

  @Test
  void theAuthorOfManySmallOnesGoesBeforeTheAuthorOfTheLargest() {
    Deployment missing = fleet.deploy("missing", example("missing"));
    List<Deployment> hoarders = IntStream.range(0, STATUSES).mapToObj(this::addHoarder).toList();
    for (int day = 0; day < 20 && hoarders.stream().noneMatch(this::isSuspended); day++) {
      for (int status = 0; status < STATUSES; status++) {
        String prefix = "p".repeat(40) + day + "/" + status + "/";
        List<String> parcels = IntStream.range(0, 500).mapToObj(i -> prefix + i).toList();
        fleet.scans(parcels, "d000", day * 24 * HOUR + 1, "s" + status);
      }
      fleet.close((day + 1) * 24 * HOUR, "d000");
      fleet.settle();
    }

    assertThat(hoarders).anyMatch(this::isSuspended);
    assertThat(isSuspended(missing)).isFalse();
  }

  private Deployment addHoarder(int status) {
    String name = "hoarder" + status;
    fleet.catalog.apply(
        new Change.AddProgram(name, HOARDER.formatted("s" + status), 0, true, "eve"));
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private boolean isSuspended(Deployment program) {
    return fleet.tally("t0").node().suspended(program).isPresent();
  }
}
