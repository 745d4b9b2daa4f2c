package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.disclose.FlowTraffic;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.flow.Outflow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the log for some programs or arrangements of one twin that are far behind. It
 * starts where the last of them is, picks the others up on its way, and ends at the end of the log.
 * Rows and extracts come from the {@link HistorySpool}. An extract is sent once, however many
 * members have it.
 *
 * <p>The flow has a window of its own, so the pass goes exactly as fast as the twin takes it.
 */
final class BackfillReader implements Outlink.Cursor {
  /** About a millisecond, which is how long it can keep the lane's live readers waiting. */
  private static final long WORK_A_TURN = 10_000;

  private static final long MOST_WAITING_BYTES = 32 << 10;

  /** A pass for rows has the usual window for each so many facts that the twin's shard gets. */
  private static final long FACTS_A_WINDOW = 1_000_000;

  private static final int MOST_WINDOWS = 8;

  /** A pass ends this near to the end of a log that keeps growing. The live flow does the rest. */
  private static final int NEAR_ENTRIES = 16;

  /** Less than a full message can wait this long, and so can a seal that only shows progress. */
  private static final long QUIET_SEAL_MILLIS = 100;

  /** A twin hears every depot for every cohort, so they wait this much more for each depot. */
  private static final int MILLIS_A_DEPOT = 3;

  private static final class Member {
    final Program program;

    /** The twin has all that it derives from the entries before this one. */
    final long from;

    /**
     * Its stateful part has been evaluated up to this entry, and has nothing more to send before
     * it.
     */
    long quietUntil;

    /** What it has derived from the current entry by itself, with extracts too heavy to share. */
    final Map<Program.Read, Derivation> alone = new LinkedHashMap<>();

    Member(Program program, long from) {
      this.program = program;
      this.from = from;
    }
  }

  /** The twin has the arrangement's rows of the entries before {@code from}. */
  private record Arrangement(long id, RowProjection rows, long from) {}

  private FlowTraffic traffic = FlowTraffic.uncollected();
  private final CommittedLog log;
  private final Parts parts;
  private final int shard;
  private final LongConsumer again;
  private final HistoryCursor history;
  private final List<Arrangement> arrangements = new ArrayList<>();

  /** The members that the pass has not reached yet, the nearest first. */
  private final Deque<Member> ahead = new ArrayDeque<>();

  private final Map<Long, Member> riding = new LinkedHashMap<>();

  /** The programs that the pass has gone on without, and where each was left. */
  private final SortedMap<Long, Reach> left = new TreeMap<>();

  private final List<Member> stateful = new ArrayList<>();

  private final long quietMillis;
  private @Nullable FlowWriter gathered;
  private Fuel turnFuel;
  private long position;

  /** Where the pass is to end. */
  private long end;

  private LongConsumer whenEnded = _ -> {};
  private boolean ended;
  private boolean sentSinceSeal;
  private Reach sealed = Reach.START;
  private long sealedAt = Long.MIN_VALUE;

  /** {@code again} asks for another turn within so many milliseconds. */
  BackfillReader(CommittedLog log, Parts parts, int shard, Order order, LongConsumer again) {
    this.log = log;
    this.parts = parts;
    this.shard = shard;
    this.again = again;
    quietMillis = QUIET_SEAL_MILLIS + (long) parts.depotCount() * MILLIS_A_DEPOT;
    turnFuel = parts.fuel(0);
    long passed = parts.dispatcher().passed();
    var members = new ArrayList<Member>();
    for (long id : order.programs()) {
      Reach have = order.have().of(id);
      if (parts.running(id) instanceof Program program) {
        members.add(
            new Member(program, Math.max(have.position(), Math.min(program.first(), passed))));
      } else {
        left.put(id, have);
      }
    }
    members.sort(Comparator.comparingLong(member -> member.from));
    ahead.addAll(members);
    var wants = new ArrayList<HistoryCursor.Want>();
    for (Member member : members) {
      for (Program.Read read : member.program.reads()) {
        wants.add(new HistoryCursor.Want(read.extract, member.program.since(), member.from));
      }
    }
    for (RowOrder.Wanted wanted : order.rows().arrangements()) {
      long from = RowFeed.firstFor(wanted, order.rows().have(), log, log::firstFor);
      var one = new Arrangement(wanted.id(), parts.works().projections().of(wanted), from);
      arrangements.add(one);
      wants.add(new HistoryCursor.Want(one.rows, wanted.since(), from));
    }
    position =
        LongStream.concat(
                members.stream().mapToLong(one -> one.from),
                arrangements.stream().mapToLong(Arrangement::from))
            .reduce(passed, Math::min);
    end = passed;
    history = new HistoryCursor(parts.works(), parts.spool(), shard, position);
    history.want(wants);
  }

  /** The depot no longer runs the program, so it must not be sealed any further (I3). */
  void lose(long program) {
    if (riding.containsKey(program) || ahead.removeIf(member -> member.program.id() == program)) {
      leave(program);
    }
  }

  BackfillReader countingIn(FlowTraffic counts) {
    traffic = counts;
    return this;
  }

  /** The listener is told the position at which the pass ends. */
  BackfillReader whenEnded(LongConsumer listener) {
    whenEnded = listener;
    return this;
  }

  @Override
  public void fill(Outflow flow, long now) {
    if (ended) {
      return;
    }
    Fuel fuel = parts.fuel(WORK_A_TURN);
    turnFuel = fuel;
    FlowWriter writer =
        gathered == null
            ? new FlowWriter(flow, now, () -> turnFuel, traffic).scaled(windows())
            : gathered;
    gathered = writer;
    writer.resume(now);
    while (position < end && fuel.isLeft() && flow.hasRoomToSpare() && step(flow, writer, fuel)) {
      position = nextOfUse();
      long passed = parts.dispatcher().passed();
      end = passed - end > NEAR_ENTRIES ? passed : Math.max(end, history.readThrough());
      // A twin that is short of room takes a seal's worth at a time, so that must be little.
      if (position < end && writer.hasSent() && !arrangements.isEmpty()) {
        sentSinceSeal = true;
        seal(flow, writer, now);
        writer.resume(now);
      }
    }
    sentSinceSeal |= writer.hasSent();
    ended = position >= end;
    seal(flow, writer, now);
    if (ended) {
      whenEnded.accept(position);
      close();
    } else if (!fuel.isLeft()) {
      again.accept(0);
    }
  }

  @Override
  public boolean asksForTurns() {
    return true;
  }

  /** It will not be filled again. */
  void close() {
    history.close();
  }

  /**
   * A twin appends in one turn what its flows have brought, and keeps the depots level. So the
   * largest depot's window limits each turn, and a small one leaves most of the twin's cores idle.
   * The critical lane keeps its turns short, since a close may come during one.
   */
  private int windows() {
    if (arrangements.isEmpty() || parts.works().lane().isCritical()) {
      return 1;
    }
    long facts = factsBefore(end) - factsBefore(position);
    return Math.clamp(
        Math.ceilDiv(facts, parts.works().shards() * FACTS_A_WINDOW), 1, MOST_WINDOWS);
  }

  private long factsBefore(long entry) {
    return log.prefix(entry).marks().stream().mapToLong(Mark::count).sum();
  }

  /** The first entry after the current one from which a member may derive something. */
  private long nextOfUse() {
    long next = Math.min(end, history.nextAfter(position));
    next = ahead.isEmpty() ? next : Math.min(next, ahead.getFirst().from);
    for (Member member : stateful) {
      next = Math.min(next, member.quietUntil);
    }
    return Math.max(next, position + 1);
  }

  /** Says whether all that the members derive from the current entry has been sent. */
  private boolean step(Outflow flow, FlowWriter writer, Fuel fuel) {
    while (!ahead.isEmpty() && ahead.getFirst().from <= position) {
      board(ahead.removeFirst());
    }
    for (Member member : List.copyOf(stateful)) {
      if (!isEvaluated(member, fuel) && waitsFor(member)) {
        return false;
      }
    }
    fuel.spend(Fuel.A_READ + stateful.size());
    if (!history.isReady(position, end, fuel) || !sendHeavy(flow, writer, fuel)) {
      return false;
    }
    history.read(position, fuel, new Sender(writer));
    for (Member member : stateful) {
      if (member.quietUntil <= position) {
        send(requireNonNull(member.program.stateful()).derivations().at(position, fuel), writer);
      }
    }
    return true;
  }

  private boolean isEvaluated(Member member, Fuel fuel) {
    if (position < member.quietUntil) {
      return true;
    }
    StatefulPart part = requireNonNull(member.program.stateful());
    long evaluated = parts.dispatcher().evaluated(part);
    member.quietUntil = Math.min(evaluated, part.derivations().next(position, fuel));
    return position < evaluated;
  }

  /** Sends what the members derive alone, with the extracts that are too heavy to share. */
  private boolean sendHeavy(Outflow flow, FlowWriter writer, Fuel fuel) {
    Set<Selector> heavy = history.leftToReadersAt(position);
    if (heavy.isEmpty() || !(log.read(position) instanceof Entry.Facts facts)) {
      return true;
    }
    for (Member member : List.copyOf(riding.values())) {
      if (deriveAlone(member, heavy, facts, fuel)) {
        boolean sent = sendLarge(member, writer);
        member.program.passedEntry();
        if (sent && !flow.hasRoomToSpare()) {
          return false;
        }
      } else if (waitsFor(member)) {
        return false;
      }
    }
    for (Member member : riding.values()) {
      member.alone.values().forEach(one -> send(one, writer));
      member.alone.clear();
    }
    return true;
  }

  /** No quota counts what waits here for the other members, so a large derivation does not wait. */
  private boolean sendLarge(Member member, FlowWriter writer) {
    boolean sent = false;
    for (Map.Entry<Program.Read, Derivation> one : member.alone.entrySet()) {
      if (one.getValue().bytes() > MOST_WAITING_BYTES) {
        send(one.setValue(Derivation.NOTHING), writer);
        sent = true;
      }
    }
    return sent;
  }

  private boolean deriveAlone(Member member, Set<Selector> heavy, Entry.Facts facts, Fuel fuel) {
    for (Program.Read read : member.program.reads()) {
      if (heavy.contains(read.extract)
          && read.extract.guard().reads(facts.stream())
          && !member.alone.containsKey(read)) {
        Optional<Derivation> derived = member.program.alone(read).at(position, facts, fuel);
        if (derived.isEmpty()) {
          return false;
        }
        member.alone.put(read, derived.get());
      }
    }
    return true;
  }

  /** The pass waits for a slow member, unless that one may be running away and others are not. */
  private boolean waitsFor(Member slow) {
    if (slow.program.isAwaited()
        || Stream.concat(riding.values().stream(), ahead.stream())
            .noneMatch(one -> one.program.isAwaited())) {
      return true;
    }
    leave(slow.program.id());
    return false;
  }

  private void board(Member member) {
    riding.put(member.program.id(), member);
    if (member.program.stateful() != null) {
      stateful.add(member);
    }
  }

  private void leave(long program) {
    left.put(program, Sealer.reach(log, position));
    riding.remove(program);
    stateful.removeIf(member -> member.program.id() == program);
    Stream<Selector> extracts =
        Stream.concat(riding.values().stream(), ahead.stream())
            .flatMap(member -> member.program.reads().stream())
            .map(read -> read.extract);
    history.retain(Stream.concat(extracts, arrangements.stream().map(Arrangement::rows)));
  }

  /**
   * The twin keeps the depots in step by their closes, so it hears of each that follows a full
   * message.
   */
  private void seal(Outflow flow, FlowWriter writer, long now) {
    if (!ended && position == sealed.position()) {
      return;
    }
    Reach reach = Sealer.reach(log, position);
    if (ended
        || now >= sealedAt + quietMillis
        || (sentSinceSeal && reach.horizon() > sealed.horizon())) {
      writer.flush();
      flow.seal(DepotClaim.ofBackfill(new Coverage(reach, left), ended).encode(), now);
      sealed = reach;
      sealedAt = now;
      sentSinceSeal = false;
    } else {
      again.accept(sealedAt + quietMillis - now);
    }
  }

  private void send(Derivation derivation, FlowWriter writer) {
    derivation.toShard(shard).forEach(writer::addAll);
  }

  private final class Sender implements HistoryCursor.Reader {
    private final FlowWriter writer;

    Sender(FlowWriter writer) {
      this.writer = writer;
    }

    @Override
    public void take(Selector selector, SharedBlock block) {
      if (selector instanceof SharedExtract) {
        writer.add(block);
      }
      for (Arrangement one : arrangements) {
        if (one.rows.equals(selector) && one.from < history.readThrough()) {
          writer.addRows(one.id, position, 0, block.tuples(), block);
        }
      }
    }

    @Override
    public void countUndefined(HistoryPiece.UndefinedResults results) {
      parts.extracts().countUndefined(results);
    }
  }
}
