package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.twin.Lacks;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds one program's answers against the promises. What can be judged when an answer comes is
 * judged then. The rest is noted, and judged once the last fact and the last depot are known.
 */
final class Judge {
  record Row(String relation, List<Object> values) {}

  private record Given(Row row, int version, boolean catchesUp) {}

  private record Overtaken(Row row, long progress, long expiredThrough) {}

  private static final long SETTLING_MILLIS = 5_000;

  private final Cluster cluster;

  private final Deployment program;
  private final VersionModels models;
  private final Seals seals;

  /** With the time at which each first came. */
  private final Map<Given, Long> answers = new LinkedHashMap<>();

  /** A row that two versions derive may bear either number, at different nodes. */
  private final Set<Row> rows = new HashSet<>();

  /** Those that may be untrue of the facts of a site that is written off. */
  private final Set<Row> labeled = new HashSet<>();

  private final Map<Row, Long> leastStamps = new HashMap<>();
  private final Set<Overtaken> overtaken = new LinkedHashSet<>();
  private @Nullable Set<Row> model;

  private OptionalLong idleSince = OptionalLong.empty();

  /** A later close makes new ticks, even for a depot that had closed for ever. */
  private long idleHorizon;

  private @Nullable Heard heardWhenIdle;

  /** An event time that had come by then, whatever the depots had closed. */
  private long idleTimeOfDay;

  private long maySuspendFrom = Long.MAX_VALUE;
  private long suspensions;
  private boolean hasForeignPlan;
  private boolean hasMissedASite;

  private long expiries;

  /** The catalog's version when a subscriber was last told that its state is lost. */
  private long lostByVersion;

  Judge(Cluster cluster, Workload workload, Deployment program) {
    this.cluster = cluster;

    this.program = program;
    models = new VersionModels(cluster, workload.statics(), program);
    seals = new Seals(cluster);
  }

  Deployment program() {
    return program;
  }

  /** Its quotas are taken no sooner than that, and are back before the fleet is idle. */
  void expectSuspensionIn(long millis) {
    maySuspendFrom = Math.min(maySuspendFrom, cluster.world().now() + millis);
  }

  /** It may have a plan that this build's planner cannot make again. */
  void expectForeignPlan() {
    hasForeignPlan = true;
  }

  void suspended(String reason) {
    if (Lacks.isLoss(reason)) {
      cluster.copies().checkLoss(reason, program);
      lostByVersion = cluster.newestFleet().version();
      return;
    }
    if (MissedSites.namedIn(reason).filter(this::wasChangedWithout).isPresent()) {
      lostByVersion = cluster.newestFleet().version();
      hasMissedASite = true;
      return;
    }
    boolean isLost = reason.startsWith(Planned.Unusable.LOST);
    if ((isLost || reason.startsWith(Planned.Unusable.OTHER_VERSION))
        && (hasForeignPlan || (isLost && catchesUpOnALostSite()))
        && cluster.copies().mayHaveLostPlans()
        && idleSince.isEmpty()) {
      return;
    }
    if (reason.contains("under its new table") && wasStrandedByATable()) {
      return;
    }
    boolean maySuspend = cluster.world().now() >= maySuspendFrom && idleSince.isEmpty();
    Violation.check(maySuspend, "no ordinary program is suspended", reason, program);
    suspensions++;
  }

  private boolean wasChangedWithout(String depot) {
    return cluster.fleets().values().stream()
        .flatMap(Fleet::restartable)
        .filter(run -> run.origin() == program.origin())
        .anyMatch(run -> cluster.missedSites().mayHaveMissed(run, depot));
  }

  private boolean catchesUpOnALostSite() {
    return cluster.fleets().values().stream()
        .flatMap(Fleet::restartable)
        .filter(run -> run.origin() == program.origin() && run.isCatchUp())
        .anyMatch(run -> cluster.readsWrittenOffFacts(run.origin(), run.since()));
  }

  boolean hasMissedASite() {
    return hasMissedASite;
  }

  /**
   * The stored look-back is not taken on trust. Unless it may have been suspended already, its
   * plain text must need missing facts even with the table's rows written in it.
   */
  private boolean wasStrandedByATable() {
    boolean mayHaveStopped =
        cluster.world().now() >= maySuspendFrom || hasForeignPlan || mayHaveLostAnswers();
    return cluster.fleets().values().stream()
        .flatMap(Fleet::restartable)
        .filter(run -> run.origin() == program.origin() && run.isStranded())
        .mapToLong(
            run ->
                mayHaveStopped
                    ? run.options().lookBack().orElseThrow().earliest()
                    : firstReadWithRows(run))
        .anyMatch(
            since ->
                !cluster.newestFleet().retention().hasAllSince(since)
                    || cluster.readsWrittenOffFacts(program.origin(), since));
  }

  private long firstReadWithRows(Deployment run) {
    Program rules = RuleShapes.of(run).withRows(models.of(run.tenure().version()).statics());
    var start = new StartPoint(run.startPoint().start(), run.startPoint().since());
    return QuestionPlan.ofProbe(rules, new Layout.OneProcess(), start, Time.NEVER)
        .value()
        .map(plan -> plan.compiled().lookBack().earliest())
        .orElse(Time.NEVER);
  }

  long suspensions() {
    return suspensions;
  }

  void expired(long through) {
    Violation.check(
        through < program.since() || seals.mayHaveExpired(through) || wasRebuiltAfter(through),
        "no answer expires before its time",
        through,
        program);
    expiries++;
  }

  /**
   * Whether it lost its answers after a write-off, and some run has gone on from just then. The
   * rows that an earlier version gave beyond its stop count as the next one's first.
   */
  boolean wasRebuiltAfter(long through) {
    return mayHaveLostAnswers()
        && cluster.fleets().values().stream()
            .flatMap(Fleet::restartable)
            .filter(run -> run.origin() == program.origin())
            .anyMatch(
                run ->
                    run.resumedFrom() == through
                        || (run.tenure().version() > 1 && run.tenure().from() + 1 == through));
  }

  /** Its runs that have lost their state or their answers, and whose facts are written off. */
  List<Deployment> strandedRuns() {
    Fleet fleet = cluster.newestFleet();
    return fleet
        .restartable()
        .filter(run -> run.origin() == program.origin())
        .filter(
            run ->
                (run.id() <= lostByVersion && !runsAtEveryNode(run))
                    || (hasMissedASite && run.isStranded())
                    || !WrittenOffSites.of(fleet).forgottenBy(run).isEmpty())
        .filter(
            run ->
                cluster.readsWrittenOffFacts(run.origin(), Math.min(run.since(), program.since())))
        .toList();
  }

  /**
   * The loss that was told may have been that of another version's run, which has gone on since.
   */
  private boolean runsAtEveryNode(Deployment run) {
    return cluster.tallies().stream()
        .allMatch(machine -> machine.isUp() && machine.node().tally().suspended(run).isEmpty());
  }

  /** A run that could go on from its saved progress must not wait for the operator. */
  void checkCannotGoOn(Deployment run, long progress) {
    if (progress > run.startPoint().start() && strandedRuns().contains(run)) {
      Violation.check(
          CompiledProgram.compile(run, cluster.genesis(), run.startAfter(progress)).stream()
              .allMatch(it -> cluster.readsWrittenOffFacts(run.origin(), it.lookBack().earliest())),
          "a program whose progress is beyond the lost facts goes on by itself",
          progress,
          run);
    }
  }

  long expiries() {
    return expiries;
  }

  /**
   * Whether it follows from the facts up to that time. Only when every depot has closed for ever.
   */
  boolean mayHaveExpired(Row row, long through) {
    return through != Time.NEVER
        && (models.followsFrom(row, through)
            || (labeled.contains(row) && leastStamp(row) <= through));
  }

  /** How many answers came from versions after the first. */
  long answersOfLaterVersions() {
    return answers.keySet().stream().filter(given -> given.version > 1).count();
  }

  long answersThatCaughtUp() {
    return answers.keySet().stream().filter(Given::catchesUp).count();
  }

  /** How many answers came from a look-back that left some facts unread. */
  long answersOnPart() {
    boolean cut =
        program.since() > program.startPoint().firstFact()
            && !models.of(1).factsThrough(program.since() - 1).isEmpty();
    return cut ? rows.size() : 0;
  }

  Seals seals() {
    return seals;
  }

  boolean isRemoved() {
    return !isIn(cluster.newestFleet());
  }

  /** It may have been resumed since, under another id. */
  boolean isIn(Fleet fleet) {
    return fleet.programs().get(program.name()) instanceof Deployment now
        && now.origin() == program.origin();
  }

  /** All facts were in by that step of the world, and there has been ample time since (I5). */
  void expectNoMoreFrom(long step) {
    idleSince = OptionalLong.of(step);
    idleHorizon = models.of(1).horizon();
    heardWhenIdle = Heard.of(cluster, _ -> Time.FOR_EVER);
    idleTimeOfDay =
        ClosingClock.allowanceOf(cluster.newestFleet(), cluster.genesis()).isPresent()
            ? cluster.world().wallMillis() - SETTLING_MILLIS
            : -LookBack.LAST_CLOCK;
  }

  /** The flag says whether the row counts as having come. */
  Row answered(Tally.Answer answer, Tally at, boolean counts) {
    Row row = ProgramModel.rowOf(answer.relation(), answer.values());
    if (answer.need().writtenOff().isEmpty()) {
      answers.putIfAbsent(
          new Given(row, answer.version(), answer.catchUp()), cluster.world().now());
    } else {
      labeled.add(row);
    }
    leastStamps.merge(row, answer.stamp(), Math::min);
    if (counts && rows.add(row) && idleSince.isPresent()) {
      Violation.check(
          !wasDueWhenIdle(row, answer.need(), answer.version())
              || (waitsForItsVersion(answer) && !hadBegunWhenIdle(answer.version())),
          "an answer waits for its need and nothing else",
          row,
          answer.need(),
          program);
    }
    seals.answered(row, answer, at);
    return row;
  }

  /** A subscriber that had been told of this progress got this answer for the first time. */
  void cameAfter(long progress, long expiredThrough, Row row) {
    // Whatever need it came with: another derivation of it may have needed less.
    if (progress != Time.NEVER) {
      overtaken.add(new Overtaken(row, progress, expiredThrough));
    }
  }

  /** The answers that must come. Only when every depot has closed for ever. */
  Set<Row> model() {
    if (model == null) {
      model =
          cluster.hasLostSite()
              ? models.dueFrom(Heard.of(cluster, _ -> Time.FOR_EVER), Time.NEVER)
              : models.owed();
    }
    return model;
  }

  /** The rows that anybody has been given, and that every node must have in the end. */
  Set<Row> delivered() {
    return mayHaveLostAnswers() ? Set.of() : rows;
  }

  /** Whether answers may have gone with a tally node, and their facts with a site. */
  boolean mayHaveLostAnswers() {
    return cluster.hasLostSite()
        && (cluster.copies().wasAnyLost()
            || cluster.newestFleet().membership().removed().stream()
                .anyMatch(node -> cluster.depotOf(node).isEmpty()));
  }

  /** Of all its derivations that anybody has been given. */
  long leastStamp(Row row) {
    return requireNonNull(leastStamps.get(row));
  }

  long labeledAnswers() {
    return labeled.size();
  }

  VersionModels models() {
    return models;
  }

  /** The answers that a progress has promised. Only when every depot has closed for ever. */
  Stream<Row> promisedBy(long progress) {
    return progress == Time.NEVER
        ? Stream.empty()
        : models.owed().stream().filter(row -> models.isOwedBy(row, progress));
  }

  /** Only when every depot has closed for ever. */
  void checkWhatCame() {
    models.checkVersions();
    checkTotals();
    answers.forEach(
        (given, at) -> {
          Violation.check(
              models.isInModel(given.row, given.version),
              "every answer is in the final model",
              given,
              "at " + at,
              program);
          Violation.check(
              models.mayGive(given.row, given.version, given.catchesUp),
              "each version gives only the answers of its own time",
              given,
              "at " + at,
              program);
        });
    seals.checkNewcomers();
    for (Overtaken one : overtaken) {
      Violation.check(
          mayHaveExpired(one.row, one.expiredThrough) || !models.isOwedBy(one.row, one.progress),
          "progress is honest",
          one,
          program);
    }
  }

  /** The oracle's own checker tries the keys. Here they are taken from the catalog. */
  private void checkTotals() {
    var first = new HashMap<Row, Given>();
    answers.keySet().stream()
        .sorted(Comparator.comparingInt(Given::version))
        .filter(_ -> !mayHaveLostAnswers())
        .forEach(
            given -> {
              Row key = models.keyOf(given.row, given.version);
              first.putIfAbsent(key, given);
              Given earlier = requireNonNull(first.get(key));
              Violation.check(
                  earlier.version == given.version || earlier.row.equals(given.row),
                  "a report's key keeps its first total",
                  earlier,
                  given,
                  program);
            });
  }

  boolean mayPutOffATotal(String source, String output) {
    return models.mayPutOffATotal(source, output);
  }

  boolean mayLengthenWindows(String source, String output) {
    return models.mayLengthenWindows(source, output);
  }

  private boolean waitsForItsVersion(Tally.Answer answer) {
    return answer.stamp() == Time.NEVER
        || answer.catchUp()
        || (answer.version() > 1
            && models.of(answer.version()).mayBeAReport(answer.relation().name()));
  }

  private boolean wasDueWhenIdle(Row row, Need need, int version) {
    boolean ticksWereThere =
        !program.source().contains("tick(")
            || (need.parts().stream().allMatch(part -> part.through() <= idleHorizon)
                && models.of(version).modelOf(Time.FOR_EVER, idleHorizon).contains(row)
                && !neededALaterTick(row, need, version));
    return ticksWereThere && seals.wasMet(need, idleSince.orElseThrow());
  }

  /**
   * A need with no close does not show its tick. The row may follow from the earlier ticks too, but
   * only by another rule, which was still waiting.
   */
  private boolean neededALaterTick(Row row, Need need, int version) {
    Heard idle = requireNonNull(heardWhenIdle);
    ProgramModel rules = models.of(version);
    var withTicks = new Heard(idle.facts(), idle.closes(), rules.horizon());
    return need.parts().isEmpty()
        && !rules.givenFrom(idle, Time.NEVER, Time.FOR_EVER).contains(row)
        && rules.givenFrom(withTicks, Time.NEVER, Time.FOR_EVER).contains(row);
  }

  /** Such an answer waits until progress or the time of day reaches its version. */
  private boolean hadBegunWhenIdle(int version) {
    long begins = models.beginningOf(version);
    return begins <= idleTimeOfDay
        || models.plansLeadingTo(version).stream().allMatch(plan -> hadReached(plan, begins));
  }

  private boolean hadReached(Plan plan, long time) {
    Schema schema = cluster.genesis().schema();
    List<Need.Part> closes =
        IntStream.range(0, schema.streams().size())
            .filter(
                stream ->
                    plan.streams().isEmpty()
                        || plan.streams().contains(schema.streams().get(stream).name()))
            .mapToObj(stream -> new Need.Part(stream, time, Depots.ALL))
            .toList();
    return (!plan.ticks() || time <= idleHorizon)
        && seals.wasMet(Need.of(closes), idleSince.orElseThrow());
  }
}
