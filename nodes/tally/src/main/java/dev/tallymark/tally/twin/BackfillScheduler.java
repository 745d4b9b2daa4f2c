package dev.tallymark.tally.twin;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Runs the cohorts, each of which makes one pass over the depots' logs for programs that are far
 * behind. {@link CohortPlanner} says which programs share one. The {@link RowBackfills} do the same
 * for arrangements.
 */
final class BackfillScheduler {
  private static final long LOOK_MILLIS = 50;

  /** A look visits each member at each depot that has moved, so looks get only a twentieth. */
  private static final int LOOK_REST = 20;

  private static final long FREE_LOOK_MILLIS = 4;
  private static final long LONGEST_REST_MILLIS = 3_000;

  private final BackfillCohort.Context context;
  private final Alarm look;
  private final Alarm turn;
  private final RowBackfills rows;
  private final CohortPlanner planner;

  /** The programs that were too slow for their cohorts, until they wait for another. */
  private final Set<Long> dropped = new HashSet<>();

  private final Deque<BackfillCohort> cohorts = new ArrayDeque<>();

  /** The depots whose live flows have left programs behind that no cohort is fetching. */
  private final Set<String> reporting = new TreeSet<>();

  /** By depot, the programs that it had left behind when they were last given to cohorts. */
  private final Map<String, ProgramSet> assigned = new HashMap<>();

  /** Of all the cohorts. */
  private ProgramSet members = ProgramSet.NONE;

  private long lastNumber;
  private long restsUntil = Long.MIN_VALUE;
  private boolean shortestsTurn;

  /** Of the largest depot that has left a program behind. */
  private long mostFacts;

  /** {@code withPrograms} is for {@link GatheredRows}. */
  BackfillScheduler(BackfillCohort.Context context, Alarm turn, Consumer<Runnable> withPrograms) {
    this.context = context;
    this.turn = turn;
    planner = new CohortPlanner(context.evaluations().arrangements()::crowdHoldsUntil);
    look = new Alarm(context.host().clock(), this::look);
    rows =
        new RowBackfills(
            new RowPass.Context(
                context.host(),
                context.place(),
                context.frontier(),
                context.frontier().rows(),
                context.evaluations()::areHurried,
                () -> context.evaluations().all().size(),
                withPrograms),
            () -> ++lastNumber,
            turn);
  }

  /** A seal of the depot's live flow has named programs or arrangements that are far behind. */
  void reported(String depot) {
    if (!context.frontier().rows().history().stranded(depot).isEmpty()) {
      rows.reported();
    }
    if (!context.frontier().stranded(depot).equals(assigned.getOrDefault(depot, ProgramSet.NONE))) {
      reporting.add(depot);
      lookWithin(planner.isEmpty() && cohorts.isEmpty() ? 0 : LOOK_MILLIS);
    }
  }

  void receive(long number, String from, Forward message) {
    rows.receive(number, from, message);
    for (BackfillCohort cohort : cohorts) {
      if (cohort.number() == number) {
        cohort.receive(from, message);
        turn.within(0);
      }
    }
  }

  /** Hands out what has been taken from the depot, and takes no more from it. */
  void abandon(String depot) {
    cohorts.forEach(cohort -> cohort.abandon(depot));
    rows.abandon(depot);
  }

  boolean isBusy() {
    return !cohorts.isEmpty() || rows.isBusy();
  }

  boolean has(long program) {
    return members.has(program);
  }

  /** Takes a little of what the depots have sent, and says whether it did. */
  boolean workOnRows() {
    return rows.work();
  }

  /** The same for the cohorts. Every other turn goes to the shortest. */
  boolean workOnCohorts() {
    shortestsTurn = !shortestsTurn;
    if (shortestsTurn) {
      var shortestFirst = new ArrayList<>(cohorts);
      shortestFirst.sort(Comparator.comparingInt(cohort -> cohort.kind().scale()));
      return shortestFirst.stream().anyMatch(BackfillCohort::work);
    }
    for (int left = cohorts.size(); left > 0; left--) {
      cohorts.add(cohorts.remove());
      if (cohorts.getLast().work()) {
        return true;
      }
    }
    return false;
  }

  void stop() {
    look.stop();
    rows.stop();
    cohorts.forEach(BackfillCohort::stop);
  }

  private void lookWithin(long millis) {
    look.by(Math.max(now() + millis, restsUntil));
  }

  private void look() {
    long start = now();
    for (BackfillCohort cohort : List.copyOf(cohorts)) {
      List<Long> heavy = cohort.review(assigned::remove);
      dropped.addAll(heavy);
      if (!heavy.isEmpty()) {
        reporting.addAll(context.frontier().roster().names());
      }
      if (cohort.hasEnded()) {
        cohorts.remove(cohort);
      }
    }

    dropped.removeIf(program -> context.evaluations().get(program).isEmpty());
    reporting.removeIf(this::assign);
    if (!planner.isEmpty()) {
      var running =
          cohorts.stream()
              .map(one -> new CohortPlanner.Running(one.kind(), one.factsLeft()))
              .toList();
      planner.takeDue(running, mostFacts, now()).forEach(this::start);
    }
    reporting.removeIf(this::assign);
    members =
        cohorts.stream().map(BackfillCohort::members).reduce(ProgramSet.NONE, ProgramSet::union);
    if (!cohorts.isEmpty()) {
      turn.within(0);
    }
    long excess = now() - start - FREE_LOOK_MILLIS;
    restsUntil = now() + Math.clamp(LOOK_REST * excess, 0, LONGEST_REST_MILLIS);
    if (!cohorts.isEmpty() || !reporting.isEmpty() || !planner.isEmpty()) {
      lookWithin(LOOK_MILLIS);
    }
  }

  /** Says whether every program that the depot has left behind is in a cohort or waits for one. */
  private boolean assign(String depot) {
    assigned.put(depot, context.frontier().stranded(depot));
    ProgramSet others = context.frontier().stranded(depot);
    for (BackfillCohort cohort : cohorts) {
      ProgramSet members = others.intersection(cohort.members());
      if (!members.isEmpty()) {
        cohort.fetch(depot, members);
        others = others.without(members);
      }
    }
    mostFacts = Math.max(mostFacts, context.frontier().coverage(depot).usual().closedFacts());
    for (long program : others.without(planner.waiting())) {
      if (context.budgets().isHeld(program)) {
        assigned.remove(depot);
      } else {
        context
            .evaluations()
            .get(program)
            .ifPresent(one -> planner.add(program, kindOf(depot, one), now()));
      }
    }
    return assigned.containsKey(depot);
  }

  private CohortPlanner.Kind kindOf(String depot, Evaluation evaluation) {
    Coverage coverage = context.frontier().coverage(depot);
    long program = evaluation.program().id();
    long from =
        Math.max(SwitchedOffDepots.owedFrom(evaluation.planned()), coverage.of(program).horizon());
    long behind =
        from == Time.NEVER ? Long.MAX_VALUE : Saturating.subtract(coverage.usual().horizon(), from);
    return CohortPlanner.Kind.behindBy(
        behind, evaluation.planned().outline().remainder().isPresent(), dropped.remove(program));
  }

  private void start(CohortPlanner.Start due) {
    cohorts.add(new BackfillCohort(context, ++lastNumber, due.kind(), due.programs()));
    reporting.addAll(context.frontier().roster().names());
  }

  private long now() {
    return context.host().clock().steadyMillis();
  }
}
