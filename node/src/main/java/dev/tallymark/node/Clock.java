package dev.tallymark.node;

/** The only source of time that a node has. */
public interface Clock {
  /** Milliseconds since 1970. May jump either way. */
  long wallMillis();

  /** Milliseconds since some moment of this process. Never goes back. */
  long steadyMillis();

  /** Runs the task once, on the node's thread. With no delay, after what has already arrived. */
  void after(long millis, Runnable task);
}
