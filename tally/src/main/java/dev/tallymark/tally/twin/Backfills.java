package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Mark;
import dev.tallymark.tally.Meters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The programs that depots are far behind with: how far they have come, and how fast they may. */
final class Backfills {
  /**
   * For all depots together: about a million tuples a second. Unpacking them cannot give way to
   * other work, and this keeps it to a fraction of the twin's thread.
   */
  private static final long BYTES_A_MILLI = 32_000;

  private static final long LEAST_WEIGHT = 1_000;

  /** Where one depot is with one program. */
  private record Place(Reach reach, long entriesLeft) {}

  private static final class Backfill {
    final long began;
    final Map<String, Place> byDepot = new HashMap<>();
    long entriesDone;

    Backfill(long began) {
      this.began = began;
    }
  }

  private final Map<String, List<Long>> byDepot = new HashMap<>();
  private final SortedMap<Long, Backfill> byProgram = new TreeMap<>();
  private final Map<String, Long> weights = new HashMap<>();
  private long allWeights;

  void claimed(String depot, DepotClaim claim, long now) {
    List<Long> before = at(depot);
    if (before.isEmpty() && claim.backfilling().isEmpty()) {
      return;
    }
    for (long program : before) {
      Backfill backfill = requireNonNull(byProgram.get(program));
      Place last = requireNonNull(backfill.byDepot.remove(depot));
      backfill.entriesDone +=
          Math.max(0, claim.coverage().of(program).position() - last.reach.position());
    }
    for (long program : claim.backfilling()) {
      Reach reach = claim.coverage().of(program);
      byProgram
          .computeIfAbsent(program, _ -> new Backfill(now))
          .byDepot
          .put(depot, new Place(reach, claim.length() - reach.position()));
    }
    before.forEach(
        program ->
            byProgram.computeIfPresent(program, (_, one) -> one.byDepot.isEmpty() ? null : one));
    weigh(depot, claim);
    byDepot.compute(depot, (_, _) -> claim.backfilling().isEmpty() ? null : claim.backfilling());
  }

  List<Long> at(String depot) {
    return byDepot.getOrDefault(depot, List.of());
  }

  Set<Long> programs() {
    return byProgram.keySet();
  }

  /** What a depot that backfills may send. They go in step, so even shares would starve a hub. */
  long bytesAMilli(String depot) {
    long weight = weights.getOrDefault(depot, 0L);
    // Before its first close nothing tells a hub from the others.
    return Math.max(
        1,
        weight <= LEAST_WEIGHT
            ? BYTES_A_MILLI / Math.max(1, byDepot.size())
            : BYTES_A_MILLI * weight / allWeights);
  }

  /** By the facts that it has passed, which is all that the twin knows of its size. */
  private void weigh(String depot, DepotClaim claim) {
    long weight =
        claim.backfilling().stream()
            .map(claim.coverage()::of)
            .mapToLong(reach -> LEAST_WEIGHT + reach.marks().stream().mapToLong(Mark::count).sum())
            .max()
            .orElse(0);
    allWeights += weight - weights.getOrDefault(depot, 0L);
    weights.put(depot, weight);
  }

  /** The earliest close that the program has reached, among those of its depots that count. */
  OptionalLong slowest(long program, Predicate<String> counts) {
    return placesOf(program).entrySet().stream()
        .filter(place -> counts.test(place.getKey()))
        .mapToLong(place -> place.getValue().reach.horizon())
        .min();
  }

  Meters.Backfill meters(long program, long now) {
    if (!(byProgram.get(program) instanceof Backfill backfill)) {
      return Meters.Backfill.NONE;
    }
    return new Meters.Backfill(
        backfill.byDepot.size(),
        slowest(program, _ -> true).orElseThrow(),
        backfill.entriesDone,
        backfill.byDepot.values().stream().mapToLong(Place::entriesLeft).sum(),
        now - backfill.began);
  }

  private Map<String, Place> placesOf(long program) {
    return byProgram.get(program) instanceof Backfill backfill ? backfill.byDepot : Map.of();
  }
}
