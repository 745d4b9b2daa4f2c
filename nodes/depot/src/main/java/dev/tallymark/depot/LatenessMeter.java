package dev.tallymark.depot;

import dev.tallymark.depot.log.Streams;
import dev.tallymark.node.Host;
import dev.tallymark.node.link.Lateness;
import java.util.List;

/**
 * Measures how late facts reach the owner. It remembers this hour and the one before, in memory.
 */
final class LatenessMeter {
  private static final long PERIOD_MILLIS = 3_600_000;

  /** Of a larger call, so many facts stand for the rest. Late ones are all counted. */
  private static final int SAMPLES_A_CALL = 16;

  private final Host host;
  private final Streams streams;
  private Lateness current = new Lateness();
  private Lateness previous = new Lateness();
  private long periodEnd;

  LatenessMeter(Host host, Streams streams) {
    this.host = host;
    this.streams = streams;
    periodEnd = host.clock().steadyMillis() + PERIOD_MILLIS;
  }

  /**
   * Counts a call's new facts and its late ones. A retry of facts that are held counts for nothing.
   */
  void measure(Request.Append call, Intake.Decision decision, long now) {
    List<Integer> late =
        switch (decision.reply()) {
          case Depot.Acked acked -> decision.entries().isEmpty() ? List.of() : acked.late();
          case Depot.Late refused -> refused.late();
          default -> List.of();
        };
    late.forEach(line -> current.add(now - streams.clock(call.stream(), call.rows().get(line)), 1));
    for (Entry entry : decision.entries()) {
      if (entry instanceof Entry.Facts(int stream, List<byte[]> rows) && stream == call.stream()) {
        sample(stream, rows, now);
      }
    }
  }

  Lateness recent() {
    if (host.clock().steadyMillis() >= periodEnd) {
      periodEnd = host.clock().steadyMillis() + PERIOD_MILLIS;
      previous = current;
      current = new Lateness();
    }
    return previous.plus(current);
  }

  private void sample(int stream, List<byte[]> rows, long now) {
    int stride = Math.ceilDiv(rows.size(), SAMPLES_A_CALL);
    int offset = stride == 1 ? 0 : host.random().nextInt(stride);
    for (int from = 0; from < rows.size(); from += stride) {
      int facts = Math.min(stride, rows.size() - from);
      int line = from + offset % facts;
      current.add(now - streams.clock(stream, rows.get(line)), facts);
    }
  }
}
