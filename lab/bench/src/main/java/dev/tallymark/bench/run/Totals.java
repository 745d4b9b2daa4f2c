package dev.tallymark.bench.run;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** What all gateways have seen. The latencies and {@code measured} are of the measured seconds. */
public record Totals(
    Latency close,
    Map<Long, Long> slowestCloses,
    Latency ack,
    Latency ackFromFloor,
    LongAdder acked,
    LongAdder measured,
    LongAdder refused,
    LongAdder refusedOnTime,
    LongAdder retries,
    LongAdder open,
    Timeline timeline) {
  public Totals() {
    this(
        new Latency(),
        new ConcurrentHashMap<>(),
        new Latency(),
        new Latency(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new Timeline());
  }
}
