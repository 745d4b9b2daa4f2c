package dev.tallymark.node;

/** The only source of time that a node has. */
public interface Clock {
  /** A task that has yet to run. */
  @FunctionalInterface
  interface Timer {
    Timer NONE = () -> {};

    /** Says that the task is not needed, so that no thread wakes for it. It may still run. */
    void dismiss();
  }

  /** Milliseconds since 1970. May jump either way. */
  long wallMillis();

  /** Milliseconds since some moment of this process. Never goes back. */
  long steadyMillis();

  /** Runs the task once, on the node's thread. With no delay, after what has already arrived. */
  void after(long millis, Runnable task);

  /** The same as {@link #after}, for a task that will probably not be needed. */
  default Timer timer(long millis, Runnable task) {
    after(millis, task);
    return Timer.NONE;
  }

  /** From 1 to 1,000. Closes are due on the second, so work that can wait is best done then. */
  default long millisToMidSecond() {
    return 1000 - Math.floorMod(wallMillis() + 500, 1000);
  }

  /** Until the last such moment in a period of a second or more. */
  default long millisToMidSecondWithin(long millis) {
    return millis - Math.floorMod(wallMillis() + millis + 500, 1000);
  }
}
