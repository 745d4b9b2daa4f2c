package dev.tallymark.tally.twin;

import dev.tallymark.engine.Engine;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** What the depots' last seals say of programs, beside how far they have come. */
final class Remarks {
  /** In place of a depot's name, before the id of a run that has ended. No depot's has a space. */
  private static final String ENDED_RUN = "run ";

  private final SortedMap<String, DepotClaim> claims = new TreeMap<>();

  /** By program and depot, the highest count heard: a depot that restarts counts from 0 again. */
  private final Map<Long, Map<String, Long>> undefined = new TreeMap<>();

  private int suspensions;

  void claimed(String depot, DepotClaim claim) {
    boolean saysMore = !claim.holding().isEmpty() || !claim.suspended().isEmpty();
    DepotClaim before = saysMore ? claims.put(depot, claim) : claims.remove(depot);
    suspensions += claim.suspended().size() - (before == null ? 0 : before.suspended().size());
    claim.undefined().forEach(one -> countUndefined(one.program(), depot, one.count()));
  }

  private void countUndefined(long program, String depot, long count) {
    undefined.computeIfAbsent(program, _ -> new TreeMap<>()).merge(depot, count, Math::max);
  }

  /** A depot that restarts says all the rest again, but not what it had counted. */
  void writeUndefined(Out out) {
    out.natural(undefined.values().stream().mapToLong(Map::size).sum());
    undefined.forEach(
        (program, counts) ->
            counts.forEach((depot, count) -> out.natural(program).text(depot).natural(count)));
  }

  void restoreUndefined(In in) {
    for (long left = in.hasMore() ? in.natural() : 0; left > 0; left--) {
      countUndefined(in.natural(), in.text(), in.natural());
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

  /** The answers of a run outlast it, so a later run of its program keeps its count. */
  void handOnUndefined(long ended, long successor, long count) {
    countUndefined(successor, ENDED_RUN + ended, count);
  }

  long undefinedResults(long program, boolean withDepots) {
    return undefined.getOrDefault(program, Map.of()).entrySet().stream()
        .filter(count -> withDepots || count.getKey().startsWith(ENDED_RUN))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
