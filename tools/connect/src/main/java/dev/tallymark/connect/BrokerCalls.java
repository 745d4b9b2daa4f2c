package dev.tallymark.connect;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;

/**
 * Sends requests to the very broker that is named, which Kafka's admin client cannot. Only one
 * thread may use it.
 */
final class BrokerCalls implements LeaderLogs.Brokers {
  private static final int PATIENCE_MILLIS = 5_000;

  private final KafkaClient network;
  private final Map<Integer, Node> connected = new HashMap<>();
  private long connectionsMade;
  private long throttledNanos;

  BrokerCalls(KafkaClient network) {
    this.network = network;
  }

  long connectionsMade() {
    return connectionsMade;
  }

  /** How long it has waited, in all, because the client was over one of Kafka's quotas. */
  long throttledNanos() {
    return throttledNanos;
  }

  @Override
  public AbstractResponse ask(Node broker, AbstractRequest.Builder<?> request) {
    // Connections are kept by the broker's id, and a broker may have moved.
    if (connected.put(broker.id(), broker) instanceof Node before && !before.equals(broker)) {
      network.close(broker.idString());
    }
    awaitQuota(broker);
    try {
      if (!NetworkClientUtils.isReady(network, broker, Time.SYSTEM.milliseconds())) {
        if (!NetworkClientUtils.awaitReady(network, broker, Time.SYSTEM, PATIENCE_MILLIS)) {
          throw new IOException("it takes no connection");
        }
        connectionsMade++;
      }
      var call =
          network.newClientRequest(broker.idString(), request, Time.SYSTEM.milliseconds(), true);
      return NetworkClientUtils.sendAndReceive(network, call, Time.SYSTEM).responseBody();
    } catch (IOException e) {
      network.close(broker.idString());
      throw new NetworkException("broker " + broker.id() + " did not reply: " + e.getMessage(), e);
    }
  }

  /** A connection that Kafka has throttled is not ready, but it is still the same one. */
  private void awaitQuota(Node broker) {
    while (!network.connectionFailed(broker)) {
      long delay = network.pollDelayMs(broker, Time.SYSTEM.milliseconds());
      if (delay == 0 || delay == Long.MAX_VALUE) {
        return;
      }
      long began = System.nanoTime();
      network.poll(delay, Time.SYSTEM.milliseconds());
      throttledNanos += System.nanoTime() - began;
    }
  }
}
