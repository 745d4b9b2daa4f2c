package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Cut;
import dev.tallymark.tally.exchange.Mostly;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes the programs' cuts from the depots' coverages. Programs that are at the same closes at
 * every depot share one, so a depot that is away costs one more cut, however many it has missed.
 */
final class DepotCuts {
  /** Where some programs differ from the usual: at this depot, and at those before it. */
  private static final class Detour {
    final @Nullable Detour before;
    final int depot;
    final Reach reach;
    @Nullable Cut cut;

    Detour(@Nullable Detour before, int depot, Reach reach) {
      this.before = before;
      this.depot = depot;
      this.reach = reach;
    }
  }

  private record Turning(@Nullable Detour before, long position) {}

  private DepotCuts() {}

  /** Both lists are in the order of the roster. */
  static Mostly<Cut> of(List<Coverage> coverages, Function<List<Reach>, Cut> cutOf) {
    List<Reach> usual = coverages.stream().map(Coverage::usual).toList();
    var cuts = new Mostly<>(cutOf.apply(usual));
    detours(coverages)
        .forEach(
            (program, last) -> {
              if (last.cut == null) {
                var reaches = new ArrayList<>(usual);
                for (Detour detour = last; detour != null; detour = detour.before) {
                  reaches.set(detour.depot, detour.reach);
                }
                last.cut = cutOf.apply(reaches);
              }
              cuts.exceptions().put(program, last.cut);
            });
    return cuts;
  }

  private static Map<Long, Detour> detours(List<Coverage> coverages) {
    var detours = new HashMap<Long, Detour>();
    for (int i = 0; i < coverages.size(); i++) {
      int depot = i;
      Reach usual = coverages.get(depot).usual();
      var here = new HashMap<Turning, Detour>();
      coverages
          .get(depot)
          .exceptions()
          .forEach(
              (program, reach) -> {
                if (reach.horizon() != usual.horizon() || !reach.marks().equals(usual.marks())) {
                  detours.compute(
                      program,
                      (_, before) ->
                          here.computeIfAbsent(
                              new Turning(before, reach.position()),
                              _ -> new Detour(before, depot, reach)));
                }
              });
    }
    return detours;
  }
}
