package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Programs that backfill together. Each depot makes one pass over its log for them, on a flow of
 * its own, so the seals of the lane's live programs never wait behind it. When a depot's pass ends,
 * its live flow is opened again and takes the programs from there.
 */
final class BackfillCohort implements BackfillFlow.Owner {
  /**
   * The parts of the twin that a cohort works with. {@code take} gives items to the programs, and
   * {@code roomBytes} is the memory for those that wait.
   */
  record Context(
      Host host,
      LaneShard place,
      Frontier frontier,
      Evaluations evaluations,
      ProgramBudgets budgets,
      Function<Deployment, Planned> plans,
      Consumer<List<Item>> take,
      long roomBytes) {}

  /** One program's use of an extract. */
  private record Reader(long program, int send, long since) {}

  /** With what it had done and been given when it joined. */
  private record Member(Evaluation evaluation, long work, long tuples) {}

  private static final Logger LOG = LoggerFactory.getLogger(BackfillCohort.class);

  /** About a millisecond, which is how long it can keep the lane's live programs waiting. */
  private static final int TUPLES_A_TURN = 2_048;

  /** Its members may have to wait a second for their turn, and should then have enough to do. */
  private static final int MOST_WAITING_TUPLES = 65_536;

  /** Each takes an eighth of this, so that several cohorts leave room for the live depots. */
  private static final int ROOM_A_WAITING_TUPLE = 2_048;

  /** What a message counts as, so that a turn takes only so many seals. */
  private static final int TUPLES_A_MESSAGE = 16;

  /** A member that needs more than this, and more for each tuple, slows the others too much. */
  private static final long SPARE_WORK = 50_000_000;

  private static final long WORK_A_TUPLE = 200;

  // Weighing visits every member and flow, and waits the longer the more there are.
  private static final int MEMBERS_A_MILLI = 2;
  private static final long MILLIS_A_FLOW = 3;

  private final Context context;
  private final long number;
  private final CohortPlanner.Kind kind;
  private final Map<Long, Member> members = new HashMap<>();
  private final Map<String, BackfillFlow> flows = new LinkedHashMap<>();
  private final OldestFirst<BackfillFlow> oldestFirst = new OldestFirst<>();

  /** The flows that have had a seal since the last review. */
  private final Set<BackfillFlow> moved = new LinkedHashSet<>();

  private final Map<Long, List<Reader>> readers = new HashMap<>();

  /** The extracts that some program outside the cohort reads too. */
  private final Set<Long> readElsewhere = new HashSet<>();

  /** Each hands some tuples out, or applies a seal, and says how many tuples that was. */
  private final Deque<IntSupplier> steps = new ArrayDeque<>();

  private ProgramSet ids;

  /** All the twin's programs, when it last looked for members that have been removed. */
  private ProgramSet running = ProgramSet.NONE;

  private long surveyedVersion = -1;
  private long stateBytes;
  private long factsLeft;
  private long weighDue;

  /** False once it has found no message to take, until another comes or it is reviewed. */
  private boolean mayTake;

  BackfillCohort(Context context, long number, CohortPlanner.Kind kind, Set<Long> programs) {
    this.context = context;
    this.number = number;
    this.kind = kind;
    for (long program : programs) {
      context
          .evaluations
          .get(program)
          .ifPresent(
              one ->
                  members.put(program, new Member(one, one.guard().work(), one.tuplesReceived())));
    }
    ids = ProgramSet.of(members.keySet());
  }

  long number() {
    return number;
  }

  CohortPlanner.Kind kind() {
    return kind;
  }

  /** At the depot where it has most to read, as of a moment ago. */
  long factsLeft() {
    return factsLeft;
  }

  ProgramSet members() {
    return ids;
  }

  boolean has(long program) {
    return members.containsKey(program);
  }

  boolean hasEnded() {
    return flows.isEmpty();
  }

  /** Has the depot make a pass for these members, unless it is making one for them already. */
  void fetch(String depot, ProgramSet programs) {
    dropRemoved();
    ProgramSet wanted = programs.intersection(ids);
    if (wanted.isEmpty()) {
      return;
    }
    if (flows.get(depot) instanceof BackfillFlow flow) {
      if (wanted.without(flow.members()).isEmpty()) {
        return;
      }
      wanted = wanted.union(flow.members());
      flow.publish();
      stop(flow);
    }
    var route = new Route(context.place.lane(), Route.DEPOT, context.place.shard(), number);
    flows.put(depot, new BackfillFlow(context.host, route, context.frontier, this, depot, wanted));
  }

  void receive(String from, Forward message) {
    mayTake = true;
    context.frontier.heardFrom(from).map(flows::get).ifPresent(flow -> flow.receive(from, message));
  }

  /** Takes a little, if the members have worked through the last. Says whether it did. */
  boolean work() {
    if ((steps.isEmpty() && !mayTake) || backlog() > mostWaitingTuples()) {
      return false;
    }
    int done = 0;
    while (done < TUPLES_A_TURN && (!steps.isEmpty() || takeMessage())) {
      done += steps.isEmpty() ? TUPLES_A_MESSAGE : 1 + steps.remove().getAsInt();
    }
    return done > 0;
  }

  /**
   * Publishes the progress and ends the passes that are over.
   *
   * @param passEnded is told of each depot whose pass has ended
   * @return the members that it has dropped for being too slow
   */
  List<Long> review(Consumer<String> passEnded) {
    dropRemoved();
    long now = context.host.clock().steadyMillis();
    // Only a flow that has fallen silent can end without having moved.
    for (BackfillFlow flow : List.copyOf(now < weighDue ? moved : flows.values())) {
      flow.publish();
      if (flow.isOver() || flow.members().isEmpty()) {
        stop(flow);
        context.frontier.reopen(flow.depot(), flow.isGivenUp());
        flows.remove(flow.depot());
        passEnded.accept(flow.depot());
      }
    }
    moved.clear();
    mayTake = true;
    if (now < weighDue) {
      return List.of();
    }
    weighDue = now + members.size() / MEMBERS_A_MILLI + flows.size() * MILLIS_A_FLOW;
    factsLeft = flows.values().stream().mapToLong(BackfillFlow::factsLeft).max().orElse(0);
    stateBytes = members.values().stream().mapToLong(one -> one.evaluation.weighedBytes()).sum();
    ProgramSet heavy = ids.filter(this::isHeavy);
    if (heavy.size() == members.size() || hasEnded()) {
      return List.of();
    }
    drop(heavy);
    return heavy;
  }

  void abandon(String depot) {
    dropRemoved();
    if (flows.remove(depot) instanceof BackfillFlow flow) {
      while (!steps.isEmpty()) {
        var _ = steps.remove().getAsInt();
      }
      flow.publish();
      stop(flow);
    }
  }

  void stop() {
    flows.values().forEach(BackfillFlow::stop);
  }

  @Override
  public Coverage coverage(String depot) {
    return context.frontier.coverage(depot);
  }

  @Override
  public Order order(String depot, ProgramSet programs) {
    return context.frontier.order(depot, programs);
  }

  @Override
  public void publish(String depot, ProgramSet programs, Coverage claimed) {
    context.frontier.backfilled(depot, programs, claimed);
  }

  @Override
  public void take(BackfillFlow flow, byte[] body) {
    for (Item item : context.frontier.itemsOf(body)) {
      if (item instanceof Item.Shared shared) {
        share(flow, shared);
      } else if (item instanceof Item.Derived derived) {
        steps.add(() -> has(derived.program()) ? hand(List.of(item), 1) : 0);
      }
    }
  }

  @Override
  public void moved(BackfillFlow flow) {
    if (flow.equals(flows.get(flow.depot()))) {
      moved.add(flow);
    }
  }

  @Override
  public void afterTaken(Runnable task) {
    steps.add(
        () -> {
          task.run();
          return TUPLES_A_MESSAGE;
        });
  }

  private void stop(BackfillFlow flow) {
    flow.stop();
    oldestFirst.forget(flow);
    moved.remove(flow);
  }

  private void dropRemoved() {
    if (!running.equals(context.frontier.programs())) {
      running = context.frontier.programs();
      drop(ids.without(running));
    }
  }

  private void drop(ProgramSet programs) {
    if (!programs.isEmpty()) {
      programs.forEach(members::remove);
      ids = ids.without(programs);
      surveyedVersion = -1;
      flows.values().forEach(flow -> flow.retain(ids));
    }
  }

  private boolean takeMessage() {
    Optional<BackfillFlow> next =
        oldestFirst.next(
            flows.values(), this::hasMemoryFor, stateBytes, context.host.clock().steadyMillis());
    try {
      next.ifPresent(BackfillFlow::takeNext);
    } catch (In.Malformed e) {
      LOG.warn("dropped a malformed message", e);
    }
    mayTake = next.isPresent();
    return mayTake;
  }

  private boolean hasMemoryFor(BackfillFlow flow) {
    return context.budgets.stoppedAt(flow.reach()).noneMatch(this::has);
  }

  /** The twin offers a shared item to every reader of its extract, and others have had these. */
  private void share(BackfillFlow flow, Item.Shared shared) {
    survey();
    List<Reader> own = readers.getOrDefault(shared.extract(), List.of());
    if (!readElsewhere.contains(shared.extract())) {
      steps.add(() -> hand(List.of(shared), shared.tuples().size() * own.size()));
      return;
    }
    for (Reader reader : own) {
      if (flow.members().has(reader.program)) {
        steps.add(() -> hand(copiesFor(reader, shared), shared.tuples().size()));
      }
    }
  }

  private static List<Item> copiesFor(Reader reader, Item.Shared shared) {
    var copies = new ArrayList<Item>(shared.tuples().size());
    for (Tuple tuple : shared.tuples()) {
      if (tuple.stamp() >= reader.since) {
        copies.add(new Item.Derived(reader.program, 0, reader.send, tuple));
      }
    }
    return copies;
  }

  private int hand(List<Item> items, int tuples) {
    context.take.accept(items);
    return tuples;
  }

  private void survey() {
    if (surveyedVersion == context.evaluations.version()) {
      return;
    }
    surveyedVersion = context.evaluations.version();
    readers.clear();
    readElsewhere.clear();
    for (Evaluation evaluation : context.evaluations.all()) {
      Deployment program = evaluation.program();
      for (Extract extract : context.plans.apply(program).extracts()) {
        if (has(program.id())) {
          readers
              .computeIfAbsent(extract.id(), _ -> new ArrayList<>())
              .add(
                  new Reader(
                      program.id(), extract.send(), context.plans.apply(program).sinceOf(extract)));
        } else {
          readElsewhere.add(extract.id());
        }
      }
    }
  }

  private boolean isHeavy(long program) {
    Member member = requireNonNull(members.get(program));
    Evaluation evaluation = member.evaluation;
    return evaluation.guard().strains()
        || context.budgets.waitsForMemory(program)
        || evaluation.guard().work() - member.work
            > SPARE_WORK + WORK_A_TUPLE * (evaluation.tuplesReceived() - member.tuples);
  }

  private long mostWaitingTuples() {
    return Math.clamp(
        context.roomBytes / ROOM_A_WAITING_TUPLE, 2 * TUPLES_A_TURN, MOST_WAITING_TUPLES);
  }

  private long backlog() {
    long backlog = 0;
    for (Evaluation evaluation : context.evaluations.backlogged()) {
      backlog +=
          has(evaluation.program().id())
              ? Math.max(evaluation.queuedTuples(), evaluation.queuedFromDepots())
              : 0;
    }
    return backlog;
  }
}
