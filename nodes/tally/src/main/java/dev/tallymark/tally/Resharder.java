package dev.tallymark.tally;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.Resharding;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.RunToMove.Step;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.replace.Replacements;
import dev.tallymark.tally.replace.Workers;
import dev.tallymark.tally.view.Lookout;
import dev.tallymark.tally.view.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Sees a resharding through: gives each run of the leaving generation a successor, has those take
 * over, and ends the generation. All that it goes by is in the catalog, so any node can take any
 * step, and two may at once. To spare the planning, a node leaves that to the nodes before it for
 * as long as successors keep coming.
 */
final class Resharder {
  private static final long LOOK_MILLIS = 250;
  private static final long TURN_MILLIS = 2_000;

  /** Of one priority. Each has its state, and its plan in the catalog, twice. */
  private static final int MOST_BACKFILLING = 512;

  private static final int BATCH_RUNS = 128;
  private static final int BATCH_BYTES = 256 << 10;

  /** The fleet may cure a run that has stopped, or one twin copy it from the other, by itself. */
  private static final long SUSPENDED_MILLIS = 5_000;

  private static final long SUSPENDED_ALONE_MILLIS = 30_000;

  private static final long FIRST_RETRY_MILLIS = 1_000;
  private static final long LONGEST_RETRY_MILLIS = 600_000;

  /** Why a run has no successor, and when that is tried again. */
  private record Setback(Step step, String reason, long retryAt, long waitMillis) {}

  private record Attempt(Deployment run, long progress, Optional<String> suspension) {}

  private final Host host;
  private final Genesis genesis;
  private final Catalog catalog;
  private final Answers answers;
  private final Lookout lookout;
  private final Predicate<Priority> hasCaughtUp;
  private final Takeovers takeovers;
  private final Workers planners;
  private final ImmovablePrograms immovable;
  private final ExpiryRelease expiry;
  private final Alarm look;

  // By the ids of runs.
  private final Map<Long, Setback> setbacks = new HashMap<>();
  private final Map<Long, Long> stoppedSince = new HashMap<>();

  private long newestRun;
  private long othersTurnSince;
  private int batchRuns = BATCH_RUNS;
  private boolean adding;
  private int changesUnderWay;
  private long mayLookAtTwins = Long.MIN_VALUE;

  Resharder(
      Host host,
      Genesis genesis,
      Catalog catalog,
      Answers answers,
      Replacements replacements,
      Lookout lookout,
      Predicate<Priority> hasCaughtUp) {
    this.host = host;
    this.genesis = genesis;
    this.catalog = catalog;
    this.answers = answers;
    this.lookout = lookout;
    this.hasCaughtUp = hasCaughtUp;
    takeovers = new Takeovers(host.clock(), catalog, answers, replacements);
    planners = new Workers(host, "reshard");
    immovable = new ImmovablePrograms(genesis, catalog, answers, replacements, planners);
    expiry = new ExpiryRelease(host, catalog, immovable);
    look = new Alarm(host.clock(), this::look);
  }

  /** To be called once the answers follow this version. */
  void follow(Fleet fleet) {
    if (fleet.generations().leaving().isPresent() && !look.isSet()) {
      othersTurnSince = now();
      look.within(0);
    }
  }

  /** See {@link Tally#findImmovable}. */
  void findImmovable(Consumer<List<String>> done) {
    Generation present = catalog.current().generation();
    immovable.find(
        present::equals,
        here -> {
          if (here.isEmpty()) {
            done.accept(here);
          } else {
            // If neither way can end, the operator may choose.
            immovable.find(
                other -> !other.equals(present),
                there -> done.accept(there.isEmpty() ? here : List.of()));
          }
        });
  }

  List<RunToMove> runsToMove() {
    return leavingRuns(catalog.current()).stream().map(this::describe).toList();
  }

  /** Health takes no token, so it names no program. */
  Optional<String> warning() {
    return catalog.current().generations().leaving().isEmpty()
            || runsToMove().stream().noneMatch(one -> one.step() == Step.BLOCKED)
        ? Optional.empty()
        : Optional.of(
            "the resharding waits for a program that cannot move; `tallymark reshard` says what to do");
  }

  private RunToMove describe(Deployment run) {
    if (run.successor().isPresent()) {
      long start = run.successor().get().startPoint().start();
      return isGathering(run)
          ? new RunToMove(run, Step.GATHERING, OptionalLong.of(start), "")
          : new RunToMove(run, Step.BACKFILLING, OptionalLong.empty(), "");
    }
    if (setbacks.get(run.id()) instanceof Setback setback) {
      return new RunToMove(run, setback.step, OptionalLong.empty(), setback.reason);
    }
    if (canBeSucceeded(run)) {
      return new RunToMove(
          run,
          Step.QUEUED,
          OptionalLong.empty(),
          run.previousRun().isPresent() ? "its change of priority has yet to end" : "");
    }
    if (QuestionName.isQuestion(run.name())) {
      return new RunToMove(run, Step.ENDING, OptionalLong.empty(), "");
    }
    if (answers.suspended(run).isPresent()) {
      return new RunToMove(
          run,
          Step.BLOCKED,
          OptionalLong.empty(),
          "it is suspended. Resume it, replace it or remove it");
    }
    return run.tenure().until() != Time.FOR_EVER
        ? new RunToMove(run, Step.ENDING, OptionalLong.of(run.tenure().until()), "")
        : new RunToMove(
            run,
            Step.BLOCKED,
            OptionalLong.empty(),
            "only a new version can go on from its plan. Resume it, which makes one");
  }

  private static List<Deployment> leavingRuns(Fleet fleet) {
    return fleet
        .restartable()
        .filter(run -> !run.generation().equals(fleet.generation()))
        .sorted(Comparator.comparingInt(run -> Priority.BY_PRIORITY.indexOf(run.priority())))
        .toList();
  }

  private static boolean canBeSucceeded(Deployment run) {
    return !QuestionName.isQuestion(run.name()) && (run.isStranded() || run.canBePlannedAgain());
  }

  private boolean isGathering(Deployment run) {
    long start = run.successor().orElseThrow().startPoint().start();
    return start > Math.max(answers.progress(run), run.startPoint().start());
  }

  private void look() {
    Fleet fleet = catalog.current();
    if (!(fleet.generations().leaving().orElse(null) instanceof Generation leaving)) {
      setbacks.clear();
      stoppedSince.clear();
      expiry.forget();
      return;
    }
    look.within(LOOK_MILLIS);
    List<Deployment> runs = leavingRuns(fleet);
    if (runs.isEmpty()) {
      endOnceGood(leaving);
      return;
    }
    expiry.look(runs.size());
    List<Deployment> known = runs.stream().filter(run -> hasCaughtUp.test(run.priority())).toList();
    List<Deployment> succeeded = known.stream().filter(run -> run.successor().isPresent()).toList();
    List<Change.Takeover> due = takeovers.due(succeeded);
    if (changesUnderWay == 0) {
      WrittenOffSites lost = WrittenOffSites.of(fleet);
      succeeded.forEach(run -> giveUpIfHopeless(run, lost));
      if (!due.isEmpty()) {
        propose(new Change.TakeOver(due));
      }
    }
    if (isItsTurn(fleet) && !WrittenOffSites.of(fleet).isUnderWay()) {
      addSuccessors(nextAttempts(known), fleet);
    }
  }

  private boolean isItsTurn(Fleet fleet) {
    long newest = newestRun(fleet);
    if (!adding && newest > newestRun) {
      othersTurnSince = now();
    }
    newestRun = Math.max(newestRun, newest);
    return !adding && now() - othersTurnSince >= TURN_MILLIS * fleet.tallies().indexOf(host.name());
  }

  private static long newestRun(Fleet fleet) {
    return fleet
        .restartable()
        .flatMap(run -> run.successor().stream())
        .mapToLong(Deployment::id)
        .max()
        .orElse(0);
  }

  private void giveUpIfHopeless(Deployment run, WrittenOffSites lost) {
    Deployment successor = run.successor().orElseThrow();
    List<Tally.Stop> stops = answers.in(successor.lane()).stops(successor.id());
    if (Resharding.isOutdated(successor, lost)) {
      propose(new Change.EndPreviousRun(run.id()));
    } else if (hasLasted(successor, !stops.isEmpty(), SUSPENDED_ALONE_MILLIS)
        || answers.hasStopped(successor)) {
      String reason =
          stops.stream().map(Tally.Stop::reason).findFirst().orElse("answers were lost");
      setBack(
          run, Step.BLOCKED, "it stopped on the new shards, and will be tried again: " + reason);
      propose(new Change.EndPreviousRun(run.id()));
    }
  }

  private boolean hasLasted(Deployment run, boolean isStopped, long millis) {
    if (!isStopped) {
      stoppedSince.remove(run.id());
      return false;
    }
    return now() - stoppedSince.computeIfAbsent(run.id(), _ -> now()) >= millis;
  }

  private List<Attempt> nextAttempts(List<Deployment> runs) {
    var backfilling = new HashMap<Priority, Integer>();
    runs.stream()
        .filter(run -> run.successor().isPresent() && !isGathering(run))
        .forEach(run -> backfilling.merge(run.priority(), 1, Integer::sum));
    var attempts = new ArrayList<Attempt>();
    for (Deployment run : runs) {
      if (attempts.size() == batchRuns
          || !canBeSucceeded(run)
          || (setbacks.get(run.id()) instanceof Setback last && now() < last.retryAt)) {
        continue;
      }
      boolean isStopped = answers.hasStopped(run);
      Optional<String> suspension = run.options().suspension();
      if (hasLasted(run, isStopped, SUSPENDED_MILLIS) && suspension.isEmpty()) {
        suspension =
            answers.in(run.lane()).stops(run.id()).stream().map(Tally.Stop::reason).findFirst();
      }
      if (suspension.isPresent()
          || run.isStranded()
          || (!isStopped
              && run.previousRun().isEmpty()
              && backfilling.merge(run.priority(), 1, Integer::sum) <= MOST_BACKFILLING)) {
        attempts.add(new Attempt(run, answers.progress(run), suspension));
      }
    }
    return attempts;
  }

  private void addSuccessors(List<Attempt> attempts, Fleet fleet) {
    if (attempts.isEmpty()) {
      return;
    }
    adding = true;
    var planner = new SuccessorPlanner(genesis, fleet);
    planners.map(
        attempts,
        attempt -> plan(attempt, planner),
        verdicts -> {
          var successors = new ArrayList<Change.Successor>();
          long bytes = 0;
          for (int i = 0; i < attempts.size(); i++) {
            Attempt attempt = attempts.get(i);
            Optional<SuccessorPlanner.Verdict> verdict = verdicts.get(i);
            if (verdict.orElse(null) instanceof SuccessorPlanner.Blocked(String reason)) {
              setBack(attempt.run, Step.BLOCKED, reason);
            } else if (bytes < BATCH_BYTES) {
              Optional<CompiledProgram> plan =
                  verdict.map(it -> ((SuccessorPlanner.Plan) it).compiled());
              bytes += plan.map(it -> it.plan().bytes() + it.outline().bytes()).orElse(0);
              successors.add(new Change.Successor(attempt.run.id(), plan, attempt.suspension));
            }
          }
          if (successors.isEmpty()) {
            adding = false;
          } else {
            catalog.propose(
                new Change.AddSuccessors(fleet.generation(), successors),
                outcome -> added(successors, outcome));
          }
        });
  }

  private static Optional<SuccessorPlanner.Verdict> plan(
      Attempt attempt, SuccessorPlanner planner) {
    return attempt.run.isStranded()
        ? Optional.empty()
        : Optional.of(
            attempt.suspension.isPresent()
                ? planner.fromItsOwnStart(attempt.run)
                : planner.after(attempt.run, attempt.progress));
  }

  /** The catalog gives no reason for a refusal. If it is too full for many, it may take one. */
  private void added(List<Change.Successor> successors, Catalog.Outcome outcome) {
    adding = false;
    if (outcome == Catalog.Outcome.CHANGED) {
      newestRun = Math.max(newestRun, newestRun(catalog.current()));
      batchRuns = Math.min(2 * batchRuns, BATCH_RUNS);
    } else if (outcome == Catalog.Outcome.REFUSED && successors.size() > 1) {
      batchRuns = successors.size() / 2;
    } else if (outcome == Catalog.Outcome.REFUSED) {
      leavingRuns(catalog.current()).stream()
          .filter(run -> run.id() == successors.getFirst().of() && run.successor().isEmpty())
          .forEach(
              run ->
                  setBack(
                      run,
                      Step.QUEUED,
                      "the catalog had no room for a second plan, or facts expired meanwhile"));
    }
  }

  private void setBack(Deployment run, Step step, String reason) {
    long wait =
        setbacks.get(run.id()) instanceof Setback last
            ? Math.min(2 * last.waitMillis, LONGEST_RETRY_MILLIS)
            : FIRST_RETRY_MILLIS;
    setbacks.put(run.id(), new Setback(step, reason, now() + wait, wait));
  }

  /**
   * The old twins may be the only ones to know how far a silent site had come, which a write-off
   * needs. A new twin is good only once it has heard every depot.
   */
  private void endOnceGood(Generation leaving) {
    if (changesUnderWay > 0 || now() < mayLookAtTwins) {
      return;
    }
    mayLookAtTwins = Long.MAX_VALUE;
    lookout.look(
        view -> {
          mayLookAtTwins = now() + FIRST_RETRY_MILLIS;
          if (view.fleet().generations().leaving().equals(Optional.of(leaving))
              && areNewTwinsGood(view)) {
            propose(new Change.EndResharding(leaving));
          }
        });
  }

  private static boolean areNewTwinsGood(View view) {
    List<List<String>> shards = view.fleet().shards();
    return IntStream.range(0, shards.size())
        .allMatch(
            shard ->
                shards.get(shard).stream()
                    .limit(2)
                    .allMatch(node -> view.goodTwins().contains(new TwinName(shard, node))));
  }

  private void propose(Change change) {
    changesUnderWay++;
    catalog.propose(change, _ -> changesUnderWay--);
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
