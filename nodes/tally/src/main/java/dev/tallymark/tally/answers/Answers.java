package dev.tallymark.tally.answers;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.RetentionTime;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.disclose.DisclosureLimits;
import dev.tallymark.tally.replace.VersionAnalyses;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Every answer of every shard, with its evidence. Each tally node keeps them all, taking each from
 * whichever twin is first, so a subscriber can go to any node and a lost twin delays nothing.
 *
 * <p>A program has one log, whichever {@link AnswerLane} feeds it. So a change of its priority
 * neither loses an answer nor repeats one.
 */
public final class Answers {
  /** What it needs of its node when the disk runs short. */
  public interface Node {
    boolean hasCaughtUp();

    /** Whether the fleet could go on without this node. */
    boolean othersHaveRoom();

    /** It is called again for as long as the run's answers keep coming. */
    void stopEverywhere(Deployment run, String reason);
  }

  private static final long SAVE_MILLIS = 1_000;

  /** Depots close on the second, and by this time the answers to that are out. */
  private static final long QUIET_MILLIS = 400;

  private final Host host;
  private final Genesis genesis;
  private final long fleetIdentity;
  private final Function<Deployment, Planned> plans;
  private final EvidenceStore evidence;
  private final AnswerWriter writer;
  private final DiskGuard diskGuard;
  private final Function<Lane, AnswerLane> newLane;
  private final Map<Lane, AnswerLane> lanes = new TreeMap<>();
  private final TreeMap<Long, AnswerLog> byOrigin = new TreeMap<>();

  /** The origins of logs that a subscriber asked for before this node followed their version. */
  private final Set<Long> early = new TreeSet<>();

  /** By origin, the programs that are on their way to another lane. */
  private final Map<Long, Deployment> moving = new TreeMap<>();

  /** By origin, the programs that still have runs of earlier versions. */
  private final Map<Long, Deployment> inTransition = new TreeMap<>();

  private Fleet fleet;
  private boolean listening;
  private volatile DisclosureLimits disclosureLimits;

  public Answers(
      Host host,
      Genesis genesis,
      Fleet fleet,
      Function<Deployment, Planned> plans,
      Consumer<Suspended> whenSuspended,
      Node node,
      Supplier<OptionalLong> sitesTime) {
    this.host = host;
    this.genesis = genesis;
    this.plans = plans;
    fleetIdentity = genesis.identity();
    this.fleet = fleet;
    writer = new AnswerWriter(host, sitesTime);
    disclosureLimits = new DisclosureLimits(fleet, List.of(), false);
    diskGuard =
        new DiskGuard(host.clock(), host.disk().scratch()::freeDiskBytes, () -> this.fleet, node);
    evidence = new EvidenceStore(host.disk(), genesis::schema);
    newLane =
        lane ->
            new AnswerLane(
                host,
                lane,
                this.fleet,
                evidence,
                writer,
                diskGuard,
                byOrigin,
                plans,
                whenSuspended);
    Space.ANSWERS.endedIn(host.disk(), fleet).stream()
        .flatMap(ended -> ended.lanes().stream())
        .forEach(lane -> AnswerLane.erase(lane, host.disk()));
    addLanes();

    new Reaper(host.clock(), this, evidence, new ErasureSweeps(host, genesis, () -> this.fleet));
    host.clock().after(SAVE_MILLIS, this::savePlaces);
    Space.dropRemoved(host.disk(), AnswerLog.prefix().toBytes(), fleet.removedOrigins());
    fleet.programs().values().forEach(this::attach);
    follow(fleet);
  }

  public void follow(Fleet newer) {
    List<Deployment> gone = fleet.programsNotIn(newer);
    List<Deployment> added = newer.programsNotIn(fleet);
    fleet = newer;
    addLanes();
    writer.follow(fleet, genesis);
    disclosureLimits = new DisclosureLimits(fleet, writer.fences(), disclosureLimits.isSure());
    var ended = new TreeSet<>(early);
    gone.forEach(program -> ended.add(program.origin()));
    gone.forEach(program -> moving.remove(program.origin()));
    gone.forEach(program -> inTransition.remove(program.origin()));
    added.forEach(program -> ended.remove(program.origin()));
    List<Deployment> before = gone.stream().flatMap(Deployment::runs).toList();
    Set<Long> after =
        added.stream().flatMap(Deployment::runs).map(Deployment::id).collect(Collectors.toSet());
    before.stream()
        .filter(run -> !after.contains(run.id()))
        .forEach(run -> in(run.lane()).detach(run.id()));
    added.forEach(this::attach);
    early.removeIf(origin -> origin <= fleet.version());
    ended.headSet(fleet.version(), true).forEach(this::erase);
    Set<Long> revised =
        added.stream()
            .filter(program -> program.tenure().version() > 1)
            .map(Deployment::origin)
            .collect(Collectors.toSet());
    for (Lane lane : List.copyOf(lanes.keySet())) {
      if (fleet.generations().has(lane.generation())) {
        in(lane).follow(fleet, revised);
      } else {
        requireNonNull(lanes.remove(lane)).stop();
      }
    }
  }

  private void addLanes() {
    for (Lane lane : fleet.lanes()) {
      if (!lanes.containsKey(lane)) {
        lanes.put(lane, newLane.apply(lane));
        if (listening) {
          in(lane).listen();
        }
      }
    }
  }

  /** The fence with this token holds nothing back any more, though it may stay in the catalog. */
  public void abandonFence(long token) {
    if (writer.abandon(token)) {
      follow(fleet);
    }
  }

  /** Whether this node's disk is so far from full that it is not filling together with another. */
  public boolean haveRoom() {
    return host.disk().scratch().freeDiskBytes() >= DiskGuard.SHORT_BYTES;
  }

  /** Any thread may ask. */
  public DisclosureLimits disclosureLimits() {
    return disclosureLimits;
  }

  public boolean isAbandoned(long token) {
    return writer.isAbandoned(token);
  }

  /** To be called once this node has all the changes that the catalog had when it started. */
  public void listen() {
    listening = true;
    writer.listen();
    disclosureLimits = new DisclosureLimits(fleet, writer.fences(), true);
    lanes.values().forEach(AnswerLane::listen);
  }

  /** The catch-ups and the runs of earlier versions whose answers are all here. */
  public List<Deployment> finishedRuns() {
    return inTransition.values().stream()
        .flatMap(program -> program.earlierRuns().stream())
        .filter(run -> progress(run) >= run.tenure().until())
        .toList();
  }

  /** Makes these programs' answers durable, and then tells how far each has come, in order. */
  public void saveMarks(List<Long> origins, Consumer<List<LogMark>> done) {
    var marks = new ArrayList<LogMark>();
    for (long origin : origins) {
      if (byOrigin.get(origin) instanceof AnswerLog log) {
        log.giveParkedAnswers();
        log.expectChange();
        log.save();
        marks.add(new LogMark(log.progress(), log.highWater(), false, log.forgottenThrough()));
      } else {
        marks.add(new LogMark(Time.NEVER, Time.NEVER, false, Time.NEVER));
      }
    }
    host.disk().sync(() -> done.accept(marks));
  }

  /** How far a program's subscribers can have come, with no fact or close after a time. */
  public long highWaterFrom(Deployment program, long newest) {
    return logOf(program).highWaterFrom(newest);
  }

  /** Until then this node knows the time of day only from its own clock, which may be wrong. */
  public boolean hasHeardTimeOfSites() {
    return writer.hasHeardTimeOfSites();
  }

  /** The later of this node's time of day and that of the sites. */
  public long latestTimeOfDay() {
    return writer.latestTimeOfDay();
  }

  /** What "now" is for a start or a table, even if this node's clock is fast. */
  public long timeOfDay() {
    return writer.timeOfDay();
  }

  /** Whether this node may have answers or progress of a program that its log has yet to get. */
  public boolean holdsBack(Deployment program) {
    return writer.isFenced(program.origin())
        || program.versionRuns().stream()
            .anyMatch(run -> find(run.lane()).map(lane -> lane.holdsBack(run.id())).orElse(true));
  }

  /**
   * The ids of the programs that no longer need their previous runs. To be asked now and then. A
   * lane catches up without a depot that is off, so then only a program's progress can tell.
   */
  public List<Long> caughtUpInNewLanes(boolean mayDepotsBeOff) {
    boolean isWhole = !moving.isEmpty() && !mayDepotsBeOff && areWhole();
    return moving.values().stream()
        .flatMap(Deployment::restartable)
        .filter(run -> run.previousRun().isPresent() && run.successor().isEmpty())
        .filter(
            program ->
                in(program.lane()).hasCaughtUp(program.id(), isWhole && hasHeardOldLane(program)))
        .map(Deployment::id)
        .toList();
  }

  private boolean hasHeardOldLane(Deployment program) {
    Deployment old = program.previousRun().orElseThrow();
    AnswerLane lane = in(old.lane());
    return !writer.isFenced(program.origin())
        && !lane.holdsBack(old.id())
        && lane.hasProgressOfEveryShard(program.id());
  }

  public AnswerLane in(Lane lane) {
    return requireNonNull(lanes.get(lane));
  }

  /** Empty if its generation has ended, or is not known here yet. */
  public Optional<AnswerLane> find(Lane lane) {
    return Optional.ofNullable(lanes.get(lane));
  }

  public Tally.Subscription subscribe(Deployment program, Optional<String> cursor, Runnable wake) {
    Optional<Bookmark> bookmark =
        cursor.map(
            text ->
                Bookmark.parse(text)
                    .filter(mark -> isThisFleet(mark.fleet()))
                    .orElseThrow(
                        () -> new IllegalArgumentException("no tally node made this cursor")));
    if (bookmark.isPresent() && bookmark.get().program() != program.origin()) {
      throw new Tally.OtherProgram(bookmark.get().program() > fleet.version());
    }
    return new Subscriber(fleetIdentity, logOf(program), bookmark, wake);
  }

  /** See {@link Tally#current}. */
  public void current(
      Deployment program, Tally.CurrentQuery query, Consumer<Optional<Tally.Current>> done) {
    AnswerLog log = logOf(program);
    Optional<Tally.Current> read =
        CurrentTuples.read(log, query, row -> SealId.of(log.program(), row.tuple(), fleetIdentity));
    log.whenDurable(log.length(), log.progress(), () -> done.accept(read));
  }

  /** See {@link Tally#findSecondTotals}. */
  public void findSecondTotals(Deployment program, List<Tally.Total> rows, Consumer<BitSet> done) {
    new SecondTotalSearch(host.clock(), logOf(program), rows, done).step();
  }

  /**
   * Calls back once, with the rows that the log would gain if these came, and a progress through
   * that time. They differ only if a state has a new version.
   */
  public void foretellDifferences(
      Deployment program,
      DifferenceForecast.Result coming,
      long through,
      Consumer<DifferenceForecast.Result> done) {
    DifferenceForecast.make(host.clock(), logOf(program), coming, through, done);
  }

  /** The lost sites whose write-off the program's progress rests on. */
  public List<String> writtenOff(Deployment program) {
    return byOrigin.get(program.origin()) instanceof AnswerLog log && log.progress() != Time.NEVER
        ? log.writtenOff(log.progress())
        : List.of();
  }

  public static boolean isCursorOf(Deployment program, String cursor) {
    return Bookmark.parse(cursor).filter(mark -> mark.program() == program.origin()).isPresent();
  }

  private boolean isThisFleet(OptionalLong identity) {
    return identity.orElse(fleetIdentity) == fleetIdentity;
  }

  /** Empty if the id is malformed, or its program has gone. */
  public static Optional<Deployment> programOfSeal(String seal, Fleet fleet) {
    return SealId.parse(seal).flatMap(id -> fleet.withOrigin(id.program()).findFirst());
  }

  public Tally.Evidence evidence(String seal) {
    return SealId.parse(seal)
        .filter(id -> isThisFleet(id.fleet()))
        .map(
            id ->
                id.program() == LookupAnswers.NO_PROGRAM || hasExpired(id)
                    ? new Tally.Gone()
                    : evidence.of(id, fleet))
        .orElse(new Tally.NoSuchSeal());
  }

  public Optional<String> suspended(Deployment program) {
    return Optional.ofNullable(byOrigin.get(program.origin())).flatMap(AnswerLog::suspended);
  }

  public Set<Long> suspendedIds() {
    return writer.suspended.stream()
        .flatMap(fleet::withOrigin)
        .map(Deployment::id)
        .collect(Collectors.toSet());
  }

  /** Whether no twin of some shard goes on with this run. */
  public boolean hasStopped(Deployment run) {
    return find(run.lane())
        .filter(lane -> lane.stopped(run.id()).isPresent() || run.id() <= lane.lostThrough())
        .isPresent();
  }

  /** How far the program's answers may have expired at any node, if none has a later progress. */
  public long mayHaveExpired(Deployment program, long progress) {
    long here =
        byOrigin.get(program.origin()) instanceof AnswerLog log ? log.expiredThrough() : Time.NEVER;
    OptionalLong kept = keptMillis();
    long time =
        Math.min(
            progress,
            RetentionTime.ofAnswers(fleet, writer.isOnWallClock(), writer.latestTimeOfDay()));
    return kept.isEmpty() || time <= Time.NEVER + kept.getAsLong() || progress == Time.FOR_EVER
        ? here
        : Math.max(here, time - kept.getAsLong());
  }

  /** No answer ages beyond this time, whatever its program's progress. */
  long retentionTime() {
    return RetentionTime.ofAnswers(fleet, writer.isOnWallClock(), writer.earliestTimeOfDay());
  }

  public long count(Deployment program) {
    return byOrigin.get(program.origin()) instanceof AnswerLog log ? log.length() : 0;
  }

  /** No subscriber of this node has had an answer or a progress past this time. */
  public long highWater(Deployment program) {
    return byOrigin.get(program.origin()) instanceof AnswerLog log ? log.highWater() : Time.NEVER;
  }

  public long progress(Deployment program) {
    return byOrigin.get(program.origin()) instanceof AnswerLog log ? log.progress() : Time.NEVER;
  }

  /** Makes the answers of the program with this origin durable, and then tells their progress. */
  public void saveProgress(long origin, LongConsumer done) {
    if (byOrigin.get(origin) instanceof AnswerLog log) {
      long progress = log.progress();
      log.save();
      host.disk().sync(() -> done.accept(progress));
    }
  }

  /** Whether every lane has caught up with every shard since it started, and that is durable. */
  public boolean areWhole() {
    return lanes.values().stream().allMatch(AnswerLane::isWhole);
  }

  /** How long no lane of a node's twin has been heard. */
  public long silentMillis(PlacedShard shard, String node) {
    return shard.generation().lanes().stream()
        .flatMap(lane -> find(lane).stream())
        .mapToLong(lane -> lane.inbox().silentMillis(shard.number(), node))
        .min()
        .orElse(0);
  }

  OptionalLong keptMillis() {
    return fleet.retention().answersMillis();
  }

  /** The origins of the one-off questions. */
  Set<Long> questions() {
    return QuestionName.among(fleet).stream().map(Deployment::origin).collect(Collectors.toSet());
  }

  NavigableMap<Long, AnswerLog> byOrigin() {
    return byOrigin;
  }

  /** A state's tuple may hold for good, and a seal does not say which tuple it is of. */
  private boolean hasExpired(SealId id) {
    return byOrigin.get(id.program()) instanceof AnswerLog log
        && log.hasExpired(id.stamp())
        && !log.hasState();
  }

  private void attach(Deployment program) {
    AnswerLog log = byOrigin.computeIfAbsent(program.origin(), _ -> open(program));
    List<Deployment> runs = program.versionRuns();
    boolean changed = program.tenure().version() > 1;
    for (Deployment run : runs) {
      changed |= in(run.lane()).attach(run, log);
    }
    if (changed) {
      log.runsAs(
          program,
          () -> plans.apply(program),
          () -> new VersionAnalyses(genesis, fleet.revisions()));
      log.runsBeside(
          () -> program.earlierRuns().stream().filter(run -> !run.isCatchUp()).map(plans).toList());
      log.setSuspended(
          runs.stream().flatMap(run -> in(run.lane()).stopped(run.id()).stream()).findFirst());
      log.setLane(program.lane());
    }
    if (runs.size() > 1) {
      inTransition.put(program.origin(), program);
    }
    for (Deployment run : program.restartable().toList()) {
      if (run.previousRun().orElse(null) instanceof Deployment beside) {
        in(beside.lane()).attachPrevious(beside, log, run.successor().isPresent());
        moving.put(program.origin(), program);
      }
    }
  }

  private void erase(long origin) {
    diskGuard.forget(origin);
    requireNonNull(byOrigin.remove(origin)).remove();
    host.disk().write(new Batch().deletePrefix(AnswerLog.prefix().fixed(origin).toBytes()));
  }

  /** After the answers that they describe, and confirmed to the twins only once durable (I4). */
  private void savePlaces() {
    byOrigin.values().forEach(AnswerLog::giveParkedAnswers);
    lanes.values().forEach(AnswerLane::confirm);
    List<Runnable> saves =
        lanes.values().stream().flatMap(lane -> lane.notePlaces().stream()).toList();
    if (saves.isEmpty()) {
      saveLater();
    } else {
      writer.whenWritten(() -> save(saves));
    }
  }

  private void save(List<Runnable> saves) {
    saves.forEach(Runnable::run);
    saveLater();
  }

  private void saveLater() {
    long late = Math.floorMod(host.clock().wallMillis() - QUIET_MILLIS, SAVE_MILLIS);
    host.clock().after(SAVE_MILLIS - late, this::savePlaces);
  }

  private AnswerLog logOf(Deployment program) {
    if (byOrigin.get(program.origin()) instanceof AnswerLog log) {
      return log;
    }
    AnswerLog log = open(program);
    if (program.origin() <= fleet.version()) {
      log.remove();
    } else {
      byOrigin.put(program.origin(), log);
      early.add(program.origin());
    }
    return log;
  }

  private AnswerLog open(Deployment program) {
    return new AnswerLog(
        writer, program.origin(), () -> plans.apply(program), host.random().nextLong());
  }
}
