package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.analyzer.share.OutlineCheck;
import dev.tallymark.depot.Readers;
import dev.tallymark.node.Clock;
import dev.tallymark.node.CloseTrace;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.RunawayGuard;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one lane's programs at a member, for as long as it leads. A turn does a bounded
 * amount, for those that have something to do, however many programs there are and whatever they
 * are.
 */
final class Parts {
  /** For the newest entries, which answers wait for. */
  private static final long LIVE_WORK_A_TURN = 12_000;

  private static final long OTHER_WORK_A_TURN = 8_000;

  /** About 20 ms, while more than a few programs wait to be started. */
  private static final long BURST_WORK_A_TURN = 200_000;

  private static final int FEW_PROGRAMS = 16;
  private static final long WORK_A_VISIT = 100;
  private static final long WORK_A_START = 1_000;
  private static final long WORK_A_COMPILATION = 16_000;

  private static final String HOLE =
      "facts that it reads have expired, and this depot has no state of it from after them that it can read. Add it again, with a later `start`, or with a `since`";

  private record Roll(List<Long> ordered, List<Long> absent) {}

  private final Works works;
  private final Runnable again;
  private final LongConsumer lost;
  private final MemoryPool pool;
  private final Extracts extracts;
  private final HistorySpool spool;
  private final CostlyPrograms costly;
  private final Carries carries;
  private final DerivationGuard derivationGuard;
  private final LoneEntries loneEntries;
  private final Dispatcher dispatcher;
  private final Long2ObjectLinkedOpenHashMap<Program> running =
      new Long2ObjectLinkedOpenHashMap<>();
  private final TreeMap<Long, Deployment> unstarted = new TreeMap<>();
  private final TreeMap<Long, Suspended> suspended = new TreeMap<>();

  /** Those that have had an engine of their own. */
  private final Set<Program> guarded = new LinkedHashSet<>();

  private final LinkedHashSet<Program> awake = new LinkedHashSet<>();

  /** Their memory no longer counts, so it must be freed first. Any lane's thread may add one. */
  private final Queue<Program> stopped = new ConcurrentLinkedQueue<>();

  private @Nullable Fleet followed;
  private @Nullable Roll roll;
  private boolean ready;
  private long turns;
  private long starts;

  /** {@code again} asks for another turn. {@code lost} is told of programs that stop running. */
  Parts(Works works, MemoryPool pool, Runnable again, LongConsumer lost) {
    this.works = works;
    this.again = again;
    this.lost = lost;
    this.pool = pool;
    extracts = new Extracts(works);
    spool = new HistorySpool(works);
    costly = new CostlyPrograms(works.host().clock(), extracts, running.values());
    carries = new Carries(works);
    loneEntries = new LoneEntries(pool);
    derivationGuard =
        new DerivationGuard(
            works.host().clock(), works.host().disk().scratch(), works.lane().priority());
    dispatcher = new Dispatcher(works, spool, again);
    var storeReaders = new Deployment(Order.STORE_READERS, "", "", Time.FOR_EVER);
    running.put(
        Order.STORE_READERS,
        new Program(storeReaders, new Outline(List.of(), Optional.empty()), works, this));
  }

  /** Null if the program is unknown here, removed or suspended. */
  @Nullable Program running(long program) {
    return running.get(program);
  }

  /** Whether the programs that it found on taking the lead have all been started. */
  boolean isReady() {
    return ready;
  }

  boolean isSuspended(long program) {
    return suspended.containsKey(program);
  }

  /** The programs that keep no state here, suspended ones included. */
  Set<Long> stateless() {
    var stateless = new HashSet<>(suspended.keySet());
    running.values().stream()
        .filter(one -> one.stateful() == null)
        .forEach(one -> stateless.add(one.id()));
    return stateless;
  }

  /** Empty if it cannot be had just now. */
  Optional<Readers.Snapshot> snapshot(long program) {
    return Optional.ofNullable(running(program))
        .filter(one -> one.stopped().isEmpty())
        .map(Program::stateful)
        .flatMap(dispatcher::snapshot);
  }

  /** The log's start has moved. False if they must all be made anew, from what is on disk. */
  boolean outlastExpiry() {
    dropHistory();
    return !carries.acknowledge() && dispatcher.outlastExpiry();
  }

  /** How many programs it has started. */
  long starts() {
    return starts;
  }

  /** Of the fleet as it was founded. */
  int depotCount() {
    return works.genesis().fleet().sites().size();
  }

  int runningCount() {
    return running.size();
  }

  Extracts extracts() {
    return extracts;
  }

  HistorySpool spool() {
    return spool;
  }

  void traceSeal(long through) {
    works.host().trace().passed(CloseTrace.Step.SEALED, works.lane().priority(), through);
  }

  Works works() {
    return works;
  }

  DerivationGuard derivationGuard() {
    return derivationGuard;
  }

  LoneEntries loneEntries() {
    return loneEntries;
  }

  CostlyPrograms costly() {
    return costly;
  }

  Dispatcher dispatcher() {
    return dispatcher;
  }

  Collection<Suspended> suspended() {
    return suspended.values();
  }

  /** No program derives anything from the entries before this one. */
  long first() {
    long since = Time.FOR_EVER;
    for (Program program : running.values()) {
      if (!program.startsAtSince()) {
        return works.log().start();
      }
      since = Math.min(since, program.since());
    }
    return works.log().firstFor(since);
  }

  /** By program, for those where a functor has had no value. */
  List<DepotClaim.Undefined> undefinedResults() {
    if (extracts.withUndefined().isEmpty() && guarded.isEmpty()) {
      return List.of();
    }
    var counts = new TreeMap<Long, Long>();
    for (SharedExtract extract : extracts.withUndefined()) {
      extract
          .readers()
          .forEach(one -> counts.merge(one.id(), extract.undefinedResults(one), Long::sum));
    }
    for (Program program : guarded) {
      if (program.undefinedResults() > 0) {
        counts.merge(program.id(), program.undefinedResults(), Long::sum);
      }
    }
    return counts.entrySet().stream()
        .map(count -> new DepotClaim.Undefined(count.getKey(), count.getValue()))
        .toList();
  }

  /** Those of a twin's programs that do not run here. Every twin asks the same. */
  List<Long> absent(List<Long> ordered) {
    if (roll == null || !roll.ordered.equals(ordered)) {
      var absent = new ArrayList<Long>();
      for (long program : ordered) {
        if (!running.containsKey(program)) {
          absent.add(program);
        }
      }
      roll = new Roll(ordered, absent);
    }
    return roll.absent;
  }

  void follow(Fleet fleet) {
    // Only stateful parts write. At first, an earlier life may have left something.
    boolean wrote = followed == null;
    Collection<Deployment> added =
        followed == null ? fleet.programs().values() : fleet.programsNotIn(followed);
    var gone = new TreeSet<Long>();
    if (followed != null) {
      followed.programsNotIn(fleet).forEach(program -> gone.add(program.id()));
      added.forEach(program -> gone.remove(program.id()));
    }
    for (long id : gone) {
      wrote |= suspended.remove(id) != null;
      unstarted.remove(id);
      if (running.get(id) instanceof Program program) {
        wrote |= program.stateful() != null;
        drop(program);
      }
    }
    if (wrote) {
      Space.dropRemoved(works.host().disk(), works.keys().toBytes(), fleet.removed());
    }
    for (Deployment program : added) {
      if (!running.containsKey(program.id()) && !suspended.containsKey(program.id())) {
        unstarted.put(program.id(), program);
      }
    }
    followed = fleet;
  }

  void stop() {
    guarded.forEach(Program::release);
    dispatcher.stop();
    dropHistory();
  }

  private void dropHistory() {
    works.workers().cancelAll();
    works.unclaimed().clear();
    spool.clear();
  }

  void work() {
    turns++;
    suspendStopped();
    // Each turn that starts programs makes every flow look at all of its strays again.
    var starting = fuel(unstarted.size() > FEW_PROGRAMS ? BURST_WORK_A_TURN : OTHER_WORK_A_TURN);
    while (!unstarted.isEmpty() && starting.isLeft()) {
      start(unstarted.pollFirstEntry().getValue(), starting);
    }
    ready |= unstarted.isEmpty();
    boolean more = dispatcher.work(fuel(LIVE_WORK_A_TURN), () -> fuel(OTHER_WORK_A_TURN), ready);
    var fuel = fuel(OTHER_WORK_A_TURN);
    for (int left = awake.size(); left > 0 && fuel.isLeft(); left--) {
      visit(awake.removeFirst(), fuel);
    }
    suspendStopped();
    if (more || !awake.isEmpty() || !unstarted.isEmpty()) {
      again.run();
    }
  }

  Fuel fuel(long units) {
    return new Fuel(units, works.host().clock());
  }

  long turn() {
    return turns;
  }

  void wake(Program program) {
    awake.add(program);
    again.run();
  }

  RunawayGuard guard(Program program, Deployment deployment) {
    guarded.add(program);
    Clock clock = works.host().clock();
    return pool.guard(
        deployment,
        clock,
        () -> {
          stopped.add(program);
          clock.after(0, again);
        });
  }

  /** Frees what can be freed in the middle of a turn, before another engine is made. */
  void dropLoneEnginesOfStopped() {
    stopped.forEach(Program::dropLoneEngines);
  }

  private void suspendStopped() {
    while (stopped.poll() instanceof Program program) {
      if (guarded.contains(program)) {
        suspended.put(program.id(), new Suspended(program.id(), program.stopped().orElseThrow()));
        drop(program);
      }
    }
  }

  private void visit(Program program, Fuel fuel) {
    long before = program.guard().work();
    program.workAlone();
    fuel.spend(WORK_A_VISIT + program.guard().work() - before);
  }

  private void start(Deployment deployment, Fuel fuel) {
    fuel.spend(deployment.outline().isPresent() ? WORK_A_START : WORK_A_COMPILATION);
    Outline outline =
        deployment.outline().orElseGet(() -> Planned.of(deployment, works.genesis()).outline());
    if (dispute(outline)
            .or(() -> OutlineCheck.refusal(outline, works.genesis().schema()))
            .orElse(null)
        instanceof String why) {
      suspended.put(deployment.id(), new Suspended(deployment.id(), why));
      lost.accept(deployment.id());
      return;
    }
    var program = new Program(deployment, outline, works, this);
    running.put(program.id(), program);
    fuel.spendOnBytes(program.weighGuards());
    starts++;
    roll = null;
    if (ready) {
      // Flows can then place all newcomers in one turn, and tell their twins of them in one seal.
      var _ = program.first();
    }
    if (program.stateful() instanceof StatefulPart part) {
      if (!dispatcher.add(part, program::first)) {
        suspended.put(program.id(), new Suspended(program.id(), HOLE));
        drop(program);
      }
      fuel.spendOnBytes(part.bytes());
    }
  }

  /** Its plan may mean another column or stream than this depot's rows have in that place. */
  private Optional<String> dispute(Outline outline) {
    KnownSchema schemas = works.genesis().schemas();
    return schemas.disputed().stream()
        .filter(revision -> OutlineCheck.refusal(outline, schemas.before(revision)).isPresent())
        .mapToObj(
            "this depot's log has another revision %d of the schema than the catalog, and the program reads a relation that has grown since"
                ::formatted)
        .findFirst();
  }

  private void drop(Program program) {
    running.remove(program.id());
    roll = null;
    if (program.stateful() instanceof StatefulPart part) {
      dispatcher.remove(part);
    }
    program.release();
    costly.forget(program);
    guarded.remove(program);
    awake.remove(program);
    lost.accept(program.id());
  }
}
