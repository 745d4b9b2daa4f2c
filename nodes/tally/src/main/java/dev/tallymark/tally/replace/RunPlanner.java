package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.MinWaits;
import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.ClockBounds;
import dev.tallymark.analyzer.lookback.EmbeddedVersions;
import dev.tallymark.analyzer.lookback.ExactStamps;
import dev.tallymark.analyzer.lookback.ExpiredAnswers;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.need.RangeEnds;
import dev.tallymark.analyzer.plan.Layout;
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
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.PlanConventions;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.TableBounds;
import dev.tallymark.node.fleet.TableVersions;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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

  /**
   * @param warnings for whoever asked for the change
   * @param doubts why it could lose a row, which they must accept
   */
  record Draft(Deployment program, List<String> warnings, List<String> doubts) implements Verdict {
    Draft(Deployment program, List<String> warnings) {
      this(program, warnings, List.of());
    }
  }

  record Failure(String reason) implements Verdict {}

  /** Which new runs are {@linkplain Deployment#isStranded stranded}. */
  enum Stranding {
    NEVER,
    /** None either, but an old version gives up the rows of the facts that are gone. */
    ROWS_OF_MISSING_FACTS,
    WHERE_FACTS_ARE_GONE,
    ALL
  }

  /** Each version that still owes answers is evaluated beside the others. */
  private static final int MAX_RUNS = 64;

  /** A start makes a program costlier to plan than the draft that was accepted. */
  private static final long STEPS = 3L * CompileBudget.STEPS;

  private static final String HOW_TO_GIVE_UP =
      ". To give those rows up, make this call with `handover=false`";

  private static final String HOW_TO_BEGIN =
      ". Give a `start` after the last of those waits, or a `since` after the latest table's time";

  private static final Logger LOG = LoggerFactory.getLogger(RunPlanner.class);

  private record Text(String source, int schemaRevision, RangeEnds ends, MinWaits minima) {}

  /** {@code reads} are the static relations that its answers depend on. */
  private record Traits(
      Set<String> reads, List<Relation> outputs, boolean exactStamps, boolean awaitsEveryDepot) {}

  private final Genesis genesis;
  private final Map<Text, Optional<Traits>> traits = new ConcurrentHashMap<>();
  private final TableBounds tableBounds;

  private final Stranding stranding;

  RunPlanner(Genesis genesis) {
    this(genesis, new TableBounds(genesis), Stranding.NEVER);
  }

  private RunPlanner(Genesis genesis, TableBounds tableBounds, Stranding stranding) {
    this.genesis = genesis;
    this.tableBounds = tableBounds;
    this.stranding = stranding;
  }

  RunPlanner with(Stranding other) {
    return new RunPlanner(genesis, tableBounds, other);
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
            case Draft(Deployment draft, _, _) -> then.accept(draft);
            case Failure(String reason) -> otherwise.accept(reason);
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
   * @param versions makes the program's versions, of which the new ones need no division yet
   * @param running the runs that may go on
   * @param covered a progress that needs no run, since two nodes have saved its answers
   */
  Verdict plan(
      Deployment program,
      Function<VersionDivider, Timeline> versions,
      List<Deployment> running,
      long covered,
      Fleet fleet) {
    long start = Math.max(covered, program.requestedStart().start());
    return withDivider(
        program,
        fleet,
        divider -> planChange(program, versions.apply(divider), divider, running, start, fleet));
  }

  private Verdict planChange(
      Deployment program,
      Timeline undivided,
      VersionDivider divider,
      List<Deployment> running,
      long start,
      Fleet fleet) {
    Predicate<ProgramVersion> isNew =
        version ->
            program.id() == Deployment.NO_ID || version.number() > program.tenure().version();
    boolean givesUp =
        undivided.versions().stream().filter(isNew).anyMatch(ProgramVersion::givesUpEarlier);
    long firstEmbedded = givesUp ? Time.FOR_EVER : firstEmbeddedChange(program, start);
    if (firstEmbedded <= undivided.periods().getFirst().tenure().from()) {
      return new Failure(
          "its stored plan still owes rows of rules or tables from before its oldest version"
              + HOW_TO_GIVE_UP);
    }
    Timeline timeline =
        divider.divided(undivided, isNew.or(version -> version.from() >= firstEmbedded));
    List<Timeline.Period> owing = owing(timeline, start);
    if (owing.size() - leftByTables(running, owing) > MAX_RUNS && stranding != Stranding.ALL) {
      long inForce = owing.stream().filter(period -> start < period.replacedAt()).count();
      return new Failure(
          "%d versions of it would run at once, and %d may".formatted(owing.size(), MAX_RUNS)
              + (inForce > MAX_RUNS
                  ? ". Give a later `start`"
                  : ", since earlier ones may still be waiting on rows" + wayOut(program)));
    }
    Verdict verdict = planRuns(program, timeline, divider, owing, running, start, fleet);
    return verdict instanceof Draft(Deployment draft, _, _)
        ? new Draft(
            draft,
            warnings(program, timeline, isNew, divider),
            timeline.periods().stream()
                .map(Timeline.Period::version)
                .filter(isNew.and(version -> version.from() > program.requestedStart().start()))
                .flatMap(version -> divider.doubtsAbout(version).stream())
                .toList())
        : verdict;
  }

  /**
   * How many of these versions run already, and were ended by a table. Their number is not their
   * author's doing, and must not bar the next table. Like any run, they are held to the budgets.
   */
  private static long leftByTables(List<Deployment> healthy, List<Timeline.Period> owing) {
    Set<Integer> running =
        healthy.stream().map(run -> run.tenure().version()).collect(Collectors.toSet());
    return IntStream.range(1, owing.size())
        .filter(i -> owing.get(i).version().cause() == ProgramVersion.Cause.NEW_TABLE)
        .filter(i -> running.contains(owing.get(i - 1).version().number()))
        .count();
  }

  /** The versions that a stored plan evaluates beside its own get runs when that plan goes. */
  private static long firstEmbeddedChange(Deployment program, long start) {
    return program
        .runs()
        .flatMap(run -> run.startPoint().scope().after(start).embedded().stream())
        .mapToLong(EmbeddedVersions::firstChange)
        .min()
        .orElse(Time.FOR_EVER);
  }

  private static List<String> warnings(
      Deployment program,
      Timeline timeline,
      Predicate<ProgramVersion> isNew,
      VersionDivider divider) {
    var warnings = new ArrayList<String>();
    List<Timeline.Period> periods = timeline.periods();
    for (int i = 1; i < periods.size(); i++) {
      Timeline.Period old = periods.get(i - 1);
      ProgramVersion next = periods.get(i).version();
      if (!isNew.test(next)) {
        continue;
      }
      divider
          .warningsAbout(next)
          .forEach(one -> warnings.add("`%s`: %s".formatted(program.name(), one)));
      var overlapping = new ArrayList<>(next.division().overlapping());
      for (String output : divider.unboundedJoins(old)) {
        overlapping.remove(output);
        warnings.add(
            ("`%s`: nothing bounds the time between the facts that version %d joins for `%s`, so it"
                    + " uses only those up to %d. A row that also needs a later fact comes only if version %d derives it")
                .formatted(
                    program.name(),
                    old.version().number(),
                    output,
                    next.dividedAt().get(output),
                    next.number()));
      }
      for (String output : overlapping) {
        warnings.add(
            ("`%s`: rows of `%s` may now rest on other facts. One that was final for version %d by %d does not come"
                    + " if version %d derives it only from a later fact")
                .formatted(
                    program.name(), output, next.number(), next.from(), old.version().number()));
      }
    }
    return List.copyOf(warnings);
  }

  private Verdict withDivider(
      Deployment program, Fleet fleet, Function<VersionDivider, Verdict> work) {
    try {
      return asBefore(program, () -> work.apply(dividerOf(program, fleet.revisions())));
    } catch (VersionDivider.Refused refused) {
      return new Failure(
          refused.getMessage() + ", and it may still be waiting on rows" + wayOut(program));
    }
  }

  private VersionDivider dividerOf(Deployment program, Revisions revisions) {
    StartPoint asked = program.requestedStart();
    return new VersionDivider(
        genesis, tableBounds, revisions, asked.firstFact(), asked.start(), true);
  }

  private static String wayOut(Deployment program) {
    return program.id() == Deployment.NO_ID ? HOW_TO_BEGIN : HOW_TO_GIVE_UP;
  }

  /**
   * Plans the earliest few of the versions whose answers after a progress are lost, beside the runs
   * that the program has. When they have ended, the answers have a gap again, and the next few
   * follow.
   */
  Verdict planLostVersions(Deployment program, long progress, int batch, Fleet fleet) {
    return withDivider(
        program, fleet, divider -> planLostVersions(program, divider, progress, batch, fleet));
  }

  private Verdict planLostVersions(
      Deployment program, VersionDivider divider, long progress, int batch, Fleet fleet) {
    // A version of store format 3 has no division either: the next one's plan gave its open rows.
    Timeline timeline =
        divider.divided(new Timeline(program.fullHistory(fleet.revisions())), _ -> true);
    List<Deployment> running = program.versionRuns();
    Set<Integer> haveRuns =
        running.stream().map(run -> run.tenure().version()).collect(Collectors.toSet());
    long start = Math.max(progress, program.requestedStart().start());
    var chosen = new ArrayList<Timeline.Period>();
    for (Timeline.Period period : owing(timeline, start)) {
      if (chosen.size() < batch
          || period.tenure().from() <= start
          || haveRuns.contains(period.version().number())) {
        chosen.add(period);
      }
    }
    return planRuns(program, timeline, divider, chosen, running, start, fleet);
  }

  /**
   * Makes all its versions again, under new numbers, and begins them as if it were deployed now.
   */
  Verdict planWithEarlierTables(Deployment program, long progress, Fleet fleet) {
    var timeline = new Timeline(program.history());
    return plan(
        program,
        divider ->
            timeline.with(
                divider.begunAgain(timeline, this::reads, program.requestedStart().start())),
        List.of(),
        progress,
        fleet);
  }

  /** Runs passes of the compiler so that rows get the stamps that the stored plans give them. */
  private <T> T asBefore(Deployment program, Supplier<T> passes) {
    return PlanConventions.of(program, genesis).during(passes);
  }

  /** Why the program cannot have this next version, if that could give an expired answer again. */
  Optional<Failure> repeatsExpiredAnswers(
      Deployment program, ProgramVersion next, long expiredThrough) {
    return asBefore(program, () -> findRepeat(program, next, expiredThrough));
  }

  private Optional<Failure> findRepeat(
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
    return asBefore(program, () -> lastWaitOfAnyVersion(program, newest, revisions));
  }

  private long lastWaitOfAnyVersion(Deployment program, long newest, Revisions revisions) {
    VersionDivider divider = dividerOf(program, revisions);
    long last = newest;
    try {
      for (ProgramVersion version : program.fullHistory(revisions)) {
        last = last == Time.FOR_EVER ? last : Math.max(last, divider.lastWait(version, newest));
      }
      return last;
    } catch (VersionDivider.Refused _) {
      return Time.FOR_EVER;
    }
  }

  /** The question that tells when a replaced run's last wait ends, if its facts are all kept. */
  Optional<EndlessRuns.Probe> probeOfLastWait(Deployment run, long progress, Fleet fleet) {
    RunScope scope = run.startPoint().scope();
    var source = new Source(run.name(), run.source());
    Supplier<Result<EndlessRuns.Probe>> passes =
        () ->
            Language.check(genesis.atRevision(run.schemaRevision()).schema(), source)
                .then(Analyzer::analyze)
                .then(
                    rules ->
                        new Result<>(
                            new ClockBounds(
                                    rules, tableBounds.in(fleet.revisions(), scope.tables()))
                                .lastWaitQuestion(
                                    scope.stretches(), Math.min(progress, LookBack.LAST_CLOCK)),
                            List.of()))
                .then(
                    question ->
                        probe(
                            run,
                            question,
                            new Layout.Fleet(fleet.shards().size(), run.options().localWork())));
    return asBefore(
            fleet.programs().getOrDefault(run.name(), run),
            () -> bounded(source, CompiledProgram.STEPS_FOR_A_VERSION, passes))
        .value()
        .filter(
            probe ->
                MissingFacts.ofRun(fleet, run.origin(), probe.compiled().lookBack().earliest())
                    .isEmpty());
  }

  private static Result<EndlessRuns.Probe> probe(
      Deployment run, ClockBounds.LastWaitQuestion question, Layout layout) {
    var scope = new RunScope(Time.FOR_EVER, run.startPoint().scope().tables(), List.of());
    var start = new StartPoint(Time.NEVER, run.startPoint().since(), scope);
    return QuestionPlan.ofProbe(question.rules(), layout, start, Time.NEVER)
        .then(
            plan ->
                CompiledProgram.of(
                        new Source(run.name(), ""),
                        plan.compiled().plan(),
                        plan.compiled().lookBack())
                    .then(
                        stored ->
                            Result.of(
                                new EndlessRuns.Probe(
                                    stored,
                                    plan.compiled().plan().stages().size(),
                                    question.through(),
                                    question.atLeast()),
                                List.of())));
  }

  private static List<Timeline.Period> owing(Timeline timeline, long start) {
    return timeline.periods().stream()
        .filter(one -> one.tenure().until() == Time.FOR_EVER || start < one.tenure().until())
        .toList();
  }

  private Verdict planRuns(
      Deployment program,
      Timeline timeline,
      VersionDivider divider,
      List<Timeline.Period> owing,
      List<Deployment> running,
      long start,
      Fleet fleet) {
    var runs = new ArrayList<Deployment>();

    for (Timeline.Period period : owing) {
      long from = Math.min(Math.max(start, period.tenure().from()), LookBack.LAST_CLOCK);
      Verdict verdict =
          running.stream()
              .filter(run -> mayGoOn(run, period, divider, from))
              .findFirst()
              .<Verdict>map(
                  run -> new Draft(run.forDepots().withTenure(period.tenure()), List.of()))
              .orElseGet(() -> newRun(program, divider, period, from, fleet));
      if (!(verdict instanceof Draft(Deployment run, _, _))) {
        return verdict;
      }
      runs.add(run);
    }
    int oldestRunning = runs.stream().mapToInt(run -> run.tenure().version()).min().orElseThrow();
    List<ProgramVersion> history =
        TableVersions.omit(timeline.versions(), oldestRunning, fleet.revisions());
    return new Draft(Deployment.of(runs, history, fleet.revisions().tables().size()), List.of());
  }

  /**
   * A run whose stamps are not exact may already have hidden an early derivation behind a late one.
   */
  private boolean mayGoOn(
      Deployment run, Timeline.Period period, VersionDivider divider, long from) {
    StartPoint planned = run.startPoint();
    return run.tenure().version() == period.tenure().version()
        && planned.start() <= from
        && planned.scope().after(from).embedded().isEmpty()
        && (run.tenure().equals(period.tenure())
            || (period.tenure().until() < run.tenure().until()
                && traitsOf(period.version()).filter(Traits::exactStamps).isPresent()))
        // A run that was resumed has kept the guards of its version's beginning.
        && LongStream.of(planned.start(), period.tenure().from())
            .mapToObj(start -> divider.scopeOf(period, start, List.of()))
            .anyMatch(planned.scope()::isDividedAs);
  }

  private Verdict newRun(
      Deployment program, VersionDivider divider, Timeline.Period period, long from, Fleet fleet) {
    ProgramVersion version = period.version();
    RunScope scope = divider.scopeOf(period, from, outputOrder(program));
    var startPoint = new StartPoint(from, program.requestedStart().since(), scope);
    var source = new Source(program.name(), version.source());
    var layout = new Layout.Fleet(fleet.shards().size(), version.localWork());
    Function<StartPoint, Result<CompiledProgram>> compile =
        start ->
            bounded(
                source,
                Math.max(STEPS, CompiledProgram.stepsFor(start)),
                () -> CompiledProgram.compile(schemaOf(version), layout, source, start));
    Result<CompiledProgram> result = compile.apply(startPoint);
    if (result
        .value()
        .flatMap(it -> MissingFacts.ofRun(fleet, program.origin(), it.lookBack().earliest()))
        .isPresent()) {
      StartPoint bounded =
          tableBounds.withRanges(
              startPoint, version.source(), version.schemaRevision(), fleet.revisions());
      result = bounded.equals(startPoint) ? result : compile.apply(bounded);
    }
    result = withinKeptFacts(result, compile, program, fleet);
    long until = period.tenure().until();
    boolean outlasts = period.replacedAt() < until;
    String wayOut = outlasts ? wayOut(program) : "";
    String subject =
        period.replacedAt() == Time.FOR_EVER
            ? "the new version must be evaluated from " + timeText(from)
            : "version %d must be evaluated from %s %s%s"
                .formatted(
                    version.number(),
                    timeText(from),
                    until == Time.FOR_EVER ? "on" : "to " + until,
                    outlasts ? ", for the rows that it is still waiting on" : "");
    if (!(result.value().orElse(null) instanceof CompiledProgram compiled)) {
      return new Failure(
          subject
              + ", which cannot be planned"
              + firstError(result)
              + (scope.stretches().isEmpty() ? wayOut : wayOut(program)));
    }
    if (fleet.revisions().hasDroppedAny(compiled.lookBack().startPoint().scope().allTables())) {
      return new Failure(
          subject + ", and a table of that time has expired with its facts. Give a later `start`");
    }
    long since = stranding == Stranding.ALL ? Deployment.STRANDED : compiled.lookBack().earliest();
    if (MissingFacts.ofRun(fleet, program.origin(), since).orElse(null)
        instanceof MissingFacts missing) {
      if (stranding == Stranding.NEVER || stranding == Stranding.ROWS_OF_MISSING_FACTS) {
        return new Failure(
            "%s, which reads the facts from %s on, but those %s%s"
                .formatted(subject, timeText(since), missing.describe(), wayOut));
      }
      since = Deployment.STRANDED;
    }
    ProgramOptions options =
        ProgramOptions.DEFAULT
            .withPriority(program.priority())
            .withLocalWork(version.localWork())
            .withRequested(program.requestedStart())
            .withCompiled(compiled);
    return new Draft(
        new Deployment(
                Deployment.NO_ID,
                program.name(),
                version.source(),
                since,
                program.origin(),
                program.quotas(),
                program.author(),
                0,
                options)
            .withTenure(period.tenure()),
        List.of());
  }

  /**
   * An overlap with another version looks only at the facts that are kept. A window may begin
   * before its fact, so that can take several tries.
   */
  private Result<CompiledProgram> withinKeptFacts(
      Result<CompiledProgram> whole,
      Function<StartPoint, Result<CompiledProgram>> compile,
      Deployment program,
      Fleet fleet) {
    long kept = MissingFacts.firstKept(fleet, program.origin());
    long first = kept;
    Result<CompiledProgram> result = whole;
    for (int tries = 0; tries < 3 && result.value().isPresent(); tries++) {
      LookBack reads = result.orElseThrow().lookBack();
      if (reads.earliest() >= kept || (tries > 0 && reads.earliest() < -LookBack.LAST_CLOCK / 2)) {
        return reads.earliest() >= kept ? result : whole;
      }
      first += tries == 0 ? 0 : kept - reads.earliest();
      StartPoint asked = reads.startPoint();
      var narrower =
          new StartPoint(
              asked.start(),
              asked.since(),
              stranding == Stranding.ROWS_OF_MISSING_FACTS
                  ? asked.scope().givingUpBefore(first)
                  : asked.scope().withFactsFrom(first));
      result = narrower.equals(asked) ? result : compile.apply(narrower);
    }
    return result.value().filter(it -> it.lookBack().earliest() >= kept).isPresent()
        ? result
        : whole;
  }

  private List<String> outputOrder(Deployment program) {
    List<String> order = program.startPoint().scope().outputs();
    return order.isEmpty()
        ? outputs(program.history().getLast()).stream().map(Relation::name).toList()
        : order;
  }

  private Optional<Traits> traitsOf(ProgramVersion version) {
    var text =
        new Text(
            version.source(), version.schemaRevision(), RangeEnds.current(), MinWaits.current());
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
        ExactStamps.holdFor(analysis),
        analysis.points().stream()
            .flatMap(
                point ->
                    point instanceof Analysis.Waits waits ? waits.need().stream() : Stream.empty())
            .allMatch(
                wait ->
                    !(wait instanceof Wait.Close close) || close.owners() instanceof Wait.Every));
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

  private static String timeText(long time) {
    return time == Time.NEVER ? "the beginning" : Long.toString(time);
  }
}
