package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.EarlierFaults;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.OldTables;
import dev.tallymark.node.fleet.PlanBodies;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.node.fleet.UnknownPast;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.answers.LogMark;
import dev.tallymark.tally.question.DepotLogs;
import dev.tallymark.tally.twin.SwitchedOffDepots.Debt;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One tally node's part in giving programs new versions, and in ending the runs of old ones. */
public final class Replacements {
  /**
   * @param failure present if it was not proposed, because its versions cannot all run
   * @param uninformed the outcome is unknown because these nodes may not have heard that the name's
   *     earlier program is gone
   */
  public record Added(Catalog.Outcome outcome, Optional<String> failure, List<String> uninformed) {
    public Added(Catalog.Outcome outcome, Optional<String> failure) {
      this(outcome, failure, List.of());
    }
  }

  private static final long LOOK_MILLIS = 1_000;
  private static final long POLL_MILLIS = 1_000;
  private static final long ROLL_CALL_MILLIS = 3_000;

  /** For so many looks it waits for nodes that are behind, which would have to copy the answers. */
  private static final int LOOKS_FOR_LAGGARDS = 10;

  /** So many ended versions run at once when their answers are derived again. */
  private static final int VERSIONS_A_BATCH = 48;

  private final Cutover.Context context;
  private final Catalog catalog;
  private final NameGuard names;

  /** A deploy's reply must not wait while a change of other programs is planned. */
  private final Workers lookBackWorkers;

  /** For each run that has finished here, by id, how many looks ago that was. */
  private Map<Long, Integer> finished = Map.of();

  /**
   * @param hasCaughtUp whether this node has caught up with a lane since it started
   * @param unknownHighWater how far subscribers of a program may have come, beyond what its log
   *     here shows, if that is known or has a bound that is no later than the given time
   * @param mayLackAnswers whether a lost disk may have taken answers that it had delivered
   */
  public Replacements(
      Host host,
      Genesis genesis,
      Catalog catalog,
      Answers answers,
      Witnesses witnesses,
      Consumer<Consumer<DepotLogs>> depots,
      WaitsPoll.Shards shards,
      Predicate<Priority> hasCaughtUp,
      BiFunction<Deployment, Long, OptionalLong> unknownHighWater,
      Predicate<Deployment> mayLackAnswers) {
    this.catalog = catalog;
    lookBackWorkers = new Workers(host, "look-backs");
    names = new NameGuard(host, genesis.fleet(), catalog, witnesses);
    var poll = new LogPoll(host, catalog, answers, hasCaughtUp, unknownHighWater, mayLackAnswers);
    context =
        new Cutover.Context(
            host,
            genesis,
            answers,
            poll,
            witnesses,
            depots,
            shards,
            new Workers(host, "versions"),
            new ReservedWorkers(host),
            new RecentPlans());
    poll.follow(catalog.current());
    host.clock().after(LOOK_MILLIS, this::endFinishedRuns);
  }

  /** To be called once the answers follow this version. */
  public void follow(Fleet fleet) {
    context.poll().follow(fleet);
    names.follow();
  }

  /** Adds a program, with a version for each table that is in force after its start. */
  public void add(Catalog asCaller, Change.AddProgram add, Consumer<Added> done) {
    new Additions(context.genesis(), context.workers(), names).add(asCaller, add, done);
  }

  /**
   * For a node with no quorum. Calls back once, and says whether the program still has its name.
   */
  public void checkName(Deployment program, Consumer<Boolean> done) {
    names.check(program, done);
  }

  /**
   * Calls back once, with the latest time that the program can wait for if no fact is later than
   * {@code newest}.
   */
  public void findLastWait(Deployment program, long newest, Consumer<Long> done) {
    Revisions revisions = catalog.current().revisions();
    context
        .workers()
        .map(
            List.of(new RunPlanner(context.genesis())),
            planner -> planner.lastWait(program, newest, revisions),
            found -> done.accept(found.getFirst()));
  }

  /**
   * Calls back once, with the sites that may be off and that these runs of a program might need.
   */
  public void findSwitchedOff(
      Deployment program, List<Deployment> runs, Consumer<SwitchedOffSites> done) {
    List<Site> ahead = Cutover.sitesAhead(catalog.current());
    if (ahead.isEmpty()) {
      done.accept(SwitchedOffSites.NONE);
      return;
    }
    context
        .depots()
        .accept(
            logs -> {
              List<Site> off =
                  ahead.stream().filter(one -> logs.silent().contains(one.depot())).toList();
              context
                  .workers()
                  .map(
                      List.of(runs),
                      all ->
                          all.stream().collect(Collectors.toMap(Deployment::id, this::leastDebtOf)),
                      debts ->
                          done.accept(
                              new SwitchedOffSites(off, debts.getFirst(), progress(program))));
            });
  }

  private Debt leastDebtOf(Deployment run) {
    return Debt.of(Planned.of(run, context.genesis()).plan(), Time.FOR_EVER);
  }

  /**
   * Calls back once, with what each tally node that replies has saved of each of these programs.
   */
  public void findSavedProgress(List<Long> origins, Consumer<List<long[]>> done) {
    context
        .poll()
        .askProgress(
            origins,
            POLL_MILLIS,
            replies ->
                done.accept(
                    IntStream.range(0, origins.size())
                        .mapToObj(i -> replies.of(i, LogMark::progress).toArray())
                        .toList()));
  }

  /** Calls back once, with the tally nodes that give no reply. */
  public void findSilentNodes(Consumer<List<String>> done) {
    context
        .poll()
        .askProgress(List.of(), ROLL_CALL_MILLIS, replies -> done.accept(replies.silent()));
  }

  /** Calls back once, with the write-off as it is to be proposed. */
  public void findUnknownPast(Change.WriteOffSite asked, Consumer<Change.WriteOffSite> done) {
    Fleet fleet = catalog.current();
    if (!(fleet.sites().get(asked.depot()) instanceof Site site && site.log().isPresent())) {
      done.accept(asked);
      return;
    }
    context
        .depots()
        .accept(
            logs -> {
              boolean isByWall = ClosingClock.allowanceOf(fleet, context.genesis()).isPresent();
              long now = context.host().clock().wallMillis();
              long time = isByWall ? now : ClosedPast.of(logs, fleet, now).seen();
              context
                  .workers()
                  .map(
                      List.of(
                          isByWall
                              ? List.<Deployment>of()
                              : List.copyOf(fleet.programs().values())),
                      programs ->
                          programs.stream()
                              .filter(new RunPlanner(context.genesis())::mayAwaitOneSiteAlone)
                              .map(Deployment::origin)
                              .toList(),
                      unbounded ->
                          done.accept(
                              new Change.WriteOffSite(
                                  asked.depot(),
                                  asked.reason(),
                                  asked.by(),
                                  Optional.of(
                                      UnknownPast.of(fleet, site, time, unbounded.getFirst())))));
            });
  }

  /** See {@link EarlierFaults#owesItsFirstTuples}. Calls back once. */
  public void findWhetherItOwesTuples(Deployment run, long progress, Consumer<Boolean> done) {
    lookBackWorkers.map(
        List.of(context.genesis().atRevision(run.schemaRevision()).schema()),
        schema -> EarlierFaults.owesItsFirstTuples(run, schema, progress),
        found -> done.accept(found.getFirst()));
  }

  /** How far the program has come at this node, or its start. */
  public long progress(Deployment program) {
    return Math.max(context.answers().progress(program), program.requestedStart().start());
  }

  /** Calls back once. {@code asCaller} proposes the changes in the name of whoever asks. */
  public void replace(Catalog asCaller, NewSource request, Consumer<ReplaceOutcome> done) {
    new Cutover(context, asCaller, request, done).start();
  }

  /** Says whether that would be refused, and changes nothing. */
  public void rehearse(Catalog asCaller, NewSource request, Consumer<ReplaceOutcome> done) {
    new Cutover(context, asCaller, request, done).rehearse();
  }

  /** Gives new versions to all the programs that read a static relation. */
  public void replace(Catalog asCaller, NewTable request, Consumer<ReplaceOutcome> done) {
    Fleet fleet = catalog.current();
    StaticTable table = request.table(0, fleet).orElseThrow();
    if (fleet.revisions().hasRoomFor(table)) {
      new Cutover(context, asCaller, request, done).start();
      return;
    }
    context
        .workers()
        .map(
            List.of(fleet),
            full -> OldTables.makingRoomFor(table, full),
            found ->
                asCaller.propose(
                    new Change.ShrinkTables(found.getFirst()),
                    outcome -> {
                      if (outcome == Catalog.Outcome.UNKNOWN) {
                        done.accept(new ReplaceOutcome.Unknown());
                      } else {
                        new Cutover(context, asCaller, request, done).start();
                      }
                    }));
  }

  /**
   * Runs a program's versions again from a progress, when no node has the answers after it. Calls
   * back once.
   */
  public void goBack(Deployment program, long progress, Consumer<Catalog.Outcome> done) {
    if (progress == RunCoverage.afterLoss(program).endOfGapAt(progress)) {
      done.accept(Catalog.Outcome.UNKNOWN);
      return;
    }
    goBack(program, progress, VERSIONS_A_BATCH, done);
  }

  /**
   * Gives a program that has a run which {@linkplain Deployment#canBePlannedAgain cannot be planned
   * again} a new version, which catches up from its progress. Calls back once.
   */
  public void restart(Catalog asCaller, Deployment program, Consumer<ReplaceOutcome> done) {
    restart(asCaller, program, Optional.empty(), done);
  }

  /** The same, perhaps in the lane of another priority. */
  public void restart(
      Catalog asCaller,
      Deployment program,
      Optional<Priority> priority,
      Consumer<ReplaceOutcome> done) {
    long now = context.host().clock().wallMillis();
    new Cutover(context, asCaller, new Restart(program, priority, now), done).start();
  }

  /** See {@link OutgrownCounts}. The revision may be the one in force. Calls back once. */
  public void extendSchema(
      Catalog asCaller, SchemaChanges next, boolean handover, Consumer<ReplaceOutcome> done) {
    new OutgrownCounts(context, catalog, asCaller, next, handover, done).start();
  }

  /**
   * Plans one such run again if it is a catch-up, and otherwise restarts its program. Calls back
   * once.
   */
  public void mend(Deployment program, Deployment run, Consumer<Catalog.Outcome> done) {
    Runnable restart =
        () ->
            restart(
                catalog,
                program,
                outcome ->
                    done.accept(
                        outcome instanceof ReplaceOutcome.CannotStart
                            ? Catalog.Outcome.REFUSED
                            : Catalog.Outcome.UNKNOWN));
    if (!run.isCatchUp()) {
      restart.run();
      return;
    }
    Fleet fleet = catalog.current();
    RunPlanner.inBackground(
        context.workers(),
        context.genesis(),
        planner -> planner.planCatchUpAgain(program, run, fleet),
        draft ->
            catalog.propose(
                new Change.ScheduleRuns(
                    Optional.empty(),
                    Optional.empty(),
                    List.of(new Change.Schedule(program.id(), draft)),
                    List.of()),
                done),
        _ -> restart.run());
  }

  /**
   * The catch-up with the body of its plan, if its program's versions still give that very plan.
   */
  public static Deployment withPlanMadeAgain(Deployment run, Fleet fleet, Genesis genesis) {
    var bodies = new PlanBodies();
    if (fleet.programs().get(run.name()) instanceof Deployment program
        && fleet.generations().has(run.generation())) {
      new RunPlanner(genesis)
          .catchUpLike(run, program, fleet.inGeneration(run.generation()))
          .ifPresent(bodies::add);
    }
    return run.withBodiesFrom(bodies);
  }

  /** Calls back once, and says whether the text has the rules of the program's newest version. */
  public void compareRules(Deployment program, String source, Consumer<Boolean> done) {
    Revisions revisions = catalog.current().revisions();
    lookBackWorkers.map(
        List.of(program.history().getLast()),
        last ->
            new VersionAnalyses(context.genesis(), revisions)
                .haveSameRules(last, last.withSource(source)),
        found -> done.accept(found.getFirst()));
  }

  /** Calls back once, with the retention that a change would need now. */
  public void findRetentionForChanges(Deployment program, Consumer<RetentionForChanges> done) {
    Fleet fleet = catalog.current();
    long now =
        Math.min(Math.max(progress(program), context.answers().timeOfDay()), LookBack.LAST_CLOCK);
    lookBackWorkers.map(
        List.of(new RunPlanner(context.genesis())),
        planner -> {
          OptionalLong millis = planner.lookBackOfChange(program, now, fleet.revisions());
          return new RetentionForChanges(
              millis,
              millis.isEmpty()
                  ? new WaitsPoll(context, fleet).outlook(program, now)
                  : RetentionForChanges.Expiry.BARS_CHANGES);
        },
        found -> done.accept(found.getFirst()));
  }

  /** For any thread: whether a new version could go on without the facts that are gone. */
  public BooleanSupplier testOfChanges(Deployment program, Fleet fleet) {
    long kept = MissingFacts.firstKept(fleet, program);
    long reached = Math.max(progress(program), Math.max(kept, context.answers().timeOfDay()));
    long now = Math.min(reached, LookBack.LAST_CLOCK);
    return () ->
        new RunPlanner(context.genesis())
                .lookBackOfChange(program, now, fleet.revisions())
                .isPresent()
            || new WaitsPoll(context, fleet).outlook(program, now, kept)
                != RetentionForChanges.Expiry.BARS_CHANGES;
  }

  private void goBack(
      Deployment program, long progress, int batch, Consumer<Catalog.Outcome> done) {
    Fleet fleet = catalog.current();
    RunPlanner.inBackground(
        context.workers(),
        context.genesis(),
        planner -> planner.planLostVersions(program, progress, batch, fleet),
        draft -> {
          if (RunCoverage.afterLoss(draft).endOfGapAt(progress)
              >= RunCoverage.afterLoss(program).endOfGapAt(progress)) {
            done.accept(Catalog.Outcome.REFUSED); // the versions before these are forgotten

            return;
          }
          List<Change.Schedule> schedules = List.of(new Change.Schedule(program.id(), draft));
          catalog.propose(
              new Change.ScheduleRuns(Optional.empty(), Optional.empty(), schedules, List.of()),
              outcome -> {
                if (outcome != Catalog.Outcome.REFUSED) {
                  done.accept(outcome);
                } else if (batch > 1
                    && program.equals(catalog.current().programs().get(program.name()))) {
                  goBack(program, progress, 1, done); // the catalog has no room for so many plans
                } else {
                  done.accept(Catalog.Outcome.UNKNOWN);
                }
              });
        },
        _ -> done.accept(Catalog.Outcome.REFUSED));
  }

  /** No run would give those answers again, so two nodes must have saved them (I8). */
  private void endFinishedRuns() {
    List<Deployment> runs = context.answers().finishedRuns();
    Map<Long, Integer> before = finished;
    finished =
        runs.stream()
            .collect(Collectors.toMap(Deployment::id, run -> before.getOrDefault(run.id(), 0) + 1));
    if (runs.isEmpty()) {
      context.host().clock().after(LOOK_MILLIS, this::endFinishedRuns);
      return;
    }
    context
        .poll()
        .askProgress(
            runs.stream().map(Deployment::origin).toList(),
            POLL_MILLIS,
            replies -> {
              List<Long> ids =
                  IntStream.range(0, runs.size())
                      .filter(i -> isSaved(runs.get(i), replies.of(i, LogMark::progress)))
                      .mapToObj(i -> runs.get(i).id())
                      .toList();
              if (!ids.isEmpty()) {
                catalog.propose(new Change.EndRuns(ids), _ -> {});
              }
              context.host().clock().after(LOOK_MILLIS, this::endFinishedRuns);
            });
  }

  private boolean isSaved(Deployment run, LongStream progress) {
    int nodes = catalog.current().tallies().size();
    boolean patient = finished.getOrDefault(run.id(), 0) <= LOOKS_FOR_LAGGARDS;
    return progress.filter(saved -> saved >= run.tenure().until()).count()
        >= (patient ? nodes : Math.min(2, nodes));
  }
}
