package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Clock;
import org.junit.jupiter.api.Test;

class FuelTest {
  private final Stepped clock = new Stepped();

  @Test
  void itRunsOutByTheClockWhenStepsAreSlow() {
    var fuel = new Fuel(40_000, clock);
    int steps = 0;
    for (; fuel.isLeft(); steps++) {
      fuel.spend(1_000);
      clock.now++;
    }
    assertThat(steps).isEqualTo(5);
  }

  @Test
  void itAllowsAFirstStepHoweverLateThatComes() {
    var fuel = new Fuel(10_000, clock);
    clock.now += 1_000;
    assertThat(fuel.isLeft()).isTrue();
  }

  private static final class Stepped implements Clock {
    long now;

    @Override
    public long steadyMillis() {
      return now;
    }

    @Override
    public long wallMillis() {
      return now;
    }

    @Override
    public void after(long millis, Runnable task) {}
  }
}
