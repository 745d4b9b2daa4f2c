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
import dev.tallymark.seal.flow.Outflow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the log for a cohort: the programs of one twin that are far behind. It starts where
 * the last of them is, picks the others up on its way, and ends at the end of the log. Each entry
 * is read once, and each extract is sent once, however many members have it.
 *
 * <p>The flow has a window of its own, so the pass goes exactly as fast as the twin takes it.
 */
final class BackfillReader implements Outlink.Cursor {
  /** About a millisecond, which is how long it can keep the lane's live readers waiting. */
  private static final long WORK_A_TURN = 10_000;

  /**
   * While rows of arrangements wait for time, all cohorts together rest this many times as long as
   * they have worked. The rows would otherwise get less of the thread with each further cohort.
   */
  static final int REST_FACTOR = 2;

  /** Less than a full message can wait this long, and so can a seal that only shows progress. */
  private static final long QUIET_SEAL_MILLIS = 100;

  /** A twin hears every depot for every cohort, so they wait a millisecond more for so many. */
  private static final int DEPOTS_A_MILLI = 2;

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

  private FlowTraffic traffic = FlowTraffic.uncollected();
  private final CommittedLog log;
  private final Parts parts;
  private final int shard;
  private final LongConsumer again;
  private final Convoy.Member convoy;

  /** The members that the pass has not reached yet, the nearest first. */
  private final Deque<Member> ahead = new ArrayDeque<>();

  private final Map<Long, Member> riding = new LinkedHashMap<>();

  /** The programs that the pass has gone on without, and where each was left. */
  private final SortedMap<Long, Reach> left = new TreeMap<>();

  /** The slots of the extracts that the riding members read. */
  private final BitSet extracts = new BitSet();

  private final List<Member> stateful = new ArrayList<>();

  /** For the guards of those extracts. Null when they have changed. */
  private SegmentFilters.@Nullable Search search;

  private @Nullable Harvest begun;
  private final long quietMillis;
  private @Nullable FlowWriter gathered;
  private Fuel turnFuel;
  private long position;
  private boolean ended;
  private boolean derivedAlone;
  private boolean sentSinceSeal;
  private Reach sealed = Reach.START;
  private long sealedAt = Long.MIN_VALUE;

  /** {@code again} asks for another turn within so many milliseconds. */
  BackfillReader(CommittedLog log, Parts parts, int shard, Order order, LongConsumer again) {
    this.log = log;
    this.parts = parts;
    this.shard = shard;
    this.again = again;
    quietMillis = QUIET_SEAL_MILLIS + parts.depotCount() / DEPOTS_A_MILLI;
    turnFuel = parts.fuel(0);
    convoy = parts.works().cohortConvoy().join(extracts);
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
    position = members.isEmpty() ? passed : Math.min(passed, members.getFirst().from);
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

  @Override
  public void fill(Outflow flow, long now) {
    if (ended) {
      return;
    }
    Fuel fuel = parts.fuel(WORK_A_TURN);
    turnFuel = fuel;
    FlowWriter writer =
        gathered == null ? new FlowWriter(flow, now, () -> turnFuel, traffic) : gathered;
    gathered = writer;
    writer.resume(now);
    long end = parts.dispatcher().passed();
    Works works = parts.works();
    boolean rests = works.rowConvoy().isBusy() && works.cohortDuty().isResting();
    long began = works.now();
    if (flow.hasRoomToSpare() && (rests || convoy.yields(position, end))) {
      fuel.exhaust();
    }
    while (position < end && fuel.isLeft() && flow.hasRoomToSpare() && step(writer, fuel)) {
      position = riding.isEmpty() ? nextBoarding(end) : nextOfUse(end, fuel);
    }
    if (!rests) {
      works.cohortDuty().workedSince(began);
    }
    sentSinceSeal |= writer.hasSent();
    ended = position >= end;
    seal(flow, writer, now);
    if (!ended && !fuel.isLeft()) {
      convoy.wantsMore(position);
      again.accept(0);
    } else {
      convoy.rests();
    }
  }

  private long nextBoarding(long end) {
    return ahead.isEmpty() ? end : Math.min(end, ahead.getFirst().from);
  }

  /** The first entry after the current one from which a member may derive something. */
  private long nextOfUse(long end, Fuel fuel) {
    if (search == null) {
      search =
          parts
              .works()
              .filters()
              .search(
                  riding.values().stream()
                      .flatMap(member -> member.program.reads().stream())
                      .map(read -> read.extract)
                      .distinct()
                      .map(SharedExtract::guard)
                      .toList());
    }
    long limit = nextBoarding(end);
    for (Member member : stateful) {
      limit = Math.min(limit, member.quietUntil);
    }
    return search.skip(position + 1, limit, fuel);
  }

  /** Sends all that the members derive from the current entry, or else nothing. */
  private boolean step(FlowWriter writer, Fuel fuel) {
    while (!ahead.isEmpty() && ahead.getFirst().from <= position) {
      board(ahead.removeFirst());
    }
    for (Member member : List.copyOf(stateful)) {
      if (!isEvaluated(member, fuel) && waitsFor(member)) {
        return false;
      }
    }
    fuel.spend(Fuel.A_READ + stateful.size());
    if (!extracts.isEmpty()
        && log.peek(position) instanceof Entry.Facts facts
        && parts.extracts().reads(extracts, facts.stream())
        && !share(writer, fuel)) {
      return false;
    }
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

  private boolean share(FlowWriter writer, Fuel fuel) {
    Harvest harvest = parts.extracts().harvest(position, begun);
    begun = harvest;
    List<Harvest.Result> results =
        parts.extracts().gather(harvest, shard, extracts, fuel).orElse(null);
    if (results == null) {
      return false;
    }
    List<SharedExtract> heavy =
        results.stream().filter(Harvest.Result::heavy).map(Harvest.Result::extract).toList();
    if (!heavy.isEmpty()) {
      derivedAlone = true;
      var facts = (Entry.Facts) log.read(position);
      for (Member member : List.copyOf(riding.values())) {
        if (!deriveAlone(member, heavy, facts, fuel) && waitsFor(member)) {
          return false;
        }
      }
      riding.values().forEach(member -> member.alone.values().forEach(one -> send(one, writer)));
    }
    if (derivedAlone) {
      riding.values().forEach(member -> member.alone.clear());
      derivedAlone = false;
    }
    begun = null;
    results.forEach(result -> result.blocks().forEach(writer::add));
    parts.extracts().release(harvest, shard, extracts);
    return true;
  }

  private boolean deriveAlone(
      Member member, List<SharedExtract> heavy, Entry.Facts facts, Fuel fuel) {
    for (Program.Read read : member.program.reads()) {
      if (heavy.contains(read.extract) && !member.alone.containsKey(read)) {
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
    search = null;
    riding.put(member.program.id(), member);
    if (member.program.stateful() != null) {
      stateful.add(member);
    }
    member.program.reads().forEach(read -> extracts.set(read.extract.slot()));
  }

  private void leave(long program) {
    left.put(program, Sealer.reach(log, position));
    riding.remove(program);
    List<Member> others = List.copyOf(riding.values());
    riding.clear();
    stateful.clear();
    extracts.clear();
    others.forEach(this::board);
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
}
