package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.World;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConvoyTest {
  private static final long END = 1_000;

  private final World world = new World(1);
  private final Convoy convoy = new Convoy(world.start("d", made -> made).node().clock());
  private final Convoy.Member leader = convoy.join();
  private final Convoy.Member follower = convoy.join();

  @Test
  void aLeaderSlowsDownForABusyFollowerButNeverStops() {
    follower.wantsMore(100);
    assertThat(follower.yields(100, END)).isFalse();
    assertThat(IntStream.range(0, 160).filter(_ -> !leader.yields(200, END))).hasSize(10);
  }

  @Test
  void aFollowerThatWaitsForItsTwinHoldsNobodyUp() {
    follower.wantsMore(100);
    follower.rests();
    assertThat(leader.yields(200, END)).isFalse();
  }

  @Test
  void aFollowerWithMuchFurtherToGoHoldsNobodyUp() {
    follower.wantsMore(100);
    assertThat(leader.yields(600, END)).isFalse();
  }

  @Test
  void aFlowThatWasClosedIsForgotten() {
    follower.wantsMore(100);
    world.run(2_000);
    assertThat(leader.yields(200, END)).isFalse();
  }
}
