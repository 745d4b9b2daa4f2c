package dev.tallymark.tally.twin;

import dev.tallymark.node.Host;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.arrange.RowHistory;
import dev.tallymark.tally.arrange.RowIntake;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Arrangements that backfill together. Each depot makes one pass over its log for them, on a flow
 * of its own, so no live seal waits behind their rows (I6). Its live flow then takes them over.
 *
 * <p>It keeps the depots level in event time, by taking from the one that is furthest back. Rows
 * leave an arrangement in the order in which they came, so a small depot that ran days ahead of the
 * hub would pin them all.
 */
final class RowPass implements BackfillFlow.Owner {
  /** {@code isUrgent} tells whether live answers are waiting for the twin. */
  record Context(
      Host host, LaneShard place, Frontier frontier, RowIntake rows, BooleanSupplier isUrgent) {}

  /** A message of rows that has been taken from its flow, and is yet to be appended. */
  private static final class Message {
    final BackfillFlow flow;
    final byte[] body;

    /** Null if it is malformed. */
    @Nullable List<Item> items;

    Message(BackfillFlow flow, byte[] body) {
      this.flow = flow;
      this.body = body;
    }
  }

  /** Packed. That is about a millisecond, which is how long it can keep live programs waiting. */
  private static final int BYTES_A_WORKER = 32 << 10;

  /** Otherwise it takes this many times as much, since it is dear to wake the workers. */
  private static final int CALM_FACTOR = 4;

  /** The larger an index of keys is, the more rows it takes to share its pages. */
  private static final long ROWS_A_FACTOR = 1 << 21;

  private static final int LARGEST_FACTOR = 32;

  /** A close that comes meanwhile waits for up to a tenth of a second. */
  private static final long MOST_BYTES_A_TURN = 8 << 20;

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
  private final List<Message> taken = new ArrayList<>();
  private final Set<BackfillFlow> moved = new LinkedHashSet<>();
  private ProgramSet members;
  private List<RowSelection> selections = List.of();
  private int takenBytes;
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
    mayTake = true;
    return !members.isEmpty();
  }

  /** Appends some rows, and lets the seals that count them take effect. Says whether it did. */
  boolean work() {
    if (waits || !mayTake) {
      return false;
    }
    int messages = takeMessages();
    appendTaken();
    for (BackfillFlow flow : List.copyOf(moved)) {
      flow.publish();
      if (flow.isOver()) {
        end(flow);
      }
    }
    moved.clear();
    if (messages > 0) {
      context.frontier.paceRows();
    }
    return messages > 0;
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
    taken.add(new Message(flow, body));
    takenBytes += body.length;
  }

  /** Nothing is published before all that has been taken is appended. */
  @Override
  public void afterTaken(Runnable task) {
    task.run();
  }

  @Override
  public void moved(BackfillFlow flow) {
    moved.add(flow);
  }

  @Override
  public void publish(String depot, ProgramSet some, Coverage claimed) {
    context.frontier.rowsBackfilled(depot, some, claimed.usual());
  }

  /** Takes all that the hindmost flow has of one close, then of the next. Returns how many. */
  private int takeMessages() {
    long bytes = bytesATurn();
    int messages = 0;
    oldestFirst.chooseAgain();
    BackfillFlow flow = null;
    for (; takenBytes < bytes && messages < MOST_MESSAGES_A_TURN; messages++) {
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

  private long bytesATurn() {
    long usual = (long) BYTES_A_WORKER * context.host.workers().count();
    long factor =
        Math.clamp(context.rows.rowsOf(members) / ROWS_A_FACTOR, CALM_FACTOR, LARGEST_FACTOR);
    long most =
        context.isUrgent.getAsBoolean() ? usual : Math.min(factor * usual, MOST_BYTES_A_TURN);
    return context.rows.isShortOfRoom()
        ? Math.clamp((context.rows.freeBytes() - LEAST_ROOM_BYTES) / ROOM_PART, 1, most)
        : most;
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

  private void appendTaken() {
    context.host.workers().run(taken.size(), (task, _) -> unpack(taken.get(task)));
    var rows = new ArrayList<Item>();
    for (Message message : taken) {
      if (message.items == null) {
        refuse(message.flow);
      } else {
        rows.addAll(message.items);
      }
    }
    taken.clear();
    takenBytes = 0;
    context.rows.appendHistory(rows);
  }

  /** On a worker. */
  private void unpack(Message message) {
    try {
      List<Item> items = Item.readAll(Squeeze.unpack(message.body));
      boolean fits =
          items.stream()
              .allMatch(
                  item ->
                      item instanceof Item.Rows some
                          && message.flow.members().has(some.arrangement())
                          && context.rows.areWellFormed(some));
      message.items = fits ? items : null;
    } catch (In.Malformed _) {
      message.items = null;
    }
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
