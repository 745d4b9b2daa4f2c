package dev.tallymark.node;

import dev.tallymark.seal.Invariant;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The last defence against a program, for work that the engine's own bounds have missed. It watches
 * each step that cannot be interrupted, and remembers across restarts whose step went wrong. It
 * blames a step only for what that step did, never for how the node ended. For any thread.
 *
 * <p>A subject is a program's mark, or the id of an extract that programs share.
 */
public interface Watchdog {
  Watchdog NONE =
      new Watchdog() {
        @Override
        public <T> T watch(long subject, long stateBytes, Supplier<T> step) {
          return step.get();
        }

        @Override
        public Optional<String> verdict(long subject) {
          return Optional.empty();
        }
      };

  /** Runs the step. One that has much state to reorganize is allowed more time and memory. */
  <T> T watch(long subject, long stateBytes, Supplier<T> step);

  /**
   * Hears of a defect of Tallymark's that a node can confine to one program. A real node logs it
   * and goes on. Anywhere else it is a broken invariant, so that no test can overlook it.
   */
  default void sawDefect(String what) {
    Invariant.check(false, what);
  }

  /**
   * Another node has gone on running the subject, so it may deserve a further trial here. The
   * verdict is lifted unless the last trial was too recent.
   */
  default void reconsider(long subject) {}

  /** Why the subject must not run on this node, in words for its author. */
  Optional<String> verdict(long subject);
}
