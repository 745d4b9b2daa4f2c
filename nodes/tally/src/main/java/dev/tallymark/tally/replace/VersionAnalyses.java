package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.Changes;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.EditedReports;
import dev.tallymark.analyzer.lookback.FactDeadlines;
import dev.tallymark.analyzer.lookback.Forerunners;
import dev.tallymark.analyzer.lookback.ListedLengths;
import dev.tallymark.analyzer.lookback.LongerWindow;
import dev.tallymark.analyzer.lookback.ReportKeys;
import dev.tallymark.analyzer.lookback.Respellings;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.StateStart;
import dev.tallymark.analyzer.lookback.TakenWaits;
import dev.tallymark.analyzer.lookback.VersionRules;
import dev.tallymark.analyzer.need.LeastStamps;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Handover;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.TableBounds;
import dev.tallymark.node.fleet.TableProbe;
import dev.tallymark.node.fleet.TableVersions;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Asks the compiler about the versions of one program, question or trial. It is for one thread. */
public final class VersionAnalyses {
  private record Text(String source, int schemaRevision) {}

  /** A catch-up is compared with the rows of so many texts. */
  private static final int MOST_TEXTS = 8;

  private final Genesis genesis;
  private final Revisions revisions;
  private final TableProbe tables;
  private final Map<Text, Result<Program>> checked = new HashMap<>();
  private final Map<List<Object>, Map<String, ReportKeys.Key>> provedKeys = new HashMap<>();
  private final Map<List<Object>, Changes.Guards> forerunners = new HashMap<>();

  public VersionAnalyses(Genesis genesis, Revisions revisions) {
    this.genesis = genesis;
    this.revisions = revisions;
    var bounds = new TableBounds(genesis);
    tables = new TableProbe(name -> bounds.rowsOf(name, revisions));
  }

  /**
   * Plans the catch-up of a version, within the caller's budget. It is empty if no row can catch
   * up.
   *
   * @param run of the version itself
   * @param start of the program
   */
  public Result<Optional<Compiler.Compiled>> catchUp(
      Timeline timeline, ProgramVersion version, StartPoint run, long start, Layout layout) {
    var earlier = new ArrayList<VersionRules.Stopped>();
    for (Timeline.Period period : timeline.mayHaveBeenWaiting(version, start)) {
      if (!revisions.hasDroppedAny(period.version().tables().values())) {
        Result<Program> rules = check(period.version());
        if (rules.value().isEmpty()) {
          return Result.refused(rules.diagnostics());
        }
        earlier.add(
            new VersionRules.Stopped(
                new VersionRules(rules.orElseThrow(), period.version().tables()),
                Math.min(period.tenure().until(), version.stoppedAt()),
                mayHaveWaitedLonger(period.version(), timeline)));
      }
    }
    return earlier.isEmpty()
        ? Result.of(Optional.empty(), List.of())
        : check(version)
            .then(
                next ->
                    Changes.catchUp(
                        next,
                        run,
                        earlier,
                        () -> textsBefore(timeline, version, start),
                        start,
                        tables,
                        layout));
  }

  /** See {@link LeastStamps#of}. It is empty if the rules cannot be analyzed. */
  public Optional<Map<String, Map<Integer, Long>>> leastStamps(ProgramVersion version) {
    return ask(version, text -> LeastStamps.of(text.rules()));
  }

  /** The last few before the one that the version replaces, each with the last of its tables. */
  private List<VersionRules.Ended> textsBefore(
      Timeline timeline, ProgramVersion version, long start) {
    List<Timeline.Period> periods =
        timeline.periods().stream().filter(old -> old.version().from() < version.from()).toList();
    var texts = new ArrayList<VersionRules.Ended>();
    long from = Time.FOR_EVER;
    for (int i = 0; i + 1 < periods.size(); i++) {
      ProgramVersion old = periods.get(i).version();
      from = Math.min(from, Math.max(start, old.from()));
      if (!old.source().equals(periods.get(i + 1).version().source())) {
        if (!revisions.hasDroppedAny(old.tables().values())
            && check(old).value().orElse(null) instanceof Program rules) {
          texts.addFirst(
              new VersionRules.Ended(
                  new VersionRules(rules, old.tables()),
                  old.source(),
                  from,
                  periods.get(i).tenure().until(),
                  Optional.empty()));
        }
        from = Time.FOR_EVER;
      }
    }
    return texts.stream().limit(MOST_TEXTS).toList();
  }

  /**
   * See {@link Changes#forerunners}.
   *
   * @param start of the program
   */
  Changes.Guards forerunners(
      Timeline timeline, ProgramVersion version, long start, Set<Long> guarded, Layout layout) {
    List<Timeline.Period> before =
        timeline.periods().reversed().stream()
            .filter(old -> old.version().from() < version.from())
            .filter(old -> Math.max(start, old.tenure().from()) < old.tenure().until())
            .filter(old -> !revisions.hasDroppedAny(old.version().tables().values()))
            .limit(TableVersions.LISTED)
            .toList();
    if (before.isEmpty()) {
      return Changes.Guards.NONE;
    }
    return forerunners.computeIfAbsent(
        List.of(before, version, start, guarded, layout),
        _ ->
            ask(
                    version,
                    rules ->
                        Changes.forerunners(
                            rules,
                            version.from(),
                            ended(before, start, version.schemaRevision()),
                            guarded,
                            tables,
                            layout))
                .orElse(Changes.Guards.NONE));
  }

  /** Of a run in a question or a trial, which have one text and no start. */
  public RunScope scopeOf(Timeline timeline, ProgramVersion version, long until) {
    return new RunScope(until, version.tables(), List.of())
        .after(
            forerunners(timeline, version, Time.NEVER, Set.of(), Compiler.SEVERAL_SHARDS)
                .planned());
  }

  /**
   * A version that catches up gives all that is final since the one before it stopped. One that
   * changes nothing, as after a resume, counts as part of that one.
   */
  private List<VersionRules.Ended> ended(
      List<Timeline.Period> newestFirst, long start, int revision) {
    var ended = new ArrayList<VersionRules.Ended>();
    Optional<VersionRules> predecessor = Optional.empty();
    long stopped = Time.NEVER;
    List<String> texts =
        newestFirst.stream()
            .map(one -> one.version().source())
            .distinct()
            .limit(MOST_TEXTS)
            .toList();
    for (Timeline.Period period : newestFirst.reversed()) {
      ProgramVersion old = period.version();
      Optional<VersionRules> rules =
          texts.contains(old.source()) ? underRevision(old, revision) : Optional.empty();
      boolean hasCaughtUp =
          predecessor.isPresent()
              && old.handover().catchesUp()
              && stopped == Math.min(old.from(), old.stoppedAt());
      long from = Math.max(start, hasCaughtUp ? stopped : old.from());
      if (rules.isPresent() && rules.equals(predecessor) && from == stopped) {
        VersionRules.Ended same = ended.removeFirst();
        ended.addFirst(
            new VersionRules.Ended(
                same.version(),
                same.source(),
                same.from(),
                period.tenure().until(),
                same.predecessor()));
      } else if (rules.isPresent()) {
        ended.addFirst(
            new VersionRules.Ended(
                rules.get(),
                old.source(),
                from,
                period.tenure().until(),
                predecessor.filter(_ -> hasCaughtUp)));
      }
      predecessor = rules;
      stopped = period.tenure().until();
    }
    return ended;
  }

  /** With the lateness that it had, and the columns that have been added since. */
  private Optional<VersionRules> underRevision(ProgramVersion old, int revision) {
    return check(old)
        .value()
        .map(LateUnions::latenessIn)
        .flatMap(
            lateness ->
                check(new Text(old.source(), revision))
                    .value()
                    .map(it -> LateUnions.with(it, lateness)))
        .map(rules -> new VersionRules(rules, old.tables()));
  }

  /** Plans the rerun of an {@link Overrun}, within the caller's budget. */
  Result<Optional<Compiler.Compiled>> rerun(ProgramVersion version, StartPoint run, Layout layout) {
    return check(version)
        .then(rules -> Changes.rerun(rules, run, layout))
        .then(made -> Result.of(Optional.of(made), List.of()));
  }

  private static boolean mayHaveWaitedLonger(ProgramVersion old, Timeline timeline) {
    return timeline.versions().stream()
        .anyMatch(later -> later.number() > old.number() && later.handover().followsLongerWaits());
  }

  /** For each output that is a report, the key of a version that comes after these others. */
  SortedMap<String, ReportKey> keys(ProgramVersion version, List<ProgramVersion> earlier) {
    var keys = new TreeMap<String, ReportKey>();
    foundKeys(version, version.from())
        .forEach(
            (output, key) -> {
              List<Integer> columns = key.columns();
              int since = version.number();
              for (ProgramVersion old : earlier.reversed()) {
                if (old.handover().scopes().get(output) instanceof Handover.KeyScope scope) {
                  since = columns.equals(old.handover().keys().get(output)) ? scope.since() : since;
                  break;
                }
                if (!key.equals(foundKeys(old, version.from()).get(output))) {
                  break;
                }
                since = old.number();
              }
              keys.put(
                  output, new ReportKey(columns, new Handover.KeyScope(since, key.recursYearly())));
            });
    return keys;
  }

  /**
   * The keys of a version that has been planned. Those that formats 10 has stored count only if
   * this build finds them too.
   */
  public Map<String, ReportKey> keysOf(ProgramVersion version) {
    var keys = new TreeMap<String, ReportKey>();
    version
        .handover()
        .keys()
        .forEach(
            (output, columns) -> {
              if (version.handover().scopes().get(output) instanceof Handover.KeyScope scope) {
                keys.put(output, new ReportKey(columns, scope));
              } else if (new ReportKeys.Key(columns, false)
                  .equals(foundKeys(version, version.from()).get(output))) {
                keys.put(output, new ReportKey(columns, new Handover.KeyScope(1, false)));
              }
            });
    return keys;
  }

  /** By their numbers, the keys of the versions that the tables make of a question or a trial. */
  public IntFunction<Map<String, ReportKey>> keysUnderEachTable(Timeline timeline) {
    var keys = new HashMap<Integer, Map<String, ReportKey>>();
    var earlier = new ArrayList<ProgramVersion>();
    for (ProgramVersion version : timeline.versions()) {
      SortedMap<String, ReportKey> own =
          earlier.isEmpty() ? new TreeMap<>() : keys(version, earlier);
      keys.put(version.number(), own);
      earlier.add(version.with(ReportKey.storedIn(version.handover(), own)));
    }
    return number -> keys.getOrDefault(number, Map.of());
  }

  /** See {@link Respellings}. The last of the versions is the one that is asked about. */
  public Map<Respellings.Label, Set<String>> formerSpellings(List<ProgramVersion> versions) {
    var edits = new ArrayList<ProgramVersion>();
    for (ProgramVersion version : versions.reversed()) {
      if (edits.size() < MOST_TEXTS
          && (edits.isEmpty() || !edits.getFirst().source().equals(version.source()))) {
        edits.addFirst(version);
      }
    }
    return edits.size() < 2
        ? Map.of()
        : Respellings.in(
            edits.stream().flatMap(one -> ask(one, VersionRules::rules).stream()).toList());
  }

  /** For an edit at about this time. Empty if this build refuses either text. */
  Optional<EditedReports> reports(ProgramVersion old, ProgramVersion next, long at) {
    return ask(old, rules -> Changes.keys(rules, at, tables))
        .flatMap(
            before ->
                ask(next, rules -> new EditedReports(before, Changes.keys(rules, at, tables))));
  }

  /** Those that other tables would make of the version's windows, at about this time. */
  List<LongerWindow> longerWindows(ProgramVersion old, SortedMap<String, String> next, long at) {
    return ask(
            old,
            rules ->
                ListedLengths.longerIn(rules, new VersionRules(rules.rules(), next), at, tables))
        .orElse(List.of());
  }

  /** See {@link Forerunners#atRisk}. */
  List<String> atRisk(ProgramVersion old, SortedMap<String, String> next, long at) {
    return ask(
            old,
            rules -> Forerunners.atRisk(rules, new VersionRules(rules.rules(), next), at, tables))
        .orElse(List.of());
  }

  long lookBackOfGuards(ProgramVersion version, long at) {
    return ask(version, rules -> Forerunners.lookBackOfGuards(rules, at, tables)).orElse(0L);
  }

  private Map<String, ReportKeys.Key> foundKeys(ProgramVersion version, long at) {
    return provedKeys.computeIfAbsent(
        List.of(version.source(), version.schemaRevision(), version.tables(), at),
        _ -> ask(version, rules -> Changes.keys(rules, at, tables).all()).orElseGet(TreeMap::new));
  }

  /** The latest time that the version can wait for, with no fact or tick after this one. */
  public long lastWait(ProgramVersion version, long newest) {
    return ask(version, rules -> Changes.lastWait(rules, newest, tables)).orElse(Time.FOR_EVER);
  }

  long lastWaitOnFactsBefore(ProgramVersion version, long first) {
    return ask(version, rules -> Changes.lastWaitOnFactsBefore(rules, first, tables))
        .orElse(Time.FOR_EVER);
  }

  /** The least clock that a change of the version at this time would read. */
  long firstFactOfChange(ProgramVersion version, long at) {
    return ask(version, rules -> Changes.firstFactOfChange(rules, at, tables)).orElse(Time.NEVER);
  }

  /** For each output, by when its rows that rest on a fact before {@code first} are final. */
  Optional<SortedMap<String, Long>> endsOfWaitsBefore(
      ProgramVersion version, long first, FactDeadlines deadlines) {
    return ask(version, rules -> Changes.endsOfWaitsBefore(rules, first, deadlines, tables))
        .flatMap(found -> found);
  }

  /** The program may have the version already, or get it next. */
  StateStart stateStart(ProgramVersion version, Deployment program) {
    long start = program.requestedStart().start();
    if (version.from() <= start || !version.source().contains(".state")) {
      return StateStart.FIRST;
    }
    OptionalLong overdue = OptionalLong.empty();
    long settled = Time.NEVER; // Each difference up to this date had become final.
    long until = version.stoppedAt();
    for (Timeline.Period old : new Timeline(program.fullHistory(revisions)).periods().reversed()) {
      long from = old.tenure().from();
      if (start < from && from < version.from()) {
        long lag = ask(old.version(), Changes::lagOfStates).orElse(0L);
        settled = Math.max(settled, Math.min(until, old.tenure().until()) - lag);
        if (StateOutput.firstChangeAfter(from) <= settled) {
          break;
        }
        overdue = OptionalLong.of(StateOutput.firstChangeAfter(from));
      }
    }
    List<String> added =
        version.handover().added().entrySet().stream()
            .filter(output -> output.getValue() == version.from())
            .map(Map.Entry::getKey)
            .toList();
    return new StateStart(true, added, overdue);
  }

  boolean waitsForListedRows(ProgramVersion version) {
    return ask(version, Changes::waitsForListedRows).orElse(false);
  }

  boolean hasListedDeadlines(ProgramVersion version) {
    return ask(version, Changes::hasListedDeadlines).orElse(false);
  }

  long lateness(ProgramVersion version) {
    return ask(version, Changes::lateness).orElse(0L);
  }

  /** What the version's rules must leave out to do without the facts before {@code kept}. */
  Optional<TakenWaits> forTakingOver(ProgramVersion version, long at, long kept) {
    return ask(version, rules -> Changes.forTakingOver(rules, at, kept, tables))
        .flatMap(found -> found);
  }

  /** Whether the texts differ only in what no answer depends on, such as comments. */
  boolean haveSameRules(ProgramVersion one, ProgramVersion other) {
    return one.schemaRevision() == other.schemaRevision()
        && ask(
                one,
                first ->
                    check(other)
                        .value()
                        .filter(it -> Changes.sameRules(first.rules(), it))
                        .isPresent())
            .orElse(false);
  }

  /** With a budget of its own. Empty if this build refuses the version's text. */
  private <T> Optional<T> ask(ProgramVersion version, Function<VersionRules, T> question) {
    return RunPlanner.bounded(
            new Source("program", version.source()),
            CompiledProgram.STEPS_FOR_A_VERSION,
            () ->
                check(version)
                    .then(
                        rules ->
                            Result.of(
                                question.apply(new VersionRules(rules, version.tables())),
                                List.of())))
        .value();
  }

  private Result<Program> check(ProgramVersion version) {
    return check(new Text(version.source(), version.schemaRevision()));
  }

  private Result<Program> check(Text written) {
    return checked.computeIfAbsent(
        written,
        text ->
            Language.check(
                genesis.atRevision(text.schemaRevision).schema(),
                new Source("program", text.source)));
  }
}
