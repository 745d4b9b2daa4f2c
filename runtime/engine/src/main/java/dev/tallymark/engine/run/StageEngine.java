package dev.tallymark.engine.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.run.InputQueue.Advance;
import dev.tallymark.engine.run.InputQueue.Fact;
import dev.tallymark.engine.run.InputQueue.Input;
import dev.tallymark.engine.run.InputQueue.Received;
import dev.tallymark.engine.store.Codec;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.engine.wait.Holdups;
import dev.tallymark.engine.wait.WaitSurvey;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.language.core.Relation;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes its inputs strictly in the order given. Facts and tuples go in small batches, each worked
 * to the end. A cut goes through three phases: ticks, decisions, and forgetting.
 *
 * <p>It can be saved between any two rows. What it has left to do then is in its queue, in the rows
 * that its tables have yet to join, and in the candidates that its deciding cut covers.
 */
public final class StageEngine implements Engine {
  private static final int BATCH = 256;
  private static final int SENT_BYTES_PER_FUEL = 64;
  private static final int RECHECK_FUEL = 50_000;

  /** Symbols are collected when this part of the rows has been forgotten. */
  private static final int FORGOTTEN_PART = 8;

  /** Beyond this, and so much for each static row, fixed relations are saved with the others. */
  private static final long MAX_RECOMPUTED_WORK = 1_000_000;

  private static final long RECOMPUTED_WORK_PER_STATIC_ROW = 8;

  private enum Phase {
    TICK,
    DECIDE,
    FORGET
  }

  private final @Nullable PseudonymizedStage pseudonymized;
  private final Circuit circuit;
  private final Machine machine;
  private final Cuts cuts;
  private final CutOrder order;
  private final Codec codec;
  private final SnapshotLayers layers;
  private final long since;
  private final boolean stateless;
  private final @Nullable Port[] streams;
  private final List<Port> receivers = new ArrayList<>();

  /** Positions among the {@link #receivers}. */
  private final Map<String, Integer> received = new HashMap<>();

  private final List<Ticker> tickers = new ArrayList<>();
  private final PostponedTuples postponed = new PostponedTuples();
  private final InputQueue inbox;
  private @Nullable DeferredSaving deferred;

  /** Whether it has derived all that follows from no input. Until then it looks at none. */
  private boolean hasStarted;

  private Phase phase = Phase.TICK;
  private boolean muted;
  private long staticRows;
  private boolean fixedAreComputed;
  private boolean savesFixed;
  private @Nullable Collector collector;

  /** The most rows that it has held since the last collection began. */
  private long mostRows;

  /** Whether the collection goes on without input, since none may come that would drive it. */
  private boolean collectsToTheEnd;

  private @Nullable Cut finished;

  // When twins have overtaken each other: a cut that the deciding one does not include. It gets a
  // turn after new input too.
  private @Nullable Cut rival;
  private boolean rivalIsDue;

  StageEngine(Setup setup, Sink sink, Machine machine, boolean restoring) {
    this(setup, sink, machine, restoring, PseudonymizedStage.isNeeded(setup.stage()));
  }

  private StageEngine(
      Setup setup, Sink sink, Machine machine, boolean restoring, boolean pseudonyms) {
    pseudonymized = pseudonyms ? new PseudonymizedStage(setup.schema(), setup.stage()) : null;
    circuit =
        new Circuit(
            setup.schema(),
            pseudonymized == null ? setup.stage() : pseudonymized.stage(),
            setup.inPlace(),
            machine);
    this.machine = machine;
    inbox = new InputQueue(machine.pages());
    cuts = circuit.cuts;
    order = new CutOrder(setup.stage());
    codec = new Codec(machine.symbols());
    layers = new SnapshotLayers(circuit.changing);
    since = setup.since();
    stateless = setup.stage().stateless();
    streams = new Port[setup.schema().streams().size()];
    circuit.tables.forEach(
        (name, table) -> {
          connectInput(setup, table);
          connectSends(setup.stage().sends(), sink, table);
          // An output that copies a later table is derived, and has the founding table's name.
          boolean isGiven = !(table.table().relation().kind() instanceof Relation.Derived);
          if (isGiven && (!restoring || circuit.isFixed(name))) {
            load(table, setup.statics().getOrDefault(name, List.of()));
          }
        });
  }

  public static Engine create(Setup setup, Sink sink, Pages pages) {
    return new StageEngine(setup, sink, new Machine(pages), false);
  }

  static Engine create(Setup setup, Sink sink, Pages pages, boolean pseudonyms) {
    return new StageEngine(setup, sink, new Machine(pages), false, pseudonyms);
  }

  public static Restoring restore(Setup setup, Sink sink, Pages pages, InputStream saved)
      throws IOException {
    var in = new PushbackInputStream(saved);
    if (MarkedSaving.takeMarker(in, MarkedSaving.UNSTARTED)) {
      var fresh =
          new StageEngine(
              setup, sink, new Machine(pages), false, SnapshotReader.readHasPseudonyms(in));
      return () -> {
        var _ = fresh.read(in, List.of(), new SnapshotLayers(List.of()));
        return fresh;
      };
    }
    boolean hasFixed = MarkedSaving.takeMarker(in, MarkedSaving.FIXED_FIRST);
    Setup loaded =
        hasFixed
            ? new Setup(setup.schema(), setup.stage(), Map.of(), setup.since(), setup.inPlace())
            : setup;
    var engine =
        new StageEngine(
            loaded, sink, new Machine(pages), true, SnapshotReader.readHasPseudonyms(in));
    return () -> {
      engine.restoreFixed(in, hasFixed);
      engine.restore(in);
      return engine;
    };
  }

  private void connectInput(Setup setup, LiveTable table) {
    Relation relation = table.table().relation();
    if (table.table().received()) {
      received.put(relation.name(), receivers.size());
      receivers.add(new Port(table, codec));
    } else if (relation.kind() instanceof Relation.Stream) {
      int stream = setup.schema().streamNumber(relation.name());
      streams[stream] = new Port(table, codec, circuit.shape.usedColumns(relation));
      streams[stream].fillFrom(new AddedColumns(setup.schema().layout(relation)));
    } else if (relation.kind() instanceof Relation.Tick(long period, var from)) {
      tickers.add(new Ticker(table, period, from.orElse(since == Time.NEVER ? 0 : since)));
    }
  }

  private void connectSends(List<Send> sends, Sink sink, LiveTable table) {
    String name = table.table().relation().name();
    int[] own =
        IntStream.range(0, sends.size())
            .filter(i -> sends.get(i).relation().equals(name))
            .toArray();
    if (own.length == 0) {
      return;
    }
    Store store = table.store();
    table.sendWith(
        row -> {
          if (!muted) {
            var tuple = new Tuple(codec.encode(store, row), store.stamp(row), store.need(row));
            machine.spend(tuple.values().length / SENT_BYTES_PER_FUEL);
            for (int send : own) {
              sink.accept(send, tuple);
            }
          }
        });
  }

  private void load(LiveTable table, List<byte[]> tuples) {
    var port = new Port(table, codec);
    staticRows += tuples.size();
    tuples.forEach(values -> port.tuple(values, Time.NEVER, Need.NOTHING));
  }

  @Override
  public void fact(int stream, byte[] values) {
    Port port = streams[stream];
    if (port != null) {
      byte[] seen = port.asPlanned(values);
      byte[] taken = pseudonymized == null ? seen : pseudonymized.fact(stream, seen);
      inbox.add(new Fact(port, stream, taken));
    }
  }

  @Override
  public void receive(String relation, Tuple tuple) {
    if (!postponed.offer(relation, tuple)) {
      enqueue(relation, tuple);
    }
  }

  @Override
  public void postponeAfter(long stamp) {
    postponed.release(this::enqueue, stamp);
  }

  @Override
  public boolean hasPostponed() {
    return postponed.bytes() > 0;
  }

  private void enqueue(String relation, Tuple tuple) {
    inbox.add(addressed(relation, tuple));
  }

  private Received addressed(String relation, Tuple tuple) {
    return new Received(requireNonNull(received.get(relation), relation), tuple);
  }

  @Override
  public void advance(Cut cut) {
    inbox.add(new Advance(cut));
  }

  @Override
  public void outsideHasReached(Cut cut) {
    cuts.outside = cut;
  }

  @Override
  public boolean run(long fuel) {
    machine.refuel(fuel);
    boolean isDone = proceed();
    beginSaveIfBetweenRows();
    return isDone;
  }

  private boolean proceed() {
    if (!fixedAreComputed && !computeFixed()) {
      return false;
    }
    while (circuit.agenda.drain(Integer.MAX_VALUE)) {
      hasStarted = true;
      if (inbox.isEmpty() && !rivalIsDue && !collectsToTheEnd) {
        inbox.shrink();
        return true;
      }
      if (machine.exhausted()) {
        return false;
      }
      switch (inbox.peek()) {
        case null -> {
          if (rivalIsDue) {
            giveRivalATurn();
          } else {
            collectSymbols();
          }
        }
        case Advance(Cut cut) -> workOn(cut);
        default -> admitBatch();
      }
    }
    return false;
  }

  private boolean computeFixed() {
    fixedAreComputed = circuit.agenda.drain(circuit.fixedTasks);
    savesFixed =
        machine.spent() > MAX_RECOMPUTED_WORK + RECOMPUTED_WORK_PER_STATIC_ROW * staticRows;
    return fixedAreComputed;
  }

  private void admitBatch() {
    collectSymbols();
    if (machine.symbols().areMany()) {
      fetchSymbols();
    }
    for (int i = 0; i < BATCH && !machine.exhausted(); i++) {
      switch (inbox.peek()) {
        case Fact(Port port, int stream, byte[] values) -> {
          inbox.remove();
          port.fact(stream, values, since, cuts.chain);
        }
        case Received(int port, Tuple tuple) -> {
          inbox.remove();
          receivers.get(port).tuple(tuple.values(), tuple.stamp(), tuple.need());
        }
        case null, default -> {
          return;
        }
      }
      rivalIsDue = rival != null;
      machine.spend(1);
    }
  }

  private void fetchSymbols() {
    Iterator<Input> inputs = inbox.iterator();
    for (long left = Math.min(BATCH, machine.fuel()); left > 0 && inputs.hasNext(); left--) {
      switch (inputs.next()) {
        case Fact(Port port, int _, byte[] values) -> port.expect(values);
        case Received(int port, Tuple tuple) -> receivers.get(port).expect(tuple.values());
        default -> left = 0;
      }
    }
    machine.symbols().fetchExpected();
  }

  // Each phase starts with the agenda empty.
  private void workOn(Cut cut) {

    switch (phase) {
      case TICK -> {
        if (stateless || cut == finished) {
          finished = cut;
          inbox.remove();
        } else if (!tick(cut.horizon())) {
          mostRows = Math.max(mostRows, heldRows());
          phase = Phase.DECIDE;
          decideUnder(cut);
        }
      }
      case DECIDE -> {
        finished = cut;
        extendChain(cut);
        phase = Phase.FORGET;
      }
      case FORGET -> {
        for (Expiry expiry : circuit.expiries) {
          if (!expiry.sweep(requireNonNull(cuts.chain))) {
            return;
          }
        }
        collectAfterForgetting();
        inbox.remove();
        phase = Phase.TICK;
      }
    }
  }

  private boolean tick(long horizon) {
    int ticks = 0;
    for (Ticker ticker : tickers) {
      while (ticks < BATCH && ticker.tick(horizon)) {
        ticks++;
      }
    }
    machine.spend(ticks);
    rivalIsDue |= ticks > 0 && rival != null;
    return ticks > 0;
  }

  private void decideUnder(Cut cut) {
    cuts.deciding = cut;
    for (Decider decider : circuit.deciders) {
      decider.rewind();
    }
  }

  private void extendChain(Cut cut) {
    Cut chain = cuts.chain;
    if (chain == null || order.includes(cut, chain)) {
      cuts.chain = cut;
      if (rival != null && order.includes(cut, rival)) {
        rival = null;
      }
      for (Expiry expiry : circuit.expiries) {
        expiry.waiting().rewind();
      }
    } else {
      rival = chain;
    }
    rivalIsDue = rival != null;
  }

  private void giveRivalATurn() {
    Cut other = requireNonNull(rival);
    Cut current = requireNonNull(cuts.deciding);
    rival = order.includes(other, current) ? null : current;
    rivalIsDue = false;
    decideUnder(other);
  }

  private void collectSymbols() {
    Symbols symbols = machine.symbols();
    if (collector == null && symbols.worthCollecting(0) && symbols.worthCollecting(heldBytes())) {
      beginCollection();
    }
    if (collector != null && collector.step()) {
      collector = null;
      // It may have marked rows that were forgotten while it ran.
      collectsToTheEnd = collectsToTheEnd && hasForgottenMuch();
      if (collectsToTheEnd) {
        beginCollection();
      }
    }
  }

  /** The symbols of forgotten rows must not wait for new ones, which may need their room. */
  private void collectAfterForgetting() {
    if (hasForgottenMuch()) {
      if (collector == null) {
        beginCollection();
      }
      collectsToTheEnd = true;
    }
    collectSymbols();
  }

  private boolean hasForgottenMuch() {
    Symbols symbols = machine.symbols();
    return symbols.areMany()
        && heldRows() < mostRows - mostRows / FORGOTTEN_PART
        && symbols.areLargeBeside(heldBytes());
  }

  private void beginCollection() {
    collector = new Collector(machine, circuit.holders);
    mostRows = heldRows();
  }

  private long heldRows() {
    long rows = 0;
    for (Holder holder : circuit.holders) {
      rows += holder.store().rows().size();
    }
    return rows;
  }

  @Override
  public Optional<Cut> finished() {
    return Optional.ofNullable(finished);
  }

  @Override
  public boolean awaits(Cut cut) {
    return awaits(cut, circuit.holders);
  }

  @Override
  public boolean awaitsToDerive(Cut cut) {
    return awaits(cut, circuit.decisions);
  }

  private boolean awaits(Cut cut, List<? extends Holder> holders) {
    if (stateless) {
      return false;
    }
    if (cuts.deciding == null) {
      return true;
    }
    for (Ticker ticker : tickers) {
      if (ticker.isDue(cut.horizon())) {
        return true;
      }
    }
    for (Holder holder : holders) {
      if (holder.waiting() instanceof Waiting waiting && waiting.awaits(cut)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Due due() {
    return due(circuit.holders);
  }

  @Override
  public Due dueToDerive() {
    return due(circuit.decisions);
  }

  private Due due(List<? extends Holder> holders) {
    var due = new Due(streams.length);
    if (!stateless && cuts.deciding == null) {
      due.awaitTicks(Time.NEVER);
    }
    tickers.forEach(ticker -> due.awaitTicks(ticker.next()));
    for (Holder holder : holders) {
      if (holder.waiting() instanceof Waiting waiting) {
        waiting.addTo(due);
      }
    }
    return due;
  }

  @Override
  public List<Holdup> holdups(Cut cut) {
    return firstHoldups(cut).list();
  }

  @Override
  public HoldupSearch beginHoldups() {
    var survey = new WaitSurvey(circuit.decisions.stream().map(Decision::waiting).toList());
    return new HoldupSearch() {
      @Override
      public boolean run(long fuel) {
        machine.refuel(RECHECK_FUEL);
        return survey.run(fuel);
      }

      @Override
      public List<Holdup> holdups(Cut cut) {
        Holdups holdups = firstHoldups(cut);
        survey.addTo(holdups);
        return holdups.list();
      }
    };
  }

  private Holdups firstHoldups(Cut cut) {
    machine.refuel(RECHECK_FUEL);
    circuit.decisions.forEach(Decision::dropRefuted);
    var holdups = new Holdups(cut);
    circuit.decisions.forEach(decision -> decision.waiting().holdups(holdups));
    return holdups;
  }

  @Override
  public void showPending(
      Step.Decide step, OptionalInt column, long before, ObjLongConsumer<byte[]> shown) {
    if (circuit.decisionsBySteps.get(step) instanceof Decision decision) {
      decision.showUnrefuted(
          column, before, (row, due) -> shown.accept(codec.encode(decision.store(), row), due));
    }
  }

  @Override
  public Saving beginSave() {
    Invariant.check(isAtRest(), "an engine is copied at rest");
    return snapshot(null, waitingTuples());
  }

  @Override
  public Saving beginLayer(boolean hasLastSave) {
    var saving = new DeferredSaving(() -> layer(hasLastSave));
    deferred = saving;
    beginSaveIfBetweenRows();
    return saving;
  }

  private void beginSaveIfBetweenRows() {
    if (deferred != null) {
      if (deferred.awaitsRow() && (!hasStarted || circuit.agenda.isBetweenRows())) {
        deferred.begin();
      }
      circuit.agenda.setInterrupted(deferred.awaitsRow());
      deferred = deferred.awaitsRow() ? deferred : null;
    }
  }

  private boolean isAtRest() {
    return inbox.isEmpty() && circuit.agenda.isIdle();
  }

  private Saving layer(boolean hasLastSave) {
    InputQueue.Picture queue = waitingTuples();
    if (!hasStarted && queue != null) {
      return new MarkedSaving(
          MarkedSaving.UNSTARTED,
          List.of(new Snapshot(new Out(), List.of(), codec, pseudonymized != null, null, queue)));
    }
    boolean isLayered = !savesFixed && !circuit.erasesRows && layers.areWorthwhile();
    if (!isLayered || !hasLastSave) {
      layers.clear();
    }
    return snapshot(isLayered ? layers.addNewest(queue == null ? 0 : queue.tuples()) : null, queue);
  }

  /** Null if it has nothing left to do. */
  private InputQueue.@Nullable Picture waitingTuples() {
    if (isAtRest() && !rivalIsDue && !hasPostponed()) {
      return null;
    }
    InputQueue.Picture queue = inbox.picture();
    postponed.forEach((relation, tuple) -> queue.add(addressed(relation, tuple)));
    return queue;
  }

  private Saving snapshot(SnapshotLayers.@Nullable Base base, InputQueue.@Nullable Picture queue) {
    var header = new Out().natural(machine.undefined());
    tickers.forEach(ticker -> header.signed(ticker.next()));
    SavedCuts.write(Arrays.asList(finished, cuts.deciding, cuts.chain, rival), header);
    var changing =
        new Snapshot(header, circuit.changing, codec, pseudonymized != null, base, queue);
    return savesFixed
        ? new MarkedSaving(
            MarkedSaving.FIXED_FIRST,
            List.of(
                new Snapshot(new Out(), circuit.fixed, codec, pseudonymized != null, null, null),
                changing))
        : changing;
  }

  // They have been sent, and have fed the others already.
  private void restoreFixed(InputStream saved, boolean areSaved) throws IOException {
    // They came to an end before, or there would be no checkpoint.
    machine.refuel(Long.MAX_VALUE / 2);
    if (areSaved) {
      var _ = read(saved, circuit.fixed, new SnapshotLayers(circuit.fixed));
      if (SnapshotReader.readHasPseudonyms(saved) != (pseudonymized != null)) {
        throw new IOException("the saved engine is damaged");
      }
      fixedAreComputed = true;
      savesFixed = true;
    } else {
      muted = true;
      computeFixed();
      muted = false;
    }
    circuit.agenda.cancelAll();
  }

  private void restore(InputStream saved) throws IOException {
    List<Waiting> putOff = circuit.waitsOnSavedRelations();
    putOff.forEach(Waiting::putOffWatching);
    SnapshotReader.Contents contents = read(saved, circuit.changing, layers);
    In header = contents.header();
    circuit.finishDecidedTier();
    circuit.agenda.drain(circuit.timelessTasks);
    putOff.forEach(Waiting::watchPutOffRows);
    machine.setUndefined(header.natural());
    tickers.forEach(ticker -> ticker.resumeAt(header.signed()));
    var savedCuts = new SavedCuts(header);
    finished = savedCuts.next();
    Cut deciding = savedCuts.next();
    cuts.chain = savedCuts.next();
    rival = savedCuts.next();
    if (deciding != null) {
      // Each row now watches its first wait; this moves it on to one that is not met.
      decideUnder(deciding);
    }
    if (contents.wasBusy()) {
      circuit.tables.values().forEach(LiveTable::resume);
      rivalIsDue = rival != null;
    } else if (deciding != null) {
      circuit.agenda.drain(Integer.MAX_VALUE);
    }
    hasStarted = true;
    PostponedTuples.read(header, this::enqueue);
  }

  private SnapshotReader.Contents read(InputStream saved, List<Holder> holders, SnapshotLayers into)
      throws IOException {
    return SnapshotReader.read(saved, holders, codec, into, inbox);
  }

  @Override
  public Optional<Cut> settled() {
    return Optional.ofNullable(cuts.chain);
  }

  @Override
  public long work() {
    return machine.spent();
  }

  @Override
  public long size(String relation) {
    return circuit.storesOf(relation).stream().mapToLong(store -> store.rows().size()).sum();
  }

  @Override
  public void forEachValue(String relation, int column, Consumer<byte[]> reader) {
    circuit.storesOf(relation).forEach(store -> codec.encodeColumn(store, column, reader));
  }

  @Override
  public long endedRowsGoneThrough() {
    return circuit.holders.stream()
        .mapToLong(one -> one instanceof Compactor it ? it.endedRowsGoneThrough() : Time.FOR_EVER)
        .min()
        .orElse(Time.FOR_EVER);
  }

  @Override
  public long latestStamp(String relation) {
    Store store = circuit.store(relation);
    long latest = Time.NEVER;
    for (int row = store.rows().after(Rows.NONE); row != Rows.NONE; row = store.rows().after(row)) {
      latest = Math.max(latest, store.stamp(row));
    }
    return latest;
  }

  @Override
  public long pendingCandidates() {
    long pending = 0;
    for (Decision decision : circuit.decisions) {
      pending += decision.store().rows().size();
    }
    return pending;
  }

  @Override
  public long stateBytes() {
    return heldBytes() + machine.bytes() + inbox.pagedBytes() + unpagedQueuedBytes();
  }

  @Override
  public long queuedBytes() {
    return inbox.weight() + postponed.bytes();
  }

  @Override
  public long unpagedQueuedBytes() {
    return inbox.unpagedBytes() + postponed.bytes();
  }

  @Override
  public long unpagedBytes() {
    long bytes = machine.unpagedBytes() + unpagedQueuedBytes();
    for (Holder holder : circuit.holders) {
      bytes += holder.unpagedBytes();
    }
    return bytes;
  }

  @Override
  public long basicCodeBytes() {
    return machine.basicCodeBytes();
  }

  private long heldBytes() {
    long bytes = 0;
    for (Holder holder : circuit.holders) {
      Waiting waiting = holder.waiting();
      bytes += holder.store().bytes() + (waiting == null ? 0 : waiting.bytes());
    }
    return bytes;
  }

  @Override
  public long undefinedResults() {
    return machine.undefined();
  }

  @Override
  public void countUndefined(long results) {
    machine.setUndefined(machine.undefined() + results);
  }
}
