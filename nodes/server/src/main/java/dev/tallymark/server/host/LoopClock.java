package dev.tallymark.server.host;

import dev.tallymark.node.Clock;
import dev.tallymark.server.wire.Loop;

/** Real time, with timers that die with the state machines that set them. */
record LoopClock(Loop loop, Life life) implements Clock {
  private static final long ORIGIN_NANOS = System.nanoTime();

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long steadyMillis() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
  }

  @Override
  public void after(long millis, Runnable task) {
    loop.after(millis, () -> life.enter(task));
  }

  @Override
  public Timer timer(long millis, Runnable task) {
    return loop.timer(millis, () -> life.enter(task));
  }
}
