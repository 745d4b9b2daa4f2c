package dev.tallymark.server.host;

import dev.tallymark.node.Clock;
import dev.tallymark.server.wire.Loop;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Real time, with timers that die with the state machines that set them. */
final class LoopClock implements Clock {
  private static final long ORIGIN_NANOS = System.nanoTime();

  /** A shorter timer lets go of its task before the next life has taken much memory. */
  private static final long LONG_MILLIS = 100;

  private final Loop loop;
  private final Life life;

  /** The loop holds only their keys, since a task may reach all the state of its life. */
  private final Map<Object, Runnable> longTasks = new ConcurrentHashMap<>();

  /** On the loop. Its timers may be set on any thread. */
  LoopClock(Loop loop, Life life) {
    this.loop = loop;
    this.life = life;
    var _ = life.whenEnded(longTasks::clear);
  }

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
    timer(millis, task);
  }

  @Override
  public Timer timer(long millis, Runnable task) {
    if (millis < LONG_MILLIS) {
      return loop.timer(millis, () -> life.enter(task));
    }
    var key = new Object();
    longTasks.put(key, task);
    if (life.ended()) {
      longTasks.clear();
    }
    Timer timer =
        loop.timer(millis, () -> Optional.ofNullable(longTasks.remove(key)).ifPresent(life::enter));
    return () -> {
      longTasks.remove(key);
      timer.dismiss();
    };
  }
}
