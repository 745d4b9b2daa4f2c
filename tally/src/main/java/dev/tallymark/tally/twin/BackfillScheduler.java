package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Groups the programs that are far behind into cohorts, each of which makes one pass over the
 * depots' logs. The more cohorts are running, the longer newcomers wait, and so the more of them
 * share the next pass. No cohort can keep another from starting for ever.
 */
final class BackfillScheduler {
  /**
   * Programs share a pass only with others of their kind. All members end together, so none should
   * be much further behind than the rest.
   *
   * @param scale 0 for programs that are less than an hour behind, and one more for each doubling
   * @param heavy whether they could not keep up with the cohorts that they were in
   */
  record Kind(int scale, boolean heavy) {
    static Kind behindBy(long millis, boolean heavy) {
      return new Kind(
          Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, millis) / HOUR_MILLIS), heavy);
    }

    /** Whether its pass is long enough to be worth waiting for company. */
    boolean isLong() {
      return scale > 0;
    }
  }

  private static final long HOUR_MILLIS = 3_600_000;

  /** Programs that are deployed one after another start together, if the gaps are this short. */
  private static final long GATHER_MILLIS = 300;

  /** With n cohorts of a kind running, the next starts after n squared times this. */
  private static final long WAIT_MILLIS = 2_000;

  private static final long LOOK_MILLIS = 50;

  /** The programs of one kind that wait for the next cohort. */
  private static final class Gathering {
    final Set<Long> programs = new TreeSet<>();
    long firstAt;
    long lastAt;
  }

  private final BackfillCohort.Context context;
  private final Alarm look;
  private final Alarm turn;
  private final Map<Kind, Gathering> gatherings = new LinkedHashMap<>();
  private final Set<Long> waiting = new HashSet<>();

  /** The programs that were too slow for their cohorts, until they wait for another. */
  private final Set<Long> dropped = new HashSet<>();

  private final Deque<BackfillCohort> cohorts = new ArrayDeque<>();
  private final Map<Long, BackfillCohort> byProgram = new HashMap<>();

  /** The depots whose live flows have left programs behind that no cohort is fetching. */
  private final Set<String> reporting = new TreeSet<>();

  /** By depot, the programs that it had left behind when they were last given to cohorts. */
  private final Map<String, ProgramSet> assigned = new HashMap<>();

  private long lastNumber;

  BackfillScheduler(BackfillCohort.Context context, Alarm turn) {
    this.context = context;
    this.turn = turn;
    look = new Alarm(context.host().clock(), this::look);
  }

  /** A seal of the depot's live flow has named programs that are far behind. */
  void reported(String depot) {
    if (!context.frontier().stranded(depot).equals(assigned.getOrDefault(depot, ProgramSet.NONE))) {
      reporting.add(depot);
      look.within(waiting.isEmpty() && cohorts.isEmpty() ? 0 : LOOK_MILLIS);
    }
  }

  void receive(long number, String from, Forward message) {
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
  }

  boolean isBusy() {
    return !cohorts.isEmpty();
  }

  boolean has(long program) {
    return byProgram.containsKey(program);
  }

  /** Lets the next cohort that can do so take a little, and says whether one did. */
  boolean work() {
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
    cohorts.forEach(BackfillCohort::stop);
  }

  private void look() {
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
    byProgram
        .entrySet()
        .removeIf(one -> one.getValue().hasEnded() || !one.getValue().has(one.getKey()));
    dropped.removeIf(program -> context.evaluations().get(program).isEmpty());
    reporting.removeIf(this::assign);
    for (Kind kind : List.copyOf(gatherings.keySet())) {
      if (gatherings.get(kind) instanceof Gathering gathering && isDue(kind, gathering)) {
        start(kind, requireNonNull(gatherings.remove(kind)).programs);
      }
    }
    if (!cohorts.isEmpty()) {
      turn.within(0);
    }
    if (!cohorts.isEmpty() || !reporting.isEmpty() || !waiting.isEmpty()) {
      look.within(LOOK_MILLIS);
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
    for (long program : others) {
      if (!waiting.contains(program) && context.budgets().isHeld(program)) {
        assigned.remove(depot);
      } else if (!waiting.contains(program)) {
        gather(program, kindOf(depot, program));
      }
    }
    return assigned.containsKey(depot);
  }

  private Kind kindOf(String depot, long program) {
    Coverage coverage = context.frontier().coverage(depot);
    long since =
        context.evaluations().get(program).map(one -> one.program().since()).orElse(Time.NEVER);
    long from = Math.max(since, coverage.of(program).horizon());
    long lag = from == Time.NEVER ? Long.MAX_VALUE : coverage.usual().horizon() - from;
    return Kind.behindBy(lag, dropped.remove(program));
  }

  private void gather(long program, Kind kind) {
    Gathering gathering = gatherings.computeIfAbsent(kind, _ -> new Gathering());
    gathering.firstAt = gathering.programs.isEmpty() ? now() : gathering.firstAt;
    gathering.lastAt = now();
    gathering.programs.add(program);
    waiting.add(program);
  }

  private boolean isDue(Kind kind, Gathering gathering) {
    long running = cohorts.stream().filter(cohort -> cohort.kind().equals(kind)).count();
    long waited = now() - gathering.firstAt;
    boolean gathered =
        !kind.isLong() || now() - gathering.lastAt >= GATHER_MILLIS || waited >= WAIT_MILLIS;
    return gathered && waited >= running * running * WAIT_MILLIS;
  }

  private void start(Kind kind, Set<Long> programs) {
    waiting.removeAll(programs);
    var cohort = new BackfillCohort(context, ++lastNumber, kind, programs);
    cohorts.add(cohort);
    programs.forEach(program -> byProgram.put(program, cohort));
    reporting.addAll(context.frontier().roster().names());
    reporting.removeIf(this::assign);
  }

  private long now() {
    return context.host().clock().steadyMillis();
  }
}
