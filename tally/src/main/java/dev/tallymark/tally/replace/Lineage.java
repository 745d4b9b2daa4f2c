package dev.tallymark.tally.replace;

import static java.util.Objects.requireNonNullElse;

import dev.tallymark.analyzer.lookback.Boundary;
import dev.tallymark.analyzer.lookback.EarlierTables;
import dev.tallymark.analyzer.lookback.Predecessor;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.TableVersions;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Chooses the {@link Predecessors} of one program's runs, which are planned in order of time. */
final class Lineage {
  /** What a version leaves to the next, as the {@link Boundary} between them says. */
  record Legacy(long settledBy, List<String> outputsWithGap) {}

  private static final Legacy UNKNOWN = new Legacy(Time.FOR_EVER, List.of());

  private final Deployment program;
  private final Revisions revisions;
  private final RunPlanner planner;
  private final List<Timeline.Period> periods;

  /** So many of the first periods are those of tables that were replaced by the program's start. */
  private final int beforeStart;

  private final Map<Integer, Legacy> legacies = new HashMap<>();

  /** The ends of the versions from which some run takes over. */
  private final Set<Long> passedOn = new HashSet<>();

  /** No run is left that could say what is still open from the versions that ended by this time. */
  private final long forgottenThrough;

  /** Those that the runs take over from, but that a full catalog has dropped from the history. */
  private final SortedMap<Long, Predecessor> dropped = new TreeMap<>();

  /** The times of the replacements that gave up the rows of all the versions before them. */
  private final NavigableSet<Long> freshStarts = new TreeSet<>();

  /** Whether such a replacement is being planned. It frees the runs before its time too. */
  private boolean isGivingUp;

  /** {@code start} is where the first run begins. */
  Lineage(
      Deployment program, Timeline timeline, long start, Revisions revisions, RunPlanner planner) {
    this.program = program;
    this.revisions = revisions;
    this.planner = planner;
    long requested = program.requestedStart().start();
    List<Timeline.Period> own =
        new Timeline(TableVersions.restore(timeline.versions(), revisions))
            .periods().stream().filter(one -> requested < one.tenure().until()).toList();
    boolean remembersStart = own.getFirst().tenure().from() <= requested;
    List<Timeline.Period> earlier =
        remembersStart ? earlierTables(own.getFirst().version(), requested) : List.of();
    beforeStart = earlier.size();
    periods = Stream.concat(earlier.stream(), own.stream()).toList();
    long firstRemembered =
        remembersStart ? Time.NEVER : timeline.periods().getFirst().tenure().from();
    List<Deployment> runs = program.versionRuns();
    runs.forEach(this::passOn);
    runs.forEach(run -> noteDropped(run, firstRemembered));
    timeline.versions().forEach(this::noteFreshStart);
    long resumedFrom = runs.getFirst().resumedFrom();
    forgottenThrough = start < resumedFrom ? resumedFrom : start == requested ? start : Time.NEVER;
  }

  /**
   * The periods that the first version's source would have had before its start. A row that one of
   * their tables was still waiting on is not final at the start, and so is owed.
   */
  private List<Timeline.Period> earlierTables(ProgramVersion first, long start) {
    Set<String> reads = planner.reads(first);
    var changes = new TreeSet<Long>();
    reads.forEach(name -> revisions.tablesOf(name).forEach(table -> changes.add(table.from())));
    var earlier = new ArrayList<Timeline.Period>();
    long from = Time.NEVER;
    for (long until : changes.subSet(Time.NEVER, false, start, true)) {
      SortedMap<String, String> tables = revisions.tablesAfter(from, reads);
      earlier.add(
          new Timeline.Period(
              first.withTables(first.number(), from, tables, first.author(), first.madeAt()),
              new Tenure(first.number(), from, until)));
      from = until;
    }
    return earlier;
  }

  /** The time after which the rules and tables of this period give their own rows. */
  long beginningOf(Timeline.Period period) {
    int place = placeOf(period);
    return place > 0 && place == beforeStart
        ? periods.get(place - 1).tenure().until()
        : Math.max(program.requestedStart().start(), period.tenure().from());
  }

  void passOn(Deployment run) {
    run.startPoint().scope().predecessors().forEach(one -> passedOn.add(one.until()));
  }

  private void noteDropped(Deployment run, long firstRemembered) {
    for (Predecessor one : run.startPoint().scope().predecessors()) {
      if (one.until() <= firstRemembered) {
        String source = one.source().isEmpty() ? run.source() : one.source();
        dropped.put(
            one.until(),
            new Predecessor(
                source, one.schemaRevision(), one.tables(), one.until(), one.settledBy()));
      }
    }
  }

  /** A replacement overrides those that have not begun by its own time. */
  private void noteFreshStart(ProgramVersion version) {
    if (version.cause().isReplacement()) {
      freshStarts.tailSet(version.from(), false).clear();
    }
    if (version.cause() == ProgramVersion.Cause.REPLACED_WITHOUT_HANDOVER) {
      freshStarts.add(version.from());
      isGivingUp = version.number() > program.tenure().version();
    }
  }

  /** No row is taken over, in this period, from the versions that have ended by this time. */
  private long givenUpThrough(Timeline.Period period) {
    return isGivingUp
        ? freshStarts.last()
        : requireNonNullElse(freshStarts.floor(period.tenure().from()), Time.NEVER);
  }

  /** For the run of this period that begins at a time. */
  Predecessors before(Timeline.Period period, long from) {
    ProgramVersion version = period.version();
    var all = new ArrayList<>(dropped.values());
    for (Timeline.Period one : periods.subList(0, placeOf(period))) {
      ProgramVersion old = one.version();
      all.add(
          new Predecessor(old.source(), old.schemaRevision(), old.tables(), one.tenure().until()));
    }
    long givenUp = givenUpThrough(period);
    List<Predecessor> earlier =
        all.stream()
            .filter(one -> one.until() > givenUp)
            .map(one -> seenFrom(version, one))
            .toList();
    int firstPlace = all.size() - earlier.size() - dropped.size();
    return Predecessors.of(
        earlier,
        from,
        until -> until <= forgottenThrough || passedOn.contains(until),
        i ->
            firstPlace + i < 0
                ? earlier.get(i).settledBy()
                : settledBy(earlier.get(i), firstPlace + i));
  }

  /** The periods of the program's first text, up to its start. */
  List<EarlierTables> beforeStart() {
    long start = program.requestedStart().start();
    return periods.stream()
        .limit(beforeStart + 1L)
        .map(
            one ->
                new EarlierTables(
                    one.version().tables(),
                    one.tenure().from(),
                    Math.min(one.tenure().until(), start)))
        .toList();
  }

  private long settledBy(Predecessor one, int place) {
    long last = legacyAt(place).settledBy();
    return place < beforeStart
            && Predecessors.isOutOfReach(one.settledBy(last), program.requestedStart(), revisions)
        ? one.until()
        : last;
  }

  private static Predecessor seenFrom(ProgramVersion version, Predecessor old) {
    return old.source().equals(version.source()) && old.schemaRevision() == version.schemaRevision()
        ? new Predecessor("", old.schemaRevision(), old.tables(), old.until(), old.settledBy())
        : old;
  }

  /** What that run does not take over. */
  List<String> warnings(Timeline.Period period, long from) {
    var warnings = new ArrayList<String>();
    int place = placeOf(period);
    if (place > beforeStart && from == period.tenure().from() && from > givenUpThrough(period)) {
      for (String output : legacyAt(place - 1).outputsWithGap()) {
        warnings.add(
            ("`%s`: a row of `%s` does not come if version %d derives it only from facts up to %d,"
                    + " and version %d only later and from other facts. `ask` finds such rows"
                    + " after a new text, but has the same gap at a new table")
                .formatted(
                    program.name(),
                    output,
                    period.version().number(),
                    from,
                    periods.get(place - 1).version().number()));
      }
    }
    return warnings;
  }

  /** How many periods are over when this one begins. */
  private int placeOf(Timeline.Period period) {
    return beforeStart
        + (int)
            periods.stream()
                .skip(beforeStart)
                .filter(one -> one.tenure().until() <= period.tenure().from())
                .count();
  }

  private Legacy legacyAt(int place) {
    return legacies.computeIfAbsent(
        place,
        _ ->
            planner
                .legacyOf(
                    periods.get(place),
                    periods.get(place + 1).version(),
                    place < beforeStart,
                    revisions)
                .orElse(UNKNOWN));
  }
}
