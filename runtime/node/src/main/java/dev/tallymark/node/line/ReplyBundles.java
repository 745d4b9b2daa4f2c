package dev.tallymark.node.line;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.FreshNames;
import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Gathers the routine acknowledgements of all of a node's twins, so that one message answers all
 * the seals of a depot's close. It only delays, as any network may, and keeps each depot's replies
 * in order. The twins' threads share it under its lock.
 */
public final class ReplyBundles {
  /** Bundles that are due within so long of each other leave in one wake-up. */
  private static final long SLACK_MILLIS = 20;

  private record Held(long due, List<byte[]> bodies) {}

  private final Host host;
  private final FreshNames names;

  /** By receiver, the one that is due first in front. */
  private final LinkedHashMap<String, Held> held = new LinkedHashMap<>();

  private boolean isLookDue;

  /** {@code host} has a thread that no twin holds up. */
  public ReplyBundles(Host host) {
    this.host = host;
    names = new FreshNames(host.random());
  }

  /** The same host, whose replies to flows go this way. */
  public Host forTwin(Host twin) {
    Network direct = twin.network();
    return twin.withNames(names)
        .withNetwork(
            new Network() {
              @Override
              public void send(String to, Topic topic, byte[] body) {
                if (topic == Topic.FLOW_REPLY) {
                  sendWithHeld(to, body);
                } else {
                  direct.send(to, topic, body);
                }
              }

              @Override
              public void replySoon(String to, byte[] body) {
                hold(to, body);
              }

              @Override
              public void listen(Topic topic, Listener listener) {
                direct.listen(topic, listener);
              }
            });
  }

  private synchronized void hold(String to, byte[] body) {
    held.computeIfAbsent(to, _ -> new Held(now() + Network.REPLY_DELAY_MILLIS, new ArrayList<>()))
        .bodies
        .add(body);
    if (!isLookDue) {
      isLookDue = true;
      host.clock().after(Network.REPLY_DELAY_MILLIS, this::sendDue);
    }
  }

  private synchronized void sendWithHeld(String to, byte[] body) {
    if (held.remove(to) instanceof Held earlier) {
      send(to, earlier.bodies);
    }
    host.network().send(to, Topic.FLOW_REPLY, body);
  }

  /** The lock is taken for one bundle at a time, so that no twin waits for hundreds. */
  private void sendDue() {
    while (sendFirstIfDue()) {}
  }

  private synchronized boolean sendFirstIfDue() {
    var first = held.firstEntry();
    if (first == null) {
      isLookDue = false;
      return false;
    }
    long wait = first.getValue().due - now();
    if (wait > SLACK_MILLIS) {
      host.clock().after(wait, this::sendDue);
      return false;
    }
    held.pollFirstEntry();
    send(first.getKey(), first.getValue().bodies);
    return true;
  }

  private void send(String to, List<byte[]> bodies) {
    Envelope message = LineMessage.Bundle.of(host.name(), to, Topic.FLOW_REPLY, bodies);
    host.network().send(to, message.topic(), message.body());
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
