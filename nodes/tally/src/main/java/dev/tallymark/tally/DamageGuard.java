package dev.tallymark.tally;

import dev.tallymark.node.Clock;
import dev.tallymark.storage.DamagedFile;
import java.util.function.Consumer;

/**
 * The clock of a twin's thread. Any of its tasks may meet a damaged file, which ends that twin and
 * not the node.
 */
record DamageGuard(Clock clock, Consumer<Error> whenDamaged) implements Clock {
  @Override
  public long wallMillis() {
    return clock.wallMillis();
  }

  @Override
  public long steadyMillis() {
    return clock.steadyMillis();
  }

  @Override
  public void after(long millis, Runnable task) {
    clock.after(millis, () -> run(task));
  }

  @Override
  public Timer timer(long millis, Runnable task) {
    return clock.timer(millis, () -> run(task));
  }

  private void run(Runnable task) {
    try {
      task.run();
    } catch (DamagedFile | InternalError e) {
      if (!DamagedFile.isShownBy(e)) {
        throw e;
      }
      whenDamaged.accept(e);
    }
  }
}
