package dev.tallymark.bench.contrast;

import dev.tallymark.engine.Values;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One program's answers, each with the wait of its first copy, in virtual milliseconds. */
final class Arrivals {
  private record Arrival(long due, long waited) {}

  private final Map<List<Object>, Arrival> first = new HashMap<>();

  void add(byte[] values, Need need, long now) {
    long due =
        need.parts().stream().mapToLong(part -> Script.dueFor(part.through())).max().orElse(now);
    first.putIfAbsent(Values.decode(values), new Arrival(due, now - due));
  }

  Set<List<Object>> rows() {
    return first.keySet();
  }

  /** Over the answers whose close was due between two moments. */
  long percentile(int percent, long from, long until) {
    long[] waits =
        first.values().stream()
            .filter(one -> from <= one.due && one.due <= until)
            .mapToLong(Arrival::waited)
            .sorted()
            .toArray();
    Invariant.check(waits.length > 0, "the script is long enough to give answers");
    return waits[(int) ((waits.length - 1L) * percent / 100)];
  }
}
