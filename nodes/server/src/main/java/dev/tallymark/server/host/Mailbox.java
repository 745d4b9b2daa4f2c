package dev.tallymark.server.host;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The network as one life of the state machines sees it. */
final class Mailbox implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(Mailbox.class);

  private final Supervisor.Sender sender;
  private final Life life;
  private final Map<Topic, Listener> listeners = new EnumMap<>(Topic.class);
  private final List<Consumer<String>> hangUpWatchers = new ArrayList<>();
  private final Map<Topic, Interceptor> interceptors = new ConcurrentHashMap<>();
  private long malformed;

  Mailbox(Supervisor.Sender sender, Life life) {
    this.sender = sender;
    this.life = life;
  }

  /** From any thread. */
  @Override
  public void send(String to, Topic topic, byte[] body) {
    if (!life.ended()) {
      sender.send(to, topic, body);
    }
  }

  @Override
  public void listen(Topic topic, Listener listener) {
    Invariant.check(listeners.put(topic, listener) == null, "a topic has one listener");
  }

  @Override
  public void intercept(Topic topic, Interceptor interceptor) {
    interceptors.put(topic, interceptor);
  }

  @Override
  public void watchHangUps(Consumer<String> watcher) {
    hangUpWatchers.add(watcher);
  }

  @Override
  public boolean hasReached(String peer) {
    return sender.hasReached(peer);
  }

  void hungUp(String node) {
    life.enter(() -> hangUpWatchers.forEach(watcher -> watcher.accept(node)));
  }

  /** On any thread. False if the envelope is yet to be {@linkplain #deliver delivered}. */
  boolean intercepts(Envelope envelope, Predicate<Envelope> isAdmitted) {
    try {
      return !life.ended()
          && interceptors.get(envelope.topic()) instanceof Interceptor interceptor
          && isAdmitted.test(envelope)
          && interceptor.take(envelope.from(), envelope.body());
    } catch (In.Malformed _) {
      return false; // the listener will find that too, and it is logged then
    }
  }

  void deliver(Envelope envelope) {
    Listener listener = listeners.get(envelope.topic());
    if (listener != null) {
      life.enter(() -> hand(listener, envelope));
    }
  }

  private void hand(Listener listener, Envelope envelope) {
    try {
      listener.receive(envelope.from(), envelope.body());
    } catch (In.Malformed e) {
      // Logged ever more rarely, so that a confused peer cannot fill the disk.
      if (Long.bitCount(++malformed) == 1) {
        LOG.warn(
            "dropped malformed message {}: {} from {}",
            malformed,
            envelope.topic(),
            envelope.from(),
            e);
      }
    }
  }
}
