package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A site is destroyed, so no move can end, and a tally node that is leaving a shard is lost too.
 */
class LostLeavingTwinTest {
  private final ScriptedFleet fleet = new ScriptedFleet(2, 4, 2);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));

  @Test
  void itCanBeRemovedAndTheSiteWrittenOff() {
    for (int parcel = 0; parcel < 8; parcel++) {
      fleet.scan("lost" + parcel, "d000", HOUR, "arrive");
      fleet.scan("fine" + parcel, "d000", HOUR, "arrive");
      fleet.scan("fine" + parcel, "d001", HOUR + 1, "delivered");
    }
    fleet.world.run(15_000);
    site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.PlaceShard(1, List.of("t0", "t1")));
    fleet.world.run(30_000);
    assertThat(releasesOf("t3")).as("while it runs").isEmpty();
    fleet.tally("t3").crash();
    fleet.world.run(15_000);
    assertThat(releasesOf("t3")).as("while it may be restarting").isEmpty();
    fleet.world.run(15_000);

    releasesOf("t3").forEach(fleet.catalog::apply);
    assertThat(fleet.catalog.apply(new Change.RemoveTally("t3"))).isEqualTo(Outcome.CHANGED);
    assertThat(fleet.catalog.fleet().shards().get(1)).containsExactly("t0", "t1", "t2");
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(60_000);
    fleet.close(100 * HOUR, "d000");
    fleet.settle();

    assertThat(fleet.answers("t0", missing))
        .hasSize(8)
        .allMatch(row -> row.getFirst().toString().startsWith("lost"));
    assertThat(fleet.catalog.fleet().shards().get(1)).containsExactly("t0", "t1");
  }

  @Test
  void soCanOneThatWasToKeepTheShardWhenNoNodeIsFree() {
    var small = new ScriptedFleet(2, 2, 1);
    Deployment program = small.deploy("missing", missing.source());
    small.catalog.apply(new Change.AddTally("t2"));
    small.startTally("t2");
    small.scan("lost", "d000", HOUR, "arrive");
    small.scan("fine", "d000", HOUR, "arrive");
    small.scan("fine", "d001", HOUR + 1, "delivered");
    small.world.run(15_000);
    site("d001").forEach(node -> small.member(node).crash());
    small.catalog.apply(new Change.PlaceShard(0, List.of("t2", "t0")));
    small.world.run(30_000);
    assertThat(small.tally("t0").node().releasesOf("t2")).as("while it runs").isEmpty();
    small.tally("t2").crash();
    small.world.run(30_000);

    small.tally("t0").node().releasesOf("t2").forEach(small.catalog::apply);
    assertThat(small.catalog.apply(new Change.RemoveTally("t2"))).isEqualTo(Outcome.CHANGED);
    assertThat(small.catalog.fleet().shards()).containsExactly(List.of("t0", "t1"));
    small.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    small.world.run(60_000);
    small.close(100 * HOUR, "d000");
    small.settle();

    for (String node : List.of("t0", "t1")) {
      assertThat(small.answers(node, program)).containsExactly(List.of("lost", "d000", HOUR));
    }
  }

  @Test
  void aTwinThatIsToKeepTheShardIsNotReleased() {
    fleet.catalog.apply(new Change.PlaceShard(1, List.of("t0", "t3")));

    assertThat(fleet.catalog.apply(new Change.ReleaseTwin(1, "t3"))).isEqualTo(Outcome.REFUSED);
  }

  private List<Change> releasesOf(String node) {
    return fleet.tally("t0").node().releasesOf(node);
  }
}
