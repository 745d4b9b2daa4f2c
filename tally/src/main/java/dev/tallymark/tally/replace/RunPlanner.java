package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.Boundary;
import dev.tallymark.analyzer.lookback.ExactStamps;
import dev.tallymark.analyzer.lookback.ExpiredAnswers;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.SchemaGrowth;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.need.RangeEnds;
import dev.tallymark.analyzer.plan.Layout;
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
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.ProgramRangeEnds;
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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out which runs a program needs for its versions, and plans the new ones. Any thread may use
 * it.
 */
final class RunPlanner {
  /** The draft of a program, or why there is none. */
  sealed interface Verdict {}

  /** {@code warnings} name the rows that can fall between its versions. */
  record Draft(Deployment program, List<String> warnings) implements Verdict {}

  record Failure(String reason) implements Verdict {}

  /** Each version that still owes answers is evaluated beside the others. */
  private static final int MAX_RUNS = 64;

  /** A start makes a program costlier to plan than the draft that was accepted. */
  private static final long STEPS = 3L * CompileBudget.STEPS;

  private static final String BESIDE_EARLIER_RULES =
      ", beside the earlier rules for the rows that those were still waiting on";

  private static final String HOW_TO_GIVE_UP =
      ". To give those rows up, replace the program with `handover=false`, even by the same text";

  private static final String HOW_TO_BEGIN =
      ". Give a `start` after the last of those waits, or a `since` after the latest table's time";

  private static final Logger LOG = LoggerFactory.getLogger(RunPlanner.class);

  private record Text(String source, int schemaRevision, RangeEnds ends) {}

  /** {@code reads} are the static relations that its answers depend on. */
  private record Traits(Set<String> reads, List<Relation> outputs, boolean exactStamps) {}

  private final Genesis genesis;
  private final Map<Text, Optional<Traits>> traits = new ConcurrentHashMap<>();
  private final TableBounds tableBounds;

  RunPlanner(Genesis genesis) {
    this.genesis = genesis;
    tableBounds = new TableBounds(genesis);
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

  /** Each output with its columns, in the order of the source. */
  List<Relation> outputs(ProgramVersion version) {
    return traitsOf(version)
        .map(Traits::outputs)
        .orElseGet(
            () -> Language.outputs(schemaOf(version), new Source("program", version.source())));
  }

  /**
   * @param program gives the name, the lane and the requested start
   * @param running the runs that may go on
   * @param covered a progress that needs no run, since two nodes have saved its answers
   */
  Verdict plan(
      Deployment program, Timeline timeline, List<Deployment> running, long covered, Fleet fleet) {
    long start = Math.max(covered, program.requestedStart().start());
    List<Timeline.Period> owing = owing(timeline, start);
    if (owing.size() > MAX_RUNS) {
      return new Failure(
          "%d versions of it would run at once, and %d may. Give a later `start`"
              .formatted(owing.size(), MAX_RUNS));
    }
    return asBefore(program, () -> planRuns(program, timeline, owing, running, start, fleet));
  }

  /**
   * Plans the earliest few of the versions whose answers after a progress are lost, beside the runs
   * that the program has. When they have ended, the answers have a gap again, and the next few
   * follow.
   */
  Verdict planLostVersions(Deployment program, long progress, int batch, Fleet fleet) {
    var timeline = new Timeline(program.fullHistory(fleet.revisions()));
    List<Deployment> running = program.versionRuns();
    Set<Integer> haveRuns =
        running.stream().map(run -> run.tenure().version()).collect(Collectors.toSet());
    long start = Math.max(progress, program.requestedStart().start());
    var chosen = new ArrayList<Timeline.Period>();
    for (Timeline.Period period : owing(timeline, start)) {
      if (chosen.size() < batch || haveRuns.contains(period.version().number())) {
        chosen.add(period);
      }
    }
    return asBefore(program, () -> planRuns(program, timeline, chosen, running, start, fleet));
  }

  /** Runs passes of the compiler so that rows get the stamps that the stored plans give them. */
  private <T> T asBefore(Deployment program, Supplier<T> passes) {
    return ProgramRangeEnds.of(program, genesis).during(passes);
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

  /** Empty if this build cannot analyze the rules. */
  Optional<Lineage.Legacy> legacyOf(
      Timeline.Period old, ProgramVersion next, boolean isBeforeStart, Revisions revisions) {
    var source = new Source("program", next.source());
    return bounded(
            source,
            3 * STEPS,
            () ->
                withTables(old.version())
                    .then(
                        before ->
                            withTables(next)
                                .then(
                                    after -> {
                                      var boundary =
                                          new Boundary(before, after, old.tenure().until());
                                      Boundary.TableRanges ranges = tableBounds.in(revisions);
                                      long settledBy =
                                          isBeforeStart
                                              ? boundary.settledForLaterTables(ranges)
                                              : boundary.settledBy(ranges);
                                      return Result.of(
                                          new Lineage.Legacy(settledBy, boundary.withGap()),
                                          List.of());
                                    })))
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
    long last = newest;
    for (ProgramVersion version : program.fullHistory(revisions)) {
      last =
          Math.max(
              last,
              bounded(
                      new Source(program.name(), version.source()),
                      STEPS,
                      () ->
                          withTables(version)
                              .then(
                                  rules ->
                                      Result.of(
                                          Boundary.lastWaitOf(
                                              rules, newest, tableBounds.in(revisions)),
                                          List.of())))
                  .value()
                  .orElse(Time.FOR_EVER));
      if (last == Time.FOR_EVER) {
        break;
      }
    }
    return last;
  }

  private Result<Analysis> withTables(ProgramVersion version) {
    var scope = new RunScope(Time.FOR_EVER, version.tables(), List.of());
    return Language.check(schemaOf(version), new Source("program", version.source()))
        .then(program -> Analyzer.analyze(ScopedProgram.of(program, scope)));
  }

  private static List<Timeline.Period> owing(Timeline timeline, long start) {
    return timeline.periods().stream()
        .filter(one -> one.tenure().until() == Time.FOR_EVER || start < one.tenure().until())
        .toList();
  }

  private Verdict planRuns(
      Deployment program,
      Timeline timeline,
      List<Timeline.Period> owing,
      List<Deployment> running,
      long start,
      Fleet fleet) {
    var runs = new ArrayList<Deployment>();
    var warnings = new ArrayList<String>();
    var lineage = new Lineage(program, timeline, start, fleet.revisions(), this);
    for (Timeline.Period period : owing) {
      long from = Math.min(Math.max(start, period.tenure().from()), LookBack.LAST_CLOCK);
      Verdict verdict =
          running.stream()
              .filter(run -> mayGoOn(run, period, from))
              .findFirst()
              .<Verdict>map(
                  run -> new Draft(run.forDepots().withTenure(period.tenure()), List.of()))
              .orElseGet(() -> newRun(program, lineage, period, from, fleet));
      if (!(verdict instanceof Draft(Deployment run, List<String> itsWarnings))) {
        return verdict;
      }
      runs.add(run);
      warnings.addAll(itsWarnings);
      lineage.passOn(run);
    }
    int oldestRunning = runs.stream().mapToInt(run -> run.tenure().version()).min().orElseThrow();
    List<ProgramVersion> history =
        TableVersions.omit(timeline.versions(), oldestRunning, fleet.revisions());
    return new Draft(
        Deployment.of(runs, history, fleet.revisions().tables().size()),
        warnings.stream().distinct().toList());
  }

  /**
   * A run whose stamps are not exact may already have hidden an early derivation behind a late one.
   */
  private boolean mayGoOn(Deployment run, Timeline.Period period, long from) {
    return run.tenure().version() == period.tenure().version()
        && run.startPoint().start() <= from
        && (run.tenure().equals(period.tenure())
            || (run.startPoint().scope().predecessors().isEmpty()
                && traitsOf(period.version()).filter(Traits::exactStamps).isPresent()));
  }

  private Verdict newRun(
      Deployment program, Lineage lineage, Timeline.Period period, long from, Fleet fleet) {
    ProgramVersion version = period.version();
    Predecessors predecessors = lineage.before(period, from);
    var scope =
        new RunScope(
            period.tenure().until(),
            version.tables(),
            outputOrder(program),
            predecessors.chosen(),
            predecessors.toCompareWith(
                lineage.beforeStart(), period.tenure().from(), from, fleet.revisions()));
    StartPoint asked = program.requestedStart();
    StartPoint startPoint =
        new StartPoint(from, asked.since(), scope).ofVersionFrom(lineage.beginningOf(period));
    var source = new Source(program.name(), version.source());
    var layout = new Layout.Fleet(fleet.shards().size(), version.localWork());
    Result<CompiledProgram> result =
        bounded(
            source,
            Math.max(STEPS, CompiledProgram.stepsFor(startPoint)),
            () ->
                CompiledProgram.compile(
                    genesis, version.schemaRevision(), layout, source, startPoint));
    String wayOut = program.id() == Deployment.NO_ID ? HOW_TO_BEGIN : HOW_TO_GIVE_UP;
    boolean ends = period.tenure().until() != Time.FOR_EVER;
    String subject =
        ends
            ? "version %d must be evaluated from %s to %d"
                .formatted(version.number(), timeText(from), period.tenure().until())
            : "the new version must be evaluated from " + timeText(from);
    if (!(result.value().orElse(null) instanceof CompiledProgram compiled)) {
      return new Failure(
          subject
              + (scope.predecessors().isEmpty() ? "" : BESIDE_EARLIER_RULES)
              + ", which cannot be planned"
              + result.diagnostics().stream()
                  .filter(it -> it.severity() == Diagnostic.Severity.ERROR)
                  .findFirst()
                  .map(it -> ": " + it.message())
                  .orElse("")
              + (lacksSchema(result) && !fitsLaterSchema(version, program)
                  ? NewSource.OTHER_MEANING
                  : "")
              + (scope.predecessors().isEmpty() || lacksSchema(result) ? "" : wayOut));
    }
    if (fleet.revisions().hasDroppedAny(compiled.lookBack().startPoint().scope().allTables())) {
      return new Failure(
          subject + ", and a table of that time has expired with its facts. Give a later `start`");
    }
    long since = compiled.lookBack().earliest();
    boolean takesOver = !compiled.lookBack().startPoint().scope().predecessors().isEmpty();
    if (MissingFacts.ofRun(fleet, program.origin(), since).orElse(null)
        instanceof MissingFacts missing) {
      return new Failure(
          "%s%s, which reads the facts from %s on, but those %s%s"
              .formatted(
                  subject,
                  takesOver ? BESIDE_EARLIER_RULES : "",
                  timeText(since),
                  missing.describe(),
                  takesOver ? wayOut : ""));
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
        lineage.warnings(period, from));
  }

  private static boolean lacksSchema(Result<?> refused) {
    return refused.diagnostics().stream()
        .anyMatch(it -> it.message().equals(Compiler.OLDER_SCHEMA));
  }

  private boolean fitsLaterSchema(ProgramVersion version, Deployment program) {
    var source = new Source(program.name(), version.source());
    Schema later = genesis.atRevision(program.latestSchemaRevision()).schema();
    return bounded(source, STEPS, () -> SchemaGrowth.keepsMeaning(source, schemaOf(version), later))
        .value()
        .orElse(false);
  }

  private List<String> outputOrder(Deployment program) {
    List<String> order = program.startPoint().scope().outputs();
    return order.isEmpty()
        ? outputs(program.history().getLast()).stream().map(Relation::name).toList()
        : order;
  }

  private Optional<Traits> traitsOf(ProgramVersion version) {
    var text = new Text(version.source(), version.schemaRevision(), RangeEnds.current());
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
        ExactStamps.holdFor(analysis));
  }

  private Schema schemaOf(ProgramVersion version) {
    return genesis.atRevision(version.schemaRevision()).schema();
  }

  /** A program that breaks the compiler breaks only its own request. */
  private static <T> Result<T> bounded(Source source, long steps, Supplier<Result<T>> work) {
    try {
      return new CompileBudget(steps, () -> {}).limit(source, work);
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the compiler failed on {}", source.name(), bug);
      return Result.refused(List.of());
    }
  }

  private static String timeText(long time) {
    return time == Time.NEVER ? "the beginning" : Long.toString(time);
  }
}
