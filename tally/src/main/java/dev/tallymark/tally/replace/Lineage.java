package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.Boundary;
import dev.tallymark.analyzer.lookback.Predecessor;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.TableVersions;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses the {@link Predecessors} of one program's runs, which are planned in order of time. */
final class Lineage {
  /** What a version leaves to the next, as the {@link Boundary} between them says. */
  record Legacy(long settledBy, List<String> outputsWithGap) {}

  /** A predecessor whose waits have no known end is evaluated for as long as the program lasts. */
  private static final int MAX_WITHOUT_END = 8;

  private static final Legacy UNKNOWN = new Legacy(Time.FOR_EVER, List.of());

  private final Deployment program;
  private final Revisions revisions;
  private final RunPlanner planner;
  private final List<Timeline.Period> periods;
  private final Map<Integer, Legacy> legacies = new HashMap<>();

  /** The ends of the versions from which some run takes over. */
  private final Set<Long> passedOn = new HashSet<>();

  /** No run is left that could say what is still open from the versions that ended by this time. */
  private final long forgottenThrough;

  /** {@code start} is where the first run begins. */
  Lineage(
      Deployment program, Timeline timeline, long start, Revisions revisions, RunPlanner planner) {
    this.program = program;
    this.revisions = revisions;
    this.planner = planner;
    periods =
        new Timeline(TableVersions.restore(timeline.versions(), revisions))
            .periods().stream()
                .filter(one -> program.requestedStart().start() < one.tenure().until())
                .toList();
    List<Deployment> runs = program.versionRuns();
    runs.forEach(this::passOn);
    forgottenThrough =
        start < runs.getFirst().resumedFrom() ? runs.getFirst().resumedFrom() : Time.NEVER;
  }

  void passOn(Deployment run) {
    run.startPoint().scope().predecessors().forEach(one -> passedOn.add(one.until()));
  }

  /** For the run of this period that begins at a time. */
  Predecessors before(Timeline.Period period, long from) {
    ProgramVersion version = period.version();
    var earlier = new ArrayList<Predecessor>();
    for (Timeline.Period one : periods.subList(0, placeOf(period))) {
      ProgramVersion old = one.version();
      boolean same =
          old.source().equals(version.source()) && old.schemaRevision() == version.schemaRevision();
      earlier.add(
          new Predecessor(
              same ? "" : old.source(), old.schemaRevision(), old.tables(), one.tenure().until()));
    }
    return Predecessors.of(
        earlier,
        from,
        until -> until <= forgottenThrough || passedOn.contains(until),
        place -> legacyAt(place).settledBy(),
        MAX_WITHOUT_END);
  }

  /** What that run does not take over. */
  List<String> warnings(Timeline.Period period, long from, Predecessors predecessors) {
    var warnings = new ArrayList<String>();
    int place = placeOf(period);
    if (place > 0 && from == period.tenure().from()) {
      for (String output : legacyAt(place - 1).outputsWithGap()) {
        warnings.add(
            ("`%s`: a row of `%s` does not come if version %d derives it only from facts up to %d,"
                    + " and version %d only later and from other facts. `ask` finds such rows")
                .formatted(
                    program.name(),
                    output,
                    period.version().number(),
                    from,
                    periods.get(place - 1).version().number()));
      }
    }
    for (Predecessor one : predecessors.givenUp()) {
      warnings.add(
          ("`%s`: the rows that the version which ended at %d is still waiting on after %d do not"
                  + " come. Its waits have no known end, and too many such versions have followed")
              .formatted(program.name(), one.until(), from));
    }
    return warnings;
  }

  /** How many periods are over when this one begins. */
  private int placeOf(Timeline.Period period) {
    return (int)
        periods.stream().filter(one -> one.tenure().until() <= period.tenure().from()).count();
  }

  private Legacy legacyAt(int place) {
    return legacies.computeIfAbsent(
        place,
        _ ->
            planner
                .legacyOf(periods.get(place), periods.get(place + 1).version(), revisions)
                .orElse(UNKNOWN));
  }
}
