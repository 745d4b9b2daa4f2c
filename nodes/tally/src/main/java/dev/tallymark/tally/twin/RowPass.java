package dev.tallymark.tally.twin;

import dev.tallymark.node.Host;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.arrange.RowHistory;
import dev.tallymark.tally.arrange.RowIntake;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Arrangements that backfill together. Each depot makes one pass over its log for them, on a flow
 * of its own, so no live seal waits behind their rows (I6). Its live flow then takes them over.
 *
 * <p>It keeps the depots level in event time, by taking from the one that is furthest back. Rows
 * leave an arrangement in the order in which they came, so a small depot that ran days ahead of the
 * hub would pin them all.
 *
 * <p>The larger its arrangements are, the more rows it gathers before it appends any. Their keys
 * then lie close together in the index, and the workers are woken seldom. It gathers the next
 * meanwhile, so the depots go on sending. See
 * journal/history-is-indexed-in-large-sorted-batches.md.
 */
final class RowPass implements BackfillFlow.Owner {
  /**
   * @param isUrgent tells whether the programs that are furthest ahead are answering a close
   * @param programs counts those of the twin
   * @param withPrograms see {@link GatheredRows}
   */
  record Context(
      Host host,
      LaneShard place,
      Frontier frontier,
      RowIntake rows,
      BooleanSupplier isUrgent,
      IntSupplier programs,
      Consumer<Runnable> withPrograms) {}

  /** Unpacked. That is about a millisecond, which is how long it can keep live programs waiting. */
  private static final int URGENT_BYTES_A_WORKER = 64 << 10;

  /** Otherwise it takes at least so much, if it is there, since it is dear to wake the workers. */
  private static final int LEAST_BYTES_A_WORKER = 256 << 10;

  /** A close that comes meanwhile waits for about a tenth of a second. */
  private static final long MOST_BYTES_A_WORKER = 12 << 20;

  /** Beside live critical programs it takes only this part of that. */
  private static final int CRITICAL_PART = 8;

  /** It gathers about a sixth of the rows that are there. */
  private static final int BYTES_A_STORED_ROW = 8;

  /**
   * It waits for them about a second for each twelve million that are there. Each doubling of a
   * batch saves an eighth of what a row's key costs.
   */
  private static final int STORED_ROWS_A_MILLI = 12 << 10;

  private static final long LONGEST_GATHERING_MILLIS = 3_000;

  /** Closes that keep coming put a long turn off for only so long. */
  private static final long LONGEST_URGENCY_MILLIS = 300;

  /** While room is short, a turn takes this part of the room that is left beyond the least. */
  private static final int ROOM_PART = 256;

  private static final long LEAST_ROOM_BYTES = 64 << 20;

  /**
   * How far a depot may be ahead of the slowest, in event time. The hub needs many round trips for
   * one close, and the others' rows keep the twin busy meanwhile.
   */
  private static final long LEAD_MILLIS = 1_200_000;

  private static final int MOST_MESSAGES_A_TURN = 4_096;

  /** A depot that is heard, but sends nothing for so long, is no longer waited for. */
  private static final long STALL_MILLIS = 10_000;

  private final Context context;
  private final long number;
  private final long beganAt;
  private final Map<String, BackfillFlow> flows = new LinkedHashMap<>();
  private final OldestFirst<BackfillFlow> oldestFirst = new OldestFirst<>(LEAD_MILLIS);

  private final Set<BackfillFlow> moved = new LinkedHashSet<>();
  private ProgramSet members;
  private List<RowSelection> selections = List.of();
  private GatheredRows gathering;
  private @Nullable GatheredRows appending;

  /** When it last had nothing gathered, and when it last had no reason to put a turn off. */
  private long gatheringSince;

  private long putOffSince;

  /** Whether the last seal of a flow is among what it has gathered. */
  private boolean hasLastSeal;

  /** Whether a program of the twin waits for no first backfill. */
  private boolean servesLivePrograms = true;

  private long unhinderedAt;

  /** Whether a depot has yet to say how far behind the members are, or a member's readers lag. */
  private boolean waits;

  /** False once it has found no message to take, until another comes or it is reviewed. */
  private boolean mayTake;

  RowPass(Context context, long number, ProgramSet members) {
    this.context = context;
    this.number = number;
    this.members = members;
    beganAt = now();
    unhinderedAt = beganAt;
    gathering = newGathering();
  }

  long number() {
    return number;
  }

  ProgramSet members() {
    return members;
  }

  void receive(String from, Forward message) {
    mayTake = true;
    context.frontier.heardFrom(from).map(flows::get).ifPresent(flow -> flow.receive(from, message));
  }

  /** Removes the members whose readers have held the others up for long. */
  ProgramSet dropSlow() {
    ProgramSet slow = members.filter(context.rows.history()::outrunsReaders);
    if (slow.isEmpty() || slow.size() == members.size()) {
      unhinderedAt = now();
    }
    if (now() - unhinderedAt < STALL_MILLIS) {
      return ProgramSet.NONE;
    }
    members = members.without(slow);
    return slow;
  }

  /** Opens and ends flows, so that they fetch what is wanted. Says whether anything is. */
  boolean review(ProgramSet wanted) {
    RowHistory history = context.rows.history();
    members = members.intersection(wanted);
    List<RowSelection> before = selections;
    selections = history.selections(members);
    waits = members.stream().anyMatch(history::outrunsReaders);
    for (String depot : context.frontier.roster().names()) {
      ProgramSet lacking = members.intersection(history.stranded(depot));
      if (flows.get(depot) instanceof BackfillFlow flow) {
        if (flow.isGivenUp()) {
          end(flow);
          continue;
        }
        if (!flow.members().equals(lacking) || !selections.equals(before)) {
          abandon(depot);
        }
      }
      if (context.frontier.isSilent(depot)) {
        continue;
      }
      if (!lacking.isEmpty() && !flows.containsKey(depot)) {
        var route = new Route(context.place.lane(), Route.DEPOT, context.place.shard(), number);
        flows.put(
            depot, new BackfillFlow(context.host, route, context.frontier, this, depot, lacking));
      }
      waits |= now() - beganAt < STALL_MILLIS && history.awaitsReply(depot, members);
    }
    servesLivePrograms = history.countWaitingPrograms() < context.programs.getAsInt();
    mayTake = true;
    return !members.isEmpty();
  }

  /** Takes some messages, or appends some rows, or both. Says whether it did. */
  boolean work() {
    boolean hasTaken = !waits && mayTake && takeMessages() > 0;
    if (appending == null && isDue()) {
      appending = gathering;
      gathering = newGathering();
      hasLastSeal = false;
      putOffSince = now();
    }
    if (!(appending instanceof GatheredRows rows) || isPutOff(rows)) {
      return hasTaken;
    }
    if (rows.append(this::refuse)) {
      appending = null;
      publishMoved();
    }
    putOffSince = now();
    return true;
  }

  private GatheredRows newGathering() {
    return new GatheredRows(
        context.rows, context.host.workers(), context.withPrograms, this::isOpen);
  }

  private boolean isOpen(BackfillFlow flow) {
    return flows.get(flow.depot()) == flow;
  }

  /** A review brings a turn, so the wait needs no alarm of its own. */
  private boolean isDue() {
    if (gathering.isEmpty()) {
      return false;
    }
    long patience = context.rows.rowsOf(members) / STORED_ROWS_A_MILLI;
    return hasLastSeal
        || gathering.bytes() >= bytesWorthWaitingFor()
        || now() - gatheringSince >= Math.min(patience, LONGEST_GATHERING_MILLIS);
  }

  private boolean isPutOff(GatheredRows rows) {
    return isUrgent()
        && rows.bytes() > 2L * URGENT_BYTES_A_WORKER * context.host.workers().count()
        && now() - putOffSince < LONGEST_URGENCY_MILLIS;
  }

  private boolean isUrgent() {
    return servesLivePrograms && context.isUrgent.getAsBoolean();
  }

  private void publishMoved() {
    for (BackfillFlow flow : List.copyOf(moved)) {
      flow.publish();
      if (flow.isOver()) {
        end(flow);
      }
    }
    moved.clear();
    context.frontier.paceRows();
  }

  void abandon(String depot) {
    if (flows.remove(depot) instanceof BackfillFlow flow) {
      flow.stop();
      oldestFirst.forget(flow);
      moved.remove(flow);
    }
  }

  void stop() {
    flows.values().forEach(BackfillFlow::stop);
  }

  @Override
  public Coverage coverage(String depot) {
    return context.rows.coverage(depot);
  }

  @Override
  public Order order(String depot, ProgramSet some) {
    return context.frontier.orderRows(depot, some);
  }

  @Override
  public long stallMillis() {
    return STALL_MILLIS;
  }

  @Override
  public void take(BackfillFlow flow, byte[] body) {
    gathering.add(flow, body);
  }

  @Override
  public void afterTaken(Runnable task) {
    gathering.addSeal(task);
  }

  @Override
  public void moved(BackfillFlow flow) {
    if (isOpen(flow)) {
      moved.add(flow);
    }
  }

  @Override
  public void publish(String depot, ProgramSet some, Coverage claimed) {
    context.frontier.rowsBackfilled(depot, some, claimed.usual());
  }

  /** Takes all that the hindmost flow has of one close, then of the next. Returns how many. */
  private int takeMessages() {
    long bytes = mostBytes();
    gatheringSince = gathering.isEmpty() ? now() : gatheringSince;
    int messages = 0;
    oldestFirst.chooseAgain();
    BackfillFlow flow = null;
    for (; gathering.bytes() < bytes && messages < MOST_MESSAGES_A_TURN; messages++) {
      if (flow == null) {
        flow = oldestFirst.next(flows.values(), this::mayGoOn, Long.MAX_VALUE, now()).orElse(null);
      }
      if (flow == null) {
        mayTake = false;
        break;
      }
      flow = takeFrom(flow) ? flow : null;
    }
    return messages;
  }

  private long mostBytes() {
    long least =
        (long) context.host.workers().count()
            * (isUrgent() ? URGENT_BYTES_A_WORKER : LEAST_BYTES_A_WORKER);
    return context.rows.isShortOfRoom()
        ? Math.clamp((context.rows.freeBytes() - LEAST_ROOM_BYTES) / ROOM_PART, 1, least)
        : Math.max(least, bytesWorthWaitingFor());
  }

  private long bytesWorthWaitingFor() {
    if (context.rows.isShortOfRoom()) {
      return 0;
    }
    long most = MOST_BYTES_A_WORKER * context.host.workers().count();
    if (servesLivePrograms && context.place.lane().isCritical()) {
      most /= CRITICAL_PART;
    }
    return Math.min(
        BYTES_A_STORED_ROW * context.rows.rowsOf(members),
        Math.min(most, context.rows.mostBytesAtOnce()));
  }

  /** Says whether the flow has more of the same close. */
  private boolean takeFrom(BackfillFlow flow) {
    long horizon = flow.horizon();
    try {
      flow.takeNext();
    } catch (In.Malformed _) {
      refuse(flow);
      return false;
    }
    hasLastSeal |= flow.horizon() == Time.FOR_EVER;
    return flow.horizon() == horizon && !flow.queue().isEmpty();
  }

  /** It stops only if no member waits for it, or two depots could wait for each other (I5). */
  private boolean mayGoOn(BackfillFlow flow) {
    boolean isStopped = false;
    for (Map.Entry<Long, Long> stop : context.frontier.terms().rowPace().stops().entrySet()) {
      if (flow.members().has(stop.getKey())) {
        if (context.rows.history().closeOf(flow.depot(), stop.getKey()) < stop.getValue()) {
          return true;
        }
        isStopped = true;
      }
    }
    return !isStopped;
  }

  /** Its later seals would count what has been dropped (I3). */
  private void refuse(BackfillFlow flow) {
    context.host.watchdog().sawDefect("a depot's old rows are those that were ordered");
    abandon(flow.depot());
  }

  private void end(BackfillFlow flow) {
    abandon(flow.depot());
    context.rows.forgetStranded(flow.depot(), flow.members());
    context.frontier.reopen(flow.depot(), flow.isGivenUp());
  }

  private long now() {
    return context.host.clock().steadyMillis();
  }
}
