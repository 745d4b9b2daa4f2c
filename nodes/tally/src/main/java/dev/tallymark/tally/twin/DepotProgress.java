package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNullElse;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Invariant;
import dev.tallymark.tally.Meters;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How far each program has come in one depot's log. The live flow and the backfills all say what is
 * true, so the furthest place holds. A seal that regroups no programs costs nothing for each (I6).
 */
final class DepotProgress {
  /** Where some programs were when they were first seen to move, far behind the end of the log. */
  private record Outset(ProgramSet programs, long position, long at) {}

  private Coverage coverage = Coverage.nothing();

  /** What the live flow last claimed, or else what it was opened with. */
  private Coverage claimed = coverage;

  /** The programs that the live flow has left far behind the end of the log. */
  private ProgramSet behind = ProgramSet.NONE;

  private ProgramSet stranded = ProgramSet.NONE;
  private final List<Outset> outsets = new ArrayList<>();

  /** Null unless the programs at the usual place are far behind too. */
  private @Nullable Outset late;

  private long length;

  /** Whether the coverage and the stranded programs still reflect a seal of the live flow. */
  private boolean hasClaim;

  Coverage coverage() {
    return coverage;
  }

  Coverage lastClaimed() {
    return claimed;
  }

  void restore(Coverage saved) {
    coverage = saved;
    hasClaim = false;
    claimed = saved;
  }

  /** The twin now runs these programs, and has nothing of the log for those that are fresh. */
  void follow(ProgramSet programs, ProgramSet fresh) {
    coverage = following(coverage, programs, fresh);
    claimed = following(claimed, programs, fresh);
    behind = behind.intersection(programs);
    stranded = stranded.intersection(programs);
    hasClaim = false;
  }

  /**
   * The depot derives nothing for these new programs, so they lack nothing of what it has sealed.
   */
  void skipHistory(ProgramSet programs) {
    coverage = coverage.with(programs, coverage.usual());
  }

  /** The program needs nothing of the log before that. The flow must then be opened anew. */
  void skip(long program, Reach reach) {
    coverage = coverage.with(ProgramSet.of(List.of(program)), reach);
  }

  private static Coverage following(Coverage before, ProgramSet programs, ProgramSet fresh) {
    return before.retain(programs).with(fresh, Reach.START);
  }

  /** The programs that a backfill has taken further than the live flow has. */
  ProgramSet aheadOfLiveFlow() {
    Coverage.Cursor all = coverage.cursor();
    Coverage.Cursor live = claimed.cursor();
    return coverage.listed().filter(program -> all.of(program).isAfter(live.of(program)));
  }

  /** Until the live flow has heard where those are, its seals do not show who needs a backfill. */
  void forgetStranded() {
    stranded = ProgramSet.NONE;
    hasClaim = false;
  }

  /** The live flow is being opened, with every program where it now is. */
  void opened() {
    claimed = coverage;
    forgetStranded();
  }

  /** Whether a seal of the live flow goes no further back than the last. */
  boolean couldClaim(DepotClaim claim, int programs) {
    return claim.coverage().follows(claimed, programs);
  }

  /** Takes a seal of the live flow, which was ordered for so many programs. */
  void claimed(DepotClaim claim, int programs, long now) {
    Coverage newer = claim.coverage();
    boolean onlyUsualMoved =
        newer.grouping().equals(claimed.grouping()) && newer.places().equals(claimed.places());
    long usual = newer.usual().position();
    length = claim.length();
    late = claim.late() ? requireNonNullElse(late, new Outset(ProgramSet.NONE, usual, now)) : null;
    // Each step of an arrangement's backfill brings a seal that moves no program.
    if (hasClaim
        && onlyUsualMoved
        && newer.usual().equals(claimed.usual())
        && claim.backfilling().equals(behind)) {
      return;
    }
    hasClaim = true;
    Invariant.check(newer.follows(claimed, programs), "a depot's seals never go back");
    // If a backfill has taken some program beyond the usual place, that place may now overtake it.
    coverage =
        onlyUsualMoved && coverage.listed().size() == newer.listed().size()
            ? coverage.withUsual(newer.usual())
            : newer.advance(coverage.listed(), coverage);
    claimed = newer;

    if (stranded.size() != behind.size() || !claim.backfilling().equals(behind)) {
      behind = ProgramSet.of(claim.backfilling());
      outsets.removeIf(outset -> outset.programs.intersection(behind).isEmpty());
      // One that is ahead of the usual place will be picked up from there.
      Coverage.Cursor places = newer.cursor();
      stranded = behind.filter(program -> places.of(program).position() < usual);
    }
  }

  /** Takes a seal of a backfill of these programs. */
  void backfilled(ProgramSet programs, Coverage reached, long now) {
    if (outsets.stream().noneMatch(outset -> outset.programs.equals(programs))) {
      outsets.add(new Outset(programs, reached.usual().position(), now));
    }
    coverage = coverage.advance(programs, reached);
  }

  /** The depot will send nothing more, so nothing is on its way. */
  void abandon() {
    behind = ProgramSet.NONE;
    stranded = ProgramSet.NONE;
    hasClaim = false;
    late = null;
  }

  /** The programs that only a backfill can move. */
  ProgramSet stranded() {
    return stranded;
  }

  boolean isLate() {
    return late != null;
  }

  /** Whether some programs are far behind, and all of those are excused. */
  boolean isExcused(ProgramSet programs, LongPredicate excused) {
    ProgramSet all = farBehind(programs);
    return !all.isEmpty() && all.stream().allMatch(excused::test);
  }

  boolean isFarBehind(long program) {
    return behind.has(program) || (isLate() && !coverage.listed().has(program));
  }

  ProgramSet farBehind(ProgramSet programs) {
    return isLate() ? behind.union(programs.without(coverage.listed())) : behind;
  }

  Meters.Backfill meters(long program, long now) {
    Reach reach = coverage.of(program);
    return outsetOf(program, now) instanceof Outset outset
        ? new Meters.Backfill(
            1,
            reach.horizon(),
            Math.max(0, reach.position() - outset.position),
            Math.max(0, length - reach.position()),
            now - outset.at)
        : Meters.Backfill.NONE;
  }

  private @Nullable Outset outsetOf(long program, long now) {
    if (!behind.has(program)) {
      return coverage.listed().has(program) ? null : late;
    }
    return outsets.stream()
        .filter(outset -> outset.programs.has(program))
        .findFirst()
        .orElseGet(() -> new Outset(behind, coverage.of(program).position(), now));
  }
}
