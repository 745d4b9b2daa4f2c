package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Disk;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DepotRecordTest {
  /** More entries than a log keeps in memory, even of those that a restart reads. */
  private static final int CLOSES = 300;

  @Test
  void aCorruptBlockEndsTheNodeButHidesNothingThatItCommitted() {
    var world = new World(1);
    var cluster = new Cluster(world, SmallFleet.genesis(Workload.SCHEMA, 1, 0, 1, 1));
    cluster.machines().forEach(Machine::start);
    DepotRecord depot = cluster.depots().firstEntry().getValue();
    var scanner = new Scanner(world, new Dice(new SplittableRandom(1)), depot);
    for (int through = 1; through <= CLOSES; through++) {
      scanner.close(through, Scanner.ALL_STREAMS, () -> {});
      assertThat(world.runUntil(scanner::isIdle, 30_000)).isTrue();
    }
    // After a restart the older entries are only on the disk.
    depot.machines().forEach(Machine::crash);
    depot.machines().forEach(Machine::start);
    Machine<Node.AtDepot> owner = depot.machines().getFirst();
    assertThat(world.runUntil(() -> owner.node().depot().log().leads(), 30_000)).isTrue();

    var behind = new DepotRecord(depot.name(), world, Workload.SCHEMA, cluster.expiries());
    behind.machines().addAll(depot.machines());
    owner.disk().corruptBlock();
    assertThatThrownBy(() -> behind.follow(owner.node().depot().log()))
        .isInstanceOf(Disk.Failure.class);
    assertThat(behind.closed(0)).isEqualTo(CLOSES);
    assertThat(owner.disk().isCorrupt()).isTrue();
  }
}
