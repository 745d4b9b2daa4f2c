package dev.tallymark.node;

import java.util.Collection;

/** The way out for a node's messages, on which they may have to wait. Any thread may use it. */
@FunctionalInterface
public interface Line {
  /** Messages to one node, which leave in their order. By default none ever waits. */
  @FunctionalInterface
  interface Channel {
    void send(byte[] body);

    /** It takes the place of the last message, if that was sent in this way and still waits. */
    default void sendLatest(byte[] body) {
      send(body);
    }

    /** A reply to these requests. It is dropped if it waits for longer than their sender does. */
    default void sendReply(Collection<Long> requests, byte[] body) {
      send(body);
    }

    /** A few bytes, which pass all that waits. */
    default void sendAtOnce(byte[] body) {
      send(body);
    }

    /** Whether some message has yet to leave. */
    default boolean isWaiting() {
      return false;
    }

    /** Whether one has yet to leave or to cross the line. Until then no repeat is of use. */
    default boolean isUnderWay() {
      return false;
    }

    /** Whether a reply to this request has yet to leave. */
    default boolean isAnswering(long request) {
      return false;
    }

    /** Drops what waits. */
    default void clear() {}
  }

  Channel channel(String to, Topic topic, Precedence precedence);

  /** Runs a few quick sends, which may then leave as one message for each node. */
  default void together(Runnable sends) {
    sends.run();
  }

  /** For a network that has room for everything, as between tally nodes. */
  static Line direct(Network network) {
    return (to, topic, _) -> body -> network.send(to, topic, body);
  }
}
