package dev.tallymark.engine.wait;

import dev.tallymark.engine.Engine;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  private final Cut cut;
  private final Map<Closer, Long> needed = new LinkedHashMap<>();

  public Holdups(Cut cut) {
    this.cut = cut;
  }

  void add(Gate gate, LongFunction<OptionalLong> earliestAfter) {
    if (gate.stream == Gate.TICKS) {
      return;
    }
    List<String> depots =
        cut.resolve(gate.depots) instanceof Depots.Named(var names) ? names : cut.roster().names();
    // Most depots have closed through the same time.
    var byClose = new HashMap<Long, OptionalLong>();
    for (String depot : depots) {
      byClose
          .computeIfAbsent(cut.through(gate.stream, depot), earliestAfter::apply)
          .ifPresent(time -> needed.merge(new Closer(depot, gate.stream), time, Math::min));
    }
  }

  void addAll(Gate gate, LongArrayList times) {
    add(gate, closed -> times.longStream().filter(time -> time > closed).min());
  }

  boolean isOfOneDepot() {
    return cut.roster().size() == 1;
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
