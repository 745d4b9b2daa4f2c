package dev.tallymark.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.oracle.random.RandomCases;
import java.util.Map;
import java.util.Optional;

/**
 * Watches the network for a parcel that only facts name (I1). It may leave its site only in a
 * disclosure, and until it has, no tally node may send it to anyone.
 */
final class BlindedValues {
  private static final byte[] VALUE = RandomCases.BLINDED.getBytes(UTF_8);
  private static final byte[] TOKEN = "token:".getBytes(UTF_8);
  static final String DISCLOSURES = "disclosures of an unlisted parcel";
  static final String TOKENS_SENT = "messages of depots with tokens";

  private final Cluster cluster;
  private final Map<String, Long> seen;

  private BlindedValues(Cluster cluster, Map<String, Long> seen) {
    this.cluster = cluster;
    this.seen = seen;
  }

  /** It counts what it sees in {@code seen}. */
  static void watch(Cluster cluster, Map<String, Long> seen) {
    cluster.world().network().tap(new BlindedValues(cluster, seen)::check);
  }

  private void check(Envelope message) {
    Optional<DepotRecord> site = cluster.depotOf(message.from());
    if (site.isPresent() && site.equals(cluster.depotOf(message.to()))) {
      return;
    }
    byte[] expanded = Residency.expanded(message);
    if (site.isPresent() && Residency.contains(expanded, TOKEN)) {
      seen.merge(TOKENS_SENT, 1L, Long::sum);
    }
    if (!Residency.contains(message.body(), VALUE) && !Residency.contains(expanded, VALUE)) {
      return;
    }
    if (site.isPresent() && message.topic() == Topic.DISCLOSURE) {
      seen.merge(DISCLOSURES, 1L, Long::sum);
    } else {
      Violation.check(
          site.isEmpty() && seen.containsKey(DISCLOSURES),
          "no blinded value leaves its site undisclosed",
          message.from(),
          message.to(),
          message.topic());
    }
  }
}
