package dev.tallymark.tally;

import static dev.tallymark.tally.times.TallyTimes.TIMES;
import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.HeapSize;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.Health;
import dev.tallymark.node.Host;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.Topic;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.estimate.TallyRoom;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.PurgeReporter;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.ledger.LedgerCopies;
import dev.tallymark.node.line.ReplyBundles;
import dev.tallymark.node.link.DisclosureReplies;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Reply;
import dev.tallymark.tally.answers.AnswerLane;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.disclose.DisclosureResult;
import dev.tallymark.tally.disclose.Disclosures;
import dev.tallymark.tally.exchange.Receipt;
import dev.tallymark.tally.question.Questions;
import dev.tallymark.tally.replace.LostAdditions;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.replace.Replacements;
import dev.tallymark.tally.replace.RetentionForChanges;
import dev.tallymark.tally.replace.SwitchedOffSites;
import dev.tallymark.tally.replace.Witnesses;
import dev.tallymark.tally.replace.Workers;
import dev.tallymark.tally.twin.DiskRoom;
import dev.tallymark.tally.twin.DrainCheck;
import dev.tallymark.tally.twin.KnownPoints;
import dev.tallymark.tally.twin.Lacks;
import dev.tallymark.tally.twin.SharedPoints;
import dev.tallymark.tally.twin.Twin;
import dev.tallymark.tally.view.Lookout;
import dev.tallymark.tally.view.SiteReports;
import dev.tallymark.tally.view.SiteTrouble;
import dev.tallymark.tally.view.TwinCondition;
import dev.tallymark.tally.view.TwinView;
import dev.tallymark.tally.view.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A tally node: a twin for each lane of the shards that the catalog places on it, and a copy of all
 * answers.
 */
public final class TallyNode implements Tally {
  private static final long LANE_CHANGE_MILLIS = 1_000;
  private static final long ASK_AGAIN_MILLIS = 100;
  private static final long FORBID_AGAIN_MILLIS = 1_000;
  private static final long CONFIRM_AGAIN_MILLIS = 1_000;

  private final Host host;

  private final Catalog catalog;
  private final Plans plans;
  private final Map<Priority, MemoryPool> pools;
  private final long heapBytes;
  private final long diskQuotaBytes;
  private final HostedGenerations hosted;
  private final PurgeReporter purges;
  private final Map<LaneShard, TrimmedPartsProof> proofs = new HashMap<>();
  private final Answers answers;
  private final Inquiries inquiries;
  private final Workers heldWorkers;
  private final Disclosures disclosures;
  private final ProgressPoll progressPoll;
  private final ProgramRestarts restarts;
  private final Replacements replacements;
  private final Replanner replanner;
  private final Resharder resharder;
  private final SiteReports sites;
  private final Lookout lookout;
  private final Questions questions;
  private final RestartRecovery recovery;
  private final Witnesses witnesses;
  private final LostAdditions lostAdditions;
  private final Isolation isolation;
  private final Standstill standstill;
  private final TwinConditions conditions;
  private final TwinStandby standby;

  /** The version of the catalog that it must catch up with, once the catalog has been asked. */
  private OptionalLong versionAtStart = OptionalLong.empty();

  /** The version that a quorum confirmed first. The twins' threads read it. */
  private volatile long confirmedVersion = Long.MAX_VALUE;

  private CappedRules.Findings forbidden = new CappedRules.Findings(List.of(), List.of());
  private boolean forbidsAgain;

  /** The priorities with which it has caught up since it started. New shards do not undo that. */
  private final Set<Priority> caughtUp = EnumSet.noneOf(Priority.class);

  /** The authors whose guesses it is having counted. */
  private final Set<String> charging = new HashSet<>();

  public TallyNode(Host host, Genesis genesis, Catalog catalog) {
    this(host, genesis, catalog, HeapSize.BYTES);
  }

  public TallyNode(Host host, Genesis genesis, Catalog catalog, long heapBytes) {
    this(host, genesis, catalog, heapBytes, _ -> false, false);
  }

  /**
   * @param sharesMachine whether another node is known to run on the same machine as this one
   * @param wasMoved whether another machine has had this node's name
   */
  public TallyNode(
      Host machine,
      Genesis genesis,
      Catalog catalog,
      long heapBytes,
      Predicate<String> sharesMachine,
      boolean wasMoved) {
    // Tally nodes take each other's tuples and answers by a program's id alone.
    host = machine.hearingOnly(catalog::sharesHistoryWith);
    this.catalog = catalog;

    genesis.schemas().follow(catalog);
    genesis.knownStatics().follow(catalog);
    plans = new Plans(host, genesis, this::replacePlans, this::forbid);
    plans.hasten(catalog.current());
    this.heapBytes = heapBytes;
    diskQuotaBytes = genesis.quotas().diskBytes();
    pools =
        MemoryPool.forLanes(genesis.quotas(), heapBytes, host.disk().scratch(), host.watchdog());
    sites = new SiteReports(host, catalog);
    answers =
        new Answers(
            host,
            genesis,
            catalog.current(),
            this::planOf,
            this::suspendHere,
            new ShortDisk(),
            sites::timeOfDay);
    Consumer<Change> propose = change -> catalog.propose(change, _ -> {});
    var knownPoints = new KnownPoints(host.disk());
    var replies = new ReplyBundles(host.threads().start("replies"));
    standstill = new Standstill(host.clock(), genesis);
    isolation = new Isolation(host.clock(), host.name());
    isolation.follow(catalog.current());
    inquiries = new Inquiries(host, catalog, this::askTwin);
    heldWorkers = new Workers(host, "held");
    disclosures = new Disclosures(host, catalog);
    progressPoll = new ProgressPoll(host, catalog, answers);
    witnesses = new Witnesses(host, catalog, wasMoved);
    var intact = new IntactLogs(host.disk());
    lostAdditions = new LostAdditions(catalog, witnesses);
    recovery =
        new RestartRecovery(
            host.clock(),
            catalog,
            genesis,
            this::questions,
            this::replacements,
            this::planOf,
            answers,
            intact);
    replacements =
        new Replacements(
            host,
            genesis,
            catalog,
            answers,
            witnesses,
            done -> questions().pollDepots(done),
            inquiries::pendingRows,
            this::hasCaughtUp,
            recovery::unknownHighWater,
            recovery::mayLackAnswers);
    restarts = new ProgramRestarts(host.clock(), catalog, plans, progressPoll, replacements);
    replanner = new Replanner(host.clock(), catalog, restarts);
    purges =
        new PurgeReporter(
            host,
            catalog,
            this::purgedThrough,
            () -> health() instanceof Health.Serving,
            () -> false);
    purges.follow(catalog.current());
    hosted =
        new HostedGenerations(
            host,
            genesis,
            propose,
            (own, place, handover) ->
                new ShardThread(
                    own,
                    replies,
                    place,
                    genesis,
                    this::planOf,
                    requireNonNull(pools.get(place.lane().priority())),
                    knownPoints,
                    propose,
                    this::resume,
                    handover,
                    refusal -> proveNeedless(place, refusal),
                    answers::disclosureLimits,
                    version -> version >= confirmedVersion),
            (own, lane) -> new AnswerCopier(own, catalog, answers.in(lane), restarts));
    hosted.start(catalog.current());
    conditions = new TwinConditions(host, catalog, hosted, heapBytes);
    lookout = new Lookout(host, catalog, sites, new Here());
    resharder =
        new Resharder(host, genesis, catalog, answers, replacements, lookout, this::hasCaughtUp);

    tellTheOthers();
    var points = new SharedPoints(machine, catalog, knownPoints, sites::committedAsReportedSince);
    new LostSitesVoucher(
            host,
            catalog,
            points,
            version ->
                hosted.slots().values().stream().allMatch(shard -> shard.hasFollowed(version)))
        .start();
    standby = new TwinStandby(host, catalog, answers, conditions, sharesMachine);
    lookAtPrograms();
    hosted.tellTwins(catalog.current());
    resharder.follow(catalog.current());
    catalog.watch(this::follow);
    questions = new Questions(host, genesis, catalog, answers, disclosures, this::checkTwin);
    plans.replanWhereNeeded(catalog.current());
    askForVersion();
    host.network().listen(Topic.FLOW, this::receiveForward);
    machine.network().intercept(Topic.FLOW, this::takeIfFromDepot);
    host.network().listen(Topic.FLOW_REPLY, this::receiveReply);
    host.network().listen(Topic.SAVED, this::receiveSaved);
    host.network().listen(Topic.DISCLOSURE, this::receiveDisclosed);
    machine.network().listen(Topic.LEDGER, new LedgerCopies(machine, catalog::current)::receive);
    host.network().listen(Topic.COPY, this::receiveNote);
  }

  @Override
  public Subscription subscribe(Deployment program, Optional<String> cursor, Runnable wake) {
    return answers.subscribe(program, cursor, wake);
  }

  @Override
  public void current(Deployment program, CurrentQuery query, Consumer<Optional<Current>> done) {
    answers.current(program, query, done);
  }

  @Override
  public void waiting(Deployment program, Consumer<Optional<List<Waiting>>> done) {
    VersionWaits.gather(program, inquiries, done);
  }

  @Override
  public void held(Deployment program, Consumer<Optional<Held>> done) {
    held(program, program.author(), done);
  }

  @Override
  public void held(Deployment program, String asker, Consumer<Optional<Held>> done) {
    if (suspended(program).isPresent()) {
      done.accept(Optional.of(new Held(List.of(), false, Time.NEVER)));
    } else {
      List<Deployment> owing =
          program.versionRuns().stream()
              .filter(
                  run ->
                      run.id() == program.id() || answers.progress(program) < run.tenure().until())
              .toList();
      new HeldVersions(
              program,
              owing,
              (run, then) ->
                  new HeldAnswers(
                          inquiries,
                          heldWorkers,
                          planOf(run),
                          run.tenure(),
                          disclosures,
                          asker,
                          then)
                      .gather(),
              this,
              answers,
              held ->
                  held.ifPresentOrElse(
                      it -> checkAtOffice(it, owing, done), () -> done.accept(held)))
          .gather();
    }
  }

  /** The twins do not have the changes that the office has yet to close. */
  private void checkAtOffice(Held held, List<Deployment> runs, Consumer<Optional<Held>> done) {
    questions.findOpenChanges(
        runs.stream().map(this::planOf).toList(),
        held.supposed(),
        areAny ->
            done.accept(
                Optional.of(
                    new Held(
                        held.rows(), held.complete() && !areAny, held.supposed(), held.capped()))));
  }

  @Override
  public long progress(Deployment program) {
    return answers.progress(program);
  }

  @Override
  public List<String> writtenOff(Deployment program) {
    return answers.writtenOff(program);
  }

  @Override
  public void findSecondTotals(Deployment program, List<Total> rows, Consumer<BitSet> done) {
    answers.findSecondTotals(program, rows, done);
  }

  @Override
  public void disclose(
      Deployment program, String asker, List<byte[]> rows, Consumer<DisclosureResult> done) {
    disclosures.discloseRows(program, asker, rows, done);
  }

  @Override
  public void usage(Deployment program, Consumer<Usage> done) {

    inquiries.meters(
        program,
        answers.progress(program),
        meters ->
            done.accept(
                new Usage(
                    answers.count(program),
                    answers
                        .find(program.lane())
                        .map(lane -> lane.stops(program.id()))
                        .orElse(List.of()),
                    meters)));
  }

  @Override
  public void undefinedResults(Deployment program, Consumer<OptionalLong> done) {
    inquiries.metersThrough(
        program,
        Math.min(answers.progress(program), program.startPoint().scope().until()),
        meters -> done.accept(meters.stream().mapToLong(Meters::undefinedResults).findAny()));
  }

  @Override
  public void savedProgress(Deployment program, Consumer<Long> done) {
    progressPoll.start(program, done::accept);
  }

  @Override
  public Evidence evidence(String seal) {
    Evidence evidence = answers.evidence(seal);
    if (evidence instanceof NotHereYet) {
      inquiries.closes();
    }
    return evidence;
  }

  @Override
  public boolean countsOtherwise(Deployment run) {
    return plans.of(run).countsOtherwise();
  }

  @Override
  public Optional<String> suspended(Deployment program) {
    return answers.suspended(program);
  }

  @Override
  public OptionalLong timeOfDay(long own) {
    return sites.mayYetTellTime()
        ? OptionalLong.empty()
        : OptionalLong.of(Math.min(own, answers.timeOfDay()));
  }

  @Override
  public boolean isKnownToBeRemoved(Deployment program) {
    return witnesses.haveSeenRemoved(program.origin());
  }

  @Override
  public void findSwitchedOff(
      Deployment program, List<Deployment> runs, Consumer<SwitchedOffSites> done) {
    replacements.findSwitchedOff(program, runs, done);
  }

  @Override
  public void checkAddition(SchemaChanges next, Consumer<LostAdditions.Objections> done) {
    lostAdditions.check(next, done);
  }

  @Override
  public void checkName(Deployment program, Consumer<Boolean> done) {
    replacements.checkName(program, done);
  }

  @Override
  public List<Relation> outputs(Deployment program) {
    return planOf(program).plan().outputs();
  }

  @Override
  public Questions questions() {
    return questions;
  }

  @Override
  public void look(Consumer<View> done) {
    lookout.look(done);
  }

  @Override
  public FleetProfile profile(Priority priority) {
    Fleet fleet = catalog.current();
    long mostShards =
        fleet.tallies().stream()
            .mapToLong(
                node -> fleet.shards().stream().filter(twins -> twins.contains(node)).count())
            .max()
            .orElseThrow();
    long disk = Math.min(diskQuotaBytes, host.disk().scratch().roomBytes());
    MemoryPool pool = requireNonNull(pools.get(priority));
    Set<Long> suspended = answers.suspendedIds();
    MemoryPool.Capacity capacity =
        pool.capacity().withMoreDisk(DiskRoom.overflowBytes(host.disk().scratch(), host.files()));
    return new FleetProfile(
        sites.profiles(),
        (double) mostShards / fleet.shards().size(),
        heapBytes + disk,
        pool.freeBytes() + disk,
        Optional.of(
            new TallyRoom(capacity, fleet, priority, suspended, plans::of, Optional.empty())));
  }

  @Override
  public boolean isReplayable() {
    return catalog.current().isReplayable() && sites.allServe() && hasAllItsCopies();
  }

  @Override
  public List<SiteTrouble> troubles() {
    return sites.troubles();
  }

  @Override
  public List<Change> releasesOf(String node) {
    return TwinStandby.releasesOf(node, catalog.current(), answers);
  }

  @Override
  public boolean isWhole() {
    return hasAllItsCopies() && lags().isEmpty();
  }

  private List<String> lags() {
    var lags = new ArrayList<String>();
    for (PlacedShard shard : catalog.current().everyShard()) {
      for (Lane lane : shard.generation().lanes()) {
        var place = new LaneShard(lane, shard.number());
        if (shard.twins().contains(host.name())) {
          answers
              .find(lane)
              .flatMap(found -> found.lagBehindOtherTwins(shard.number()))
              .ifPresent(lag -> lags.add(place + ": " + lag));
        } else if (hosted.slot(place).filter(ShardThread::mayHoldACopy).isPresent()) {
          lags.add(
              place + ": it has moved to " + shard.keepers() + ", which are not both copies yet");
        }
      }
    }
    return lags;
  }

  private boolean hasAllItsCopies() {
    return answers.areWhole()
        && hosted.copiers().stream().allMatch(copier -> copier.goals().areAllHere())
        && catalog.current().everyShard().stream()
            .filter(shard -> shard.twins().contains(host.name()))
            .allMatch(shard -> isGood(shard.generation(), shard.number()));
  }

  @Override
  public List<String> awaited() {
    var steps = new ArrayList<String>();
    for (PlacedShard shard : catalog.current().everyShard()) {
      for (Lane lane : shard.generation().lanes()) {
        var place = new LaneShard(lane, shard.number());
        if (shard.twins().contains(host.name())) {
          hosted
              .slot(place)
              .filter(slot -> !slot.isGood())
              .ifPresent(slot -> steps.add(place + ": " + slot.awaited()));
        }
      }
    }
    hosted.copiers().forEach(copier -> copier.awaited().ifPresent(steps::add));
    return steps.isEmpty() ? lags() : steps;
  }

  private boolean isGood(Generation generation, int shard) {
    return generation.lanes().stream()
        .allMatch(
            lane ->
                hosted.slot(new LaneShard(lane, shard)).filter(ShardThread::isGood).isPresent());
  }

  @Override
  public void findImmovable(Consumer<List<String>> done) {
    resharder.findImmovable(done);
  }

  @Override
  public List<RunToMove> runsToMove() {
    return resharder.runsToMove();
  }

  @Override
  public Health health() {
    if (readiness() instanceof Health.NotServing(String reason)) {
      return new Health.NotServing(reason + shardWarning().map(cause -> "; " + cause).orElse(""));
    }
    return isolation.trouble(catalog.current()).orElse(null) instanceof String trouble
        ? new Health.NotServing(trouble + ISOLATED)
        : new Health.Serving();
  }

  @Override
  public Optional<String> warning() {
    return Stream.of(
            shardWarning().or(isolation::warning).or(standby::warning).or(resharder::warning),
            sites.silence(),
            standstill.warning())
        .flatMap(Optional::stream)
        .reduce((one, other) -> one + " " + other);
  }

  private Optional<String> shardWarning() {
    return hosted.slots().values().stream().anyMatch(ShardThread::isOutOfRoom)
        ? Optional.of(
            "its disk has no room for more rows, so its programs wait; add room, or remove programs")
        : hosted.slots().values().stream()
            .flatMap(shard -> shard.awaitedCopy().stream())
            .findFirst();
  }

  private void tellTheOthers() {
    isolation.missed().forEach(lookout::tellMissed);
    lookout.tellConditions(conditions.refresh());
    host.clock().after(TIMES.tellEveryMillis(), this::tellTheOthers);
  }

  @Override
  public Health readiness() {
    // Background programs may be behind for as long as others have work.
    return health(Priority.CRITICAL) instanceof Health.NotServing reason
        ? reason
        : health(Priority.NORMAL);
  }

  @Override
  public Health catalogHealth() {
    return versionAtStart.isEmpty()
        ? new Health.NotServing("asking the catalog what has changed")
        : new Health.Serving();
  }

  @Override
  public Health health(Priority priority) {
    if (versionAtStart.isEmpty()) {
      return catalogHealth();
    }
    if (!witnesses.isSure()) {
      return new Health.NotServing("asking whether programs were replaced while it was away");
    }
    for (Generation generation : catalog.current().generations().all()) {
      if (!caughtUp.contains(priority)
          && answers.find(generation.lane(priority)).flatMap(this::whyBehind).orElse(null)
              instanceof String reason) {
        return new Health.NotServing(reason);
      }
    }
    caughtUp.add(priority);
    return new Health.Serving();
  }

  /** Nobody waits for a lane that has only successors. */
  private Optional<String> whyBehind(AnswerLane lane) {
    OptionalInt behind = lane.shardBehind(versionAtStart.orElseThrow());
    if (behind.isEmpty()
        || (catalog.current().generations().leaving().isPresent() && !lane.speaksForAProgram())) {
      return Optional.empty();
    }
    return hosted
        .copier(lane.lane())
        .flatMap(AnswerCopier::lender)
        .map(node -> "copying answers from " + node)
        .or(() -> Optional.of("catching up with shard " + behind.getAsInt()));
  }

  @Override
  public void add(Catalog asCaller, Change.AddProgram add, Consumer<Replacements.Added> done) {
    replacements.add(asCaller, add, done);
  }

  @Override
  public void restartAsANewVersion(
      Catalog asCaller,
      Deployment program,
      Optional<Priority> priority,
      Consumer<ReplaceOutcome> done) {
    replacements().restart(asCaller, program, priority, done);
  }

  @Override
  public void findRetentionForChanges(Deployment program, Consumer<RetentionForChanges> done) {
    replacements.findRetentionForChanges(program, done);
  }

  @Override
  public Replacements replacements() {
    return replacements;
  }

  private boolean hasCaughtUp(Priority priority) {
    return versionAtStart.isPresent() && health(priority) instanceof Health.Serving;
  }

  /**
   * Without a quorum its own copy will do, unless that is empty, as after the loss of its disk. But
   * it takes no answers until other nodes have shown that the copy lacks no replacement.
   */
  private void askForVersion() {
    catalog.refresh(
        fresh -> {
          if (fresh || catalog.current().version() > 0) {
            versionAtStart = OptionalLong.of(catalog.current().version());
            confirmVersion(fresh);
            witnesses.inquire(answers::listen);
          } else {
            host.clock().after(ASK_AGAIN_MILLIS, this::askForVersion);
          }
        });
  }

  private void confirmVersion(boolean fresh) {
    if (fresh) {
      confirmedVersion = catalog.current().version();
      witnesses.confirm();
      answers.listen();
      recovery.begin();
    } else {
      host.clock().after(CONFIRM_AGAIN_MILLIS, () -> catalog.refresh(this::confirmVersion));
    }
  }

  private long purgedThrough() {
    return plans
        .keyKeepers()
        .holdBack(
            hosted.slots().values().stream()
                .mapToLong(ShardThread::purgedThrough)
                .reduce(catalog.current().retention().purgedThrough(), Math::min));
  }

  @Override
  public List<String> programsKeepingKeys() {
    return plans.keyKeepers().names();
  }

  private void follow(Fleet fleet) {
    if (fleet.generations().leaving().isPresent()) {
      Priority.BY_PRIORITY.forEach(this::hasCaughtUp);
    }

    isolation.follow(fleet);
    answers.follow(fleet);
    hosted.follow(fleet);
    purges.follow(fleet);
    for (LaneShard place : List.copyOf(proofs.keySet())) {
      if (hosted.slot(place).isEmpty()) {
        requireNonNull(proofs.remove(place)).stop();
      }
    }
    recovery.follow(fleet);
    replacements.follow(fleet);
    restarts.follow(fleet);
    resharder.follow(fleet);
    plans.follow(fleet, hosted::tellTwins);
  }

  /** Any node may say that a new lane has caught up. If it is wrong, answers only come later. */
  private void endPreviousRuns() {
    boolean mayDepotsBeOff =
        catalog.current().sites().values().stream()
            .anyMatch(site -> !site.isWrittenOff() && site.status().closedAhead().isPresent());
    answers
        .caughtUpInNewLanes(mayDepotsBeOff)
        .forEach(id -> catalog.propose(new Change.EndPreviousRun(id), _ -> {}));
  }

  private void lookAtPrograms() {
    endPreviousRuns();
    standstill.look(catalog.current(), answers::progress, answers.suspendedIds());
    host.clock().after(LANE_CHANGE_MILLIS, this::lookAtPrograms);
  }

  /** With no progress, a program would give up its past. So it first gets what a peer has. */
  private void resume(Deployment program) {
    if (answers.progress(program) > program.requestedStart().start()
        || hosted
            .copier(program.lane())
            .filter(copier -> copier.goals().haveMoreOf(program.origin()))
            .isEmpty()) {
      restarts.resume(program);
    }
  }

  private void replacePlans(Map<Long, Optional<CompiledProgram>> newPlans) {
    replanner.follow(newPlans);
  }

  /** It is repeated, since a twin may be on its way here, or be copied from one that still runs. */
  private void forbid(CappedRules.Findings findings) {
    forbidden = findings;
    findings.broken().forEach(this::suspendHere);
    for (Change.ChargeGuesses charge : findings.charges()) {
      if (charging.add(charge.author())) {
        catalog.propose(charge, _ -> charging.remove(charge.author()));
      }
    }
    if (!(findings.broken().isEmpty() && findings.charges().isEmpty()) && !forbidsAgain) {
      forbidsAgain = true;
      host.clock()
          .after(
              FORBID_AGAIN_MILLIS,
              () -> {
                forbidsAgain = false;
                forbid(forbidden);
              });
    }
  }

  private void suspendHere(Suspended one) {
    hosted.slots().values().forEach(shard -> shard.suspend(one));
  }

  private void askTwin(
      LaneShard shard, Function<Twin, Optional<byte[]>> question, Consumer<byte[]> reply) {
    hand(
        shard,
        twin ->
            question
                .apply(twin)
                .ifPresent(said -> host.clock().after(0, () -> reply.accept(said))));
  }

  private void checkTwin(
      LaneShard shard, DrainCheck check, boolean mayHold, Consumer<DrainCheck.Met> reply) {
    hand(
        shard,
        twin ->
            twin.check(check, mayHold)
                .ifPresent(met -> host.clock().after(0, () -> reply.accept(met))));
  }

  private void hand(LaneShard place, Consumer<Twin> message) {
    hosted.slot(place).ifPresent(slot -> slot.hand(message));
  }

  private Planned planOf(Deployment program) {
    return plans.of(program);
  }

  /** On any thread. A twin hears only the nodes that its roster has for a depot. */
  private boolean takeIfFromDepot(String from, byte[] body) {
    Route route = Route.read(new In(body));
    boolean isFromDepot = route.from() == Route.DEPOT && route.to() != Route.ANSWERS;
    if (isFromDepot) {
      receiveForward(from, body);
    }
    return isFromDepot;
  }

  private void receiveForward(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    isolation.heardFrom(from);
    if (route.to() == Route.ANSWERS) {
      isolation.heardFromShard(route.sender());
      answers
          .find(route.lane())
          .ifPresent(lane -> lane.receive(route.from(), from, Forward.read(in)));
    } else if (route.from() == Route.DEPOT) {
      hosted
          .slot(route.receiver())
          .ifPresent(
              slot -> slot.handFromDepot(new DepotMail.Letter(route, from, Forward.read(in))));
    } else {
      hand(route.receiver(), twin -> twin.receive(route, from, Forward.read(in)));
    }
  }

  private void receiveDisclosed(String from, byte[] body) {
    DisclosureReplies replies = DisclosureReplies.decode(body);
    if (replies.asker().isAnswers()) {
      disclosures.receive(from, replies);
    } else {
      hand(replies.asker(), twin -> twin.receive(from, replies));
    }
  }

  /** Lets a twin that is refused go on, once it has had all that it lacks from other senders. */
  private void proveNeedless(LaneShard place, Lacks.Lasting refusal) {
    TrimmedPartsProof proof = proofs.get(place);
    if (proof == null || !proof.isAbout(refusal.parts())) {
      Optional.ofNullable(proof).ifPresent(TrimmedPartsProof::stop);
      proof = new TrimmedPartsProof(host, place, questions, refusal.parts());
      proofs.put(place, proof);
    }
    // The poll must ask every depot that the senders had heard of.
    if (catalog.current().version() >= refusal.parts().version()
        && proof.step(refusal, catalog.current())) {
      hand(place, twin -> twin.lacks().passOver(refusal.parts()));
    }
  }

  private void receiveSaved(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    hand(route.sender(), twin -> twin.saved(route.to(), from, Receipt.read(in)));
  }

  private void receiveNote(String from, byte[] body) {
    var in = new In(body);
    LaneShard part = LaneShard.read(in);
    if (part.isAnswers()) {
      hosted.copier(part.lane()).ifPresent(copier -> copier.receive(from, Note.read(in)));
    } else {
      Note note = Note.read(in);
      hosted.slot(part).ifPresent(thread -> thread.handToSlot(slot -> slot.receive(from, note)));
    }
  }

  private void receiveReply(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    isolation.heardFrom(from);
    hand(route.sender(), twin -> twin.receive(route.to(), from, Reply.read(in)));
  }

  private final class ShortDisk implements Answers.Node {
    @Override
    public boolean hasCaughtUp() {
      return isWhole();
    }

    @Override
    public boolean othersHaveRoom() {
      return lookout.othersHaveRoom();
    }

    @Override
    public void stopEverywhere(Deployment run, String reason) {
      inquiries.stop(run, reason);
    }
  }

  private final class Here implements Lookout.Here {
    @Override
    public Health health() {
      return TallyNode.this.health();
    }

    @Override
    public boolean hasRoom() {
      return answers.haveRoom();
    }

    @Override
    public void missedBy(String node, int shard) {
      isolation.missedBy(node, shard);
    }

    @Override
    public void heard(String node, TwinCondition twin) {
      conditions.heard(node, twin);
    }

    @Override
    public boolean isGood(Generation generation, int shard) {
      return TallyNode.this.isGood(generation, shard);
    }

    @Override
    public void twin(Generation generation, int shard, Consumer<TwinView> reply) {
      var views = new EnumMap<Priority, TwinView>(Priority.class);
      for (Priority priority : Priority.BY_PRIORITY) {
        hand(
            new LaneShard(generation.lane(priority), shard),
            twin -> {
              TwinView view = twin.readings().view();
              host.clock().after(0, () -> gather(views, priority, view, reply));
            });
      }
    }

    private static void gather(
        Map<Priority, TwinView> views, Priority priority, TwinView view, Consumer<TwinView> reply) {
      views.put(priority, view);
      if (views.size() == Priority.values().length) {
        reply.accept(
            views.values().stream()
                .filter(one -> !one.isIdle())
                .reduce(TwinView::plus)
                .orElse(requireNonNull(views.get(Priority.NORMAL))));
      }
    }

    @Override
    public View.Output output(Deployment program) {
      return new View.Output(
          answers.count(program), answers.progress(program), answers.suspended(program));
    }
  }
}
