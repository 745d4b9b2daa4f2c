package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.Readers;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.LogFollower;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.SamplingSink;
import dev.tallymark.node.Blob;
import dev.tallymark.node.Disk;
import dev.tallymark.node.RunawayGuard;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins, negation and counts within the depot. It reads the log once and keeps what it derives on
 * disk, by position. Neither that nor its checkpoint is replicated: the log gives both again, and
 * before facts that it has read expire, its state is written into the log.
 *
 * <p>It has no engine until a fact passes its guard, and it sees only the closes that its engine
 * waits for. Between such entries it sleeps, and the {@link Dispatcher} reads the log for it.
 */
final class StatefulPart {
  private static final Logger LOG = LoggerFactory.getLogger(StatefulPart.class);
  private static final long WORK_A_TURN = 32_000;

  /** Saving and restoring hold up the lane, since they are not done in slices as replaying is. */
  private static final long MAX_SAVED_BYTES = 64 << 20;

  /** A state up to this size is saved whenever it is due. */
  private static final long CHEAPLY_SAVED_BYTES = 256 << 10;

  /** A checkpoint only shortens a restart, so it is left out where facts need the room. */
  private static final int FREE_BYTES_A_SAVED_BYTE = 32;

  private static final long WORK_AN_ENTRY = 100;
  private static final long WORK_AN_ENGINE = 2_000;
  private static final long CLEAN = Long.MAX_VALUE;

  private record Saved(long position, Engine engine) {}

  private final Outline.Remainder remainder;
  private final Works works;
  private final CommittedLog log;
  private final PartContext context;
  private final Guard guard;
  private final PassingFacts input;
  private final boolean needsAFact;
  private final Derivations derivations;
  private Derivation.@Nullable Collector collector;
  private @Nullable Engine engine;

  /** The last that the engine was given, and what it then waited for. */
  private List<Mark> marks = List.of();

  private @Nullable Due due;
  private @Nullable List<DepotClaim.Holding> holding;

  /** The entries before this one are evaluated. */
  private long position;

  /** The first entry that the engine was given since its checkpoint. */
  private long unsavedFrom = CLEAN;

  /** The steps that the engine has taken since then. */
  private long unsavedWork;

  /** The facts of the entry at its position that pass its guard, if someone has found them. */
  private @Nullable List<byte[]> offered;

  private boolean withinEntry;

  private StatefulPart(
      Outline.Remainder remainder, Works works, PartContext context, Fitting fitting) {
    this.remainder = remainder;
    this.works = works;
    this.context = context;
    log = works.log();
    guard = fitting.guard();
    input = new PassingFacts(guard);
    needsAFact = fitting.needsAFact();
    derivations = new Derivations(works, context.id());
  }

  /** Empty if it could never send anything from this depot. */
  static Optional<StatefulPart> of(Outline.Remainder remainder, Works works, PartContext context) {
    var part = new StatefulPart(remainder, works, context, works.fit(remainder.form()));
    return part.needsAFact && part.guard.passesNothing() ? Optional.empty() : Optional.of(part);
  }

  /**
   * Takes up its checkpoint, if it has one. Nothing between that and {@code idle} concerns it.
   * False if the log no longer goes on from there, or if this build cannot read it.
   */
  boolean resume(Optional<Long> idle, LongSupplier first) {
    Optional<Saved> saved;
    try {
      saved = checkpoint().read(this::restore);
    } catch (Blob.Unreadable e) {
      LOG.warn(
          "program {} starts again from the log, since its checkpoint cannot be read: {}",
          context.id(),
          e.getMessage());
      return false;
    }
    long reached = Math.max(saved.map(Saved::position).orElse(0L), idle.orElse(0L));
    if (reached < log.start() || !dropExpired()) {
      return false;
    }
    saved.ifPresent(this::take);
    position = idle.isPresent() ? reached : Math.max(reached, first.getAsLong());
    return true;
  }

  /** Starts from the log alone, and the state in it if facts that it reads have expired. */
  boolean beginAgain(LongSupplier first) {
    if (log.hasAllSince(context.neededFrom())) {
      if (hasCheckpoint() || derivations.hasAnyBefore(Long.MAX_VALUE)) {
        derivations.beginAt(0);
      }
      position = first.getAsLong();
      return true;
    }
    Optional<Readers.Snapshot> state = log.state(context.mark());
    return state.isPresent() && beginFrom(state.get());
  }

  /** False if this build cannot read the state, which then stays in the log as it is. */
  private boolean beginFrom(Readers.Snapshot found) {
    Optional<Engine> restored = found.pieces() > 0 ? restore(found) : Optional.empty();
    if (found.pieces() > 0 && restored.isEmpty()) {
      return false;
    }
    position = found.position();
    derivations.beginAt(position);
    if (restored.isPresent()) {
      take(new Saved(position, restored.get()));
      unsavedFrom = 0;
    }
    return true;
  }

  boolean hasCheckpoint() {
    return checkpoint().read(_ -> true).isPresent();
  }

  /** It has evaluated all that has just expired. False if it must begin again all the same. */
  boolean outlastExpiry() {
    position = Math.max(position, log.start());
    return dropExpired();
  }

  /**
   * For the log, as of a position that it has reached or slept until. It has none without facts.
   */
  Optional<Readers.Snapshot> snapshot(long reached) {
    if (withinEntry) {
      return Optional.empty();
    }
    var spool =
        new SnapshotSpool(works.host().disk(), works.keyOf(context.id()).octet(7).toBytes());
    try {
      // Nothing more follows from a log that has ended. An empty state can go into the catalog,
      // from which a backup is brought up to date.
      if (engine != null && !hasEndedBefore(reached)) {
        engine.save(spool);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Optional.of(spool.finish(reached));
  }

  private boolean hasEndedBefore(long entry) {
    List<Mark> closed = log.prefix(entry).marks();
    return !closed.isEmpty() && closed.stream().allMatch(mark -> mark.through() == Time.FOR_EVER);
  }

  long program() {
    return context.id();
  }

  Guard guard() {
    return guard;
  }

  Selector input() {
    return input;
  }

  boolean needsAFact() {
    return needsAFact;
  }

  /** While it is awake. */
  long position() {
    return position;
  }

  Derivations derivations() {
    return derivations;
  }

  /** Whether entries may go by without it, unless they pass its guard or it awaits them. */
  boolean maySleep() {
    return !withinEntry && offered == null && (needsAFact || due != null);
  }

  boolean awaits(Cut cut) {
    return due != null && due.isReachedBy(cut);
  }

  /** The entries that it slept through did not concern it. */
  void wakeAt(long entry) {
    position = entry;
  }

  void offer(byte[] fact) {
    if (offered == null) {
      offered = new ArrayList<>();
    }
    offered.add(fact);
  }

  /** Works for a while, on the entries before {@code end}, and gives what it has spent. */
  long work(long end, Fuel turn) {
    var fuel = new Fuel(WORK_A_TURN, turn);
    while (position < end
        && fuel.isLeft()
        && (engine == null || context.guard().stopped().isEmpty())) {
      if (!withinEntry && !begin(fuel)) {
        position++;
      } else if (engine == null) {
        break;
      } else {
        run(engine, fuel);
      }
    }
    return WORK_A_TURN - fuel.left();
  }

  /** Its checkpoint, or the lack of one, is as good for any position up to this. */
  long savedThrough(long reached) {
    return Math.min(unsavedFrom, reached);
  }

  boolean hasEngine() {
    return engine != null;
  }

  boolean isUnsaved() {
    return unsavedFrom != CLEAN;
  }

  /** Saves it if that is worth the cost. False if it is in the middle of an entry. */
  boolean save(Fuel fuel) {
    if (withinEntry) {
      return false;
    }
    if (engine != null && isWorthSaving(engine.stateBytes())) {
      byte[] place = new Out().natural(position).fixed(log.prefix(position).digest()).toBytes();
      checkpoint().write(List.of(out -> out.write(place), engine::save));
      fuel.spendOnBytes(engine.stateBytes());
      fuel.spend(WORK_AN_ENGINE);
      unsavedFrom = CLEAN;
      unsavedWork = 0;
    }
    return true;
  }

  /**
   * A restart replays the log from the last checkpoint, so a large state is saved only once that
   * would take a unit of work for each of its bytes. Saving takes about a quarter of that, so its
   * cost follows the facts that come, whatever the size of the state.
   */
  private boolean isWorthSaving(long bytes) {
    long replay = unsavedWork + WORK_AN_ENTRY * Math.max(0, position - unsavedFrom);
    return bytes <= Math.min(MAX_SAVED_BYTES, CHEAPLY_SAVED_BYTES + replay)
        && bytes <= works.host().disk().scratch().freeDiskBytes() / FREE_BYTES_A_SAVED_BYTE;
  }

  /** What its candidates wait for. That may be out of date by the closes that it slept through. */
  List<DepotClaim.Holding> holding() {
    if (holding == null) {
      holding =
          engine == null
              ? List.of()
              : engine.holdups(works.cut(log.prefix(position).marks())).stream()
                  .map(h -> new DepotClaim.Holding(context.id(), h.stream(), h.needed()))
                  .toList();
    }
    return holding;
  }

  long undefinedResults() {
    return engine == null ? 0 : engine.undefinedResults();
  }

  long bytes() {
    return engine == null ? 0 : engine.stateBytes() + requireNonNull(collector).bytes();
  }

  void drop() {
    engine = null;
    collector = null;
    due = null;
  }

  /** Gives the engine the entry at its position, unless that does not concern it. */
  private boolean begin(Fuel fuel) {
    Entry entry = log.read(position);
    List<byte[]> facts = entry instanceof Entry.Facts all ? passing(all, fuel) : List.of();
    fuel.spend(WORK_AN_ENTRY);
    if (maySleep()
        && facts.isEmpty()
        && !(due != null
            && entry instanceof Entry.Close(var closed)
            && awaits(works.cut(closed)))) {
      return false;
    }
    if (engine == null) {
      if (!log.hasAllSince(context.neededFrom()) && hasEndedBefore(position)) {
        return false; // it began from the empty state of a log that has ended
      }
      fuel.spend(WORK_AN_ENGINE);
      Fitting fitting = works.fit(remainder.form());
      engine =
          context.guard().create(works.setup(fitting, context.since()), sink(fitting)).orElse(null);
      fuel.spendOnBytes(bytes());
    }
    withinEntry = true;
    unsavedFrom = Math.min(unsavedFrom, position);
    if (engine != null) {
      give(engine, entry, facts);
    }
    return true;
  }

  private List<byte[]> passing(Entry.Facts entry, Fuel fuel) {
    List<byte[]> facts = offered;
    offered = null;
    if (facts == null) {
      facts = new ArrayList<>();
      FactBatch batch = FactBatch.of(entry.rows());
      var fact = new LocatedFact();
      for (int row = 0; row < batch.size(); row++) {
        fact.open(batch, row, works.added().get(entry.stream()));
        if (guard.passes(entry.stream(), fact)) {
          facts.add(fact.toBytes());
        }
      }
      fuel.spend(batch.size());
    }
    return facts;
  }

  private void give(Engine engine, Entry entry, List<byte[]> facts) {
    // A candidate whose need is met already is decided with its fact, so it needs the last close.
    List<Mark> latest = log.prefix(position + 1).marks();
    if (!latest.equals(marks)) {
      marks = latest;
      engine.advance(works.cut(marks));
    }
    if (entry instanceof Entry.Facts(int stream, _)) {
      context.guard().fed(RunawayGuard.inputsIn(facts));
      facts.forEach(fact -> engine.fact(stream, fact));
    }
  }

  private void run(Engine engine, Fuel fuel) {
    RunawayGuard guard = context.guard();
    long before = guard.work();
    boolean done = guard.run(engine);
    fuel.spend(1 + guard.work() - before);
    unsavedWork += guard.work() - before;
    context.weigh();
    holding = null;
    if (done) {
      guard.waitsWith(engine.pendingCandidates());
      guard.rest();
      long derivedBytes = requireNonNull(collector).bytes();
      derivations.put(position++, collector.take());
      if (derivedBytes > 0) {
        context.stored(derivedBytes);
      }
      withinEntry = false;
      due = engine.due();
    }
  }

  /**
   * False if a twin may yet ask for it all from the log's start, and something is filed before
   * that: what follows from static relations, or from a fact that was carried on.
   */
  private boolean dropExpired() {
    if (log.start() == 0) {
      return true;
    }
    if (log.hasAllSince(context.neededFrom())) {
      return !derivations.hasAnyBefore(log.start());
    }
    derivations.dropBefore(log.start());
    return true;
  }

  private void take(Saved saved) {
    engine = saved.engine;
    due = saved.engine.due();
    context.guard().restored(saved.engine.stateBytes());
    context.guard().waitsWith(saved.engine.pendingCandidates());
    context.guard().keepsRules(saved.engine.basicCodeBytes());
    // It may sleep for long, and must count meanwhile.
    context.weigh();
    derivations.keptBefore(saved.position);
  }

  private Optional<Engine> restore(Readers.Snapshot state) {
    Fitting fitting = works.fit(remainder.form());
    try {
      return Optional.of(
          Engines.restore(
              works.setup(fitting, context.since()),
              sink(fitting),
              context.guard().pages(),
              state.open()));
    } catch (Disk.Failure | LogFollower.Overtaken e) {
      throw e; // The log could not be read just now, which says nothing of the state.
    } catch (IOException | RuntimeException e) {
      LOG.warn("the state of program {} in the log cannot be read: {}", context.id(), e.toString());
      return Optional.empty();
    }
  }

  private Saved restore(Iterator<InputStream> sections) throws IOException {
    var place = new In(sections.next().readAllBytes());
    long saved = place.natural();
    Invariant.check(
        saved < log.start()
            || (saved <= log.length() && log.prefix(saved).digest() == place.fixed()),
        "what was committed stays in the log");
    Fitting fitting = works.fit(remainder.form());
    return new Saved(
        saved,
        Engines.restore(
            works.setup(fitting, context.since()),
            sink(fitting),
            context.guard().pages(),
            sections.next()));
  }

  private Engine.Sink sink(Fitting fitting) {
    collector = new Derivation.Collector(context.id(), remainder.sends(), fitting.stage(), works);
    return SamplingSink.of(fitting.stage(), context.guard().metered(collector));
  }

  private Blob checkpoint() {
    return new Blob(works.host().disk(), works.keyOf(context.id()).octet(0).toBytes());
  }
}
