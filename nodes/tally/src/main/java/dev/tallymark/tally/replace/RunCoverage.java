package dev.tallymark.tally.replace;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Which answers of a program its present runs give. A progress needs every version and every
 * catch-up that has begun and not ended. Where no run gives a version's answers any more there is a
 * <i>gap</i>: two nodes have saved those answers, and a log that lacks them must get them before it
 * goes on (I4).
 */
public final class RunCoverage {
  /** It gives its version's answers that a progress through {@code from} does not cover. */
  private record Run(long id, long from) {}

  /**
   * A version has answers after {@code from} and up to {@code until}. Its gap begins at {@code
   * from}.
   */
  private record Version(long from, long until, long gapEnd, List<Run> runs) {}

  private final List<Version> versions = new ArrayList<>();
  private final long forgottenUntil;

  /** For a log that may lack the rows of every {@link Overrun}. */
  static RunCoverage afterLoss(Deployment program) {
    return new RunCoverage(program, 0);
  }

  /** For a log that has the rows of every {@link Overrun}. */
  RunCoverage(Deployment program) {
    this(program, Integer.MAX_VALUE);
  }

  /** The log has the rows of each {@link Overrun} that a version up to {@code intact} stopped. */
  public RunCoverage(Deployment program, int intact) {
    long start = program.requestedStart().start();
    var timeline = new Timeline(program.history());
    forgottenUntil = timeline.forgottenUntil();
    if (start < forgottenUntil) {
      versions.add(new Version(Time.NEVER, forgottenUntil, forgottenUntil, List.of()));
    }
    var byVersion = new HashMap<Integer, List<Deployment>>();
    var catchUps = new HashMap<Integer, List<Deployment>>();
    List<Overrun> overruns = Overrun.allOf(timeline, start);
    program
        .restartable()
        .filter(run -> Overrun.of(run, overruns).isEmpty())
        .forEach(
            run ->
                (run.isCatchUp() ? catchUps : byVersion)
                    .put(run.tenure().version(), withPrevious(run)));
    for (Timeline.Period period : timeline.periods()) {
      int number = period.version().number();
      add(period.tenure(), start, byVersion.getOrDefault(number, List.of()));
      if (period.hasCatchUpRun()) {
        // After a suspended version, progress stays where that stopped until the catch-up moves.
        long stop = period.version().stoppedAt();
        add(
            new Tenure(number, stop, Tenure.ofCatchUp(period.version()).until()),
            start,
            catchUps.getOrDefault(number, List.of()));
      }
    }
    for (Overrun overrun : overruns) {
      List<Deployment> reruns =
          program
              .restartable()
              .filter(overrun::isGivenBy)
              .flatMap(run -> withPrevious(run).stream())
              .toList();
      if (!reruns.isEmpty() || overrun.stoppedBy() > intact) {
        long until = reruns.isEmpty() ? overrun.tenure().until() : overrun.through();
        add(new Tenure(overrun.version().number(), overrun.after(), until), start, reruns);
      }
    }
    versions.sort(Comparator.comparingLong(Version::from));
  }

  private static List<Deployment> withPrevious(Deployment run) {
    return Stream.concat(run.previousRun().stream(), Stream.of(run)).toList();
  }

  private void add(Tenure tenure, long start, List<Deployment> runs) {
    if (start < tenure.until()) {
      versions.add(
          new Version(
              tenure.from() <= start ? Time.NEVER : tenure.from(),
              tenure.until(),
              runs.isEmpty() ? tenure.until() : runs.getLast().resumedFrom(),
              runs.stream()
                  .map(run -> new Run(run.id(), run.resumedFrom()))
                  .sorted(Comparator.comparingLong(Run::from))
                  .toList()));
    }
  }

  /** How far a log with this progress has come, given how far each run has, by its id. */
  public long progress(long before, Map<Long, Long> reachedByRun) {
    long least = Time.FOR_EVER;
    for (Version version : versions) {
      long reached = Math.max(before, version.from);
      for (Run run : version.runs) {
        if (run.from <= reached) {
          reached = Math.max(reached, reachedByRun.getOrDefault(run.id, Time.NEVER));
        }
      }
      if (reached < version.until) {
        least = Math.min(least, reached);
      }
    }
    return least;
  }

  /** The least progress, from this one on, from which the runs can take a log further. */
  public long endOfGapAt(long progress) {
    long end = progress;
    for (Version version : versions) {
      if (version.from <= end) {
        end = Math.max(end, version.gapEnd);
      }
    }
    return end;
  }

  /** No run states a progress up to this time again. */
  public long endOfLastGap() {
    return versions.stream()
        .filter(version -> version.from < version.gapEnd)
        .mapToLong(Version::gapEnd)
        .max()
        .orElse(Time.NEVER);
  }

  /** The versions that the catalog has had no room to keep gave answers up to this time. */
  public long forgottenUntil() {
    return forgottenUntil;
  }
}
