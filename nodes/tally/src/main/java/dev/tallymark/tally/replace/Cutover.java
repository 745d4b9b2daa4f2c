package dev.tallymark.tally.replace;

import static java.util.function.Predicate.not;

import dev.tallymark.analyzer.lookback.LongerWindow;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Handover;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.answers.LogMark;
import dev.tallymark.tally.question.DepotLogs;
import dev.tallymark.tally.twin.SwitchedOffDepots.Debt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Carries out one {@link Revision}.
 *
 * <ol>
 *   <li>Every tally node is asked how far the programs have come. If one is silent or the time has
 *       passed, that is the end, and no subscriber has noticed.
 *   <li>The new runs are planned. They take over the waits that the shards have said, before the
 *       first step, to be open on facts that are gone.
 *   <li>An {@link AnswerFence} goes into the catalog, and every tally node is asked again from
 *       behind it. Now no subscriber can pass the time. Half of the sites save the fence too, as
 *       {@link Witnesses} for a node that goes back to an old disk. For a table, the depots are
 *       asked again too, since questions that have ended leave no mark, and so are the nodes of
 *       those that are open.
 *   <li>The quorum is confirmed, and every tally node gives its final reply. Until then any node
 *       may give the fence up, so the outcome can be in doubt only from here on.
 *   <li>One change of the catalog gives all the programs their runs and lifts the fence. It is
 *       refused if the fence has gone.
 * </ol>
 *
 * <p>If the fleet is to choose the time, planning comes after the fence, unless that holds several
 * programs back for long. Nothing else is stored, so if this node stops at any step, the others
 * lift the fence and nothing has changed.
 */
final class Cutover {
  /** What all of a node's cutovers work with. */
  record Context(
      Host host,
      Genesis genesis,
      Answers answers,
      LogPoll poll,
      Witnesses witnesses,
      Consumer<Consumer<DepotLogs>> depots,
      WaitsPoll.Shards shards,
      Workers workers,
      ReservedWorkers reservedWorkers,
      RecentPlans plans) {
    /** For planning under the next revision of the schema, which no node may learn as yet. */
    Context supposing(SchemaChanges next) {
      Genesis supposed = genesis.snapshot();
      supposed.schemas().learn(next);
      return new Context(
          host,
          supposed,
          answers,
          poll,
          witnesses,
          depots,
          shards,
          workers,
          reservedWorkers,
          new RecentPlans());
    }
  }

  private record Finding(
      Deployment program,
      boolean concerned,
      Optional<String> objection,
      List<LongerWindow> longerWindows) {}

  private record Outlook(RunPlanner.Verdict verdict, List<String> awaitedDepots) {}

  private static final long POLL_MILLIS = 5_000;

  /** Every node replied a moment ago, and answers are being held back meanwhile. */
  private static final long FENCED_POLL_MILLIS = 3_000;

  /** Bounds take no time to work out. */
  private static final long BOUNDS_POLL_MILLIS = 1_000;

  private static final long LONGEST_PLANNING_FENCE_MILLIS = 5_000;
  private static final long KEEP_MILLIS = 250;
  private static final long RETRY_MILLIS = 100;
  private static final int MAX_ATTEMPTS = 8;
  private static final int LOOKS_FOR_VERDICTS = 20;

  /** The fleet chooses no time that is further than this past both progress and the time of day. */
  private static final long MAX_AHEAD_MILLIS = 600_000;

  private final Context context;
  private final Catalog catalog;
  private final Revision revision;
  private final Consumer<ReplaceOutcome> done;
  private final RunPlanner planner;
  private final Alarm keeping;
  private OptionalLong token = OptionalLong.empty();
  private Optional<Workers> reserved = Optional.empty();
  private Fleet fleet;
  private List<Deployment> programs = List.of();
  private List<Long> unaffected = List.of();
  private ClosedPast past = ClosedPast.NONE;

  /** How far the depots have closed, if they were asked. */
  private long closed = Time.NEVER;

  /** The depots that have left, or closed ahead at some time, and gave no reply. */
  private List<Site> silentAhead = List.of();

  /** Of the runs that were planned last. */
  private final List<String> warnings = new ArrayList<>();

  /** By the programs' names. */
  private SortedMap<String, ExpiredWaits> waits = new TreeMap<>();

  /** Whether the time is to be after each scan that may have ended one of those waits. */
  private boolean followsWitnesses;

  /** The fleet chooses a time at which these begin. */
  private List<LongerWindow> longerWindows = List.of();

  /** A time that the fleet has chosen in vain. The version in force then gives the windows. */
  private long tooEarly = Time.NEVER;

  private int attempts;
  private boolean isRehearsal;

  /** How long the planning took, if that was too long to hold the answers back for. */
  private OptionalLong planningMillis = OptionalLong.empty();

  /** For each planning whose time was passed, how far the subscribers came meanwhile. */
  private final List<Long> advances = new ArrayList<>();

  /** For each open question that may read the relation, how far its answers have come. */
  private SortedMap<String, Long> questions = new TreeMap<>();

  /** A node that is unsure how far subscribers had come may give a bound up to this time. */
  private long bearable;

  /** Whether a change has been proposed behind the present fence. */
  private boolean proposed;

  /** The time of the last change that was proposed, behind any fence. */
  private OptionalLong proposedAt = OptionalLong.empty();

  /** Whether a change has been proposed whose outcome is not known. */
  private boolean inDoubt;

  Cutover(Context context, Catalog catalog, Revision revision, Consumer<ReplaceOutcome> done) {
    this.context = context;
    this.catalog = catalog;
    this.revision = revision;
    this.done = done;
    planner = new RunPlanner(context.genesis, context.plans);
    keeping = new Alarm(context.host.clock(), this::keepFence);
    fleet = catalog.current();
    bearable = revision.at().orElse(Time.NEVER);
  }

  /** Goes as far as the plans, and changes nothing. It is done if it has met no refusal by then. */
  void rehearse() {
    isRehearsal = true;
    start();
  }

  void start() {
    catalog.refresh(
        fresh -> {
          fleet = catalog.current();
          if (fresh) {
            revision
                .settledBy(fleet)
                .filter(not(this::mayBeScheduled))
                .ifPresentOrElse(this::finish, this::survey);
          } else {
            finish(new ReplaceOutcome.Unknown());
          }
        });
  }

  /**
   * The fleet is to choose the time, and the same change is there already, but perhaps for a later
   * one.
   */
  private boolean mayBeScheduled(ReplaceOutcome settled) {
    if (!(settled instanceof ReplaceOutcome.Done made)
        || made.at() == Time.NEVER
        || revision.at().isPresent()
        || proposedAt.equals(OptionalLong.of(made.at()))) {
      return false;
    }
    List<Deployment> concerned =
        made.programs().stream().map(fleet.programs()::get).filter(Objects::nonNull).toList();
    long reached =
        concerned.stream().mapToLong(context.answers::highWater).max().orElse(Time.NEVER);
    return revision.earliest(reached, made.at() - 1, concerned, fleet) < made.at();
  }

  private void survey() {
    List<Deployment> candidates = revision.candidates(fleet);
    Fleet basis = fleet;
    long reached =
        candidates.stream().mapToLong(context.answers::highWater).reduce(tooEarly, Math::max);
    context.workers.map(
        candidates,
        one ->
            new Finding(
                one,
                revision.concerns(one, planner),
                revision.objection(one, planner),
                revision.longerWindows(one, reached, basis, planner)),
        findings -> {
          longerWindows = findings.stream().flatMap(one -> one.longerWindows.stream()).toList();
          var objections = new TreeMap<String, String>();
          findings.forEach(
              one -> one.objection.ifPresent(reason -> objections.put(one.program.name(), reason)));
          programs = findings.stream().filter(Finding::concerned).map(Finding::program).toList();
          unaffected =
              findings.stream().filter(one -> !one.concerned).map(one -> one.program.id()).toList();
          if (objections.isEmpty()) {
            pollDepots(() -> pollWaits(() -> pollLogs(LOOKS_FOR_VERDICTS)));
          } else {
            finish(new ReplaceOutcome.CannotStart(objections));
          }
        });
  }

  private void pollWaits(Runnable then) {
    Fleet basis = fleet;
    new WaitsPoll(context, basis)
        .start(
            revision.handover() ? programs : List.of(),
            one -> revision.edit(one, basis, planner),
            result -> {
              waits = result.waits();
              if (result.silent().isEmpty()) {
                then.run();
              } else {
                finish(new ReplaceOutcome.Unlisted(result.silent()));
              }
            });
  }

  /** What the shards had decided before they listed their waits is given a moment to be saved. */
  private void pollLogs(int looksLeft) {
    poll(
        Optional.empty(),
        LogPoll.Vote.PROVISIONAL,
        POLL_MILLIS,
        replies -> {
          if (looksLeft > 0
              && IntStream.range(0, programs.size())
                  .anyMatch(
                      i ->
                          replies.of(i, LogMark::progress).min().orElseThrow()
                              < passed(programs.get(i)))) {
            context.host.clock().after(RETRY_MILLIS, () -> pollLogs(looksLeft - 1));
          } else {
            begin(replies);
          }
        });
  }

  /** A wait that was due by then is on no list, so the old version must give its answer. */
  private long passed(Deployment program) {
    return waits.get(program.name()) instanceof ExpiredWaits.Found found
        ? found.passed()
        : Time.NEVER;
  }

  private void pollDepots(Runnable then) {
    boolean isTable = !revision.relation().isEmpty();
    List<Site> ahead = sitesAhead();
    // The progress of a suspended program does not tell how far the fleet has come.
    boolean suspended = programs.stream().anyMatch(it -> context.answers.suspended(it).isPresent());
    if (!isTable && !suspended && ahead.isEmpty()) {
      awaitSites(0, then);
      return;
    }
    readCloses(ahead, then);
  }

  private void readCloses(List<Site> ahead, Runnable then) {
    boolean isTable = !revision.relation().isEmpty();
    context.depots.accept(
        logs -> {
          silentAhead = ahead.stream().filter(one -> logs.silent().contains(one.depot())).toList();
          ClosedPast found = ClosedPast.of(logs, fleet, context.host.clock().wallMillis());
          closed = found.closed();
          long asked = catalog.current().revisions().askedThrough(revision.relation());
          past = isTable ? found.andQuestionsThrough(asked) : ClosedPast.NONE;
          long open = fleet.sites().values().stream().filter(Site::isOpen).count();
          if (2L * logs.ends().size() < open) {
            finish(new ReplaceOutcome.TooFewDepots());
          } else {
            then.run();
          }
        });
  }

  private List<Site> sitesAhead() {
    return sitesAhead(fleet);
  }

  static List<Site> sitesAhead(Fleet fleet) {
    return fleet.sites().values().stream()
        .filter(site -> !site.isWrittenOff())
        .filter(site -> site.status().closedAhead().isPresent() || site.hasLeft())
        .toList();
  }

  private void awaitSites(long version, Runnable then) {
    context.witnesses.awaitSites(
        version,
        enough -> {
          if (enough) {
            then.run();
          } else {
            finish(new ReplaceOutcome.TooFewDepots());
          }
        });
  }

  private void begin(LogPoll.Replies first) {
    if (revision.settledBy(fleet).orElse(null) instanceof ReplaceOutcome.Done made
        && made.at() <= chosenTime(first)) {
      finish(made);
    } else if (isInClosedPast()) {
      finish(new ReplaceOutcome.Closed(past.closed()));
    } else if (isRehearsal) {
      long at = revision.at().orElseGet(() -> chosenTime(first));
      plan(first, at, _ -> finish(new ReplaceOutcome.Done(at, List.of())));
    } else if (revision.at().isPresent()) {
      long at = revision.at().getAsLong();
      plan(
          first,
          at,
          schedules -> fence(limitFor(at, schedules), (fence, _) -> commit(fence, at, schedules)));
    } else if (planningMillis.isPresent() && (revision.wallClock() || advances.size() > 1)) {
      planAhead(first, planningMillis.getAsLong());
    } else {
      context.reservedWorkers.reserve(this::planBehindFence);
    }
  }

  /**
   * It chooses a time that will still lie ahead when the planning is done, so that needs no fence.
   */
  private void planAhead(LogPoll.Replies first, long millis) {
    long earliest = chosenTime(first);
    long byPace = Math.max(earliest, aheadOfSubscribers(first));
    long at =
        betweenWindows(
            revision.wallClock()
                ? Math.max(byPace, Math.max(earliest, context.answers.timeOfDay()) + 2 * millis)
                : byPace);
    if (revision.settledBy(fleet).orElse(null) instanceof ReplaceOutcome.Done made
        && made.at() <= at) {
      finish(made);
    } else {
      plan(first, at, schedules -> commitUnlessPassed(earliest, at, schedules));
    }
  }

  /** It goes by the lesser of two advances, so that one leap of the closes sets no pace. */
  private long aheadOfSubscribers(LogPoll.Replies replies) {
    if (advances.size() < 2) {
      return Time.NEVER;
    }
    long advance = Math.min(advances.getLast(), advances.get(advances.size() - 2));
    long progress =
        IntStream.range(0, programs.size())
            .mapToLong(i -> progress(replies, i))
            .min()
            .orElse(Time.NEVER);
    return Math.min(
        Saturating.add(chosenTime(replies), Saturating.add(advance, advance)),
        latestToChoose(progress));
  }

  /** {@code earliest} is the time that would have done when the planning began. */
  private void commitUnlessPassed(long earliest, long at, List<Change.Schedule> schedules) {
    fence(
        limitFor(at, schedules),
        (fence, replies) -> {
          if (chosenTime(replies) <= at) {
            commit(fence, at, schedules);
          } else {
            advances.add(earliest == Time.NEVER ? Time.FOR_EVER : chosenTime(replies) - earliest);
            retry();
          }
        });
  }

  private void planBehindFence(Workers workers) {
    reserved = Optional.of(workers);
    fence(
        Time.NEVER,
        (fence, replies) -> {
          long at = chosenTime(replies);
          if (programs.size() > 1) {
            planBehindShortFence(fence, replies, at);
          } else {
            plan(replies, at, schedules -> commit(fence, at, schedules));
          }
        });
  }

  /**
   * One program that is costly to plan must not hold back the others. So after a while the fence is
   * lifted, and the plans serve only if no subscriber passes their time.
   */
  private void planBehindShortFence(AnswerFence fence, LogPoll.Replies replies, long at) {
    long began = context.host.clock().steadyMillis();
    context
        .host
        .clock()
        .after(
            LONGEST_PLANNING_FENCE_MILLIS,
            () -> {
              if (reserved.isPresent() && token.equals(OptionalLong.of(fence.token()))) {
                liftFence(_ -> {});
              }
            });
    plan(
        replies,
        at,
        schedules -> {
          if (token.isPresent()) {
            commit(fence, at, schedules);
          } else {
            planningMillis = OptionalLong.of(context.host.clock().steadyMillis() - began);
            // The first try to lift it may still be under way, or have failed.
            catalog.propose(
                new Change.LiftFence(fence.token()), _ -> commitUnlessPassed(at, at, schedules));
          }
        });
  }

  private void releaseWorkers() {
    reserved.ifPresent(context.reservedWorkers::release);
    reserved = Optional.empty();
  }

  private long chosenTime(LogPoll.Replies replies) {
    long reached = highWater(replies).reduce(tooEarly, Math::max);
    long seen = questions.values().stream().reduce(past.seen(), Math::max);
    long refuted =
        programs.stream()
            .filter(_ -> followsWitnesses)
            .mapToLong(this::refutedThrough)
            .max()
            .orElse(Time.NEVER);
    return betweenWindows(
        Math.max(revision.earliest(Math.max(reached, refuted), seen, programs, fleet), seen));
  }

  private long betweenWindows(long time) {
    return LongerWindow.firstOfAll(longerWindows, time).orElse(time);
  }

  private long refutedThrough(Deployment program) {
    return waits.get(program.name()) instanceof ExpiredWaits.Found found
        ? found.refutedThrough()
        : Time.NEVER;
  }

  private boolean isInClosedPast() {
    return revision.at().orElse(Time.FOR_EVER) < past.closed();
  }

  /** Goes on only if every node has replied, and none has passed the time. */
  private void poll(
      Optional<AnswerFence> fence, LogPoll.Vote vote, long millis, Consumer<LogPoll.Replies> then) {
    if (programs.isEmpty()) {
      then.accept(new LogPoll.Replies(Collections.emptySortedMap(), List.of(), List.of()));
      return;
    }
    context.poll.ask(
        origins(),
        fence,
        vote,
        bearable,
        millis,
        replies -> {
          var passed = new TreeMap<String, Long>();
          long[] reached = highWater(replies).toArray();
          for (int i = 0; i < reached.length; i++) {
            if (reached[i] > revision.at().orElse(LookBack.LAST_CLOCK)) {
              passed.put(programs.get(i).name(), reached[i]);
            }
          }
          SortedMap<String, Long> ahead = farAhead(replies);
          if (!passed.isEmpty()) {
            finish(new ReplaceOutcome.TooLate(passed));
          } else if (!ahead.isEmpty()) {
            finish(new ReplaceOutcome.FarAhead(ahead));
          } else if (!replies.silent().isEmpty()) {
            finish(new ReplaceOutcome.Silent(replies.silent()));
          } else if (!replies.unsure().isEmpty()) {
            if (fence.isEmpty() && revision.at().isEmpty() && bearable == Time.NEVER) {
              // Some program does not catch up. A slightly later time is better than no change.
              long progress =
                  IntStream.range(0, programs.size())
                      .mapToLong(i -> progress(replies, i))
                      .min()
                      .orElseThrow();
              bearable = latestToChoose(progress);
              poll(fence, vote, BOUNDS_POLL_MILLIS, then);
            } else if (fence.isEmpty()
                && !revision.handover()
                && bearable != Time.FOR_EVER
                && programs.stream().anyMatch(it -> context.answers.suspended(it).isPresent())) {
              bearable = Time.FOR_EVER;
              poll(fence, vote, BOUNDS_POLL_MILLIS, then);
            } else {
              finish(new ReplaceOutcome.Unsure());
            }
          } else {
            then.accept(replies);
          }
        });
  }

  /** The programs whose answers would put off a change that is to be made as soon as it can. */
  private SortedMap<String, Long> farAhead(LogPoll.Replies replies) {
    var ahead = new TreeMap<String, Long>();
    long[] reached = highWater(replies).toArray();
    for (int i = 0; i < reached.length && revision.at().isEmpty(); i++) {
      if (isFarAhead(reached[i], progress(replies, i))) {
        ahead.put(programs.get(i).name(), reached[i]);
      }
    }
    return ahead;
  }

  private boolean isFarAhead(long time, long progress) {
    return time > latestToChoose(progress);
  }

  private long latestToChoose(long progress) {
    long present = Math.max(Math.max(progress, closed), context.host.clock().wallMillis());
    return Math.min(present, LookBack.LAST_CLOCK) + MAX_AHEAD_MILLIS;
  }

  private static long progress(LogPoll.Replies replies, int program) {
    return replies.of(program, LogMark::progress).max().orElse(Time.NEVER);
  }

  private void plan(LogPoll.Replies replies, long at, Consumer<List<Change.Schedule>> then) {
    var subjects = new ArrayList<Revision.Subject>();
    for (Deployment program : programs) {
      List<Deployment> runs = program.versionRuns();
      long saved = replies.of(subjects.size(), LogMark::progress).min().orElseThrow();
      long furthest = replies.of(subjects.size(), LogMark::progress).max().orElseThrow();
      subjects.add(
          new Revision.Subject(
              program,
              runs.stream().filter(run -> !context.answers.hasStopped(run)).toList(),
              new RunCoverage(program).endOfGapAt(saved),
              furthest,
              replies.of(subjects.size(), mark -> mark.mayLackAnswers() ? 1 : 0).min().orElseThrow()
                  == 0,
              closed,
              context.answers.mayHaveExpired(program, furthest),
              replies.of(subjects.size(), LogMark::forgottenThrough).max().orElseThrow()));
    }
    Fleet basis = fleet;
    List<Site> off = silentAhead;
    SortedMap<String, ExpiredWaits> found = waits;
    Function<Deployment, RunPlanner> plannerOf =
        program ->
            planner.with(
                revision.handover()
                    ? found.getOrDefault(program.name(), ExpiredWaits.NOT_ASKED)
                    : new ExpiredWaits.GivenUp());
    Workers workers = reserved.orElse(context.workers);
    workers.map(
        subjects,
        subject ->
            withDepots(
                subject,
                revision.plan(subject, at, basis, plannerOf.apply(subject.program())),
                off),
        verdicts -> {
          releaseWorkers();
          warnings.clear();
          var failures = new TreeMap<String, String>();
          var awaited = new TreeSet<String>();
          var schedules = new ArrayList<Change.Schedule>();
          boolean mayBeLater = revision.at().isEmpty() && !followsWitnesses;
          for (int i = 0; i < verdicts.size(); i++) {
            awaited.addAll(verdicts.get(i).awaitedDepots);
            switch (verdicts.get(i).verdict) {
              case RunPlanner.Failure(String reason, boolean isTooEarly) -> {
                failures.put(programs.get(i).name(), reason);
                mayBeLater &=
                    isTooEarly
                        && !isFarAhead(refutedThrough(programs.get(i)), progress(replies, i));
              }
              case RunPlanner.Draft(Deployment draft, List<String> itsWarnings) -> {
                schedules.add(new Change.Schedule(programs.get(i).id(), draft));
                warnings.addAll(itsWarnings);
              }
            }
          }
          if (IntStream.range(0, verdicts.size())
              .anyMatch(i -> suffersFromALaggard(subjects.get(i), verdicts.get(i).verdict))) {
            finish(new ReplaceOutcome.Unsure());
          } else if (!failures.isEmpty() && mayBeLater) {
            followsWitnesses = true;
            tooEarly = at;
            retry();
          } else if (!failures.isEmpty()) {
            finish(new ReplaceOutcome.CannotStart(failures));
          } else if (!awaited.isEmpty()) {
            finish(new ReplaceOutcome.SwitchedOff(List.copyOf(awaited)));
          } else {
            then.accept(schedules);
          }
        });
  }

  /**
   * A node that is still copying answers may be so far behind that no facts are left to evaluate
   * the program from there. That passes, so it must not have the program refused or suspended.
   */
  private boolean suffersFromALaggard(Revision.Subject subject, RunPlanner.Verdict verdict) {
    long gone = MissingFacts.firstKept(fleet, subject.program());
    return subject.covered() < gone
        && gone <= subject.furthest()
        && (!(verdict instanceof RunPlanner.Draft(Deployment draft, _))
            || draft.versionRuns().stream()
                .anyMatch(run -> run.id() == Deployment.NO_ID && run.isStranded()));
  }

  /**
   * Finds the depots that the program does not wait for now, and that its new runs would. On a
   * worker's thread.
   */
  private Outlook withDepots(Revision.Subject subject, RunPlanner.Verdict verdict, List<Site> off) {
    if (off.isEmpty() || !(verdict instanceof RunPlanner.Draft(Deployment draft, _))) {
      return new Outlook(verdict, List.of());
    }
    List<Debt> debts =
        draft.versionRuns().stream()
            .filter(run -> run.id() == Deployment.NO_ID)
            .map(run -> Debt.of(Planned.of(run, context.genesis).plan(), run.since()))
            .toList();
    return new Outlook(
        verdict,
        off.stream()
            .filter(
                site -> debts.stream().anyMatch(debt -> isAwaited(site, debt, subject.covered())))
            .map(Site::depot)
            .toList());
  }

  /** Of a depot that left under an earlier build, the catalog may have no log to go by. */
  static boolean isAwaited(Site site, Debt debt, long covered) {
    return site.status()
        .closedAhead()
        .filter(log -> !site.hasLeft() || log.through() == Time.FOR_EVER)
        .map(log -> log.through() > covered && !debt.isSettledBy(site.depot(), log))
        .orElse(true);
  }

  private void fence(long limit, BiConsumer<AnswerFence, LogPoll.Replies> then) {
    long mine = context.host.random().nextLong();
    token = OptionalLong.of(mine);
    proposed = false;
    keeping.within(KEEP_MILLIS);
    catalog.propose(
        new Change.FenceAnswers(mine, revision.relation(), origins(), limit),
        outcome -> {
          Optional<AnswerFence> fence = catalog.current().revisions().fenceWith(mine);
          if (fence.isPresent()) {
            Runnable confirm = () -> confirm(fence.get(), then);
            if (revision.relation().isEmpty()) {
              confirm.run();
            } else {
              // A question may have ended since the depots were asked. None ends behind the fence.
              pollQuestions(fence.get(), () -> readCloses(sitesAhead(), confirm));
            }
          } else if (outcome == Catalog.Outcome.UNKNOWN) {
            finish(new ReplaceOutcome.Unknown());
          } else {
            retry();
          }
        });
  }

  /** A question hands on no answer while its node knows of the fence, so these marks stay true. */
  private void pollQuestions(AnswerFence fence, Runnable then) {
    List<Deployment> open =
        QuestionName.among(catalog.current()).stream()
            .filter(one -> !QuestionName.isProbe(one))
            .filter(one -> one.source().contains(revision.relation()))
            .toList();
    List<String> nodes =
        open.stream()
            .flatMap(one -> QuestionName.parse(one.name()).stream())
            .map(QuestionName::node)
            .distinct()
            .toList();
    questions = new TreeMap<>();
    if (open.isEmpty()) {
      then.run();
      return;
    }
    context.poll.askLogs(
        nodes,
        open.stream().map(Deployment::origin).toList(),
        fence.id(),
        FENCED_POLL_MILLIS,
        replies -> {
          for (int i = 0; i < open.size(); i++) {
            long reached = replies.of(i, LogMark::highWater).max().orElse(Time.NEVER);
            questions.put(
                open.get(i).name(), Math.min(reached, open.get(i).startPoint().scope().until()));
          }
          if (replies.silent().isEmpty()) {
            then.run();
          } else {
            finish(new ReplaceOutcome.Silent(replies.silent()));
          }
        });
  }

  private void confirm(AnswerFence fence, BiConsumer<AnswerFence, LogPoll.Replies> then) {
    poll(
        Optional.of(fence),
        LogPoll.Vote.PROVISIONAL,
        FENCED_POLL_MILLIS,
        replies -> {
          var passed = new TreeMap<>(questions);
          passed.values().removeIf(time -> time <= revision.at().orElse(LookBack.LAST_CLOCK));
          var ahead = new TreeMap<>(questions);
          ahead
              .values()
              .removeIf(time -> revision.at().isPresent() || !isFarAhead(time, Time.NEVER));
          if (isInClosedPast()) {
            finish(new ReplaceOutcome.Closed(past.closed()));
          } else if (!passed.isEmpty()) {
            finish(new ReplaceOutcome.TooLate(passed));
          } else if (!ahead.isEmpty()) {
            finish(new ReplaceOutcome.FarAhead(ahead));
          } else {
            awaitSites(programs.isEmpty() ? 0 : fence.id(), () -> then.accept(fence, replies));
          }
        });
  }

  private void commit(AnswerFence fence, long at, List<Change.Schedule> schedules) {
    revision.findUnaffected(
        unaffected,
        found -> {
          if (found.isPresent()) {
            unaffected = found.get();
            takeFinalVotes(fence, at, schedules);
          } else {
            finish(new ReplaceOutcome.Refused());
          }
        });
  }

  /** Whatever was lost while the change was prepared, it is given up here with no doubt. */
  private void takeFinalVotes(AnswerFence fence, long at, List<Change.Schedule> schedules) {
    catalog.refresh(
        fresh -> {
          if (!fresh) {
            finish(new ReplaceOutcome.Unknown());
          } else if (catalog.current().revisions().fenceWith(fence.token()).isEmpty()) {
            retry();
          } else {
            poll(
                Optional.of(fence),
                LogPoll.Vote.FINAL,
                FENCED_POLL_MILLIS,
                replies -> {
                  if (highWater(replies).allMatch(reached -> reached <= at)) {
                    propose(fence, at, withReached(schedules, replies));
                  } else {
                    retry();
                  }
                });
          }
        });
  }

  /** A program that is stopped early may give no answer at all after its last reply. */
  private long limitFor(long at, List<Change.Schedule> schedules) {
    return IntStream.range(0, programs.size())
            .anyMatch(i -> stopper(i, schedules.get(i)).isPresent())
        ? Time.NEVER
        : at;
  }

  /** The program's first new version, if the earlier ones stop before its time. */
  private Optional<ProgramVersion> stopper(int program, Change.Schedule schedule) {
    return schedule.draft().history().stream()
        .filter(one -> one.number() > programs.get(program).tenure().version())
        .findFirst()
        .filter(one -> one.stoppedAt() < one.from());
  }

  /** Notes what bounds each {@link Overrun}. */
  private List<Change.Schedule> withReached(
      List<Change.Schedule> schedules, LogPoll.Replies replies) {
    long[] highWater = highWater(replies).toArray();
    var noted = new ArrayList<>(schedules);
    for (int i = 0; i < noted.size(); i++) {
      if (stopper(i, noted.get(i)).orElse(null) instanceof ProgramVersion first) {
        Deployment draft = noted.get(i).draft();
        var history = new ArrayList<>(draft.history());
        var reached = new Handover.Reached(progress(replies, i), highWater[i]);
        history.set(
            history.indexOf(first), first.with(first.handover().withReached(Optional.of(reached))));
        int tables = draft.options().versions().tablesKnown();
        noted.set(
            i,
            new Change.Schedule(
                noted.get(i).basis(), Deployment.of(draft.versionRuns(), history, tables)));
      }
    }
    return noted;
  }

  private void propose(AnswerFence fence, long at, List<Change.Schedule> schedules) {
    proposed = true;
    proposedAt = OptionalLong.of(at);
    catalog.propose(
        new Change.ScheduleRuns(
            Optional.of(fence),
            revision.table(at, fleet),
            schedules,
            unaffected,
            true,
            revision.schema(fleet)),
        outcome -> {
          if (outcome == Catalog.Outcome.CHANGED) {
            token = OptionalLong.empty();
            context.plans.forget();
            finish(
                new ReplaceOutcome.Done(
                    at, programs.stream().map(Deployment::name).toList(), List.copyOf(warnings)));
          } else {
            inDoubt |= outcome == Catalog.Outcome.UNKNOWN;
            retry();
          }
        });
  }

  /**
   * Once the fence is lifted the change cannot be made any more, so the catalog shows if it was.
   */
  private void retry() {
    lift(
        lifted -> {
          inDoubt &= !lifted;
          if (inDoubt) {
            finish(new ReplaceOutcome.Unknown());
          } else if (++attempts == MAX_ATTEMPTS) {
            finish(revision.settledBy(catalog.current()).orElse(new ReplaceOutcome.Refused()));
          } else {
            long wait = RETRY_MILLIS * attempts + context.host.random().nextLong(RETRY_MILLIS);
            context.host.clock().after(wait, this::start);
          }
        });
  }

  private void finish(ReplaceOutcome outcome) {
    lift(_ -> done.accept(outcome));
  }

  private void lift(Consumer<Boolean> then) {
    releaseWorkers();
    liftFence(then);
  }

  private void liftFence(Consumer<Boolean> then) {
    if (token.isEmpty()) {
      then.accept(true);
      return;
    }
    if (!proposed) {
      context.poll.abandon(token.getAsLong());
    }
    var change = new Change.LiftFence(token.getAsLong());
    token = OptionalLong.empty();
    catalog.propose(
        change,
        outcome ->
            then.accept(
                outcome == Catalog.Outcome.CHANGED || outcome == Catalog.Outcome.ALREADY_SO));
  }

  private void keepFence() {
    if (token.isPresent()) {
      context.poll.keep(token.getAsLong());
      keeping.within(KEEP_MILLIS);
    }
  }

  /** For each program, over all nodes. */
  private LongStream highWater(LogPoll.Replies replies) {
    return IntStream.range(0, programs.size())
        .mapToLong(
            i -> replies.of(i, LogMark::highWater).reduce(passed(programs.get(i)), Math::max));
  }

  private List<Long> origins() {
    return programs.stream().map(Deployment::origin).toList();
  }
}
