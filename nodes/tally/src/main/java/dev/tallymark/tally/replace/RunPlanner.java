package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.lookback.EditedReports;
import dev.tallymark.analyzer.lookback.ExactStamps;
import dev.tallymark.analyzer.lookback.ExpiredAnswers;
import dev.tallymark.analyzer.lookback.LongerWindow;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.ReportKeys;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Handover;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.node.fleet.TableVersions;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out which runs a program needs for its versions, and plans the new ones. Any thread may use
 * it.
 */
final class RunPlanner {
  /** The draft of a program, or why there is none. */
  sealed interface Verdict {}

  /** The warnings are for whoever asked for the change. */
  record Draft(Deployment program, List<String> warnings) implements Verdict {
    Draft warning(String text) {
      return new Draft(program, Stream.concat(warnings.stream(), Stream.of(text)).toList());
    }
  }

  /** {@code isTooEarly} if it could be planned for after the newest scans, or between windows. */
  record Failure(String reason, boolean isTooEarly) implements Verdict {
    Failure(String reason) {
      this(reason, false);
    }
  }

  /** Which new runs are {@linkplain Deployment#isStranded stranded}. */
  enum Stranding {
    NEVER,
    WHERE_FACTS_ARE_GONE
  }

  /** Each version that still owes answers is evaluated beside the others. */
  private static final int MAX_VERSIONS = 64;

  /** A start makes a program costlier to plan than the draft that was accepted. */
  private static final long STEPS = 3L * CompileBudget.STEPS;

  private static final Logger LOG = LoggerFactory.getLogger(RunPlanner.class);

  private record Text(String source, int schemaRevision) {}

  /** {@code reads} are the static relations that its answers depend on. */
  private record Traits(
      Set<String> reads,
      List<Relation> outputs,
      boolean exactStamps,
      boolean showsTotals,
      boolean awaitsEveryDepot) {}

  private final Genesis genesis;
  private final Map<Text, Optional<Traits>> traits = new ConcurrentHashMap<>();

  private final Stranding stranding;
  private final ExpiredWaits waits;
  private final RecentPlans recent;

  RunPlanner(Genesis genesis) {
    this(genesis, new RecentPlans());
  }

  RunPlanner(Genesis genesis, RecentPlans recent) {
    this(genesis, recent, Stranding.NEVER, ExpiredWaits.NOT_ASKED);
  }

  private RunPlanner(Genesis genesis, RecentPlans recent, Stranding stranding, ExpiredWaits waits) {
    this.genesis = genesis;
    this.stranding = stranding;
    this.waits = waits;
    this.recent = recent;
  }

  RunPlanner with(Stranding other) {
    return new RunPlanner(genesis, recent, other, waits);
  }

  RunPlanner with(ExpiredWaits other) {
    return new RunPlanner(genesis, recent, stranding, other);
  }

  /** Plans one program on a worker's thread, and calls back on the node's. */
  static void inBackground(
      Workers workers,
      Genesis genesis,
      Function<RunPlanner, Verdict> work,
      Consumer<Deployment> then,
      Consumer<String> otherwise) {
    workers.map(
        List.of(new RunPlanner(genesis)),
        work,
        verdicts -> {
          switch (verdicts.getFirst()) {
            case Draft(Deployment draft, _) -> then.accept(draft);
            case Failure(String reason, _) -> otherwise.accept(reason);
          }
        });
  }

  /** The static relations that it reads. If this build refuses it, all that it names. */
  Set<String> reads(ProgramVersion version) {
    return traitsOf(version)
        .map(Traits::reads)
        .orElseGet(
            () ->
                genesis.schema().statics().stream()
                    .map(Relation::name)
                    .filter(version.source()::contains)
                    .collect(Collectors.toCollection(TreeSet::new)));
  }

  /** Whether some version of it can have decided a row by the closes of one depot. */
  boolean mayAwaitOneSiteAlone(Deployment program) {
    return program.history().stream()
        .anyMatch(version -> traitsOf(version).filter(Traits::awaitsEveryDepot).isEmpty());
  }

  /** Each output with its columns, in the order of the source. */
  List<Relation> outputs(ProgramVersion version) {
    return traitsOf(version)
        .map(Traits::outputs)
        .orElseGet(
            () -> Language.outputs(schemaOf(version), new Source("program", version.source())));
  }

  /**
   * @param program gives the name, the lane and the requested start
   * @param timeline its versions, of which the new ones have only the handovers that were asked for
   * @param running the runs that may go on
   * @param covered a progress that needs no run, since its answers are saved
   */
  Verdict plan(
      Deployment program, Timeline timeline, List<Deployment> running, long covered, Fleet fleet) {
    long start = Math.max(covered, program.requestedStart().start());
    var analyses = new VersionAnalyses(genesis, fleet.revisions());
    Predicate<ProgramVersion> isNew =
        version ->
            program.id() == Deployment.NO_ID || version.number() > program.tenure().version();
    Timeline planned =
        withAddedOutputs(
            withHandovers(timeline, isNew, program, analyses),
            isNew,
            program.requestedStart().start());
    List<Timeline.Period> owing = owing(planned, start);
    // Those that run already are not the caller's doing, and must not bar the next table.
    Set<Integer> haveRuns =
        running.stream().map(run -> run.tenure().version()).collect(Collectors.toSet());
    long inForce = owing.stream().filter(one -> !haveRuns.contains(one.version().number())).count();
    return inForce > MAX_VERSIONS
        ? new Failure(
            "%d versions of it would run at once, and %d may. Give a later `start`"
                .formatted(inForce, MAX_VERSIONS))
        : planRuns(
            newRuns(program, fleet, analyses).adding(namesOfOutputs(planned.versions().getLast())),
            planned,
            owing,
            running,
            start,
            Time.NEVER);
  }

  private Timeline withHandovers(
      Timeline timeline,
      Predicate<ProgramVersion> isNew,
      Deployment program,
      VersionAnalyses analyses) {
    var versions = new ArrayList<ProgramVersion>();
    for (ProgramVersion version : timeline.versions()) {
      if (version.number() == 1 || !isNew.test(version)) {
        versions.add(version);
        continue;
      }
      List<ProgramVersion> earlier =
          new Timeline(versions)
              .periods().stream()
                  .map(Timeline.Period::version)
                  .filter(old -> old.from() < version.from())
                  .toList();
      versions.add(
          version.with(
              ReportKey.storedIn(handoverOf(version, program), analyses.keys(version, earlier))));
    }
    return new Timeline(List.copyOf(versions));
  }

  /** Whether it needs a catch-up is known only once that has been planned. */
  private Handover handoverOf(ProgramVersion version, Deployment program) {
    long start = program.requestedStart().start();
    var dividedAt = new TreeMap<String, Long>();
    if (version.from() != Time.NEVER) {
      outputs(version).forEach(output -> dividedAt.put(output.name(), version.from()));
    }
    long stoppedAt = Math.min(version.from(), Math.max(start, version.stoppedAt()));
    boolean catchesUp = version.handover().catchesUp();
    return new Handover(
        stoppedAt,
        catchesUp,
        catchesUp && start < version.from(),
        Collections.unmodifiableSortedMap(dividedAt),
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        program.runs().anyMatch(Deployment::mayWaitLonger),
        Handover.Overlap.NONE,
        version.handover().reached(),
        version.handover().added());
  }

  /** Each new version notes the outputs that it adds, beside those that earlier ones have. */
  private Timeline withAddedOutputs(
      Timeline timeline, Predicate<ProgramVersion> isNew, long start) {
    var noted = new HashMap<Integer, ProgramVersion>();
    ProgramVersion before = timeline.versions().getFirst();
    for (Timeline.Period period : timeline.periods()) {
      ProgramVersion version = period.version();
      if (isNew.test(version)) {
        var added = new TreeMap<>(before.handover().added());
        long from = Math.max(start, version.from());
        if (from != Time.NEVER && !version.source().equals(before.source())) {
          List<String> had = namesOfOutputs(before);
          namesOfOutputs(version).stream()
              .filter(output -> !had.contains(output))
              .forEach(output -> added.put(output, from));
        }
        version =
            version.with(version.handover().withAdded(Collections.unmodifiableSortedMap(added)));
        noted.put(version.number(), version);
      }
      before = version;
    }
    return timeline.map(version -> noted.getOrDefault(version.number(), version));
  }

  private List<String> namesOfOutputs(ProgramVersion version) {
    return outputs(version).stream().map(Relation::name).toList();
  }

  /**
   * Plans the earliest few of the versions whose answers after a progress are lost, beside the runs
   * that the program has. When they have ended, the answers have a gap again, and the next few
   * follow. Versions that overlapped when they first ran now stop and catch up like all others.
   */
  Verdict planLostVersions(Deployment program, long progress, int batch, Fleet fleet) {
    var analyses = new VersionAnalyses(genesis, fleet.revisions());
    List<Deployment> running =
        program.versionRuns().stream()
            .filter(run -> !run.startPoint().scope().isDivided())
            .toList();
    Set<Integer> haveRuns =
        program.runs().map(run -> run.tenure().version()).collect(Collectors.toSet());
    long start = Math.max(progress, program.requestedStart().start());
    Timeline timeline =
        withHandovers(
            new Timeline(program.fullHistory(fleet.revisions())),
            one -> !one.handover().isPlanned(),
            program,
            analyses);
    var chosen = new ArrayList<Timeline.Period>();
    for (Timeline.Period period : owing(timeline, start)) {
      if (chosen.size() < batch
          || period.tenure().from() <= start
          || haveRuns.contains(period.version().number())) {
        chosen.add(period);
      }
    }
    long lastLost = chosen.stream().limit(batch).toList().getLast().replacedAt();
    return planRuns(newRuns(program, fleet, analyses), timeline, chosen, running, start, lastLost);
  }

  /** A new run like a catch-up whose plan or facts are lost, unless there can be none. */
  Optional<Deployment> catchUpLike(Deployment lost, Deployment program, Fleet fleet) {
    var timeline = new Timeline(program.fullHistory(fleet.revisions()));
    NewRuns fresh = newRuns(program, fleet, new VersionAnalyses(genesis, fleet.revisions()));
    try {
      if (Overrun.of(lost, Overrun.allOf(program)).orElse(null) instanceof Overrun overrun) {
        return fresh.rerun(timeline, overrun);
      }
      return timeline.versions().stream()
          .filter(version -> version.number() == lost.tenure().version())
          .findAny()
          .flatMap(version -> fresh.catchUp(timeline, version));
    } catch (NewRuns.Refused _) {
      return Optional.empty();
    }
  }

  /** Gives the program such a run in place of the lost one. */
  Verdict planCatchUpAgain(Deployment program, Deployment lost, Fleet fleet) {
    if (!(catchUpLike(lost, program, fleet).orElse(null) instanceof Deployment again)) {
      return new Failure("its catch-up cannot be planned again");
    }
    List<Deployment> runs =
        program.versionRuns().stream()
            .map(run -> run.id() == lost.id() ? again : run.forDepots())
            .toList();
    return new Draft(
        Deployment.of(runs, program.history(), fleet.revisions().tables().size()), List.of());
  }

  /**
   * Whether the version would give the answers that the newest does. A stored plan that this build
   * would not make may have other rules for its time zones, or be slower.
   */
  boolean isSame(ProgramVersion next, Deployment program, Fleet fleet) {
    ProgramVersion old = program.history().getLast();
    return next.localWork() == old.localWork()
        && new VersionAnalyses(genesis, fleet.revisions()).haveSameRules(next, old)
        && CompiledProgram.compile(program, genesis, program.startPoint())
            .map(CompiledProgram::plan)
            .equals(program.options().plan());
  }

  /** What a next version would do to the totals of the one that is in force at that time. */
  Optional<EditedReports> reports(Deployment program, ProgramVersion next, long at, Fleet fleet) {
    return at <= program.requestedStart().start()
        ? Optional.empty()
        : new VersionAnalyses(genesis, fleet.revisions())
            .reports(new Timeline(program.history()).inForceAfter(at - 1), next, at);
  }

  /** Those that a table would make of the windows in force at its time. The fleet has the table. */
  List<LongerWindow> longerWindows(Deployment program, StaticTable table, Fleet fleet) {
    if (table.from() <= program.requestedStart().start()) {
      return List.of();
    }
    ProgramVersion old = new Timeline(program.history()).inForceAfter(table.from() - 1);
    var tables = new TreeMap<>(old.tables());
    tables.put(RunScope.relationOf(table.rows().name()), table.rows().name());
    return new VersionAnalyses(genesis, fleet.revisions()).longerWindows(old, tables, table.from());
  }

  /** The outputs in which the draft's new table from that time could give a second total. */
  List<String> secondTotals(Deployment draft, long at, Fleet fleet) {
    var timeline = new Timeline(draft.history());
    if (at <= draft.requestedStart().start() || at <= draft.history().getFirst().from()) {
      return List.of();
    }
    ProgramVersion old = timeline.inForceAfter(at - 1);
    ProgramVersion next = timeline.inForceAfter(at);
    boolean hasGiven = Math.max(old.from(), draft.requestedStart().start()) < next.stoppedAt();
    return hasGiven && old.source().equals(next.source())
        ? unguarded(
            new VersionAnalyses(genesis, fleet.revisions()).atRisk(old, next.tables(), at),
            draft,
            at)
        : List.of();
  }

  /** Those outputs that some run of the version from that time does not guard against the last. */
  static List<String> unguarded(List<String> outputs, Deployment draft, long at) {
    ProgramVersion version = new Timeline(draft.history()).inForceAfter(at);
    List<Deployment> runs =
        draft.versionRuns().stream()
            .filter(run -> run.tenure().version() == version.number() && !run.isStranded())
            .toList();
    BiPredicate<Deployment, String> guards =
        (run, output) ->
            run.startPoint().scope().forerunners().stream()
                .anyMatch(one -> one.until() >= version.stoppedAt() && one.guards(output));
    return outputs.stream()
        .filter(output -> !runs.stream().allMatch(run -> guards.test(run, output)))
        .toList();
  }

  /** Why the program cannot have this next version, if that could give an expired answer again. */
  Optional<Failure> repeatsExpiredAnswers(
      Deployment program, ProgramVersion next, long expiredThrough) {
    long start = program.requestedStart().start();
    var judged = new HashSet<>(Set.of(next.source()));
    for (Timeline.Period period : new Timeline(program.history()).periods().reversed()) {
      ProgramVersion old = period.version();
      long forgotten = Math.min(expiredThrough, period.tenure().until());
      if (Math.max(start, old.from()) < forgotten
          && judged.add(old.source())
          && analysisOf(old).orElse(null) instanceof Analysis before
          && analysisOf(next).orElse(null) instanceof Analysis after
          && bounded(
                  new Source(program.name(), next.source()),
                  STEPS,
                  () ->
                      Result.of(
                          ExpiredAnswers.mayComeAgain(before, forgotten, after, next.from()),
                          List.of()))
              .value()
              .orElse(true)) {
        return Optional.of(
            new Failure(
                ("the new rules could derive again what version %d gave up to %d, but those answers"
                        + " have expired, so they would come twice. Give a later `start`")
                    .formatted(old.number(), forgotten)));
      }
    }
    return Optional.empty();
  }

  /**
   * Why a change at this time cannot catch up, if that could meet answers of which the logs have no
   * trace. The tests that pick its rows are exact for any other program.
   *
   * @param parameter the call's name for the time
   */
  Optional<Failure> meetsForgottenAnswers(
      Revision.Subject subject, long at, String parameter, Fleet fleet) {
    long forgotten = subject.forgottenThrough();
    if (forgotten == Time.NEVER || forgotten < MissingFacts.firstKept(fleet, subject.program())) {
      return Optional.empty();
    }
    ProgramVersion old = new Timeline(subject.program().history()).inForceAfter(at - 1);
    if (traitsOf(old).filter(own -> own.exactStamps() && !own.showsTotals()).isPresent()) {
      return Optional.empty();
    }
    long first = new VersionAnalyses(genesis, fleet.revisions()).firstFactOfChange(old, at);
    if (first > forgotten
        || !(lookBackOfChange(old, at, fleet.revisions()).stream().boxed().findAny().orElse(null)
            instanceof Long lookBack)) {
      return Optional.empty();
    }
    return Optional.of(
        new Failure(
            ("an earlier build has erased its answers up to %d, so the catch-up could give those"
                    + " again, or give their keys other values. Give a `%s` of %d or later, or accept"
                    + " that with `handover=false`")
                .formatted(forgotten, parameter, forgotten + lookBack)));
  }

  private Optional<Analysis> analysisOf(ProgramVersion version) {
    var source = new Source("program", version.source());
    return bounded(
            source, STEPS, () -> Language.check(schemaOf(version), source).then(Analyzer::analyze))
        .value();
  }

  /**
   * The latest time that any version of the program can wait for, with no fact or tick after a
   * time.
   */
  long lastWait(Deployment program, long newest, Revisions revisions) {
    var analyses = new VersionAnalyses(genesis, revisions);
    long last = newest;
    for (ProgramVersion version : program.fullHistory(revisions)) {
      last = last == Time.FOR_EVER ? last : Math.max(last, analyses.lastWait(version, newest));
    }
    return last;
  }

  /**
   * How far back a change of its newest version about this time may read. Empty if to the first
   * fact.
   */
  OptionalLong lookBackOfChange(Deployment program, long at, Revisions revisions) {
    ProgramVersion version = program.history().getLast();
    long apart = new VersionAnalyses(genesis, revisions).lookBackOfGuards(version, at);
    // A guard reads the look-back of an old day that may be so far from the new one.
    return lookBackOfChange(version, at, revisions).stream()
        .map(own -> apart == 0 ? own : 2 * (own + apart))
        .findAny();
  }

  OptionalLong lookBackOfChange(ProgramVersion version, long at, Revisions revisions) {
    var analyses = new VersionAnalyses(genesis, revisions);
    LongUnaryOperator firstFact = time -> analyses.firstFactOfChange(version, time);
    long first = firstFact.applyAsLong(at);
    if (first < -LookBack.LAST_CLOCK / 2) {
      return OptionalLong.empty();
    }
    // A window reads the most just before it ends, which is where the present one begins.
    long worst = Math.min(first, at) - 2;
    long then = Math.max(firstFact.applyAsLong(worst), -LookBack.LAST_CLOCK);
    return OptionalLong.of(Math.max(0, Math.max(at + 1 - first, worst + 1 - then)));
  }

  private static List<Timeline.Period> owing(Timeline timeline, long start) {
    return timeline.periods().stream()
        .filter(
            one ->
                one.tenure().until() == Time.FOR_EVER
                    || Math.max(start, one.tenure().from()) < one.tenure().until())
        .toList();
  }

  private NewRuns newRuns(Deployment program, Fleet fleet, VersionAnalyses analyses) {
    return new NewRuns(
        genesis,
        fleet,
        program,
        outputOrder(program),
        analyses,
        recent,
        stranding,
        waits,
        new LinkedHashSet<>());
  }

  /**
   * Each {@link Overrun} from before {@code lastLost} gets a rerun. Others keep any that they have.
   */
  private Verdict planRuns(
      NewRuns fresh,
      Timeline timeline,
      List<Timeline.Period> owing,
      List<Deployment> running,
      long start,
      long lastLost) {
    var runs = new ArrayList<Deployment>();
    var withoutCatchUp = new HashSet<Integer>();
    try {
      for (Timeline.Period period : owing) {
        ProgramVersion version = period.version();
        long from = Math.min(Math.max(start, version.from()), LookBack.LAST_CLOCK);
        Deployment own =
            running.stream()
                .filter(run -> mayGoOn(run, period, from))
                .findFirst()
                .map(run -> run.forDepots().withTenure(period.tenure()))
                .orElseGet(() -> fresh.ofVersion(timeline, period, from));
        if (own.isStranded() && version.stoppedAt() == version.from()) {
          withoutCatchUp.add(version.number());
        } else if (period.hasCatchUpRun() && start <= version.from()) {
          running.stream()
              .filter(run -> run.isCatchUp() && run.tenure().equals(Tenure.ofCatchUp(version)))
              .findFirst()
              .map(Deployment::forDepots)
              .or(() -> fresh.catchUp(timeline, version))
              .ifPresentOrElse(runs::add, () -> withoutCatchUp.add(version.number()));
        }
        runs.add(own);
      }
      for (Overrun overrun : Overrun.allOf(timeline, fresh.program().requestedStart().start())) {
        if (start < overrun.tenure().until()) {
          running.stream()
              .filter(overrun::isGivenBy)
              .findFirst()
              .map(run -> run.forDepots().withTenure(overrun.tenure()))
              .or(
                  () ->
                      overrun.after() < lastLost
                          ? fresh.rerun(timeline, overrun)
                          : Optional.empty())
              .ifPresent(runs::addFirst);
        }
      }
      runs.sort(Comparator.comparingInt(run -> run.tenure().version()));
    } catch (NewRuns.Refused refused) {
      return new Failure(String.valueOf(refused.getMessage()), refused.isTooEarly);
    }
    Revisions revisions = fresh.fleet().revisions();
    List<ProgramVersion> versions =
        timeline
            .map(
                one ->
                    withoutCatchUp.contains(one.number())
                        ? one.with(one.handover().withCatchUpRun(false))
                        : one)
            .versions();
    List<ProgramVersion> history =
        TableVersions.omit(versions, runs.getFirst().tenure().version(), revisions);
    return new Draft(
        Deployment.of(runs, history, revisions.tables().size()), List.copyOf(fresh.warnings()));
  }

  /**
   * A run whose stamps are not exact may already have hidden an early derivation behind a late one,
   * so it is planned again for an earlier end, if it can be.
   */
  private boolean mayGoOn(Deployment run, Timeline.Period period, long from) {
    return run.tenure().version() == period.tenure().version()
        && !run.isCatchUp()
        && run.startPoint().start() <= from
        && (run.tenure().equals(period.tenure())
            || (period.tenure().until() < run.tenure().until()
                && ((!run.canBePlannedAgain() && !run.startPoint().scope().hasTakenWaits())
                    || traitsOf(period.version()).filter(Traits::exactStamps).isPresent())));
  }

  private List<String> outputOrder(Deployment program) {
    List<String> order = program.startPoint().scope().outputs();
    return order.isEmpty() ? namesOfOutputs(program.history().getLast()) : order;
  }

  private Optional<Traits> traitsOf(ProgramVersion version) {
    var text = new Text(version.source(), version.schemaRevision());
    if (traits.get(text) instanceof Optional<Traits> known) {
      return known;
    }
    var source = new Source("program", version.source());
    Optional<Traits> found =
        bounded(
                source,
                STEPS,
                () ->
                    Language.check(schemaOf(version), source)
                        .then(Analyzer::analyze)
                        .then(analysis -> Result.of(traitsOf(analysis), List.of())))
            .value();
    traits.put(text, found);
    return found;
  }

  private static Traits traitsOf(Analysis analysis) {
    Program program = analysis.program();
    return new Traits(
        ScopedProgram.staticsReadBy(analysis),
        program.outputs().stream().map(program::relation).toList(),
        ExactStamps.holdFor(analysis)
            && analysis.withBoundsAwaited().stream().allMatch(ExactStamps::holdFor),
        ReportKeys.mayHaveAny(analysis),
        analysis.points().stream()
            .flatMap(
                point ->
                    point instanceof Analysis.Waits waits ? waits.need().stream() : Stream.empty())
            .allMatch(
                wait ->
                    !(wait instanceof Wait.Close close) || close.owners() instanceof Wait.Every));
  }

  boolean isOutgrown(ProgramVersion version, int revision) {
    return version.isOutgrownBy(revision, genesis);
  }

  private Schema schemaOf(ProgramVersion version) {
    return genesis.atRevision(version.schemaRevision()).schema();
  }

  /** A program that breaks the compiler breaks only its own request. */
  static <T> Result<T> bounded(Source source, long steps, Supplier<Result<T>> work) {
    try {
      return new CompileBudget(steps, () -> {}).limit(source, work);
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the compiler failed on {}", source.name(), bug);
      return Result.refused(List.of());
    }
  }

  static String firstError(Result<?> refused) {
    return refused.diagnostics().stream()
        .filter(it -> it.severity() == Diagnostic.Severity.ERROR)
        .findFirst()
        .map(it -> ": " + it.message())
        .orElse("");
  }
}
