package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.LongerWindow;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.StaticTable;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * What a {@link Cutover} is to bring about: a new source for one program, or a new table for many.
 */
interface Revision {
  /** Empty if the fleet is to choose. */
  OptionalLong at();

  /** The static relation that gets a new table, or nothing. */
  String relation();

  /** False if the caller gives up the rows that are open at the change. */
  boolean handover();

  /** Whether event time is known to be the time of day. */
  default boolean wallClock() {
    return false;
  }

  /** The outcome, if the catalog alone decides it, as for a request that is made again. */
  Optional<ReplaceOutcome> settledBy(Fleet fleet);

  /** The programs that it may concern. */
  List<Deployment> candidates(Fleet fleet);

  /** Whether it does. On a worker's thread. */
  boolean concerns(Deployment program, RunPlanner planner);

  /**
   * Calls back just before it is proposed, with the ids of the programs that it leaves alone. Empty
   * if one that it concerns has come meanwhile.
   */
  default void findUnaffected(List<Long> known, Consumer<Optional<List<Long>>> then) {
    then.accept(Optional.of(known));
  }

  /** Why the program cannot be revised at any time. On a worker's thread. */
  default Optional<String> objection(Deployment program, RunPlanner planner) {
    return Optional.empty();
  }

  /**
   * The time to choose, given the latest that any answer or progress of those programs has.
   *
   * @param seen how far the depots have come, if that is known
   */
  long earliest(long highWater, long seen, List<Deployment> programs, Fleet fleet);

  /** Those that it would make of the windows in force at a time. On a worker's thread. */
  default List<LongerWindow> longerWindows(
      Deployment program, long at, Fleet fleet, RunPlanner planner) {
    return List.of();
  }

  /** The program's next version but for its time, if that has other rules. On a worker's thread. */
  default Optional<ProgramVersion> edit(Deployment program, Fleet fleet, RunPlanner planner) {
    return Optional.empty();
  }

  Optional<StaticTable> table(long at, Fleet fleet);

  /** The revision of the schema that comes with it, or that must still be the newest. */
  default Optional<SchemaChanges> schema(Fleet fleet) {
    return Optional.empty();
  }

  /** The program's runs, if it is revised at that time. On a worker's thread. */
  RunPlanner.Verdict plan(Subject subject, long at, Fleet fleet, RunPlanner planner);

  /**
   * A program as it was found.
   *
   * @param healthy its runs that may go on
   * @param covered a progress that every tally node has saved, or that the runs go on from
   * @param furthest the furthest progress at any tally node
   * @param isProgressKnown false if every node may have lost answers that it had delivered. The old
   *     version must then give them again, and cannot be stopped where the logs end.
   * @param closed how far the depots have closed, if they were asked
   * @param expiredThrough its answers up to this time may have expired
   * @param forgottenThrough an earlier build may have erased those up to this time
   */
  record Subject(
      Deployment program,
      List<Deployment> healthy,
      long covered,
      long furthest,
      boolean isProgressKnown,
      long closed,
      long expiredThrough,
      long forgottenThrough) {
    /** Whether a run has stopped that would have to go on, up to a change at this time. */
    boolean isSuspendedBefore(long at) {
      List<Overrun> overruns = Overrun.allOf(program);
      return program.versionRuns().stream()
          .filter(run -> Overrun.of(run, overruns).isEmpty())
          .anyMatch(
              run ->
                  !healthy.contains(run)
                      && run.tenure().from() < at
                      && furthest < run.tenure().until());
    }

    /** Where it stops if it is to go no further than it has come. */
    long progress() {
      return Math.max(Math.max(covered, furthest), program.requestedStart().start());
    }
  }
}
