package dev.tallymark.tally.question;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.AsOf;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.SinceWarnings;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.WaitingRows;
import dev.tallymark.analyzer.lookup.LookupPlan;
import dev.tallymark.analyzer.lookup.LookupPlanner;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.analyzer.privacy.PrivateGuesses;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.node.fleet.TableBounds;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.answers.GivenRows;
import dev.tallymark.tally.replace.ReportKey;
import dev.tallymark.tally.replace.Timeline;
import dev.tallymark.tally.replace.VersionAnalyses;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * A one-off question over history, under way. It gives the answers of a program that has run all
 * along, so it is asked once for each period in which its static tables stayed the same, and once
 * for the catch-up at each new table.
 */
public final class Ask {
  /** Across periods, the rows that have been given are remembered, up to about this size. */
  private static final long MAX_REMEMBERED_BYTES = 16 << 20;

  private static final int OVERHEAD_BYTES = 96;

  /**
   * @param schemaOf a running program, under whose schema the text is read instead of the newest
   * @param about a running program, whose place of work and cap also bind the question
   * @param localWork by default the estimates choose, unless that program works at the depots
   * @param isAsOf whether its end also bounds what the rules leave unbounded
   * @param isPartial whether it ends without the depots that do not reply
   */
  public record Options(
      Optional<String> schemaOf,
      Optional<String> about,
      Optional<LocalWork> localWork,
      boolean isAsOf,
      boolean isPartial) {
    static final Options NONE = new Options(Optional.empty(), Optional.empty(), Optional.empty());

    public Options(
        Optional<String> schemaOf, Optional<String> about, Optional<LocalWork> localWork) {
      this(schemaOf, about, localWork, false, false);
    }
  }

  /** Enough to outlast an election. */
  private static final int CONFIRM_TRIES = 3;

  private final Caller caller;
  private final Source source;
  private final QuestionRuns runs;
  private final Set<String> warnings = new LinkedHashSet<>();
  private final Analysis analysis;

  /** The rules as they were written, if it has had to bound them. */
  private final Optional<Program> unbounded;

  private final AskPlans plans;
  private final Revisions revisions;
  private final Set<String> statics;
  private final long through;
  private final boolean isAsOf;

  private final VersionAnalyses analyses;
  private final Timeline timeline;

  /** The versions that its tables make of it, and that are still to be asked after this one. */
  private final ArrayDeque<Timeline.Period> later = new ArrayDeque<>();

  private final IntFunction<Map<String, ReportKey>> reportKeys;
  private final GivenRows given;
  private final SortedMap<String, Integer> guesses;

  /** What a cap would charge or refuse. One may be set while the question waits for later facts. */
  private final Guesses underACap;

  private final StartPoint covered;

  /** Where its runs begin. That is later if it has ticks from before the first fact. */
  private final StartPoint first;

  private final List<Relation> outputs;

  private final SortedSet<String> unreached = new TreeSet<>();

  /** The newest revision of the schema that is known to leave its totals whole. */
  private int judgedRevision;

  private long rememberedBytes;
  private OptionalLong undefinedResults = OptionalLong.of(0);
  private Timeline.Period version;

  /** Whether the run is the version's catch-up, which its own run follows. */
  private boolean isCatchingUp;

  private QuestionRun run;

  /**
   * @param start by default, it covers as much history as the facts that are kept allow
   * @param end by default, how far the depots that it waits for have closed the streams that it
   *     reads
   */
  public Ask(Caller caller, Source source, Optional<StartPoint> start, OptionalLong end) {
    this(caller, source, start, end, Options.NONE);
  }

  public Ask(
      Caller caller, Source source, Optional<StartPoint> start, OptionalLong end, Options options) {
    this.caller = caller;
    this.source = source;
    isAsOf = options.isAsOf;
    boolean givesSince = start.filter(it -> it.since().isPresent()).isPresent();
    KeptFacts kept = givesSince ? KeptFacts.WITHOUT_LOST_SITES : KeptFacts.OF_EVERY_SITE;
    // It may read a stream or a table that another node has just added.
    requireConfirmed(caller);
    Optional<Deployment> schemaOf =
        options.schemaOf.map(name -> running(caller, "schema_of", name));
    Optional<Deployment> about =
        options.about.map(name -> running(caller, "about", name)).or(() -> schemaOf);
    String account =
        about
            .map(Deployment::name)
            .filter(
                name -> caller.fleet().blinding().cap(DisclosureCap.ofProgram(name)).isPresent())
            .orElse(QuestionName.ASK);
    judgedRevision = caller.genesis().schema().revision();
    Schema schema =
        schemaOf
            .map(program -> caller.genesis().atRevision(program.schemaRevision()))
            .orElseGet(caller::genesis)
            .schema();
    StartPoint asked = start.orElse(StartPoint.BEGINNING);
    Program written = caller.compute(source, () -> noting(Language.check(schema, source)));
    unbounded =
        Optional.of(written)
            .filter(_ -> options.isAsOf)
            .filter(_ -> caller.compute(source, () -> Result.of(AsOf.changes(written), List.of())));
    // What it reads, and from whom, does not depend on when it ends.
    Analysis shape = analyze(written, end.orElse(0), asked);
    statics = ScopedProgram.staticsReadBy(shape);
    Guesses all = caller.compute(source, () -> Result.of(Guesses.of(shape.program()), List.of()));
    var sites = new AwaitedSites(namedBy(shape), options.isPartial);
    runs = new QuestionRuns(caller, kept, account, source, sites, all);
    OptionalLong known =
        end.isPresent() || unbounded.isEmpty()
            ? end
            : OptionalLong.of(usualEnd(shape, Optional.empty()));
    analysis = known.equals(end) ? shape : analyze(written, known.orElseThrow(), asked);
    guesses =
        caller.compute(
            source, () -> Result.of(PrivateGuesses.of(analysis.program()).counts(), List.of()));
    underACap = new Guesses(List.of(), all.atBlinded(), all.openValues(), all.takesApart());
    plans =
        new AskPlans(
            caller,
            source,
            analysis.program(),
            schemaOf.filter(program -> program.source().equals(source.text())).isPresent(),
            options.localWork.or(
                () -> about.flatMap(program -> program.options().localWork().forQuestions())));
    Optional<QuestionRuns.Fetched> ahead = known.isEmpty() ? fetchAhead(start) : Optional.empty();
    through = known.orElseGet(() -> usualEnd(analysis, ahead));
    Fleet fleet = caller.fleet();
    revisions = fleet.revisions();
    analyses = new VersionAnalyses(caller.genesis(), revisions);
    var text = ProgramVersion.ofText(source.text(), schema.revision());
    long lastChange = through > asked.start() ? through - 1 : asked.start();
    // No program with such rules can have run all along, so they read the tables of their time.
    long firstChange = unbounded.isPresent() ? lastChange : Time.NEVER;
    timeline = Timeline.underEachTable(text, statics, revisions, firstChange, lastChange);
    List<Timeline.Period> versions = timeline.periods();
    reportKeys = analyses.keysUnderEachTable(timeline);
    given = new GivenRows(reportKeys);
    StartPoint wanted =
        start.orElseGet(
            () ->
                firstKept(
                    versions,
                    fleet
                        .retention()
                        .goneThrough(LookupPlanner.readsAReference(analysis.program()))));
    boolean wantsAll = wanted.equals(StartPoint.BEGINNING);
    StartPoint from = wantsAll ? firstTick(versions.getFirst().version()) : wanted;
    versions.stream().filter(one -> from.start() < one.replacedAt()).forEach(later::add);
    version = later.remove();
    refuseStatesAcrossTables();
    Optional<QuestionRun> catchUp = catchUp(from);
    isCatchingUp = catchUp.isPresent();
    run = catchUp.orElseGet(() -> run(startOf(version, from), ahead));
    first = isCatchingUp ? from : run.covered();
    covered = from.equals(wanted) ? first : wanted;
    outputs =
        isCatchingUp
            ? analysis.program().outputs().stream().map(analysis.program()::relation).toList()
            : run.outputs();
  }

  private long usualEnd(Analysis question, Optional<QuestionRuns.Fetched> ahead) {
    boolean hasTicks =
        question.program().relations().values().stream()
            .anyMatch(relation -> relation.kind() instanceof Relation.Tick);
    return runs.usualEnd(streamsOf(question), !statics.isEmpty(), hasTicks, ahead);
  }

  /**
   * The replies to a lookup also say how far the depots have closed. That saves a round trip, if
   * neither the plan nor what the depots derive depends on where the question ends.
   */
  private Optional<QuestionRuns.Fetched> fetchAhead(Optional<StartPoint> start) {
    Fleet fleet = caller.fleet();
    if (statics.stream().anyMatch(name -> !fleet.revisions().tablesOf(name).isEmpty())) {
      return Optional.empty();
    }
    long expiredThrough = fleet.retention().expiredThrough();
    return start
        .or(() -> plans.lookup(StartPoint.BEGINNING, expiredThrough).map(LookupPlan::covered))
        .flatMap(first -> plans.lookup(first, Time.NEVER))
        .filter(LookupPlan::isStatelessAtDepots)
        .flatMap(runs::fetchAhead);
  }

  private StartPoint firstTick(ProgramVersion oldest) {
    var tables = new TableBounds(caller.genesis());
    return FirstTick.startOf(caller, source, analysis, rowsOf(oldest, tables, revisions), through);
  }

  private Depots namedBy(Analysis question) {
    Fleet fleet = caller.fleet();
    var tables = new TableBounds(caller.genesis());
    var text = ProgramVersion.ofText(source.text(), question.program().schema().revision());
    Supplier<List<FactlessRun>> underEachTable =
        () ->
            Timeline.underEachTable(text, statics, fleet.revisions(), Time.NEVER, Time.FOR_EVER)
                .versions()
                .stream()
                .map(one -> new FactlessRun(question, rowsOf(one, tables, fleet.revisions())))
                .toList();
    return caller.compute(
        source, () -> Result.of(NamedDepots.of(question, fleet, underEachTable), List.of()));
  }

  static Function<String, List<byte[]>> rowsOf(
      ProgramVersion version, TableBounds tables, Revisions revisions) {
    return name ->
        tables.rowsOf(version.tables().getOrDefault(name, name), revisions).orElse(List.of());
  }

  private Analysis analyze(Program written, long end, StartPoint start) {
    return caller.compute(
        source,
        () ->
            noting(
                Analyzer.analyze(unbounded.isPresent() ? AsOf.apply(written, end) : written)
                    .then(made -> Result.of(made, SinceWarnings.find(made, start)))));
  }

  private <T> Result<T> noting(Result<T> result) {
    result.diagnostics().stream()
        .filter(found -> found.severity() == Diagnostic.Severity.WARNING)
        .forEach(warning -> warnings.add(Diagnostics.inOneLine(warning)));
    return result;
  }

  private static Deployment running(Caller caller, String parameter, String name) {
    if (caller.fleet().programs().get(name) instanceof Deployment program) {
      return program;
    }
    throw new QuestionFailed(
        QuestionFailed.Kind.REFUSED, "`" + parameter + "` names no running program.");
  }

  private static void requireConfirmed(Caller caller) {
    if (!isConfirmed(caller, CONFIRM_TRIES)) {
      throw new QuestionFailed(
          QuestionFailed.Kind.UNAVAILABLE, "Most of the tally nodes are out of reach. Ask again.");
    }
  }

  /** An old copy of the catalog could refuse a good question, or give it the wrong tables. */
  private static boolean isConfirmed(Caller caller, int tries) {
    return caller.refreshCatalog() || (tries > 1 && isConfirmed(caller, tries - 1));
  }

  /** The {@code start} and {@code since} of its answers. */
  public StartPoint covered() {
    return covered;
  }

  /** It gives the answers that a {@code progress} through this time covers. */
  public long through() {
    return through;
  }

  /** Its end, if it was asked as of that. */
  public OptionalLong asOf() {
    return isAsOf ? OptionalLong.of(through) : OptionalLong.empty();
  }

  /** How many constants it compares with each private column. */
  public SortedMap<String, Integer> guesses() {
    return guesses;
  }

  /** What the compiler has to say of its rules. */
  public List<String> warnings() {
    return List.copyOf(warnings);
  }

  /** Once it is complete: how often a functor had no value. Empty if some shard did not say. */
  public OptionalLong undefinedResults() {
    return undefinedResults;
  }

  /** The sites that a partial question has gone without. */
  public List<String> unreached() {
    return List.copyOf(unreached);
  }

  /**
   * Once it is complete: how many more rows it would have if no further fact came. That takes a
   * second run. Empty if the fleet refuses that one, or the caller stops waiting for it.
   */
  public OptionalLong countWaitingRows(BooleanSupplier isPatient) {
    try {
      Optional<Program> counting =
          caller.compute(
              source,
              () ->
                  Result.of(
                      unbounded.isPresent()
                          ? WaitingRows.asOf(unbounded.get(), through)
                          : WaitingRows.through(analysis, through),
                      List.of()));
      if (counting.isEmpty()) {
        return OptionalLong.of(0);
      }
      var scope = new RunScope(through, version.version().tables(), List.of());
      var start = new StartPoint(Time.NEVER, covered.since(), scope);
      return through == Time.NEVER
          ? OptionalLong.empty()
          : total(runs.run(plans.of(counting.get()), start, through, Optional.empty()), isPatient);
    } catch (QuestionFailed _) {
      return OptionalLong.empty();
    }
  }

  private OptionalLong total(QuestionRun counts, BooleanSupplier isPatient) {
    var totals = new ArrayList<Long>();
    Question.Batch batch;
    do {
      batch = counts.next();
      batch.answers().forEach(one -> totals.add(Values.number(one.values(), 0)));
    } while (batch.state() instanceof Question.Running && isPatient.getAsBoolean());
    counts.close();
    return totals.size() == counts.outputs().size()
        ? OptionalLong.of(totals.stream().mapToLong(Long::longValue).sum())
        : OptionalLong.empty();
  }

  public List<Relation> outputs() {
    return outputs;
  }

  public Optional<Tally.Usage> usage() {
    return run.usage();
  }

  /** Waits about a second at most. Once it is complete, it has left the catalog. */
  public Question.Batch next() {
    Question.Batch batch = run.next();
    if (batch.state() instanceof Question.Complete && undefinedResults.isPresent()) {
      long before = undefinedResults.getAsLong();
      undefinedResults = run.undefinedResults().stream().map(more -> before + more).findAny();
    }
    if (!underACap.equals(Guesses.NONE)) {
      caller.charge(underACap);
    }
    List<Tally.Answer> answers =
        batch.answers().stream()
            .filter(it -> isOwed(it.stamp()))
            .map(it -> isCatchingUp ? caughtUp(it) : it)
            // A total that an earlier version has yet to give would come first.
            .filter(
                it ->
                    unreached.isEmpty()
                        || !reportKeys
                            .apply(version.version().number())
                            .containsKey(it.relation().name()))
            .filter(this::isNew)
            .toList();
    if (batch.state() instanceof Question.Running(long reached)) {
      if (!answers.isEmpty()) {
        awaitFences();
      }
      requireSameColumns();
      requireSameTables();
      long next = isCatchingUp ? version.tenure().from() : version.replacedAt();
      return new Question.Batch(answers, new Question.Running(Math.min(reached, next)));
    }
    unreached.addAll(runs.unreachedBy((Question.Complete) batch.state()));
    run.close();
    if (later.isEmpty() && !isCatchingUp && !statics.isEmpty()) {
      runs.keepTablesUpTo(through, statics, streamsOf(analysis));
    }
    awaitComingTables();
    requireSameColumns();
    requireSameTables();
    if (later.isEmpty() && !isCatchingUp) {
      return new Question.Batch(answers, batch.state());
    }
    Optional<QuestionRun> catchUp = Optional.empty();
    if (!isCatchingUp) {
      version = later.remove();
      catchUp = catchUp(first);
    }
    isCatchingUp = catchUp.isPresent();
    run = catchUp.orElseGet(() -> run(startOf(version, first), Optional.empty()));
    return new Question.Batch(answers, new Question.Running(version.tenure().from()));
  }

  /** Its rows are stamped just after the version's beginning, so only an earlier start has them. */
  private Optional<QuestionRun> catchUp(StartPoint start) {
    long from = version.tenure().from();
    return from == Time.NEVER || from < start.start() || through <= from
        ? Optional.empty()
        : plans.catchUp(catchUpOf(version, start)).map(plan -> runs.deploy(plan, from));
  }

  private Function<Layout, Result<Optional<Compiler.Compiled>>> catchUpOf(
      Timeline.Period period, StartPoint start) {
    RunScope scope = analyses.scopeOf(timeline, period.version(), Time.FOR_EVER);
    var own = new StartPoint(period.tenure().from(), start.since(), scope);
    return layout -> analyses.catchUp(timeline, period.version(), own, Time.NEVER, layout);
  }

  /** A catch-up has its own name for an output that is a stream. */
  private Tally.Answer caughtUp(Tally.Answer answer) {
    Relation output =
        outputs.get(
            run.outputs().stream().map(Relation::name).toList().indexOf(answer.relation().name()));
    return new Tally.Answer(
        output,
        answer.values(),
        version.tenure().from() + 1,
        answer.need(),
        answer.seal(),
        answer.cursor(),
        answer.version(),
        true);
  }

  /**
   * A table that is not yet fenced after this will find that the depots have closed so far, or the
   * note of this question.
   */
  private void awaitComingTables() {
    if (statics.isEmpty()) {
      return;
    }
    requireConfirmed(caller);
    awaitFences();
  }

  /** A fence that this node has not heard of yet will find the answers so far in its log. */
  private void awaitFences() {
    long until = tenureOf(version).until();
    if (!statics.isEmpty()
        && !caller.<Boolean>await(
            (node, done) -> node.tally().questions().awaitFences(statics, until, done))) {
      throw new QuestionFailed(
          QuestionFailed.Kind.UNAVAILABLE,
          "A static relation that the question reads is getting a new table. Ask again.");
    }
  }

  /** It would take rows that differ only in a later column for one. */
  private void requireSameColumns() {
    Genesis genesis = caller.genesis();
    int newest = genesis.schema().revision();
    ProgramVersion text = version.version();
    if (newest > judgedRevision
        && caller.compute(source, () -> Result.of(text.isOutgrownBy(newest, genesis), List.of()))) {
      throw new QuestionFailed(
          QuestionFailed.Kind.UNAVAILABLE,
          "The rows that it counts gained a column while the question was waiting. Ask again.");
    }
    judgedRevision = newest;
  }

  /** A question that waits for closes can be overtaken by a table that begins before them. */
  private void requireSameTables() {
    if (statics.isEmpty()) {
      return;
    }
    Revisions now = caller.fleet().revisions();
    for (String name : statics) {
      int known = revisions.tablesOf(name).stream().mapToInt(StaticTable::version).max().orElse(1);
      if (now.tablesOf(name).stream().anyMatch(it -> it.version() > known && it.from() < through)) {
        throw new QuestionFailed(
            QuestionFailed.Kind.UNAVAILABLE,
            "`%s` got a new table while the question was waiting. Ask again.".formatted(name));
      }
    }
  }

  /** Only an answer log can tell which tuples a new table ends. */
  private void refuseStatesAcrossTables() {
    if (!later.isEmpty() && StateOutput.isAnyOf(analysis.program())) {
      throw new QuestionFailed(
          QuestionFailed.Kind.REFUSED,
          "A static relation got a new table at %d, and a question cannot follow a state across that. Give it that `start`, and it begins with the tuples that hold."
              .formatted(later.getLast().tenure().from()));
    }
  }

  private Tenure tenureOf(Timeline.Period version) {
    return new Tenure(1, version.tenure().from(), Math.min(through, version.tenure().until()));
  }

  /** The start from which the facts that are kept give all answers of every version. */
  private StartPoint firstKept(List<Timeline.Period> versions, long expiredThrough) {
    StartPoint first = StartPoint.BEGINNING;
    for (Timeline.Period version : versions) {
      if (expiredThrough == Time.NEVER || version.replacedAt() <= first.start()) {
        continue;
      }
      long from = version.tenure().from();
      if (from != Time.NEVER
          && first.start() <= from
          && plans
              .lookBackOf(catchUpOf(version, first))
              .filter(reads -> reads.earliest() <= expiredThrough)
              .isPresent()) {
        first = new StartPoint(from + 1, first.since());
      }
      StartPoint own = plans.covered(startOf(version, first), expiredThrough);
      boolean isWhole = own.start() == Math.max(first.start(), from);
      long over = Math.max(version.tenure().until(), expiredThrough);
      first = new StartPoint(isWhole ? first.start() : Math.min(own.start(), over), own.since());
    }
    return first;
  }

  /** Where a run begins and ends that gives the version's answers after a start point. */
  private StartPoint startOf(Timeline.Period version, StartPoint first) {
    long from = Math.max(first.start(), version.tenure().from());
    long until = Math.max(tenureOf(version).until(), -LookBack.LAST_CLOCK - 1);
    RunScope scope = analyses.scopeOf(timeline, version.version(), until);
    return new StartPoint(from, first.since(), scope);
  }

  private QuestionRun run(StartPoint start, Optional<QuestionRuns.Fetched> ahead) {
    return runs.run(plans, start, tenureOf(version).until(), ahead);
  }

  private boolean isOwed(long stamp) {
    return isCatchingUp ? version.tenure().isCatchingUp(stamp) : tenureOf(version).includes(stamp);
  }

  private boolean isNew(Tally.Answer answer) {
    String relation = answer.relation().name();
    int number = version.version().number();
    boolean isNew = given.isNew(relation, answer.values(), number, answer.stamp());
    if (!isNew || (later.isEmpty() && !isCatchingUp)) {
      return isNew;
    }
    rememberedBytes += OVERHEAD_BYTES + answer.values().length;
    if (rememberedBytes > MAX_REMEMBERED_BYTES) {
      throw new QuestionFailed(
          QuestionFailed.Kind.REFUSED,
          "A static relation got a new table at %d, and there are too many answers before that. Ask about the times before and after it separately."
              .formatted(isCatchingUp ? version.tenure().from() : version.replacedAt()));
    }
    given.add(relation, answer.values(), number, answer.stamp());
    return true;
  }

  /** Those whose closes its {@code progress} goes by. */
  static List<Integer> streamsOf(Analysis analysis) {
    return streamsAmong(
        analysis.program().schema(),
        analysis.needs().dependencies().beneath(analysis.program().outputs(), _ -> false));
  }

  static List<Integer> streamsAmong(Schema schema, Collection<String> used) {
    List<String> all = schema.streams().stream().map(Relation::name).toList();
    return all.stream()
        .map(schema::streamNumber)
        .filter(
            stream ->
                all.stream().anyMatch(used::contains)
                    ? used.contains(all.get(stream))
                    : !schema.isReference(stream))
        .toList();
  }
}
