package dev.tallymark.tally.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.engine.arrange.ArrangedInput;
import dev.tallymark.engine.arrange.ArrangementLimits;
import dev.tallymark.engine.arrange.RowBatch;
import dev.tallymark.engine.arrange.RowsAhead;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.ArrangementMemory;
import dev.tallymark.node.DeployBurst;
import dev.tallymark.node.DiskArbiter;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.Workers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The arrangements of one twin, and the programs that read them. Memory follows the facts, and not
 * facts times programs: a program holds cursors, and only the few rows that pass its operators.
 */
public final class Arrangements {
  /** Makes or restores an engine. */
  public interface EngineMaker {
    Optional<Engine> make(Engine.Setup setup) throws IOException;
  }

  /** An engine that is made with the setup can be connected to its arrangements. */
  public record Socket(Engine.Setup setup, UnaryOperator<Engine> connect) {}

  /** How much is arranged. */
  public record Census(int arrangements, int readers, long rows, long bytes) {}

  /** To stay whole, an arrangement may keep this fraction of its window beyond that window. */
  private static final long SPARE_PART = 4;

  private static final int ROWS_A_TASK = 2_048;
  private static final int ROWS_AHEAD_A_WORKER = 32_768;
  private static final long SIFT_AHEAD_MILLIS = 6;

  private static final Comparator<ArrangedRead> BROADEST_FIRST =
      Comparator.comparingInt((ArrangedRead read) -> read.spec().guards().size())
          .thenComparingLong(read -> -read.windowMillis());

  private final Host host;
  private final ArrangementStore store;
  private final RowIntake intake;
  private final ArrangementLimits limits;

  /** By worker, once that has needed one. */
  private final @Nullable RowBatch[] batches;

  private final Gathering gathering;
  private final ArrangementChoice choice;
  private final Rewrites rewrites;
  private final ReaderPolls polls;

  private final TreeMap<Long, List<ArrangementReader>> byProgram = new TreeMap<>();

  /** Programs that have been removed read these, and may be in the checkpoint that is under way. */
  private final Set<SharedArrangement> readByRemoved = new HashSet<>();

  /** What each table reads in the checkpoint that is being written, or was restored. */
  private Map<ArrangementReader.Name, Long> savedChoices = Map.of();

  private long earliestKept = Time.NEVER;

  /** No new program reads a reference as of an earlier time. */
  private long earliestRead = Time.NEVER;

  private boolean readersChanged;
  private boolean mayNarrow;
  private boolean mayPurge;

  /** Its rows lie in the shard's folder. */
  public Arrangements(
      Host host,
      Schema schema,
      LaneShard shard,
      ArrangementMemory memory,
      ArrangementLimits limits) {
    this(host, () -> schema, shard, memory, limits, SupplyLimits.DEFAULT);
  }

  /** For a schema that can grow. */
  public Arrangements(
      Host host,
      Supplier<Schema> schema,
      LaneShard shard,
      ArrangementMemory memory,
      ArrangementLimits limits,
      SupplyLimits supplyLimits) {
    this.host = host;
    store =
        new ArrangementStore(
            schema, RowPlace.of(host, shard), memory, limits, host.random().nextLong());
    intake = new RowIntake(store);
    this.limits = limits;
    batches = new RowBatch[workers().count()];
    gathering = new Gathering(host.clock(), supplyLimits, intake);
    polls = new ReaderPolls(workers(), this::batchOf);
    choice = new ArrangementChoice(store, intake, gathering);
    rewrites = new Rewrites(store, intake, schema, supplyLimits);
  }

  /** Its side toward the depots. */
  public RowIntake intake() {
    return intake;
  }

  /** Learns what the depots and the office may have dropped. */
  public void follow(Retention retention) {
    long before = earliestRead;
    earliestKept = after(retention.expiredThrough());
    earliestRead = after(retention.purgedThrough());
    mayPurge |= earliestRead > before;
  }

  private static long after(long time) {
    return time == Time.NEVER ? time : Saturating.add(time, 1);
  }

  /**
   * The engine of one stage, which reads its arranged tables from here.
   *
   * @param restoring whether the maker restores it from the checkpoint that was {@link #restore}d
   */
  public Optional<Engine> engine(
      Planned planned, int stage, InputOwner owner, EngineMaker maker, boolean restoring)
      throws IOException {
    Socket socket = socket(planned, stage, owner, restoring);
    return maker.make(socket.setup).map(socket.connect);
  }

  /** The same in two steps, between which the engine may be restored on another thread. */
  public Socket socket(Planned planned, int stage, InputOwner owner, boolean restoring) {
    if (stage == 1 && !restoring) {
      burst().noteDeploy();
    }
    Engine.Setup setup = planned.setup(stage);
    List<ArrangedRead> reads = planned.reads(setup.stage());
    if (reads.isEmpty()) {
      return new Socket(setup, engine -> engine);
    }
    var chosen = new HashMap<String, SharedArrangement>();
    var tables = new HashMap<String, TableRows>();
    // The broadest tables choose first, since what they order may serve the others too.
    for (ArrangedRead read : reads.stream().sorted(BROADEST_FIRST).toList()) {
      var name = new ArrangementReader.Name(planned.id(), stage, read.relation());
      var table = TableRows.of(setup.schema(), setup.stage(), read.relation(), read.spec());
      tables.put(read.relation(), table);
      SharedArrangement one =
          restoring
              ? store.get(requireNonNull(savedChoices.get(name)))
              : choose(planned, read, table);
      requireNonNull(one).widenFor(read, table.equalities());
      if (restoring && one.supply.hasEarlierValues) {
        one.supply.claimEarlierValues(table);
      }
      chosen.put(read.relation(), one);
    }
    readersChanged = true;
    var wiring =
        new ArrangedEngine.Wiring(
                setup, reads, read -> requireNonNull(chosen.get(read.relation())).rows)
            .startingAt(planned.program().startPoint().start())
            .keptIn(owner.pages());
    return new Socket(
        wiring.setup(),
        inner -> {
          var engine =
              new ArrangedEngine(wiring, inner, batchOf(0), host.clock()::wallMillis, owner);
          for (ArrangedInput input : engine.inputs()) {
            String relation = input.read().relation();
            var name = new ArrangementReader.Name(planned.id(), stage, relation);
            byProgram
                .computeIfAbsent(planned.id(), _ -> new ArrayList<>())
                .add(
                    new ArrangementReader(
                        name,
                        planned.program().author(),
                        engine,
                        input,
                        requireNonNull(tables.get(relation)),
                        ReadTimes.of(
                            planned.plan(),
                            setup.stage(),
                            input.read(),
                            planned.program().firstRead()),
                        owner,
                        requireNonNull(chosen.get(relation))));
          }
          return engine;
        });
  }

  /** Those that may read the arrangements at once, between appends. */
  public Workers workers() {
    return host.workers();
  }

  /** The working memory that an engine must use on that worker. */
  public RowBatch batchOf(int worker) {
    if (batches[worker] == null) {
      batches[worker] = newBatch();
    }
    return requireNonNull(batches[worker]);
  }

  public RowBatch newBatch() {
    return new RowBatch(limits);
  }

  public void remove(long program) {
    for (ArrangementReader reader : byProgram.getOrDefault(program, List.of())) {
      reader.current.readers.remove(reader);
      reader.current.readerIndex.clear();
      reader.engine.close();
      polls.forget(reader);
      if (store.isSaving() && savedChoices.containsKey(reader.name)) {
        readByRemoved.add(reader.current);
      }
      readersChanged = true;
    }
    // The flows are about to be ordered anew, and should not ask for rows that only it needed.
    if (byProgram.remove(program) != null) {
      raiseFloors();
    }
  }

  /**
   * Lets resting programs look at the rows that have come, and wakes those that then have work. It
   * must be called before they are taken to have finished a cut that covers those rows.
   */
  public void poll() {
    polls.pollAll(intake.takeGrown());
    makeRoom();
  }

  /** The same, but only for the programs whose answers may follow from a row without any close. */
  void pollStreaming() {
    polls.pollStreaming(intake.takeGrown());
    makeRoom();
  }

  /** Whether {@link #pollStreaming} has left some readers for the next {@link #poll}. */
  boolean hasPutOffReaders() {
    return polls.hasPutOff();
  }

  private void makeRoom() {
    store.makeRoom();
    if (store.isOutOfMemory()) {
      requireNonNull(store.get(store.ids().last()))
          .readers
          .forEach(
              reader ->
                  reader.owner.stop(
                      "a node has no memory left for another arrangement; remove programs, or give it more heap"));
    }
  }

  /** Has all workers sift the next rows of a few programs, each of which can use only one core. */
  public void siftAhead(List<Long> programs) {
    var inputs = new ArrayList<ArrangedInput>();
    for (long program : programs) {
      byProgram.getOrDefault(program, List.of()).forEach(reader -> inputs.add(reader.input));
    }
    siftAhead(inputs, programs.size());
  }

  /** The same for the inputs of so many engines. */
  public void siftAhead(List<ArrangedInput> inputs, int engines) {
    long mostRows = (long) ROWS_AHEAD_A_WORKER * workers().count() / engines;
    var offers = new ArrayList<RowsAhead>();
    inputs.forEach(input -> input.offerNextRows(mostRows, offers::add));
    if (workers().tasksFor(offers.stream().mapToInt(RowsAhead::rows).sum(), ROWS_A_TASK) > 1) {
      long end = host.clock().steadyMillis() + SIFT_AHEAD_MILLIS;
      BooleanSupplier mustStop = () -> host.clock().steadyMillis() >= end;
      workers().run(offers.size(), (i, worker) -> offers.get(i).run(batchOf(worker), mustStop));
    }
  }

  /** Moves readers to better arrangements, and lets go of what nobody can read any more. */
  public void review() {
    if ((mayPurge || readersChanged) && earliestRead != Time.NEVER) {
      readers().forEach(reader -> reader.makeWayForPurge(earliestRead - 1));
      mayPurge = false;
    }
    if (readersChanged) {
      chooseSuccessors();
    }
    for (ArrangementReader reader : readers().toList()) {
      if (reader.moveIfReady(intake)) {
        mayNarrow = true;
        if (store.isSaving() && savedChoices.replace(reader.name, reader.current.id) != null) {
          store.addToCheckpoint(reader.current);
        }
      }
    }
    retireUnread();
    var untouchable = new HashSet<>(rewrites.sources());
    untouchable.addAll(readByRemoved);
    if (mayNarrow && Succession.narrow(store.all(), untouchable, host.clock().steadyMillis())) {
      intake.reorder();
      chooseSuccessors();
    }
    mayNarrow &= !untouchable.isEmpty();
    raiseFloors();
    for (SharedArrangement one : store.all()) {
      one.supply.isSuperseded =
          !one.readers.isEmpty() && one.readers.stream().allMatch(ArrangementReader::mayMove);
    }
    rewrites.review(host.clock().steadyMillis(), earliestRead);
  }

  /** What its programs hold of the disk with their rows. */
  public List<RowHoarders.Hoard<Long>> hoards() {
    return RowHoarders.hoardsOf(store.all(), intake.backfilling(), intake.present());
  }

  /** The programs that read any of them. */
  public Set<Long> programs() {
    return byProgram.keySet();
  }

  /**
   * Lets the arrangements be ordered that have waited long enough for further readers.
   *
   * @return by the steady clock, when to call it again
   */
  public OptionalLong releaseGathered() {
    return gathering.release();
  }

  /** Of the twin's programs. */
  public DeployBurst burst() {
    return gathering.burst();
  }

  /** By the steady clock, until when a pass that was first wanted then waits with the rows. */
  public long crowdHoldsUntil(long wantedAt) {
    return gathering.crowdHoldsUntil(wantedAt);
  }

  /** Frees a little memory or rewrites a few rows, and says whether there may be more to do. */
  public boolean dropSome() {
    if (rewrites.proceed()) {
      chooseSuccessors();
    }
    return store.dropSome() || rewrites.isUnderWay();
  }

  /** The bytes that the depots have sent to the arrangements of a program since it started. */
  public long bytesReceivedFor(long program) {
    var byArrangement = new LinkedHashMap<SharedArrangement, Long>();
    for (ArrangementReader reader : byProgram.getOrDefault(program, List.of())) {
      byArrangement.merge(reader.current, reader.bytesReceived(), Math::max);
    }
    return byArrangement.values().stream().mapToLong(Long::longValue).sum();
  }

  /** A program's equal part of the arrangements that it reads, in bytes. */
  public long shareOf(long program) {
    return byProgram.getOrDefault(program, List.of()).stream()
        .map(reader -> reader.current)
        .mapToLong(one -> (one.rows.heapBytes() + one.rows.diskBytes()) / one.readers.size())
        .sum();
  }

  public void beginCheckpoint() {
    var choices = new LinkedHashMap<ArrangementReader.Name, Long>();
    readers().forEach(reader -> choices.put(reader.name, reader.current.id));
    readers().forEach(reader -> reader.savedFloor = reader.input.floor());
    readers().forEach(reader -> reader.savedFirstRead = reader.firstRead());
    savedChoices = choices;
    store.beginCheckpoint();
  }

  /**
   * To be called after the last program has been saved. An engine's cut is then never ahead of the
   * rows that are restored with it, or it would take their absence for a fact (I4).
   */
  public byte[] save() {
    var out = new Out();
    store.save(out);
    intake.save(out);
    out.list(
        savedChoices.entrySet(), (saved, o) -> saved.getKey().write(o.natural(saved.getValue())));
    SavedSupplies.write(store.all(), out);
    return out.toBytes();
  }

  /** The checkpoint has been written. */
  public void endCheckpoint() {
    forgetCheckpoint();
    store.endCheckpoint();
  }

  /** The last checkpoint stands. */
  public void abandonCheckpoint() {
    forgetCheckpoint();
    store.abandonCheckpoint();
  }

  private void forgetCheckpoint() {
    savedChoices = Map.of();
    readByRemoved.clear();
    readers().forEach(reader -> reader.savedFloor = Time.FOR_EVER);
    readers().forEach(reader -> reader.savedFirstRead = Time.FOR_EVER);
  }

  /** To be called before any engine is made. */
  public void restore(In in) {
    store.restore(in);
    intake.restore(in);
    savedChoices = new HashMap<>();
    for (int left = in.index(); left > 0; left--) {
      long id = in.natural();
      savedChoices.put(ArrangementReader.Name.read(in), id);
    }
    SavedSupplies.restore(in, store, host.clock().steadyMillis());
  }

  /** The files that it reads now. Just after a {@link #save}, they include all that that names. */
  public List<StoredFile> files() {
    return store.files();
  }

  /** Whether depots are being slowed for want of room on the disk. */
  public boolean isShortOfRoom() {
    return store.room() != RowRoom.AMPLE;
  }

  public boolean isOutOfRoom() {
    return lack() == DiskArbiter.Lack.ALL_ROWS;
  }

  public DiskArbiter.Lack lack() {
    RowRoom room = store.room();
    if (store.all().isEmpty() || room.compareTo(RowRoom.RESERVED) < 0) {
      return DiskArbiter.Lack.NOTHING;
    }
    return room == RowRoom.NONE ? DiskArbiter.Lack.ALL_ROWS : DiskArbiter.Lack.ROWS_AHEAD;
  }

  /** Whether the lane's rows took the last room, and not something else. */
  public boolean hasFilledTheDisk() {
    return store.hasFilledTheDisk();
  }

  /** After the last program has been removed. */
  public void close() {
    store.close();
  }

  /** No arrangement has a reference's row that was replaced or deleted by this time. */
  public long endedRowsGoneThrough() {
    return store.all().stream()
        .filter(one -> store.isOfAReference(one) && one.rows.rows() > 0)
        .mapToLong(one -> one.purgedThrough)
        .min()
        .orElse(Time.FOR_EVER);
  }

  public Census census() {
    return new Census(
        store.all().size(),
        (int) readers().count(),
        store.all().stream().mapToLong(one -> one.rows.rows()).sum(),
        store.all().stream().mapToLong(one -> one.rows.heapBytes() + one.rows.diskBytes()).sum());
  }

  Collection<SharedArrangement> all() {
    return store.all();
  }

  private SharedArrangement choose(Planned planned, ArrangedRead read, TableRows own) {
    Schema schema = planned.genesis().schema();
    Stream<Demand> siblings =
        planned.plan().stages().stream().flatMap(stage -> othersOfSameRows(planned, stage, own));
    return choice.choose(
        read,
        new Demand(own, read.since(schema, planned.program().since())),
        siblings,
        schema.isReference(read.spec().stream()) ? earliestRead : earliestKept,
        schema.isReference(read.spec().stream()) ? planned.program().firstRead() : Time.FOR_EVER);
  }

  private static Stream<Demand> othersOfSameRows(Planned planned, Stage stage, TableRows own) {
    Schema schema = planned.genesis().schema();
    if (stage.tables().stream()
        .flatMap(table -> table.arranged().stream())
        .noneMatch(spec -> spec.hasSameRows(own.spec()) && !spec.equals(own.spec()))) {
      return Stream.empty(); // Working out the reads of a stage takes long.
    }
    return planned.reads(stage).stream()
        .map(
            read ->
                new Demand(
                    TableRows.of(schema, stage, read.relation(), read.spec()),
                    read.since(schema, planned.program().since())))
        .filter(other -> own.hasSameRows(other.table()));
  }

  private void chooseSuccessors() {
    Succession.choose(store.all());
    readersChanged = false;
    mayNarrow = true;
  }

  /** One that was ordered for a reader goes with it. A copy waits for those it was made for. */
  private void retireUnread() {
    List<SharedArrangement> unread =
        store.all().stream()
            .filter(one -> one.readers.isEmpty() && !rewrites.isFilling(one))
            .filter(one -> !readByRemoved.contains(one))
            .filter(
                one ->
                    !one.supply.isCopy
                        || readers().noneMatch(reader -> one.equals(reader.successor)))
            .toList();
    if (!unread.isEmpty()) {
      unread.forEach(store::retire);
      unread.forEach(gathering::forget);
      intake.removedSome();
      chooseSuccessors();
    }
  }

  /** A successor keeps what its future readers need, or they could never move. */
  private void raiseFloors() {
    var needed = new LinkedHashMap<SharedArrangement, Long>();
    for (ArrangementReader reader : readers().toList()) {
      long floor = reader.input.floor();
      needed.merge(reader.current, floor, Math::min);
      if (reader.successor != null) {
        needed.merge(reader.successor, reader.floorForMoving(), Math::min);
      }
    }

    needed.forEach(
        (one, floor) -> {
          if ((earliestKept != Time.NEVER || !staysWhole(one, floor))
              && !rewrites.sources().contains(one)) {
            one.floor = Math.max(one.floor, floor);
          }
        });
    raiseFirstReads();
    for (SharedArrangement one : store.all()) {
      one.readers.stream()
          .mapToLong(reader -> reader.input.settledThrough())
          .min()
          .ifPresent(one.futureRows::release);
    }
  }

  /** No further than the catalog lets new programs read, so that each of those can share them. */
  private void raiseFirstReads() {
    if (store.all().stream()
        .noneMatch(one -> store.isOfAReference(one) && one.firstRead < earliestRead)) {
      return;
    }
    var needed = new LinkedHashMap<SharedArrangement, Long>();
    for (ArrangementReader reader : readers().toList()) {
      long first = Math.min(earliestRead, reader.firstRead());
      needed.merge(reader.current, first, Math::min);
      if (reader.successor != null) {
        needed.merge(reader.successor, first, Math::min);
      }
    }
    needed.keySet().removeAll(readByRemoved);
    needed.forEach((one, first) -> one.firstRead = Math.max(one.firstRead, first));
  }

  /**
   * Whether an arrangement that has all of history should keep the rows below a floor, because they
   * are few. Without them, each new program that reads everything would have all sent again.
   */
  private boolean staysWhole(SharedArrangement one, long floor) {
    boolean areFew =
        Saturating.subtract(floor, one.rows.leastClock()) < one.windowMillis / SPARE_PART;
    // So would the next programs of a crowd, however many the rows are.
    return !store.hasOffsiteLimit(one)
        && ((areFew && (one.floor == Time.NEVER || one.beginsBeforeTheLogs()))
            || (burst().isCrowd() && !isShortOfRoom()));
  }

  private Stream<ArrangementReader> readers() {
    return byProgram.values().stream().flatMap(List::stream);
  }
}
