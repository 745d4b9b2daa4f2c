package dev.tallymark.depot.feed;

import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Sends the messages of a short task together, at its end. The seals of a close would otherwise
 * each wake the thread that has the sockets.
 */
final class GatheringNetwork implements Network {
  private record Message(String to, Topic topic, byte[] body) {}

  private final Network network;
  private final List<Message> gathered = new ArrayList<>();
  private boolean gathering;

  GatheringNetwork(Network network) {
    this.network = network;
  }

  /** Returns what the task does. */
  boolean gather(BooleanSupplier task) {
    gathering = true;
    try {
      return task.getAsBoolean();
    } finally {
      gathering = false;
      for (Message message : gathered) {
        network.send(message.to, message.topic, message.body);
      }
      gathered.clear();
    }
  }

  @Override
  public void send(String to, Topic topic, byte[] body) {
    if (gathering) {
      gathered.add(new Message(to, topic, body));
    } else {
      network.send(to, topic, body);
    }
  }

  @Override
  public void listen(Topic topic, Listener listener) {
    network.listen(topic, listener);
  }
}
