package dev.tallymark.tally.disclose;

import dev.tallymark.node.Clock;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The one node that gets an asker's requests while those are many or long. Nothing schedules the
 * way down a site's line, so copies that another depot has long answered could fill it, and hold up
 * that site's closes. It is the node that last served first in such a time.
 */
final class BulkDiscloser {
  /** Those of sixteen askers just fit the thinnest line. */
  private static final long FEW_BYTES = 2 << 10;

  private static final long PERIOD_MILLIS = 1_000;

  private final Clock clock;
  private @Nullable String node;
  private long period;
  private long bytes;
  private long bytesBefore;

  BulkDiscloser(Clock clock) {
    this.clock = clock;
  }

  boolean isAmong(List<String> nodes) {
    return node != null && nodes.contains(node);
  }

  /**
   * Which of two nodes need not get a new request of this size, unless the other fails to serve it.
   */
  Optional<String> spared(List<String> chosen, long requestBytes) {
    advance();
    bytes += requestBytes;
    return isAmong(chosen) && isBusy()
        ? chosen.stream().filter(other -> !other.equals(node)).findFirst()
        : Optional.empty();
  }

  /** The node was the first to serve a request of this size. */
  void served(String by, long requestBytes) {
    advance();
    node = isBusy() || requestBytes > FEW_BYTES ? by : node;
  }

  private boolean isBusy() {
    return Math.max(bytes, bytesBefore) > FEW_BYTES;
  }

  private void advance() {
    long now = Math.floorDiv(clock.steadyMillis(), PERIOD_MILLIS);
    if (now != period) {
      bytesBefore = now == period + 1 ? bytes : 0;
      bytes = 0;
      period = now;
    }
  }
}
