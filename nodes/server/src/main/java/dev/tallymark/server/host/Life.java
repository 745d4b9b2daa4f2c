package dev.tallymark.server.host;

import dev.tallymark.engine.DamagedPage;
import dev.tallymark.node.Disk;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The time from making a node's state machines to dropping them. It is the only way in to them, so
 * once it has ended none of their timers, listeners or callbacks runs again.
 */
public final class Life {
  /** It reaches all the state machines, so a life that has ended lets go of it. */
  private Consumer<Disk.Failure> diskFailed;

  private final Consumer<Throwable> halt;
  private final Set<Runnable> mourners = new LinkedHashSet<>();
  private volatile boolean ended;

  Life(Consumer<Disk.Failure> diskFailed, Consumer<Throwable> halt) {
    this.diskFailed = diskFailed;
    this.halt = halt;
  }

  /** Runs code of the state machines, unless they are gone. Throws nothing. */
  public void enter(Runnable task) {
    if (ended) {
      return;
    }
    try {
      task.run();
    } catch (Disk.Failure failure) {
      fail(failure);
    } catch (DamagedPage damage) {
      fail(new Disk.Failure(Disk.Failure.Kind.IO_ERROR, String.valueOf(damage.getMessage())));
    } catch (Throwable unexpected) {
      halt.accept(unexpected);
      end();
    }
  }

  public boolean ended() {
    return ended;
  }

  /** Returns how to take the wish back. */
  public Runnable whenEnded(Runnable mourner) {
    mourners.add(mourner);
    return () -> mourners.remove(mourner);
  }

  private void fail(Disk.Failure failure) {
    Consumer<Disk.Failure> listener = diskFailed;
    end();
    listener.accept(failure);
  }

  private void end() {
    ended = true;
    diskFailed = _ -> {};
    List.copyOf(mourners).forEach(Runnable::run);
    mourners.clear();
  }
}
