package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNullElse;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.tally.Meters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Which programs are far behind the end of one depot's log, and how far each has come since. */
final class DepotLag {
  /** Where a program was when it was first seen to be far behind. */
  private record Outset(long position, long at) {}

  /** The programs that the live flow has left behind. */
  private Map<Long, Outset> strays = Map.of();

  /** Null unless the programs at the usual place are far behind too. */
  private @Nullable Outset usual;

  private List<Long> stranded = List.of();

  /** The places to which backfills have taken programs, beyond what the live flow says of them. */
  private final Map<Long, Reach> backfilled = new TreeMap<>();

  private long length;

  /** Takes a seal of the live flow, and returns its coverage with what backfills have added. */
  Coverage claimed(DepotClaim claim, long now) {
    Coverage coverage = claim.coverage();
    long usualPosition = coverage.usual().position();
    length = claim.length();
    usual = claim.late() ? requireNonNullElse(usual, new Outset(usualPosition, now)) : null;
    // Thousands of programs may stay stranded from one seal to the next.
    if (strays.size() != stranded.size() || !claim.backfilling().equals(stranded)) {
      var newer = new HashMap<Long, Outset>();
      for (long program : claim.backfilling()) {
        newer.put(
            program,
            strays.getOrDefault(program, new Outset(coverage.of(program).position(), now)));
      }
      strays = newer;
      // One that is ahead of the usual place will be picked up from there.
      stranded =
          claim.backfilling().stream()
              .filter(id -> coverage.of(id).position() < usualPosition)
              .toList();
    }
    backfilled
        .entrySet()
        .removeIf(one -> one.getValue().position() <= coverage.of(one.getKey()).position());
    coverage.exceptions().putAll(backfilled);
    return coverage;
  }

  /** Takes a seal of a backfill. Both flows say what is true, so the further place holds. */
  void backfilled(long program, Reach reach, Coverage coverage) {
    if (reach.position() > coverage.of(program).position()) {
      backfilled.put(program, reach);
      coverage.exceptions().put(program, reach);
    }
  }

  /** The live flow is about to be opened again, with every program where it now is. */
  void reopened() {
    backfilled.clear();
    stranded = List.of();
  }

  /** The programs that only a backfill can move. */
  List<Long> stranded() {
    return stranded;
  }

  boolean isLate() {
    return usual != null;
  }

  int count(Coverage coverage, int programs) {
    return strays.size() + (isLate() ? programs - coverage.exceptions().size() : 0);
  }

  /** Whether some programs are far behind, and all of those are excused. */
  boolean isExcused(ProgramSet programs, Coverage coverage, LongPredicate excused) {
    List<Long> behind =
        (isLate() ? programs : strays.keySet())
            .stream().filter(id -> outsetOf(id, coverage) != null).toList();
    return !behind.isEmpty() && behind.stream().allMatch(excused::test);
  }

  Meters.Backfill meters(long program, Coverage coverage, long now) {
    Reach reach = coverage.of(program);
    return outsetOf(program, coverage) instanceof Outset outset
        ? new Meters.Backfill(
            1,
            reach.horizon(),
            Math.max(0, reach.position() - outset.position),
            Math.max(0, length - reach.position()),
            now - outset.at)
        : Meters.Backfill.NONE;
  }

  private @Nullable Outset outsetOf(long program, Coverage coverage) {
    return strays.containsKey(program) || coverage.exceptions().containsKey(program)
        ? strays.get(program)
        : usual;
  }
}
