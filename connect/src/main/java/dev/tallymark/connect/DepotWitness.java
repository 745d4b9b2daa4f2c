package dev.tallymark.connect;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Refused;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The depot's copy of the {@link TopicIds}. It outlives a Kafka that loses everything. */
final class DepotWitness {
  private static final Logger LOG = LoggerFactory.getLogger(DepotWitness.class);
  private static final long RENEW_NANOS = Duration.ofMinutes(1).toNanos();

  /** Neither a topic nor a signature has this name. */
  private static final String CLOSES = "/closes";

  private final DepotClient depot;
  private final String group;
  private final Map<String, String> written = new HashMap<>();
  private long renewedAt = System.nanoTime();
  private @Nullable Uuid signature;
  private boolean keepsSignature;

  DepotWitness(DepotClient depot, String group) {
    this.depot = depot;
    this.group = group;
  }

  String nameOf(String topic) {
    return group + "/" + topic;
  }

  /** Whether the depot's build keeps what a source tells it, once a signature has been made. */
  boolean keepsNotes() {
    return keepsSignature;
  }

  Optional<String> read(String topic) throws InterruptedException {
    return insist(() -> depot.sourceId(nameOf(topic)));
  }

  /**
   * While the depot has this note, it refuses to close by its own clock. A source of other topics
   * may have the same group, and leaves the note alone.
   */
  void noteWhetherItCloses(boolean closes, Set<String> topics) throws InterruptedException {
    String own = Integer.toHexString(String.join(",", new TreeSet<>(topics)).hashCode());
    if (closes) {
      write(CLOSES, own);
    } else if (read(CLOSES).equals(Optional.of(own))) {
      write(CLOSES, "");
      written.remove(CLOSES);
    }
  }

  void write(String topic, Uuid id) throws InterruptedException {
    write(topic, id.toString());
  }

  private void write(String topic, String id) throws InterruptedException {
    written.put(topic, id);
    if (!read(topic).equals(Optional.of(id))) {
      var _ =
          insist(
              () -> {
                depot.noteSource(nameOf(topic), id);
                return Optional.empty();
              });
    }
  }

  /**
   * What the source puts into its commits, so that the source of another fleet does not take them
   * for its own. The depot has it first. It is empty while the depot cannot keep it.
   */
  Optional<String> signature() throws InterruptedException {
    if (signature == null) {
      signature = Uuid.randomUuid();
      write(keyOf(signature.toString()), signature);
      keepsSignature = read(keyOf(signature.toString())).isPresent();
    }
    return keepsSignature ? Optional.of(signature.toString()) : Optional.empty();
  }

  /** Goes on with the signature of an earlier commit, unless the depot does not know it. */
  boolean adoptSignature(String found) throws InterruptedException {
    if (signature != null && signature.toString().equals(found)) {
      return true;
    }
    if (read(keyOf(found)).isEmpty()) {
      return false;
    }
    signature = Uuid.fromString(found);
    keepsSignature = true;
    written.put(keyOf(found), found);
    return true;
  }

  /** No topic has such a name. */
  private static String keyOf(String signature) {
    return "/" + signature;
  }

  /** The depot may have been upgraded, or restored from a backup, since it was told. */
  void renew() throws InterruptedException {
    if (System.nanoTime() - renewedAt > RENEW_NANOS) {
      renewedAt = System.nanoTime();
      for (var topic : Map.copyOf(written).entrySet()) {
        write(topic.getKey(), topic.getValue());
      }
      keepsSignature = signature != null && read(keyOf(signature.toString())).isPresent();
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
