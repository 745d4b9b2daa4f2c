package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.seal.Time;
import java.util.LinkedHashMap;
import java.util.Map;

/** What a node's HTTP server has been asked since the process started. On its loop. */
final class Traffic {
  /** The target for an acknowledgement is 50 ms. */
  private static final long[] BOUNDS_MILLIS = {
    5, 10, 25, 50, 100, 250, 1_000, 5_000, Time.FOR_EVER
  };

  private record Kind(String method, String route, int status) {}

  // Only routes and methods that exist are counted, so no caller can make this grow.
  private final Map<Kind, long[]> replies = new LinkedHashMap<>();
  private final long[] acksWithin = new long[BOUNDS_MILLIS.length];
  private long ackNanos;
  private long open;
  private long acked;
  private long countedLate;
  private long kept;
  private long refused;

  void count(Exchange exchange) {
    open++;
    exchange.whenFinished(
        () -> {
          open--;
          int status = exchange.response().headWritten() ? exchange.response().getStatusCode() : 0;
          var kind = new Kind(exchange.request().method().name(), exchange.route(), status);
          replies.computeIfAbsent(kind, _ -> new long[1])[0]++;
        });
  }

  void appended(Depot.Reply reply, boolean isDeclaredLate, long nanos) {
    switch (reply) {
      case Depot.Acked(int count, var late, var tooLate, _) -> {
        acked += count - late.size();
        int counted = isDeclaredLate ? late.size() - tooLate.size() : 0;
        countedLate += counted;
        kept += late.size() - counted;
        ackNanos += nanos;
        for (int i = 0; i < BOUNDS_MILLIS.length; i++) {
          acksWithin[i] += Math.ceilDiv(nanos, 1_000_000) <= BOUNDS_MILLIS[i] ? 1 : 0;
        }
      }
      case Depot.Late late -> refused += late.late().size();
      case Depot.Expired expired -> refused += expired.lines().size();
      default -> {}
    }
  }

  void writeCalls(Exposition out) {
    out.gauge("tallymark_http_open_calls", "Calls under way, subscriptions included.").value(open);
    out.counter(
        "tallymark_http_calls_total",
        "Calls that have ended. The code is 0 if the caller left first.");
    replies.forEach(
        (kind, count) ->
            out.value(
                count[0],
                "method",
                kind.method,
                "route",
                kind.route,
                "code",
                Integer.toString(kind.status)));
  }

  void writeFacts(Exposition out) {
    out.counter("tallymark_facts_total", "Facts that were posted to this node, repeats included.")
        .value(acked, "outcome", "acked")
        .value(countedLate, "outcome", "counted_late")
        .value(kept, "outcome", "late_kept")
        .value(refused, "outcome", "late_refused");
    out.histogram(
        "tallymark_ack_seconds",
        "From the end of a request's body until both members have its facts.");
    for (int i = 0; i < BOUNDS_MILLIS.length; i++) {
      out.sample(
          "_bucket", Long.toString(acksWithin[i]), "le", Exposition.seconds(BOUNDS_MILLIS[i]));
    }
    out.sample("_sum", Exposition.seconds(ackNanos / 1_000_000));
    out.sample("_count", Long.toString(acksWithin[BOUNDS_MILLIS.length - 1]));
  }
}
