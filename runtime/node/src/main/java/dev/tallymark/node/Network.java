package dev.tallymark.node;

import java.util.function.Consumer;

/**
 * Whole messages between nodes. One may be lost, delayed, reordered or repeated; one that was
 * corrupted fails the checksum of its {@link Envelope} and is never handed on.
 */
public interface Network {
  /** The largest body that can be sent. */
  int MAX_BODY_BYTES = 40 << 20;

  /** The longest for {@link #replySoon}. By then the answers to a close have left. */
  long REPLY_DELAY_MILLIS = 80;

  @FunctionalInterface
  interface Listener {
    void receive(String from, byte[] body);
  }

  /** Takes some messages of a topic before its listener. It must be safe on any thread. */
  @FunctionalInterface
  interface Interceptor {
    /** False leaves the message to the listener. */
    boolean take(String from, byte[] body);
  }

  /** Never blocks, and never calls a listener before it returns. A node may send to itself. */
  void send(String to, Topic topic, byte[] body);

  /** Sends on {@link Topic#FLOW_REPLY} what nobody waits for. It may be held to go with others. */
  default void replySoon(String to, byte[] body) {
    send(to, Topic.FLOW_REPLY, body);
  }

  /** One listener for each topic. A message that it finds malformed is dropped. */
  void listen(Topic topic, Listener listener);

  /**
   * Lets messages for a further thread go there from the one that reads them, so they do not wait
   * for the node's first. The listener must be able to take them too.
   */
  default void intercept(Topic topic, Interceptor interceptor) {}

  /**
   * Tells of each node whose connection has closed, as it does when its process ends. It is a hint:
   * the node may still run, and one that has lost its power closes nothing.
   */
  default void watchHangUps(Consumer<String> watcher) {}

  /**
   * Whether this process has got through to a peer, though its messages may still be on their way.
   * It tells a slow line from none. False means only that it is not known.
   */
  default boolean hasReached(String peer) {
    return false;
  }
}
