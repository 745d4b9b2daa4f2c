package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Both twins of a shard go back to old disks once facts have expired. Of the twins that feed them,
 * one has trimmed what they lack, and the other was down and has not (K27).
 */
class OldReceiversTest {
  private static final long START = 480 * HOUR;

  @Test
  void theTwinThatRefusesThemCopiesTheOther() {
    // Which shard counts depends on a hash, so each takes both parts.
    putBackWhileAway("t0", "t1", "t3");
    putBackWhileAway("t2", "t3", "t1");
  }

  private static void putBackWhileAway(String first, String second, String away) {
    var fleet = new ScriptedFleet(2, 4, 2);
    Deployment losses = fleet.deploy("losses", InvariantsTest.LOSSES);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(240 * HOUR), OptionalLong.empty()));
    fleet.scan("expired", "d000", 1, "arrive");
    fleet.close(START - 1, "d000", "d001");
    fleet.world.run(40_000);
    assertThat(fleet.catalog.fleet().isReplayable()).isFalse();

    FakeDisk.Copy oldFirst = fleet.tally(first).disk().copy();
    FakeDisk.Copy oldSecond = fleet.tally(second).disk().copy();
    fleet.tally(away).crash();
    fleet.scans(LongStream.range(0, 64).mapToObj(i -> "p" + i).toList(), "d000", START, "arrive");
    fleet.close(START + 24 * HOUR + 100, "d000", "d001");
    fleet.world.run(12_000);
    putBack(fleet, first, oldFirst);
    putBack(fleet, second, oldSecond);
    fleet.tally(away).start();
    fleet.world.run(120_000);

    assertThat(fleet.catalog.fleet().tallies())
        .as("the nodes that are whole")
        .allMatch(node -> fleet.tally(node).node().isWhole());
    fleet.tally(away).crash();
    fleet.close(START + 40 * HOUR, "d000", "d001");
    fleet.settle();
    assertThat(fleet.answers(first, losses))
        .containsExactly(List.of("d000", 0L, 1L), List.of("d000", START, 64L));
  }

  private static void putBack(ScriptedFleet fleet, String node, FakeDisk.Copy old) {
    fleet.tally(node).crash();
    fleet.tally(node).restore(old);
    fleet.tally(node).start();
  }
}
