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
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The network as one life of the state machines sees it. */
final class Mailbox implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(Mailbox.class);

  private final Supervisor.Sender sender;
  private final Life life;
  private final Map<Topic, Listener> listeners = new EnumMap<>(Topic.class);
  private final List<Consumer<String>> hangUpWatchers = new ArrayList<>();
  private long malformed;

  Mailbox(Supervisor.Sender sender, Life life) {
    this.sender = sender;
    this.life = life;
  }

  @Override
  public void send(String to, Topic topic, byte[] body) {
    sender.send(to, topic, body);
  }

  @Override
  public void listen(Topic topic, Listener listener) {
    Invariant.check(listeners.put(topic, listener) == null, "a topic has one listener");
  }

  @Override
  public void watchHangUps(Consumer<String> watcher) {
    hangUpWatchers.add(watcher);
  }

  void hungUp(String node) {
    life.enter(() -> hangUpWatchers.forEach(watcher -> watcher.accept(node)));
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
