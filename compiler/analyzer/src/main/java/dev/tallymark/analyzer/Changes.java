package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.lookback.CatchUp;
import dev.tallymark.analyzer.lookback.CatchUpRules;
import dev.tallymark.analyzer.lookback.ColumnRange;
import dev.tallymark.analyzer.lookback.EndGuards;
import dev.tallymark.analyzer.lookback.ExactStamps;
import dev.tallymark.analyzer.lookback.FactDeadlines;
import dev.tallymark.analyzer.lookback.FirstFact;
import dev.tallymark.analyzer.lookback.Forerunner;
import dev.tallymark.analyzer.lookback.Forerunners;
import dev.tallymark.analyzer.lookback.KeptGuards;
import dev.tallymark.analyzer.lookback.LastWaits;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.OldFactWaits;
import dev.tallymark.analyzer.lookback.ReportKeys;
import dev.tallymark.analyzer.lookback.RuleTexts;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.StateCatchUp;
import dev.tallymark.analyzer.lookback.StateStart;
import dev.tallymark.analyzer.lookback.StateWaits;
import dev.tallymark.analyzer.lookback.TableReader;
import dev.tallymark.analyzer.lookback.TakenWaits;
import dev.tallymark.analyzer.lookback.VersionRules;
import dev.tallymark.analyzer.need.SteppedRanges;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Plans a change of a program's rules or tables at a time T. That takes three runs.
 *
 * <ul>
 *   <li>The old version ends: {@link Compiler#compile} with {@link RunScope#endingAt} T.
 *   <li>The new version gives all that is final later: the same with a {@link StartPoint} at T.
 *   <li>It {@linkplain #catchUp catches up} on what the old ones could still have been waiting on.
 * </ul>
 *
 * <p>For a suspended program, T is its progress. Each {@link TableReader} here is asked for tables
 * by the names that plans have for them, such as {@code region} and {@code region@1f}.
 */
public final class Changes {
  /**
   * Of the versions that an earlier change stopped, the last of each of so many texts is tested.
   */
  private static final int MOST_EARLIER_TEXTS = 4;

  /** Each is evaluated beside the run, for the groups that are open when that begins. */
  private static final int MOST_FORERUNNERS = 12;

  /** A run gets so many if more are too costly to plan. */
  public static final int FEW_FORERUNNERS = 4;

  /** Beyond so many, versions that agree on the windows that have moved share one guard. */
  private static final int EXACT_FORERUNNERS = 2;

  private static final int RECENT_VERSIONS = 8;
  private static final long STEPS_FOR_MANY_GUARDS = 2 * CompileBudget.STEPS;

  /** The code of the warning that names the rows which a table lists too late. */
  public static final String LISTED_TOO_LATE = "listed-too-late";

  private static final int MOST_NAMED = 100;
  private static final long STEPS_FOR_THE_TESTS = 6 * CompileBudget.STEPS;
  private static final String WIDE =
      "its rules cannot be tested row by row, so every row within the old version's look-back catches up";

  private Changes() {}

  /**
   * Plans the rows that are final by T and catch up. It is empty if no row can, whatever the facts.
   * Its answers have their own stamps, up to T. It ends at T, its {@link RunScope#allTables} name
   * the old tables that it reads, and it can be planned again only by this call.
   *
   * @param run of the new version, with its start at T
   * @param earlier oldest first. Those that cannot be waiting any longer are passed over.
   * @param requestedStart the {@code start} that the program was deployed with
   */
  public static Result<Optional<Compiler.Compiled>> catchUp(
      Program next,
      StartPoint run,
      List<VersionRules.Stopped> earlier,
      long requestedStart,
      TableReader tables,
      Layout layout) {
    return catchUp(next, run, earlier, List::of, requestedStart, tables, layout);
  }

  /** {@code history} gives the texts that ran before the last one. Few edits ask for them. */
  public static Result<Optional<Compiler.Compiled>> catchUp(
      Program next,
      StartPoint run,
      List<VersionRules.Stopped> earlier,
      Supplier<List<VersionRules.Ended>> history,
      long requestedStart,
      TableReader tables,
      Layout layout) {
    var times =
        new CatchUpRules.Times(
            earlier.getLast().at(), run.start(), requestedStart, run.scope().keptFrom());
    Supplier<List<CatchUpRules.Past>> past =
        () ->
            history.get().stream()
                .flatMap(
                    one ->
                        analyze(one.version(), run.since()).value().stream()
                            .map(rules -> new CatchUpRules.Past(rules, one.from(), one.until())))
                .toList();
    var version = new VersionRules(next, run.scope().tables());
    List<Forerunner> finished =
        run.scope().forerunners().stream()
            .map(one -> one.until() == run.start() ? one.withAllItHadFinished() : one)
            .toList();
    var guarded = new StartPoint(run.start(), run.since(), run.scope().after(finished));
    return Analyzer.analyze(ScopedProgram.of(next, guarded), layout)
        .then(
            own ->
                stillWaiting(earlier, version, run, tables)
                    .then(olds -> plan(own, olds, past, times, run, tables, layout)));
  }

  /**
   * Plans a catch-up that gives all of an old version's rows between the run's start and its end.
   * It does no work for later facts, since those may be what had the version suspended.
   */
  public static Result<Compiler.Compiled> rerun(Program old, StartPoint run, Layout layout) {
    var marked = new StartPoint(run.start(), run.since(), run.scope().catchingUp(List.of()));
    return Analyzer.analyze(ScopedProgram.of(old, run), layout)
        .then(
            own ->
                (ExactStamps.holdFor(own) // any other gets these guards in every run that ends
                        ? Analyzer.analyzeGuarded(EndGuards.apply(own, run.scope().until()))
                        : Result.of(own, List.<Diagnostic>of()))
                    .then(
                        ended ->
                            Compiler.planToStore(
                                new Compiler.Run(own, ended, false), layout, marked)));
  }

  /**
   * The earlier versions that a run guards against.
   *
   * @param lacksThrough when the newest of those ended against which it needs a guard and has none
   * @param isBounded whether its look-back has a bound, so that those leave it in time
   */
  public record Guards(List<Forerunner> planned, long lacksThrough, boolean isBounded) {
    public static final Guards NONE = new Guards(List.of(), Time.NEVER, false);
  }

  /**
   * Finds those earlier versions that may have given a group its total while this one has it open
   * at a time. There are none if it could not be planned with them.
   *
   * @param earlier newest first
   * @param guarded the times at which those ended that the program guards against so far
   */
  public static Guards forerunners(
      VersionRules next,
      long at,
      List<VersionRules.Ended> earlier,
      Set<Long> guarded,
      TableReader tables,
      Layout layout) {
    var found = new ArrayList<Forerunner>();
    long first = Time.NEVER;
    long lacks = Time.NEVER;
    for (int i = 0; i < earlier.size() && found.size() <= MOST_FORERUNNERS; i++) {
      VersionRules.Ended old = earlier.get(i);
      // If no recent version has other windows, only one that is guarded against already can.
      boolean mayMatter =
          i < RECENT_VERSIONS
              || !found.isEmpty()
              || guarded.stream().anyMatch(end -> old.from() < end && end <= old.until());
      if (mayMatter && first <= old.until()) {
        Forerunners.Finding one = Forerunners.of(old, next, tables, layout.awaitsBounds());
        if (one.guard().isPresent() || one.lacksOne()) {
          first = found.isEmpty() ? firstFactOfChange(next, at, tables) : first;
          if (first <= old.until()) {
            if (one.guard().orElse(null) instanceof Forerunner guard) {
              boolean joins =
                  found.size() >= EXACT_FORERUNNERS
                      && found.getLast().follows(guard)
                      && Forerunners.agreeOnMovedWindows(
                          old, earlier.get(i - 1), next, guard.reports(), tables);
              found.add(joins ? found.removeLast().since(guard) : guard);
            }
            lacks = one.lacksOne() ? Math.max(lacks, old.until()) : lacks;
          }
        }
      }
    }
    List<Forerunner> planned =
        IntStream.of(MOST_FORERUNNERS, FEW_FORERUNNERS)
            .mapToObj(most -> found.stream().limit(most).toList())
            .distinct()
            .filter(some -> !some.isEmpty() && canGuardAgainst(some, next, at, layout))
            .findFirst()
            .orElse(List.of());
    // The change that first needs a guard against the same rules is refused if it can have none.
    long lacksThrough =
        found.stream()
            .skip(planned.size())
            .filter(
                one ->
                    found.size() > FEW_FORERUNNERS
                        || one.source().isPresent()
                        || guarded.contains(one.until()))
            .mapToLong(Forerunner::until)
            .reduce(lacks, Math::max);
    return new Guards(planned, lacksThrough, first > -LookBack.LAST_CLOCK / 2);
  }

  private static boolean canGuardAgainst(
      List<Forerunner> earlier, VersionRules next, long at, Layout layout) {
    var run =
        new StartPoint(
            at,
            OptionalLong.empty(),
            new RunScope(Time.FOR_EVER, next.tables(), List.of()).after(earlier));
    BooleanSupplier canBePlanned =
        () ->
            Compiler.analyze(next.rules(), layout, run)
                .value()
                .filter(rules -> Forerunners.delayNothing(rules.own(), at))
                .flatMap(rules -> Compiler.planToStore(rules, layout, run).value())
                .isPresent();
    return earlier.size() <= FEW_FORERUNNERS
        ? canBePlanned.getAsBoolean()
        : new CompileBudget(STEPS_FOR_MANY_GUARDS, () -> {})
            .attempt(canBePlanned::getAsBoolean)
            .orElse(false);
  }

  /** What the version's reports take for their keys, for a change at this time. */
  public static ReportKeys keys(VersionRules version, long at, TableReader tables) {
    RunScope scope = startOf(version, Time.NEVER, OptionalLong.empty()).scope();
    return new ReportKeys(ScopedProgram.of(version.rules(), scope), tables, at);
  }

  /** Whether two texts differ only in layout, comments, order and the names of variables. */
  public static boolean sameRules(Program one, Program other) {
    return one.outputs().size() == other.outputs().size()
        && one.outputs().stream()
            .allMatch(
                output ->
                    RuleTexts.areSame(one, other, output)
                        && one.relation(output).columns().equals(other.relation(output).columns()));
  }

  /** The latest time that a version can wait for, with no fact or tick after {@code newest}. */
  public static long lastWait(VersionRules version, long newest, TableReader tables) {
    return analyze(version, OptionalLong.empty())
        .value()
        .map(analysis -> LastWaits.of(analysis, newest, tables))
        .orElse(Time.FOR_EVER);
  }

  /** The same with no fact from {@code first} on. Earlier ones may still wait for a later tick. */
  public static long lastWaitOnFactsBefore(VersionRules version, long first, TableReader tables) {
    return analyze(version, OptionalLong.empty())
        .value()
        .map(analysis -> lastWaitOnFactsUpTo(analysis, first - 1, tables))
        .orElse(Time.FOR_EVER);
  }

  private static long lastWaitOnFactsUpTo(Analysis analysis, long newest, TableReader tables) {
    long last = LastWaits.of(analysis, newest, tables);
    boolean hasTicks =
        analysis.program().relations().values().stream()
            .anyMatch(one -> one.kind() instanceof Relation.Tick);
    return hasTicks && -LookBack.LAST_CLOCK < newest && newest < LookBack.LAST_CLOCK
        ? OldFactWaits.ends(analysis, newest + 1, (_, _, _) -> Time.FOR_EVER, tables)
            .values()
            .stream()
            .reduce(last, Math::max)
        : last;
  }

  /** See {@link OldFactWaits#ends}. Empty if this build refuses the rules. */
  public static Optional<SortedMap<String, Long>> endsOfWaitsBefore(
      VersionRules version, long first, FactDeadlines deadlines, TableReader tables) {
    return analyze(version, OptionalLong.empty())
        .value()
        .map(analysis -> OldFactWaits.ends(analysis, first, deadlines, tables));
  }

  /**
   * The least clock of a fact that a change at this time needs, if the waits stay as they are. It
   * is {@code Time.NEVER} if the rules set no limit. A catch-up may look further back, but no open
   * wait rests on those facts, so it can {@linkplain RunScope#keepingFrom do without them}.
   */
  public static long firstFactOfChange(VersionRules version, long at, TableReader tables) {
    return Analyzer.analyzeWithBounds(
            ScopedProgram.of(version.rules(), startOf(version, at, OptionalLong.empty())))
        .value()
        .map(
            analysis -> FirstFact.neededFor(analysis, bounded(analysis, StartPoint.at(at), tables)))
        .orElse(Time.NEVER);
  }

  /** How long after its clock a fact that the version reads can come. */
  public static long lateness(VersionRules version) {
    return LateUnions.latenessIn(version.rules()).values().stream().reduce(0L, Math::max);
  }

  /** See {@link StateWaits#usualLag}. */
  public static long lagOfStates(VersionRules version) {
    return analyze(version, OptionalLong.empty()).value().map(StateWaits::usualLag).orElse(0L);
  }

  /** See {@link KeptGuards#waitsForListedRows}. */
  public static boolean waitsForListedRows(VersionRules version) {
    return analyze(version, OptionalLong.empty())
        .value()
        .filter(KeptGuards::waitsForListedRows)
        .isPresent();
  }

  /** Whether a later table could list a row again, however long ago that was final. */
  public static boolean hasListedDeadlines(VersionRules version) {
    return analyze(version, OptionalLong.empty())
        .value()
        .filter(CatchUpRules::hasListedDeadlines)
        .isPresent();
  }

  /** See {@link KeptGuards#forTakingOver}. */
  public static Optional<TakenWaits> forTakingOver(
      VersionRules version, long at, long kept, TableReader tables) {
    return Analyzer.analyze(
            ScopedProgram.of(version.rules(), startOf(version, Time.NEVER, OptionalLong.empty())))
        .value()
        .flatMap(
            own -> KeptGuards.forTakingOver(own, bounded(own, StartPoint.at(at), tables), kept));
  }

  private static Result<List<CatchUpRules.Earlier>> stillWaiting(
      List<VersionRules.Stopped> earlier, VersionRules next, StartPoint run, TableReader tables) {
    long stoppedAt = earlier.getLast().at();
    var found = new ArrayList<CatchUpRules.Earlier>();
    var texts = new ArrayList<Program>();
    for (VersionRules.Stopped one : earlier.reversed()) {
      VersionRules old = one.version();
      boolean ranToTheChange = one.at() >= stoppedAt;
      if (!ranToTheChange
          && (texts.size() > MOST_EARLIER_TEXTS
              || texts.stream().anyMatch(text -> sameRules(text, old.rules())))) {
        continue;
      }
      texts.add(old.rules());
      Result<Analysis> analyzed =
          analyze(
              one.mayWaitLonger()
                  ? new VersionRules(SteppedRanges.endingAtLimits(old.rules()), old.tables())
                  : old,
              run.since());
      if (analyzed.value().orElse(null) instanceof Analysis analysis) {
        if (ranToTheChange || lastWaitOnFactsUpTo(analysis, one.at(), tables) > stoppedAt) {
          found.add(compare(one, analysis, texts.getFirst(), next, ranToTheChange));
        }
      } else if (ranToTheChange) {
        return Result.refused(analyzed.diagnostics());
      }
    }
    return Result.of(found, List.of());
  }

  /** A version that an earlier change stopped counts only where this one edits the rules again. */
  private static CatchUpRules.Earlier compare(
      VersionRules.Stopped stopped,
      Analysis analysis,
      Program last,
      VersionRules next,
      boolean ranToTheChange) {
    VersionRules old = stopped.version();
    var outputs = new TreeSet<>(next.rules().outputs());
    outputs.retainAll(old.rules().outputs());
    var edited = new TreeSet<>(outputs);
    edited.removeIf(output -> RuleTexts.areSame(old.rules(), next.rules(), output));
    if (!ranToTheChange) {
      outputs.removeIf(output -> RuleTexts.areSame(last, next.rules(), output));
    }
    Dependencies dependencies = Dependencies.of(next.rules());
    outputs.removeIf(
        output ->
            !edited.contains(output)
                && !stopped.mayWaitLonger()
                && dependencies.beneath(List.of(output), _ -> false).stream()
                    .allMatch(
                        name -> Objects.equals(old.tables().get(name), next.tables().get(name))));
    Set<String> shared =
        stopped.mayWaitLonger()
            ? Set.of()
            : RuleTexts.shared(
                old.rules(),
                next.rules(),
                name -> Objects.equals(old.tables().get(name), next.tables().get(name)));
    return new CatchUpRules.Earlier(analysis, ranToTheChange, outputs, edited, shared);
  }

  private static Result<Optional<Compiler.Compiled>> plan(
      Analysis own,
      List<CatchUpRules.Earlier> earlier,
      Supplier<List<CatchUpRules.Past>> past,
      CatchUpRules.Times times,
      StartPoint run,
      TableReader tables,
      Layout layout) {
    Supplier<Optional<Result<Optional<Compiler.Compiled>>>> byTests =
        () ->
            CatchUpRules.of(Compiler.linearized(own), earlier, past, times, tables)
                .flatMap(
                    written ->
                        Analyzer.analyzeGuarded(written.rules())
                            .value()
                            .map(
                                rules ->
                                    Result.of(rules, tooOld(written.tooOld(), times.keptFrom()))))
                .map(
                    written ->
                        written.then(rules -> plan(own, CatchUp.of(rules, run, tables), layout)))
                .filter(plan -> plan.value().isPresent());
    return new CompileBudget(STEPS_FOR_THE_TESTS, () -> {})
        .attempt(byTests)
        .flatMap(plan -> plan)
        .orElseGet(() -> planWithoutTests(own, earlier, times, run, tables, layout));
  }

  private static List<Diagnostic> tooOld(List<String> names, long keptFrom) {
    String more =
        names.size() > MOST_NAMED ? " and %d more".formatted(names.size() - MOST_NAMED) : "";
    return names.isEmpty()
        ? List.of()
        : List.of(
            Diagnostic.warning(
                LISTED_TOO_LATE,
                "these are newly listed with a deadline that is past, and get no row that needs a fact from before %d, since those are gone: %s%s"
                    .formatted(
                        keptFrom,
                        String.join("; ", names.stream().limit(MOST_NAMED).toList()),
                        more),
                Span.NOWHERE,
                ""));
  }

  private static Result<Optional<Compiler.Compiled>> plan(
      Analysis own, Optional<CatchUp> rules, Layout layout) {
    return rules
        .map(
            found ->
                Compiler.planToStore(
                        new Compiler.Run(own, found.analysis(), false), layout, found.startPoint())
                    .then(plan -> Result.of(Optional.of(plan), List.of())))
        .orElseGet(() -> Result.of(Optional.empty(), List.of()));
  }

  /**
   * An open wait reads or rests on nothing before the look-back of its version. So the new rules as
   * they stand, from there on, give all that the tests would, and some older rows that are true.
   */
  private static Result<Optional<Compiler.Compiled>> planWithoutTests(
      Analysis own,
      List<CatchUpRules.Earlier> earlier,
      CatchUpRules.Times times,
      StartPoint run,
      TableReader tables,
      Layout layout) {
    var stop = new StartPoint(times.stoppedAt(), run.since());
    long first =
        earlier.stream()
            .mapToLong(
                old -> FirstFact.neededFor(old.analysis(), bounded(old.analysis(), stop, tables)))
            .reduce(times.stoppedAt() + 1, Math::min);
    long start = first < -LookBack.LAST_CLOCK ? Time.NEVER : first - 1;
    boolean editsARowWithNoTime =
        earlier.stream()
            .filter(CatchUpRules.Earlier::ranToTheChange)
            .flatMap(old -> old.edited().stream())
            .map(output -> own.program().relation(output).columns())
            .anyMatch(columns -> columns.stream().noneMatch(column -> column.type() == Type.TIME));
    var from =
        new StartPoint(
            editsARowWithNoTime ? Math.min(start, times.requestedStart()) : start,
            run.since(),
            run.scope().endingAt(run.start()).catchingUp(List.of()));
    Analysis open =
        CatchUpRules.withoutFinishedOutputs(
            StateCatchUp.within(own, earlier, times), earlier, times);
    return Compiler.planToStore(
            new Compiler.Run(own, KeptGuards.within(open, from), false), layout, from)
        .then(
            plan ->
                Result.of(
                    Optional.of(plan),
                    List.of(Diagnostic.warning("wide-catch-up", WIDE, Span.NOWHERE, ""))));
  }

  private static StartPoint bounded(Analysis analysis, StartPoint start, TableReader tables) {
    RunScope scope = start.scope().with(ColumnRange.after(start.start(), analysis, tables));
    return new StartPoint(start.start(), start.since(), scope);
  }

  /** A minimum is taken to wait for its whole bound, as it does in some plans. */
  private static Result<Analysis> analyze(VersionRules version, OptionalLong since) {
    return Analyzer.analyzeWithBounds(
        ScopedProgram.of(version.rules(), startOf(version, Time.NEVER, since)));
  }

  private static StartPoint startOf(VersionRules version, long start, OptionalLong since) {
    var scope = new RunScope(Time.FOR_EVER, version.tables(), List.of());
    return new StartPoint(start, since, scope.withStates(StateStart.FIRST.following()));
  }
}
