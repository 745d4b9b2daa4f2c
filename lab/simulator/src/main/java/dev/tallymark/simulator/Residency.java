package dev.tallymark.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.link.LinkText;
import java.util.Arrays;
import java.util.Optional;

/**
 * Watches the network and the tally nodes' disks for private values, and the orders for unread ones
 * (I1).
 */
final class Residency {
  private static final byte[] SECRET = Workload.SECRET.getBytes(UTF_8);

  private Residency() {}

  /** Compression must not hide a value from this check. */
  static byte[] expanded(Envelope message) {
    return message.topic() == Topic.FLOW
        ? LinkText.describe(Topic.FLOW, message.body()).getBytes(UTF_8)
        : new byte[0];
  }

  static OrderedRows watch(Cluster cluster) {
    cluster
        .world()
        .network()
        .tap(
            message -> {
              if (hasSecret(message.body()) || hasSecret(expanded(message))) {
                Optional<DepotRecord> site = cluster.depotOf(message.from());
                Violation.check(
                    site.isPresent() && site.equals(cluster.depotOf(message.to())),
                    "no private value leaves its site",
                    message.from(),
                    message.to(),
                    message.topic());
              }
            });
    return new OrderedRows(cluster);
  }

  /** Of a tally node. */
  static void checkWritten(Batch batch) {
    for (Batch.Edit edit : batch.edits()) {
      if (edit instanceof Batch.Put(byte[] key, byte[] value)) {
        Violation.check(
            !hasSecret(key) && !hasSecret(value), "no private value reaches a tally node's disk");
      }
    }
  }

  private static boolean hasSecret(byte[] bytes) {
    return contains(bytes, SECRET);
  }

  static boolean contains(byte[] bytes, byte[] part) {
    for (int at = 0; at + part.length <= bytes.length; at++) {
      if (bytes[at] == part[0]
          && Arrays.equals(bytes, at, at + part.length, part, 0, part.length)) {
        return true;
      }
    }
    return false;
  }
}
