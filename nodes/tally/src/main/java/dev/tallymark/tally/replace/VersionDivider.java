package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.lookback.ClockBounds;
import dev.tallymark.analyzer.lookback.Division;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.Sequel;
import dev.tallymark.analyzer.lookback.TableChange;
import dev.tallymark.analyzer.lookback.TableRanges;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.TableBounds;
import dev.tallymark.node.fleet.TableProbe;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Works out the {@link Division} at each change of one program, and from those what each version's
 * run must give. It is for one thread, and each step has a budget of its own.
 */
public final class VersionDivider {
  /** The rules of some version cannot be analyzed. The message is for the caller. */
  public static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Refused(String message) {
      super(message);
    }
  }

  private record Text(String source, int schemaRevision) {}

  private final Genesis genesis;
  private final TableBounds tableBounds;
  private final Revisions revisions;
  private final long firstFact;
  private final long programStart;
  private final boolean isOfAProgram;
  private final Map<Text, Result<Analysis>> analyses = new HashMap<>();
  private final Map<Long, List<String>> doubts = new HashMap<>();
  private final Map<Long, List<String>> warnings = new HashMap<>();

  /** The program sees no fact before {@code firstFact}. */
  public VersionDivider(Genesis genesis, Revisions revisions, long firstFact) {
    this(genesis, new TableBounds(genesis), revisions, firstFact, Time.NEVER, false);
  }

  VersionDivider(
      Genesis genesis,
      TableBounds tableBounds,
      Revisions revisions,
      long firstFact,
      long programStart,
      boolean isOfAProgram) {
    this.isOfAProgram = isOfAProgram;
    this.genesis = genesis;
    this.tableBounds = tableBounds;
    this.revisions = revisions;
    this.firstFact = firstFact;
    this.programStart = programStart;
  }

  /**
   * The versions that a text would have, had it run all along: one with the tables just after a
   * time, and one for each change of those up to another.
   */
  public Timeline underEachTable(ProgramVersion text, Set<String> reads, long after, long through) {
    var changes = new TreeSet<Long>();
    reads.forEach(name -> revisions.tablesOf(name).forEach(table -> changes.add(table.from())));
    var versions = new ArrayList<ProgramVersion>();
    versions.add(underTables(text, text.number(), Time.NEVER, revisions.tablesAfter(after, reads)));
    for (long time : changes.subSet(after, false, Math.max(after, through), true)) {
      SortedMap<String, String> tables = revisions.tablesAfter(time, reads);
      if (!tables.equals(versions.getLast().tables())) {
        versions.add(underTables(text, text.number() + versions.size(), time, tables));
      }
    }
    return divided(new Timeline(versions), _ -> true);
  }

  /**
   * Whether a version may have answers after a start. A table that has expired with the facts of
   * its time no longer shows how long its waits were, and would otherwise count for ever.
   */
  public boolean owesAfter(Timeline.Period period, long start) {
    long until = period.tenure().until();
    return start < period.replacedAt()
        || (start < until
            && !(until == Time.FOR_EVER
                && revisions.hasDroppedAny(period.version().tables().values())));
  }

  /** The scope of a run that gives the version's answers after a time. */
  public RunScope scopeOf(Timeline.Period period, long from, List<String> outputs) {
    ProgramVersion version = period.version();
    boolean isWhole =
        version.dividedAt().isEmpty()
            && period.end().clocks().isEmpty()
            && !period.end().endsPreviousByClocks();
    Division end = withListedDeadlines(period);
    return new RunScope(
        period.tenure().until(),
        version.tables(),
        outputs,
        isWhole
            ? Collections.emptySortedMap()
            : ask(version, bounds -> bounds.stretches(version.division(), from, end)));
  }

  /**
   * The versions with which a text begins at a start: this one, after one for each earlier table
   * from the oldest that still owes answers. They take its number and the next ones, and no version
   * before them gives any answer.
   */
  List<ProgramVersion> beginning(ProgramVersion text, Set<String> reads, long start) {
    List<Timeline.Period> owing =
        underEachTable(text, reads, Time.NEVER, start).periods().stream()
            .dropWhile(period -> !owesAfter(period, start))
            .toList();
    var versions = new ArrayList<ProgramVersion>();
    for (Timeline.Period period : owing) {
      ProgramVersion one = period.version();
      Division division =
          versions.isEmpty() ? one.division().givingUpAt(one.from()) : one.division();
      versions.add(
          underTables(text, text.number() + versions.size(), one.from(), one.tables())
              .withDivision(division));
    }
    return versions;
  }

  /** Versions that override all of these, with a {@link #beginning} for the one at the start. */
  List<ProgramVersion> begunAgain(
      Timeline timeline, Function<ProgramVersion, Set<String>> reads, long start) {
    ProgramVersion text =
        timeline.inForceAfter(start).withNumber(timeline.versions().getLast().number() + 1);
    var versions = new ArrayList<>(beginning(text, reads.apply(text), start));
    for (Timeline.Period later : timeline.periods()) {
      if (later.version().from() > start) {
        versions.add(later.version().withNumber(versions.getLast().number() + 1));
      }
    }
    return versions;
  }

  /** Gives a division to each of the chosen versions that lacks one, unless it is overridden. */
  Timeline divided(Timeline timeline, Predicate<ProgramVersion> chosen) {
    var made = new HashMap<Integer, ProgramVersion>();
    List<Timeline.Period> periods = timeline.periods();
    ProgramVersion old = periods.getFirst().version();
    for (Timeline.Period period : periods.subList(1, periods.size())) {
      ProgramVersion next = period.version();
      boolean isDue = next.division().equals(Division.NONE) && chosen.test(next);
      old = isDue ? next.withDivision(between(old, next)) : next;
      made.put(old.number(), old);
    }
    return new Timeline(
        timeline.versions().stream().map(one -> made.getOrDefault(one.number(), one)).toList());
  }

  /** Why a row could be lost where this version begins, if its division was worked out here. */
  List<String> doubtsAbout(ProgramVersion version) {
    return doubts.getOrDefault(version.from(), List.of());
  }

  /** What its caller should know of that division, and need not accept. */
  List<String> warningsAbout(ProgramVersion version) {
    return warnings.getOrDefault(version.from(), List.of());
  }

  /** The outputs for which the version can use no fact after its stretch. */
  List<String> unboundedJoins(Timeline.Period period) {
    return period.end().clocks().isEmpty()
        ? List.of()
        : ask(period.version(), bounds -> bounds.unboundedJoins(period.end()));
  }

  /** The latest time that the version can wait for, with no fact or tick after this one. */
  public long lastWait(ProgramVersion version, long newest) {
    return ask(version, bounds -> bounds.lastWait(newest));
  }

  private Division between(ProgramVersion old, ProgramVersion next) {
    ClockBounds later = ask(next, bounds -> bounds);
    Set<String> changed =
        next.tables().values().stream()
            .filter(one -> !old.tables().containsValue(one))
            .map(RunScope::relationOf)
            .collect(Collectors.toSet());
    // A table must divide a program as it does a question, whatever their starts.
    long start = old.source().equals(next.source()) ? Time.NEVER : programStart;
    var tables =
        new TableChange(
            changed,
            probeOf(old),
            probeOf(next),
            new Sequel(next.source(), List.copyOf(next.tables().values()), start));
    var found = new ArrayList<String>();
    doubts.put(next.from(), found);
    var noted = new ArrayList<String>();
    warnings.put(next.from(), noted);
    boolean keepsWorkAtDepots =
        isOfAProgram && next.localWork() == LocalWork.AT_DEPOTS && !old.localWork().offloads();
    var asker = new Division.Asker(found::add, noted::add, keepsWorkAtDepots);
    return ask(
        old,
        bounds ->
            Division.between(bounds, old.division(), later, tables, next.from(), firstFact, asker));
  }

  private TableProbe probeOf(ProgramVersion version) {
    return new TableProbe(
        name -> tableBounds.rowsOf(version.tables().getOrDefault(name, name), revisions));
  }

  /** A division of store format 7 names the next tables, and not the deadlines that they move. */
  private Division withListedDeadlines(Timeline.Period period) {
    ProgramVersion old = period.version();
    var tables = new ArrayList<>(old.tables().values());
    period.end().passedOver().values().forEach(kept -> tables.addAll(kept.nextTables()));
    if (tables.size() == old.tables().size()) {
      return period.end();
    }
    ProgramVersion next =
        underTables(old, old.number() + 1, period.replacedAt(), RunScope.byRelation(tables));
    return period.end().withPassedOver(between(old, next).passedOver());
  }

  private <T> T ask(ProgramVersion version, Function<ClockBounds, T> question) {
    var source = new Source("program", version.source());
    Schema schema = genesis.atRevision(version.schemaRevision()).schema();
    TableRanges ranges = tableBounds.in(revisions, version.tables());
    Result<T> answer =
        RunPlanner.bounded(
            source,
            CompiledProgram.STEPS_FOR_A_VERSION,
            () ->
                analyses
                    .computeIfAbsent(
                        new Text(version.source(), version.schemaRevision()),
                        _ -> Language.check(schema, source).then(Analyzer::analyze))
                    .then(
                        rules ->
                            Result.of(question.apply(new ClockBounds(rules, ranges)), List.of())));
    return answer
        .value()
        .orElseThrow(
            () ->
                new Refused(
                    "the rules of version %d cannot be analyzed%s"
                        .formatted(version.number(), RunPlanner.firstError(answer))));
  }

  private static ProgramVersion underTables(
      ProgramVersion text, int number, long from, SortedMap<String, String> tables) {
    return text.withTables(number, from, tables, text.author(), text.madeAt());
  }
}
