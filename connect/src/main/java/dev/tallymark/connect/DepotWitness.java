package dev.tallymark.connect;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Refused;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The depot's copy of the {@link TopicIds}. It outlives a Kafka that loses everything. */
final class DepotWitness {
  private static final Logger LOG = LoggerFactory.getLogger(DepotWitness.class);
  private static final long RENEW_NANOS = Duration.ofMinutes(1).toNanos();

  private final DepotClient depot;
  private final String group;
  private final Map<String, Uuid> written = new HashMap<>();
  private long renewedAt = System.nanoTime();

  DepotWitness(DepotClient depot, String group) {
    this.depot = depot;
    this.group = group;
  }

  Optional<String> read(String topic) throws InterruptedException {
    return insist(() -> depot.sourceId(group + "/" + topic));
  }

  void write(String topic, Uuid id) throws InterruptedException {
    written.put(topic, id);
    if (!read(topic).equals(Optional.of(id.toString()))) {
      var _ =
          insist(
              () -> {
                depot.noteSource(group + "/" + topic, id.toString());
                return Optional.empty();
              });
    }
  }

  /** The depot may have been upgraded, or restored from a backup, since it was told. */
  void renew() throws InterruptedException {
    if (System.nanoTime() - renewedAt > RENEW_NANOS) {
      renewedAt = System.nanoTime();
      for (var topic : Map.copyOf(written).entrySet()) {
        write(topic.getKey(), topic.getValue());
      }
    }
  }

  private static Optional<String> insist(Delivery.Call<Optional<String>> call)
      throws InterruptedException {
    return Delivery.insist(
        () -> {
          try {
            return call.make();
          } catch (Refused e) {
            if (e.status() != 404) {
              throw e;
            }
            LOG.warn("the depot cannot keep the ids of topics until it is upgraded");
            return Optional.empty();
          }
        });
  }
}
