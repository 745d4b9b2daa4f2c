package dev.tallymark.engine.wait;

import dev.tallymark.engine.Engine;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/** Gathers, for each depot and stream, the earliest time that is needed beyond a cut. */
public final class Holdups {
  private record Closer(String depot, int stream) {}

  /** Some milliseconds of work. */
  static final int MOST_ROWS_LOOKED_AT = 100_000;

  private final Cut cut;
  private final Map<Closer, Long> needed = new LinkedHashMap<>();
  private long rowsLeft;

  public Holdups(Cut cut) {
    this.cut = cut;
    // A depot asks after every close, and the first rows are enough to name that depot.
    rowsLeft = cut.roster().size() == 1 ? 0 : MOST_ROWS_LOOKED_AT;
  }

  void add(Gate gate, LongFunction<OptionalLong> earliestAfter) {
    add(gate.stream, gate.depots, earliestAfter);
  }

  void add(int stream, Depots closers, LongFunction<OptionalLong> earliestAfter) {
    if (stream == Gate.TICKS) {
      return;
    }
    List<String> depots = cut.awaited(stream, closers);
    // Most depots have closed through the same time.
    var byClose = new HashMap<Long, OptionalLong>();
    for (String depot : depots) {
      byClose
          .computeIfAbsent(cut.through(stream, depot), earliestAfter::apply)
          .ifPresent(time -> needed.merge(new Closer(depot, stream), time, Math::min));
    }
  }

  void addAll(Gate gate, LongArrayList times) {
    long[] sorted = times.longStream().sorted().distinct().toArray();
    add(
        gate,
        closed -> {
          int found = Arrays.binarySearch(sorted, closed);
          int next = found >= 0 ? found + 1 : -found - 1;
          return next < sorted.length ? OptionalLong.of(sorted[next]) : OptionalLong.empty();
        });
  }

  /** Whether one more row may be looked at. The bound holds for all the points of a stage. */
  boolean takesRow() {
    return rowsLeft-- > 0;
  }

  /** Furthest behind first. */
  public List<Engine.Holdup> list() {
    return needed.entrySet().stream()
        .map(e -> new Engine.Holdup(e.getKey().depot, e.getKey().stream, e.getValue()))
        .sorted(
            Comparator.<Engine.Holdup>comparingLong(h -> cut.through(h.stream(), h.depot()))
                .thenComparing(Engine.Holdup::depot)
                .thenComparingInt(Engine.Holdup::stream))
        .toList();
  }
}
