package dev.tallymark.tally.replace;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Handover;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Tenure;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The times at which a version, or its catch-up, may have given rows beyond where a change stopped
 * it. Only the answer logs know which rows those were. If all are lost, a <i>rerun</i> gives every
 * row of those times, but for totals and the changes of states, which the successor gives instead.
 *
 * <p>A rerun is a catch-up in the old version's name. Its rows are stamped like the successor's
 * that catch up, since a subscriber whose progress is earlier may be owed them as such.
 *
 * @param stoppedBy the number of the version whose change stopped it
 * @param successor the next version that is in force for some time
 */
public record Overrun(
    ProgramVersion version, long after, long through, int stoppedBy, ProgramVersion successor) {
  /** In the order of time. {@code start} is the program's. */
  static List<Overrun> allOf(Timeline timeline, long start) {
    var found = new ArrayList<Overrun>();
    ProgramVersion successor = timeline.versions().getLast();
    ProgramVersion stopper = successor;
    for (Timeline.Period period : timeline.periods().reversed()) {
      ProgramVersion version = period.version();
      long from = version.from();
      long until = period.tenure().until();
      if (stopper.handover().reached().orElse(null) instanceof Handover.Reached reached) {
        long after = Math.max(start, Math.max(from, until));
        long through = Math.min(period.replacedAt(), reached.highWater());
        if (after < through) {
          found.add(new Overrun(version, after, through, stopper.number(), successor));
        }
        // Rows that catch up come only once the progress has reached their version.
        if (version.handover().hasCatchUpRun()
            && !period.hasCatchUpRun()
            && from <= reached.progress()
            && from < reached.highWater()) {
          found.add(new Overrun(version, from - 1, from, stopper.number(), successor));
        }
      }
      successor = from < until ? version : successor;
      stopper = version.handover().reached().isPresent() ? version : stopper;
    }
    return found.reversed();
  }

  public static List<Overrun> allOf(Deployment program) {
    return allOf(new Timeline(program.history()), program.requestedStart().start());
  }

  /** The one that this run gives again, if it is a rerun. */
  public static Optional<Overrun> of(Deployment run, List<Overrun> all) {
    return all.stream().filter(one -> one.isGivenBy(run)).findFirst();
  }

  /** Whether its rows are those of the version's catch-up. */
  public boolean isOfCatchUp() {
    return through == version.from();
  }

  /** Of its rerun. */
  public Tenure tenure() {
    return new Tenure(version.number(), successor.from(), successor.from() + 1);
  }

  /** Whether the successor gives that output's keys their totals. */
  public boolean isReport(String output) {
    return successor.handover().scopes().containsKey(output);
  }

  boolean isGivenBy(Deployment run) {
    return run.isCatchUp()
        && run.tenure().version() == version.number()
        && run.tenure().from() != version.from()
        && isOfCatchUp() == (run.startPoint().scope().until() == version.from());
  }
}
