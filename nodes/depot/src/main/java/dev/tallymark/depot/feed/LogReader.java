package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.disclose.FlowTraffic;
import dev.tallymark.depot.feed.Pack.Stray;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.link.Amendment;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.Pace;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.flow.Outflow;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One twin's place in the log. The pack is sent each extract's tuples once. A program that is
 * behind, or that the depot cannot run, stays at its own position, is sent its own tuples and is
 * sealed only that far; the others go on without it. One that is far behind is left to a {@link
 * BackfillReader}.
 */
final class LogReader implements Outlink.Cursor {
  /** About two milliseconds. */
  private static final long LIVE_WORK_A_TURN = 16_000;

  /** Old entries get less, for every twin may be catching up at once. */
  private static final long OLD_WORK_A_TURN = 10_000;

  /** Enough for thousands of new programs. Each further turn would cost a seal that names them. */
  private static final long PLACING_WORK_A_TURN = 100_000;

  private static final long WORK_A_STEP = 10;

  /** Programs further than this behind the log are far behind. */
  private static final int BACKFILL_ENTRIES = 64;

  /** A hub writes many times that between two closes, and is live if it is within two. */
  private static final int BUSIEST = 32;

  /** For so long, programs that a backfill has just handed over do not count as far behind. */
  private static final long HAND_OVER_MILLIS = 30_000;

  private FlowTraffic traffic = FlowTraffic.uncollected();
  private final CommittedLog log;
  private final Parts parts;
  private final Dispatcher dispatcher;
  private final int shard;
  private final LongConsumer again;
  private final Pack pack;
  private final Sealer sealer;
  private final Trail trail;
  private final RowFeed rows;
  private @Nullable Harvest begun;
  private Pace pace = Pace.FREE;
  private byte[] terms = Pace.FREE.encode();

  /** Entries before this one are old. Strays stay stuck behind it until a hand-over. */
  private long recent = Long.MIN_VALUE;

  /** Where a backfill has just left some of the programs, until they have joined the pack. */
  private long handedOverAt = Long.MAX_VALUE;

  private long handOverDue;
  private boolean mustered;
  private long starts;
  private Fuel fuel;

  /** {@code again} asks for another turn within so many milliseconds. */
  LogReader(CommittedLog log, Parts parts, int shard, Order order, LongConsumer again) {
    this.log = log;
    this.parts = parts;
    this.shard = shard;
    this.again = again;
    rows = new RowFeed(parts.works(), shard, order.rows());
    dispatcher = parts.dispatcher();
    fuel = parts.fuel(0);
    pack = new Pack(order);
    trail = new Trail(parts.extracts());
    sealer = new Sealer(log, parts, pack, rows, again);
  }

  /** The depot no longer runs the program, so it must not be sealed any further (I3). */
  void lose(long program) {
    pack.expel(program);
  }

  LogReader countingIn(FlowTraffic counts) {
    traffic = counts;
    return this;
  }

  /**
   * The log has grown while the twin took the end of a pass and opened this flow. Another pass
   * would end as far behind, so this flow walks the programs from where that one left them.
   */
  LogReader takingOverAt(long position, long now) {
    if (position < Long.MAX_VALUE) {
      handedOverAt = Math.min(handedOverAt, position);
      handOverDue = now + HAND_OVER_MILLIS;
      recent = Math.min(recent, position);
      pack.unpark();
    }
    return this;
  }

  Order complete(Order joining) {
    return joining.withRows(rows.complete(joining.rows()));
  }

  /** {@code ordered} are all the flow's programs from now on. */
  void amend(Amendment amendment, ProgramSet ordered, long now) {
    Order joining = amendment.joining();
    if (!joining.programs().stream().allMatch(pack::isOrdered)) {
      trail.forget();
    }
    pack.amend(ordered, joining, amendment.leavingPrograms());
    rows.amend(joining.rows(), amendment.leavingRows());
    rows.follow(pace.rows());
    sealer.amended(now, joining.programs().stream().allMatch(id -> parts.running(id) != null));
  }

  /**
   * Judges a program that has begun to run here since it was ordered, as {@link Admission} would
   * have. False if it lacks facts that have expired.
   */
  boolean admitLate(Program program) {
    return !pack.isOrdered(program.id())
        || (pack.stray(program.id()) instanceof Stray stray
            && stray.position >= program.servedFrom()
            // Its order says whether it has closes, so that must be judged again.
            && (stray.position == 0
                || stray.position >= log.wholeFrom()
                || log.wholeFrom() == log.start()));
  }

  @Override
  public void fill(Outflow flow, long now) {
    if (!parts.isReady()) {
      return;
    }
    if (!Arrays.equals(terms, flow.terms())) {
      terms = flow.terms();
      Pace newer = Pace.decode(terms);
      if (!newer.stopsProgramsAs(pace)) {
        pack.stir();
      }
      pace = newer;
      rows.follow(pace.rows());
    }
    if (starts != parts.starts()) {
      starts = parts.starts();
      pack.stir();
    }
    recent = Math.max(recent, Math.min(recentNow(), rearmostHandedOver(now)));
    if (!mustered) {
      muster();
    }
    advanceStoreReaders();
    var writer = new FlowWriter(flow, now, () -> fuel, traffic);
    movePack(flow, writer);
    boolean more = !fuel.isLeft();
    // The strays wait for a turn in which a live pack has had enough.
    if (pack.strayCount() > 0 && (!more || isBackfill(pack.position()))) {
      if (!pack.isStuck(log.start())) {
        placeNewcomers();
        more |= !fuel.isLeft();
      }
      moveStrays(flow, writer);
      more |= !fuel.isLeft();
      more |= regroup();
      // A pack that had lost all its members has stopped short, and may have some again.
      more |= pack.size() > 0 && pack.position() < dispatcher.passed() && flow.hasRoom();
      more |= isEmptyAndFarBehind();
    }
    fuel = parts.fuel(LIVE_WORK_A_TURN);
    sealer.rowsPassed(rows.fill(flow, writer, fuel, dispatcher.passed(), recent));
    more |= !fuel.isLeft();
    writer.flush();
    sealer.look(flow, now, recent);
    if (more) {
      again.accept(0);
    }
  }

  @Override
  public boolean asksForTurns() {
    return true;
  }

  private void muster() {
    mustered = true;
    parts.absent(pack.programs()).forEach(pack::expel);

    if (pack.size() > 0 && isBackfill(pack.position())) {
      pack.moveTo(Math.max(pack.position(), Math.min(parts.first(), dispatcher.passed())));
    }
  }

  /** They need neither credit nor a backfill, so they are never left behind the pack. */
  private void advanceStoreReaders() {
    if (pack.stray(Order.STORE_READERS) instanceof Stray stray
        && stray.position < dispatcher.passed()) {
      sealer.strayPassed(
          stray.position < log.start() || hasPromises(stray.position, dispatcher.passed()));
      pack.skip(stray, dispatcher.passed());
    }
  }

  private boolean hasPromises(long from, long to) {
    CommittedLog.Prefix before = log.prefix(from);
    CommittedLog.Prefix after = log.prefix(to);
    return !after.marks().equals(before.marks()) || !after.rosterNews().equals(before.rosterNews());
  }

  /** The largest group is the pack, so that the most is shared and the fewest are exceptions. */
  private boolean regroup() {
    long most = pack.size();
    Long where = null;
    for (var group : pack.strays().tailMap(recent, true).entrySet()) {
      boolean hopeful = group.getValue().size() > most && !pack.isStuck(group.getKey());
      long fit =
          hopeful ? group.getValue().stream().filter(one -> one.placed && isFit(one)).count() : 0;
      if (fit > most) {
        most = fit;
        where = group.getKey();
      }
    }
    if (where != null) {
      pack.regroupAt(where, this::isFit);
    }
    return where != null;
  }

  private void movePack(Outflow flow, FlowWriter writer) {
    refuel(pack.position());
    if (isEmptyAndFarBehind()) {
      // The twin starts a backfill only once a seal shows that the pack has left the programs.
      sealer.strayPassed(true);
    }
    if (pack.size() == 0) {
      pack.moveTo(dispatcher.passed());
    }
    while (true) {
      long position = pack.position();
      pack.admit(stray -> (stray.placed || !isBackfill(position)) && isFit(stray));
      if (position >= dispatcher.passed() && pack.size() > 0) {
        parts.extracts().costs().clear();
      }
      if (position >= dispatcher.passed()
          || pack.size() == 0
          || !fuel.isLeft()
          || !flow.hasRoom()
          || !stepPack(position, writer)) {
        return;
      }
      pack.moveTo(position + 1);
    }
  }

  private boolean isEmptyAndFarBehind() {
    return pack.size() == 0
        && pack.strayCount() > 0
        && pack.position() < Math.min(recent, dispatcher.passed());
  }

  /** Sends what the pack derives from one entry, and leaves behind whoever cannot pass it. */
  private boolean stepPack(long position, FlowWriter writer) {
    Entry entry = peek(position);
    if (terms.length > 0) {
      pace.stops().keySet().stream()
          .filter(program -> pack.has(program) && !allows(program, position))
          .forEach(pack::expel);
    }
    for (StatefulPart part : dispatcher.behind()) {
      if (part.position() <= position) {
        pack.expel(part.program());
      }
    }
    if (pack.size() == 0
        || (entry instanceof Entry.Facts facts && !share(position, facts.stream(), writer))) {
      return false;
    }
    for (Set<StatefulPart> deriving : dispatcher.derivingFrom(position)) {
      for (StatefulPart part : deriving) {
        fuel.spend(1);
        if (pack.has(part.program())) {
          send(part.derivations().at(position, fuel), writer);
        }
      }
    }
    trail.walked(position);
    sealer.packPassed(entry, isBackfill(position));
    return true;
  }

  private boolean share(long position, int stream, FlowWriter writer) {
    Extracts extracts = parts.extracts();
    parts.costly().review();
    parts.costly().setAside().forEach(program -> pack.expel(program.id()));
    if (!extracts.reads(extracts.packed(), stream)) {
      return true;
    }
    Harvest harvest = extracts.harvest(position, begun);
    begun = harvest;
    List<Harvest.Result> results =
        extracts.gather(harvest, shard, extracts.packed(), fuel).orElse(null);
    if (results == null) {
      return false;
    }
    begun = null;
    for (Harvest.Result result : results) {
      if (result.heavy()) {
        result.extract().readers().forEach(reader -> pack.expel(reader.id()));
        trail.withhold(result.extract(), position);
      }
    }
    for (Harvest.Result result : results) {
      if (isRead(result.extract())) {
        result.blocks().forEach(writer::add);
      } else {
        trail.withhold(result.extract(), position);
      }
    }
    extracts.release(harvest, shard, extracts.packed());
    return true;
  }

  private boolean isRead(SharedExtract extract) {
    for (Program reader : extract.readers()) {
      if (pack.has(reader.id())) {
        return true;
      }
    }
    return false;
  }

  /** The foremost first, so that none holds up one that is nearer the end. */
  private void moveStrays(Outflow flow, FlowWriter writer) {
    NavigableMap<Long, List<Stray>> strays = pack.strays();
    long end = dispatcher.passed();
    fuel = parts.fuel(LIVE_WORK_A_TURN);
    Long position = strays.lowerKey(end);
    while (position != null && fuel.isLeft()) {
      long at = position;
      if (at == pack.position()) {
        pack.admit(stray -> stray.placed && isFit(stray));
      }
      long[] furthest = {at};
      if (!pack.isStuck(at) && flow.hasRoom()) {
        pack.visit(
            at,
            stray -> {
              if (fuel.isLeft() && flow.hasRoom()) {
                stepStray(stray, writer);
                furthest[0] = Math.max(furthest[0], stray.position);
              }
              parkIfStranded(stray);
            });
        boolean allTried = fuel.isLeft() && flow.hasRoom();
        pack.stickIfAll(at, stray -> isBarred(stray) || (allTried && isBackfill(at)));
      }
      position = strays.lowerKey(furthest[0] > at ? Math.min(furthest[0] + 1, end) : at);
    }
    pack.admit(stray -> stray.placed && isFit(stray));
  }

  private void stepStray(Stray stray, FlowWriter writer) {
    Program program = parts.running(stray.program);
    long position = stray.position;
    if (program == null
        || (!stray.placed && place(stray, program))
        || !allows(stray.program, position)) {
      return;
    }
    if (!hasEvaluated(program, position)) {
      return;
    }
    if (trail.hasAll(program, position) && leap(stray, program)) {
      return;
    }
    if (isBackfill(position)) {
      return;
    }
    Entry entry = peek(position);
    for (;
        entry instanceof Entry.Facts facts && stray.sent < program.reads().size();
        stray.sent++) {
      if (!sendAlone(stray, program, facts.stream(), writer)) {
        return;
      }
    }
    if (program.stateful() instanceof StatefulPart part) {
      send(part.derivations().at(position, fuel), writer);
    }
    program.passedEntry();
    stray.sent = 0;
    stray.position++;
    sealer.strayPassed(entry.isUrgent());
  }

  /**
   * Moves it past the entries before its since, and says whether it has moved. That sends nothing,
   * so it is done even if the twin holds the program. One that is busy with an arrangement's rows
   * would otherwise get no cut until it rested, and may be unable to rest without one.
   */
  private boolean place(Stray stray, Program program) {
    stray.placed = true;
    fuel.spend(program.hasFoundFirst() ? 1 : Fuel.A_SEARCH);
    long first = Math.min(program.first(), dispatcher.passed());
    // Programs that will need a backfill stay together, so that a seal can name them as one.
    if (first <= stray.position || (isBackfill(first) && first < pack.position())) {
      return false;
    }
    stray.position = first;
    sealer.strayPassed(true);
    return true;
  }

  /** A new program is ordered from the log's start, where it would wait behind every backfill. */
  private void placeNewcomers() {
    fuel = parts.fuel(PLACING_WORK_A_TURN);
    pack.visit(
        log.start(),
        stray -> {
          if (!stray.placed
              && fuel.isLeft()
              && parts.running(stray.program) instanceof Program program) {
            place(stray, program);
          }
          parkIfStranded(stray);
        });
  }

  /** Neither the pack nor its trail will come by, so only a backfill can move it. */
  private void parkIfStranded(Stray stray) {
    long position = stray.position;
    stray.parked =
        stray.placed
            && isBackfill(position)
            && position < pack.position()
            && !trail.covers(position);
  }

  /** Moves a stray along the trail, as far as its stateful part has nothing to send. */
  private boolean leap(Stray stray, Program program) {
    long from = stray.position;
    long to = trail.end();
    if (program.stateful() instanceof StatefulPart part) {
      to = Math.min(to, dispatcher.evaluated(part));
      to = Math.min(to, part.derivations().next(from, fuel));
    }
    if (to == from) {
      return false;
    }
    fuel.spend(WORK_A_STEP);
    stray.position = to;
    stray.sent = 0;
    stray.begun = null;
    sealer.strayPassed(hasPromises(from, to));
    return true;
  }

  /** Sends a stray the tuples of the next of its extracts, if they can be had now. */
  private boolean sendAlone(Stray stray, Program program, int stream, FlowWriter writer) {
    Program.Read read = program.reads().get(stray.sent);
    var slot = new BitSet();
    slot.set(read.extract.slot());
    if (trail.has(read.extract, stray.position) || !parts.extracts().reads(slot, stream)) {
      stray.begun = null;
      return true;
    }
    Harvest harvest = parts.extracts().harvest(stray.position, stray.begun);
    stray.begun = harvest;
    List<Harvest.Result> results = parts.extracts().gather(harvest, shard, slot, fuel).orElse(null);
    if (results == null) {
      return false;
    }
    for (Harvest.Result result : results) {
      if (result.heavy()) {
        var facts = (Entry.Facts) log.read(stray.position);
        Optional<Derivation> derived = program.alone(read).at(stray.position, facts, fuel);
        if (derived.isEmpty()) {
          return false;
        }
        send(derived.get(), writer);
      }
      for (Tuple tuple : result.tuples()) {
        if (tuple.stamp() >= program.since()) {
          writer.add(new Item.Derived(program.id(), 0, read.send, tuple));
        }
      }
    }
    parts.extracts().release(harvest, shard, slot);
    stray.begun = null;
    return true;
  }

  /** Whether it could go on with the pack, from where it is. */
  private boolean isFit(Stray stray) {
    return stray.sent == 0
        && stray.begun == null
        && parts.running(stray.program) instanceof Program program
        && !program.isSetAside
        && allows(stray.program, stray.position)
        && (stray.position >= dispatcher.passed() || hasEvaluated(program, stray.position));
  }

  /** Whether only new terms or a new program could let it move. */
  private boolean isBarred(Stray stray) {
    return parts.running(stray.program) == null
        || (stray.placed && !allows(stray.program, stray.position));
  }

  private boolean hasEvaluated(Program program, long position) {
    return !(program.stateful() instanceof StatefulPart part)
        || position < dispatcher.evaluated(part);
  }

  private boolean allows(long program, long position) {
    if (pace.stops().isEmpty()) {
      return true;
    }
    CommittedLog.Prefix before = log.prefix(position);
    return pace.allows(program, before.horizon(), before.marks());
  }

  private Entry peek(long position) {
    fuel.spend(isBackfill(position) ? Fuel.A_READ : WORK_A_STEP);
    return log.peek(position);
  }

  private void send(Derivation derivation, FlowWriter writer) {
    derivation.toShard(shard).forEach(writer::addAll);
  }

  private void refuel(long position) {
    fuel = parts.fuel(isBackfill(position) ? OLD_WORK_A_TURN : LIVE_WORK_A_TURN);
  }

  private boolean isBackfill(long position) {
    return position < recent;
  }

  private long rearmostHandedOver(long now) {
    Long rearmost = now < handOverDue ? pack.strays().ceilingKey(handedOverAt) : null;
    handedOverAt = rearmost == null ? Long.MAX_VALUE : rearmost;
    return handedOverAt;
  }

  private long recentNow() {
    return Math.clamp(
        dispatcher.closeBeforeLast(),
        log.length() - (long) BUSIEST * BACKFILL_ENTRIES,
        log.length() - BACKFILL_ENTRIES);
  }
}
