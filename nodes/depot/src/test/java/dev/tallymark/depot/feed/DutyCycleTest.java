package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.World;
import dev.tallymark.node.Clock;
import org.junit.jupiter.api.Test;

class DutyCycleTest {
  @Test
  void workThatNeverEndsGetsItsShareOfTheTime() {
    var world = new World(1);
    Clock clock = world.start("d", made -> made).node().clock();
    var duty = new DutyCycle(clock, 2);
    long worked = 0;
    for (long end = clock.steadyMillis() + 3_000; clock.steadyMillis() < end; ) {
      long began = clock.steadyMillis();
      if (duty.isResting()) {
        world.run(1);
      } else {
        world.run(10);
        worked += 10;
        duty.workedSince(began);
      }
    }
    assertThat(worked).isBetween(950L, 1_050L);
  }
}
