package dev.tallymark.tally.twin;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.twin.HistoryShare.Rival;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the depots' messages into a twin no faster than its programs can work through them. While
 * they have too much, the depots get no credit and stop reading their logs. That slows all programs
 * together, and they stay at one place in each log. Only what the depots have sent counts, and a
 * few programs cannot keep the others waiting: see {@link ProgramBudgets}. But a depot still sends
 * what it has derived for a program that is held, so all wait if that fills the memory.
 *
 * <p>Depots that are live go first. Those that are far behind, and backfills, get the time that is
 * left, and their {@link HistoryShare} however busy the twin is.
 */
final class DepotIntake {
  /** Tuples that the programs have taken since they last rested, beyond which messages wait. */
  private static final long MAX_BACKLOG = 100_000;

  /** What a waiting tuple takes, with its need. */
  private static final int BYTES_A_TUPLE = 256;

  /** Adding the backlogs up visits every busy program, so it is done only after so many bytes. */
  private static final int BYTES_A_COUNT = 2_048;

  /** And after so many more for each busy program. */
  private static final int BYTES_A_PROGRAM = 128;

  /** Packed. Hundreds of depots may each have many small messages waiting. */
  private static final int LATE_BYTES_A_ROUND = 16 << 10;

  /** What a message counts as, beside its bytes. */
  private static final int BYTES_A_MESSAGE = 256;

  /** A change of pace is a message to every depot that waits. */
  private static final long REVIEW_MILLIS = 20;

  /** A review visits every program that has work. */
  private static final int PROGRAMS_PER_REVIEW_MILLI = 16;

  /** Weighing visits every program. */
  private static final long WEIGH_MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(DepotIntake.class);

  private final class Depot implements OldestFirst.Flow {
    final String name;
    final FlowQueue queue = new FlowQueue(now());
    long horizon;

    Depot(String name) {
      this.name = name;
    }

    @Override
    public FlowQueue queue() {
      return queue;
    }

    @Override
    public long horizon() {
      return horizon;
    }
  }

  private final Clock clock;
  private final Frontier frontier;
  private final Evaluations evaluations;
  private final ProgramBudgets budgets;
  private final BackfillScheduler backfills;
  private final Alarm turn;
  private final Alarm review;
  private final EqualTime history;
  private final HistoryShare share;
  private final long maxBacklog;
  private final long maxQueued;
  private final Map<String, Depot> depots = new HashMap<>();

  /** The live depots that have messages waiting, the longest wait first. */
  private final LinkedHashSet<Depot> blocked = new LinkedHashSet<>();

  /** The depots whose flows are far behind their logs. */
  private final Set<Depot> late = new LinkedHashSet<>();

  private final OldestFirst<Depot> oldestFirst = new OldestFirst<>();
  private final Set<String> withoutCredit = new LinkedHashSet<>();

  private Rival unsatisfied = Rival.BEHIND;
  private long backlog;
  private long queued;
  private long uncountedBytes;
  private long stateBytes;
  private long weighedAt;
  private long reviewedAt;

  /** {@code roomBytes} is the memory that there is for tuples that wait in the engines. */
  DepotIntake(
      Clock clock,
      Frontier frontier,
      Evaluations evaluations,
      ProgramBudgets budgets,
      BackfillScheduler backfills,
      Alarm turn,
      long roomBytes) {
    this.clock = clock;
    this.frontier = frontier;
    this.evaluations = evaluations;
    this.budgets = budgets;
    this.backfills = backfills;
    this.turn = turn;
    history =
        new EqualTime(
            clock::steadyMillis,
            List.of(this::catchUp, backfills::workOnRows, backfills::workOnCohorts));
    share = new HistoryShare(now());
    review = new Alarm(clock, this::review);
    maxBacklog = Math.min(MAX_BACKLOG, roomBytes / BYTES_A_TUPLE);
    maxQueued = maxBacklog + roomBytes / BYTES_A_TUPLE;
  }

  /** Passes a message of a depot's live flow on, now or when there is room. */
  void receive(String from, Forward message) {
    Optional<String> name = frontier.heardFrom(from);
    if (name.isEmpty() || !FlowQueue.isOrdered(message)) {
      frontier.receive(from, message);
      return;
    }
    Depot depot = depots.computeIfAbsent(name.get(), Depot::new);
    boolean mayPass = depot.queue.isEmpty() && !late.contains(depot);
    if (!depot.queue.add(from, (Forward.InFlow) message, now())) {
      frontier.busy(from, (Forward.InFlow) message);
    }
    if (mayPass
        && (!(message instanceof Forward.Data) || (blocked.isEmpty() && hasRoom(maxBacklog)))) {
      pass(depot);
    } else {
      file(depot);
      turn.within(0);
    }
    // A flood of messages would keep the alarm waiting.
    if (now() > reviewedAt + reviewMillis() && budgets.needsReview()) {
      review();
    }
  }

  /** Takes some of what has waited, and says whether it took any. */
  boolean admit() {
    boolean took = false;
    while (!blocked.isEmpty() && hasRoom(maxBacklog)) {
      pass(blocked.getFirst());
      took = true;
    }
    if (blocked.isEmpty() && evaluations.areAtRest()) {
      share.beginFreeTurn(now());
    } else {
      share.beginTurn(blocked.isEmpty() ? unsatisfied : Rival.LIVE, now());
    }
    while (share.hasTimeLeft()) {
      if (!history.round()) {
        share.lapse();
        break;
      }
      took = true;
      share.stepped(now());
      if (evaluations.arePassingOnAClose()) {
        break;
      }
    }
    return took;
  }

  /**
   * To be called when the programs have had their turn. Only those that it was too short for claim
   * more time, since among thousands some live one is woken before nearly every turn.
   */
  void noteWorkLeft() {
    unsatisfied =
        (hasWaiting() ? evaluations.awake() : Stream.<Long>empty())
            .map(this::claimOf)
            .max(Comparator.naturalOrder())
            .orElse(Rival.BEHIND);
  }

  private Rival claimOf(long program) {
    if (evaluations.isCatchingUp(program) || !isLive(program)) {
      return Rival.BEHIND;
    }
    return evaluations.isBusy(program) ? Rival.BUSY : Rival.LIVE;
  }

  /** To be called at the end of a turn. Says whether a further one could let something in. */
  boolean endTurn() {
    if (budgets.needsReview()) {
      review.within(reviewMillis());
    }
    count();
    if (!withoutCredit.isEmpty() && blocked.isEmpty() && hasRoom(maxBacklog)) {
      List<String> resumed = List.copyOf(withoutCredit);
      withoutCredit.clear();
      resumed.forEach(frontier::resume);
    }
    return !blocked.isEmpty() && hasRoom(maxBacklog);
  }

  /** A live depot has credit while there is room. One far behind may keep its window full. */
  boolean grantsCredit(String name) {
    if ((blocked.isEmpty() && hasRoom(maxBacklog)) || late.contains(depots.get(name))) {
      return true;
    }
    withoutCredit.add(name);
    return false;
  }

  boolean withholdsCredit() {
    return !blocked.isEmpty() || !withoutCredit.isEmpty();
  }

  boolean hasWaiting() {
    return !late.isEmpty() || backfills.isBusy();
  }

  void stop() {
    review.stop();
    backfills.stop();
  }

  private boolean catchUp() {
    if (late.isEmpty()) {
      return false;
    }
    if (now() > weighedAt + WEIGH_MILLIS) {
      weighedAt = now();
      stateBytes =
          evaluations.arrangements().census().bytes()
              + evaluations.all().stream().mapToLong(Evaluation::weighedBytes).sum();
    }
    long bytes = 0;
    while (bytes < LATE_BYTES_A_ROUND
        && hasRoom(maxBacklog / 2)
        && oldestFirst.next(late, stateBytes, now()).orElse(null) instanceof Depot next) {
      bytes += BYTES_A_MESSAGE + pass(next);
    }
    return bytes > 0;
  }

  /** Passes the depot's first message on, and returns its bytes of data. */
  private int pass(Depot depot) {
    FlowQueue.Message message = depot.queue.remove(now());
    try {
      frontier.receive(message.from(), message.body());
    } catch (In.Malformed e) {
      LOG.warn("dropped a malformed message from {}", message.from(), e);
    }
    blocked.remove(depot);
    file(depot);

    int bytes = message.body() instanceof Forward.Data data ? data.body().length : 0;
    uncountedBytes += bytes;
    return bytes;
  }

  private void file(Depot depot) {
    OptionalLong horizon = frontier.horizonIfLate(depot.name);
    if (horizon.isPresent()) {
      depot.horizon = horizon.getAsLong();
      late.add(depot);
    } else {
      if (late.remove(depot)) {
        oldestFirst.forget(depot);
        turn.within(0); // The others may have been waiting for it.
      }
      if (!depot.queue.isEmpty()) {
        blocked.add(depot);
      }
    }
  }

  private boolean hasRoom(long limit) {
    if (uncountedBytes > BYTES_A_COUNT + (long) BYTES_A_PROGRAM * evaluations.awakeCount()) {
      count();
    }
    return backlog <= limit && queued <= maxQueued;
  }

  private void count() {
    uncountedBytes = 0;
    backlog = 0;
    queued = 0;
    for (Evaluation evaluation : evaluations.backlogged()) {
      long program = evaluation.id();
      queued += evaluation.queuedFromDepots();
      if (isLive(program)) {
        // The live depots must not wait until a program has rested from its history.
        backlog +=
            evaluations.isCatchingUp(program)
                ? evaluation.queuedFromDepots()
                : evaluation.depotBacklog();
      }
    }
  }

  private boolean isLive(long program) {
    return !budgets.isHeld(program) && !backfills.has(program);
  }

  private long reviewMillis() {
    return REVIEW_MILLIS + evaluations.awakeCount() / PROGRAMS_PER_REVIEW_MILLI;
  }

  private void review() {
    reviewedAt = now();
    long waitedMillis =
        blocked.stream().mapToLong(depot -> depot.queue.waitedMillis(now())).max().orElse(0);
    if (budgets.review(waitedMillis, !hasRoom(late.isEmpty() ? maxBacklog : maxBacklog / 2))) {
      turn.within(0);
    }
    if (budgets.needsReview()) {
      review.within(reviewMillis());
    }
  }

  private long now() {
    return clock.steadyMillis();
  }
}
