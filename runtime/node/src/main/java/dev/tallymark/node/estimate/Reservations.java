package dev.tallymark.node.estimate;

import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.estimate.Footprint.Claim;
import dev.tallymark.node.estimate.Footprint.Size;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Judges a new program together with those that are deployed, whether or not they have taken their
 * room yet. An arrangement counts once in each lane, so a program that needs no more rows than are
 * reserved already is never refused. For any thread.
 */
public final class Reservations {
  /** Once it has caught up, a program may need this many times the room that there is. */
  private static final double CAUGHT_UP_MARGIN = 1.1;

  /** Footprints are worked out again once the traffic differs by this factor. */
  private static final double STALE_RATIO = 1.25;

  /** A program that never reaches the catalog holds its room no longer than this. */
  private static final long HOLD_MILLIS = 30_000;

  /** It has been accepted here, and catalogs before that version do not have it. */
  private record Hold(Priority lane, Footprint footprint, long since, long untilVersion) {}

  /**
   * The claims of the programs that count in a room, which it must not hold: see {@link
   * StoredRows}.
   */
  private record Counted(Fleet fleet, Set<Long> suspended, ClaimTotals totals) {}

  private final CostConstants costs;
  private final LongSupplier steadyMillis;
  private final Map<Long, Footprint> deployed = new HashMap<>();
  private final Map<String, Hold> holds = new ConcurrentHashMap<>();
  private final Map<Priority, Counted> countedByLane = new EnumMap<>(Priority.class);
  private double traffic;

  public Reservations(CostConstants costs, LongSupplier steadyMillis) {
    this.costs = costs;
    this.steadyMillis = steadyMillis;
  }

  /**
   * Why the program does not fit beside the others. If it does, an applicant holds its room from
   * now on.
   *
   * @param measure estimates a deployed program under the same profile
   */
  public Optional<String> refusal(
      Footprint footprint, FleetProfile profile, Function<Planned, Footprint> measure) {
    if (footprint.claims().isEmpty() || !(profile.room().orElse(null) instanceof TallyRoom room)) {
      return Optional.empty();
    }
    synchronized (this) {
      ClaimTotals totals = reserved(room, profile.factsStored(), measure);
      List<Claim> added = totals.add(room.lane(), footprint);
      Optional<String> refusal =
          check(room, totals, added, Claim::caughtUp, CAUGHT_UP_MARGIN, "once they have caught up")
              .or(
                  () ->
                      check(
                          room,
                          totals,
                          added,
                          Claim::dayLater,
                          costs.refusalMargin(),
                          "within a day"));
      if (refusal.isEmpty()) {
        var hold = new Hold(room.lane(), footprint, steadyMillis.getAsLong(), Long.MAX_VALUE);
        room.applicant().ifPresent(name -> holds.put(name, hold));
      }
      return refusal.map(text -> text + largest(added).advice());
    }
  }

  /** The catalog of this version has the applicant, or has refused it. This never waits. */
  public void settle(String applicant, long version) {
    holds.computeIfPresent(
        applicant, (_, hold) -> new Hold(hold.lane, hold.footprint, hold.since, version));
  }

  private ClaimTotals reserved(TallyRoom room, double facts, Function<Planned, Footprint> measure) {
    if (facts > traffic * STALE_RATIO || facts < traffic / STALE_RATIO) {
      traffic = facts;
      deployed.clear();
      countedByLane.clear();
    }
    Counted counted = count(room, measure);
    countedByLane.put(room.lane(), counted);
    Fleet fleet = counted.fleet;
    ClaimTotals totals = counted.totals.copy();
    holds.values().removeIf(hold -> steadyMillis.getAsLong() - hold.since > HOLD_MILLIS);
    holds.forEach(
        (name, hold) -> {
          if (fleet.version() < hold.untilVersion
              && room.counts(hold.lane)
              && !fleet.programs().containsKey(name)
              && !room.applicant().equals(Optional.of(name))) {
            totals.add(hold.lane, hold.footprint);
          }
        });
    return totals;
  }

  /** Goes on from the last count if programs have only been added. A maximum cannot be undone. */
  private Counted count(TallyRoom room, Function<Planned, Footprint> measure) {
    if (countedByLane.remove(room.lane()) instanceof Counted last
        && last.suspended.equals(room.suspended())) {
      if (last.fleet.version() > room.fleet().version()) {
        return last; // another thread has overtaken this one
      }
      if (last.fleet.programsNotIn(room.fleet()).isEmpty()) {
        return add(room.fleet().programsNotIn(last.fleet), room, last.totals, measure);
      }
    }
    deployed.keySet().removeIf(room.fleet().removed()::test);
    return add(room.fleet().programs().values(), room, new ClaimTotals(), measure);
  }

  private Counted add(
      Collection<Deployment> programs,
      TallyRoom room,
      ClaimTotals totals,
      Function<Planned, Footprint> measure) {
    for (Deployment program : programs) {
      if (room.counts(program.priority()) && !room.suspended().contains(program.id())) {
        totals.add(
            program.priority(),
            deployed.computeIfAbsent(
                program.id(), _ -> measure.apply(room.plans().apply(program))));
      }
    }
    return new Counted(room.fleet(), room.suspended(), totals);
  }

  private static Optional<String> check(
      TallyRoom room,
      ClaimTotals totals,
      List<Claim> added,
      Function<Claim, Size> size,
      double margin,
      String when) {
    MemoryPool.Capacity capacity = room.capacity();
    for (String node : room.fleet().tallies()) {
      List<List<String>> shards = room.fleet().shards();
      Size with = ClaimTotals.sumAt(node, shards, totals.claims(), size);
      double all = with.memoryBytes() + with.storedBytes();
      double available =
          capacity.heapBytes()
              + Math.min(capacity.spillBytes() + with.storedBytes(), capacity.diskBytes());
      Size more = ClaimTotals.sumAt(node, shards, added, size);
      boolean diskOverflows =
          more.storedBytes() > 0 && with.storedBytes() > capacity.diskBytes() * margin;
      if (diskOverflows || (more.bytes() > 0 && all > available * margin)) {
        return Optional.of(
            "This program would not fit beside those that are deployed: %s they would keep at least %s at tally node %s, which has room for %s. Remove other programs, or add tally nodes. "
                .formatted(
                    when,
                    Estimator.size(diskOverflows ? with.storedBytes() : all),
                    node,
                    Estimator.size(diskOverflows ? capacity.diskBytes() : available)));
      }
    }
    return Optional.empty();
  }

  private static Claim largest(List<Claim> claims) {
    return claims.stream()
        .max(Comparator.comparingDouble(claim -> claim.dayLater().memoryBytes()))
        .orElseThrow();
  }
}
