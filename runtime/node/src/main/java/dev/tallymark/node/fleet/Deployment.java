package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.StateStart;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A running program.
 *
 * @param id the version of the catalog that added it, or last resumed it. So a node can tell a
 *     program that is gone from one that it has not heard of yet.
 * @param since the least clock of a fact that it reads, or {@code Time.NEVER} if it reads them all.
 *     It follows from the {@link #startPoint}, and need not be a {@code since} that its author
 *     gave.
 * @param origin its first id. Its answers are kept under this, so they outlast a resumption, which
 *     to depots and twins is one program removed and another added.
 * @param quotas how many times the fleet's quotas of work and output it may use
 * @param author the name of the {@link Bearer} who added it
 * @param reign the random number of the catalog's leader that gave the id. A catalog that has lost
 *     changes can give an id again, but not in the same reign.
 */
public record Deployment(
    long id,
    String name,
    String source,
    long since,
    long origin,
    int quotas,
    String author,
    long reign,
    ProgramOptions options) {

  /** The id of a run that the catalog has yet to number. */
  public static final long NO_ID = 0;

  /** The {@code since} of a run that {@linkplain #isStranded is stranded}. */
  public static final long STRANDED = LookBack.LAST_CLOCK;

  /** Why such a run is suspended, and what its author can do. */
  public static final String WHY_STRANDED =
      "it could not go on under its new table, for facts that are gone. Replace it, with `handover=false` and if need be with rules that look back less, or add it again with a `since`";

  private static final Pattern ONCE_WAITED_LONGER = Pattern.compile("\\b(min|hop|range)\\b");

  public Deployment(long id, String name, String source, long since) {
    this(id, name, source, since, id, 1, Bearer.ADMIN, 0, ProgramOptions.DEFAULT);
  }

  public Lane lane() {
    return options.lane();
  }

  public Generation generation() {
    return lane().generation();
  }

  public Priority priority() {
    return options.priority();
  }

  /**
   * A new table began this run, though it could not be evaluated. It reads no fact, and is
   * suspended. Later tables pass it by, so only a replacement may revive its program.
   */
  public boolean isStranded() {
    return since == STRANDED && options.lookBack().filter(LookBack::needsAnything).isPresent();
  }

  /** It reads no reference as of an earlier time. */
  public long firstRead() {
    return options.firstRead();
  }

  public Optional<Outline> outline() {
    return options.outline();
  }

  /** Where this run begins. One that goes on from an earlier run begins later than requested. */
  public StartPoint startPoint() {
    return options.startPoint(since);
  }

  /** What its author asked for. */
  public StartPoint requestedStart() {
    return options.requested().orElseGet(this::startPoint);
  }

  /** The progress of earlier runs that this run goes on from, or {@link Time#NEVER}. */
  public long resumedFrom() {
    return startPoint().start() > requestedStart().start() && !isCatchUp()
        ? startPoint().start()
        : Time.NEVER;
  }

  /** Where a run begins that is to give the answers which a progress does not cover. */
  public StartPoint startAfter(long progress) {
    StartPoint asked = requestedStart();
    long covered = Math.min(Math.min(progress, tenure().until()), LookBack.LAST_CLOCK);
    long first = Math.max(asked.start(), tenure().from());
    StateStart states = startPoint().scope().states();
    return new StartPoint(
            Math.max(first, covered),
            asked.since(),
            startPoint().scope().endingAt(tenure().until()))
        .inVersionFrom(first, first > asked.start() ? states.following() : states, source);
  }

  /** Whether this run gives only what the earlier versions were waiting on. */
  public boolean isCatchUp() {
    return startPoint().scope().catchUp().isPresent() && !QuestionName.isQuestion(name);
  }

  /** Whether a version of formats 3 to 9 shares its facts with another, or goes on beside it. */
  public boolean hasOverlaps() {
    return versionRuns().stream()
        .anyMatch(
            run ->
                run.startPoint().scope().isDivided()
                    || (!run.isCatchUp()
                        && run.id() != id
                        && run.tenure().until() > tenure().from()));
  }

  /** If not, its stored plan can run again, but only a new version can begin from its progress. */
  public boolean canBePlannedAgain() {
    return startPoint().scope().catchUp().isEmpty()
        && !startPoint().scope().isDivided()
        && !startPoint().scope().hasTakenWaits()
        && !mayWaitLonger();
  }

  /**
   * Whether its stored plan may hold a row back for longer than this build's would. A new plan must
   * not go on from its progress, since it would take that row for given.
   */
  public boolean mayWaitLonger() {
    return options.plan().filter(plan -> !plan.hasPresentStamps()).isPresent()
        && ONCE_WAITED_LONGER.matcher(source).find();
  }

  /** Whether only a new version can go on from its progress. */
  public boolean resumesAsANewVersion() {
    return hasOverlaps() || versionRuns().stream().anyMatch(Deployment::mayWaitLonger);
  }

  /**
   * Whether a row of this stamp is this run's to give. Nobody has asked for one that was final at
   * its start. The plan sees to it that this holds for every derivation of a row or for none.
   */
  public boolean owes(long stamp) {
    return stamp == Time.NEVER
        || (startPoint().start() < stamp
            && (isCatchUp() ? stamp <= startPoint().scope().until() : tenure().includes(stamp)));
  }

  public Tenure tenure() {
    return options.versions().tenure();
  }

  /** All the versions that are remembered, oldest first, with those that {@link #history} skips. */
  public List<ProgramVersion> fullHistory(Revisions revisions) {
    return TableVersions.restore(history(), revisions);
  }

  /**
   * The versions that are stored, oldest first. Some that ended long ago {@linkplain TableVersions
   * are skipped}.
   */
  public List<ProgramVersion> history() {
    return options.versions().stored().isEmpty()
        ? List.of(
            new ProgramVersion(
                1,
                Time.NEVER,
                ProgramVersion.Cause.DEPLOYED,
                source,
                schemaRevision(),
                options.localWork(),
                startPoint().scope().tables(),
                author,
                0))
        : options.versions().withSources(source);
  }

  /** For each output that a replacement has added, the time after which it has all rows. */
  public SortedMap<String, Long> addedOutputs() {
    return history().getLast().handover().added();
  }

  /** False only if no version of it reads this static relation. */
  public boolean mayRead(String relation) {
    return !QuestionName.isQuestion(name)
        && history().stream().anyMatch(version -> version.source().contains(relation));
  }

  /** False only if no column that the schema gains can alter its totals. */
  public boolean mayCountRows() {
    return !QuestionName.isQuestion(name)
        && history().stream().anyMatch(version -> mayCount(version.source()));
  }

  static boolean mayCount(String source) {
    return Stream.of("count", "sum", "mean", "median", "percentile").anyMatch(source::contains);
  }

  /**
   * The time after which its newest source gives the answers: its start, or that of a replacement.
   */
  public long sourceInForceFrom() {
    return options.versions().stored().reversed().stream()
        .filter(version -> version.cause().isReplacement())
        .findFirst()
        .map(ProgramVersion::from)
        .orElse(requestedStart().start());
  }

  /** The catch-ups and the runs of earlier versions, in the order of their tenures. */
  public List<Deployment> earlierRuns() {
    return earlierWithMoves().stream().map(Deployment::currentRun).toList();
  }

  /** The same, each with any {@link #previousRun} of its own. */
  List<Deployment> earlierWithMoves() {
    Versions versions = options.versions();
    return versions.earlier().isEmpty()
        ? List.of()
        : versions.earlier().stream()
            .map(
                run ->
                    asRun(
                        run,
                        versions.sourceOf(run.options().versions().tenure().version(), source)))
            .toList();
  }

  /** Those, and then the run of the newest version. */
  public List<Deployment> versionRuns() {
    return Stream.concat(earlierRuns().stream(), Stream.of(currentRun())).toList();
  }

  /** The oldest of those that is in another lane. A change of priority has to move them all. */
  public Optional<Deployment> firstRunOutside(Priority priority) {
    return versionRuns().stream().filter(run -> run.priority() != priority).findFirst();
  }

  /** The program that consists of these runs, of which the last is that of its newest version. */
  public static Deployment of(
      List<Deployment> runs, List<ProgramVersion> history, int tablesKnown) {
    Deployment newest = runs.getLast();
    return newest.with(newest.options.withVersions(Versions.of(history, runs, tablesKnown)));
  }

  /** For the run of one version, and its previous one. */
  public Deployment withTenure(Tenure tenure) {
    Optional<PreviousRun> previous =
        previousRun().map(run -> PreviousRun.of(run.withTenure(tenure)));
    return with(options.withVersions(Versions.ofRun(tenure)).withPrevious(previous));
  }

  Deployment withEarlierRuns(List<Deployment> runs) {
    return with(
        options.withVersions(
            options.versions().withEarlier(runs.stream().map(PreviousRun::withItsMove).toList())));
  }

  /** The same run, under a text that has the same rules. */
  public Deployment withSource(String text) {
    return new Deployment(id, name, text, since, origin, quotas, author, reign, options);
  }

  public Deployment withQuotas(int multiple) {
    return new Deployment(id, name, source, since, origin, multiple, author, reign, options);
  }

  Deployment withSince(long clock) {
    return new Deployment(id, name, source, clock, origin, quotas, author, reign, options);
  }

  Deployment withId(long newId, long newReign) {
    return new Deployment(newId, name, source, since, origin, quotas, author, newReign, options);
  }

  public Deployment with(ProgramOptions changed) {
    return new Deployment(id, name, source, since, origin, quotas, author, reign, changed);
  }

  private Deployment asRun(PreviousRun run, String itsSource) {
    return new Deployment(
        run.id(),
        name,
        itsSource,
        run.since(),
        origin,
        run.quotas(),
        author,
        run.reign(),
        run.options());
  }

  /** Whether a run with that plan would be spared some of the facts that this one reads. */
  public boolean readsMoreThan(CompiledProgram later) {
    return since < later.lookBack().earliest();
  }

  /** Equal to this one, but smaller. Depots need only the outline of a plan. */
  public Deployment forDepots() {
    return mapPlans(StoredPlan::digestOnly);
  }

  /**
   * Equal to this one, with the body of any plan that it names by digest and that is among these.
   */
  public Deployment withBodiesFrom(PlanBodies bodies) {
    return mapPlans(bodies::complete);
  }

  private Deployment mapPlans(UnaryOperator<StoredPlan> change) {
    return with(options.mapPlans(change));
  }

  /** How much of its plan this copy holds. */
  public int planBytes() {
    return options.plan().map(StoredPlan::bytes).orElse(0);
  }

  /** The run that is to take its place in another generation of shards. */
  public Optional<Deployment> successor() {
    return previousRun().filter(run -> !run.generation().equals(generation()));
  }

  Deployment withoutSuccessor() {
    return successor().isPresent() ? with(options.withPrevious(Optional.empty())) : this;
  }

  /**
   * The run beside it in another lane, which does not speak for the program: the one that it
   * follows in a change of priority, or its {@link #successor}.
   */
  public Optional<Deployment> previousRun() {
    return options.previous().map(run -> asRun(run, source));
  }

  /**
   * The program as its own lane runs it, which is the same during a change of priority and after.
   */
  public Deployment currentRun() {
    return options.previous().isEmpty() && options.versions().stored().isEmpty()
        ? this
        : with(options.withPrevious(Optional.empty()).withVersions(Versions.ofRun(tenure())));
  }

  /** Its current run, those of earlier versions, and any previous one of those in another lane. */
  public Stream<Deployment> runs() {
    return restartable()
        .flatMap(run -> Stream.concat(Stream.of(run.currentRun()), run.previousRun().stream()));
  }

  /** What can be evaluated afresh by its id: itself, and each run of an earlier version. */
  public Stream<Deployment> restartable() {
    return Stream.concat(Stream.of(this), earlierWithMoves().stream());
  }

  /** Like its id, but not the same for two programs even if the catalog uses an id again. */
  public long mark() {
    return id ^ reign;
  }

  public void write(Out out) {
    out.natural(id)
        .text(name)
        .text(source)
        .signed(since)
        .natural(origin)
        .natural(quotas)
        .text(author)
        .fixed(reign);
    options.write(out);
  }

  public static Deployment read(In in) {
    return new Deployment(
        in.natural(),
        in.text(),
        in.text(),
        in.signed(),
        in.natural(),
        in.index(),
        in.text(),
        in.fixed(),
        ProgramOptions.read(in));
  }

  /** The revision of the schema that it was deployed under, and sees for as long as it runs. */
  public int schemaRevision() {
    return options.plan().map(StoredPlan::schemaRevision).orElse(0);
  }
}
