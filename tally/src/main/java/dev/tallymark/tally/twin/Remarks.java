package dev.tallymark.tally.twin;

import dev.tallymark.engine.Engine;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Suspended;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** What the depots' last seals say of programs, beside how far they have come. */
final class Remarks {
  private final SortedMap<String, DepotClaim> claims = new TreeMap<>();

  /** By program and depot, the highest count heard: a depot that restarts counts from 0 again. */
  private final Map<Long, Map<String, Long>> undefined = new HashMap<>();

  private int suspensions;

  void claimed(String depot, DepotClaim claim) {
    DepotClaim before = claims.put(depot, claim);
    suspensions += claim.suspended().size() - (before == null ? 0 : before.suspended().size());
    for (DepotClaim.Undefined one : claim.undefined()) {
      undefined
          .computeIfAbsent(one.program(), _ -> new HashMap<>())
          .merge(depot, one.count(), Math::max);
    }
  }

  void forget(String depot) {
    if (claims.remove(depot) instanceof DepotClaim last) {
      suspensions -= last.suspended().size();
    }
  }

  /** Forgets what was said of the programs that no longer run. */
  void retain(LongPredicate running) {
    undefined.keySet().removeIf(program -> !running.test(program));
  }

  /** What the program's candidates that are pending at the depots wait for. */
  List<Engine.Holdup> holdups(long program) {
    var holdups = new ArrayList<Engine.Holdup>();
    claims.forEach(
        (depot, claim) ->
            claim.holding().stream()
                .filter(holding -> holding.program() == program)
                .forEach(one -> holdups.add(new Engine.Holdup(depot, one.stream(), one.needed()))));
    return holdups;
  }

  List<Suspended> suspended() {
    if (suspensions == 0) {
      return List.of();
    }
    var byProgram = new TreeMap<Long, Suspended>();
    claims.forEach(
        (depot, claim) -> {
          for (Suspended at : claim.suspended()) {
            byProgram.putIfAbsent(
                at.program(), new Suspended(at.program(), "at " + depot + ", " + at.reason()));
          }
        });
    return List.copyOf(byProgram.values());
  }

  long undefinedResults(long program) {
    return undefined.getOrDefault(program, Map.of()).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }
}
