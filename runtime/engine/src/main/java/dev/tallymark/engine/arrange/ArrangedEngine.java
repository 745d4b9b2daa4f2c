package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.UnusedKeys;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An engine whose arranged tables lie in shared arrangements. To its owner it is an engine like any
 * other. It passes a cut on only when it has handed over every row that is due under that cut.
 *
 * <p>The owner must give it no cut that the arrangements have not reached, and must keep their rows
 * from each input's {@link ArrangedInput#floor} on.
 */
public final class ArrangedEngine implements Engine {
  /** What the engine will be made from. Its searches go to the arrangements that were chosen. */
  public static final class Wiring {
    private final Setup setup;
    private final Map<String, ArrangedTable> tables = new LinkedHashMap<>();
    private final List<ArrangedRead> reads;
    private final FoundKeys foundKeys = new FoundKeys();
    private long start = Time.NEVER;
    private Pages pages = Pages.HEAP;

    public Wiring(
        Setup plain, List<ArrangedRead> reads, Function<ArrangedRead, Arrangement> choice) {
      this.reads = reads;
      for (ArrangedRead read : reads) {
        var table =
            new ArrangedTable(
                plain.schema(),
                read.spec(),
                read.since(plain.schema(), plain.since()),
                choice.apply(read),
                foundKeys);
        if (UnusedKeys.isUnused(read, plain.stage())) {
          table.leaveKeysOut();
        }
        tables.put(read.relation(), table);
      }
      Stage stage = plain.stage();
      for (ArrangedRead read : reads) {
        stage = read.count().isPresent() ? read.count().get().applyTo(stage) : stage;
        stage = read.keyed().isPresent() ? read.keyed().get().applyTo(stage) : stage;
      }
      setup =
          plain.reading(
              stage,
              new InPlace(
                  Map.copyOf(tables),
                  reads.stream()
                      .flatMap(read -> read.delay().stream())
                      .map(ArrangedRead.Delay::candidates)
                      .collect(Collectors.toSet()),
                  reads.stream()
                      .filter(ArrangedRead::cancels)
                      .map(ArrangedRead::relation)
                      .collect(Collectors.toSet())));
    }

    /** Answers that follow from the facts up to this time may be left out. */
    public Wiring startingAt(long time) {
      start = time;
      return this;
    }

    /** Where the large filters of its inputs lie. The engine must be closed before those go. */
    public Wiring keptIn(Pages own) {
      pages = own;
      return this;
    }

    public Setup setup() {
      return setup;
    }

    /** Whether the point of some delayed candidate reads a table that is not arranged. */
    private boolean hasOwnWitnesses() {
      return setup.stage().strata().stream()
          .flatMap(List::stream)
          .anyMatch(
              step ->
                  step instanceof Step.Decide decide
                      && setup.inPlace().delayed().contains(decide.candidate().relation())
                      && Literals.atoms(decide.point().body()).stream()
                          .anyMatch(atom -> !tables.containsKey(atom.relation())));
    }
  }

  /** Hears of the arranged rows that count as the program's input. */
  public interface Listener {
    void sifted(int rows);

    /** A row has passed the operators, and is handed to the engine. */
    default void passed(byte[] row) {}

    /**
     * Its searches have found so many more different rows. A wide row counts as several throughout.
     *
     * @param stored how many there are to find
     * @param dropped how many have ceased to be stored since the last call
     */
    default void found(long rows, long stored, long dropped) {}
  }

  private static final int FUEL_PER_BATCH = 4;
  static final int FUEL_PER_SURVIVOR = 4;

  /** A wide row counts as several. */
  private static final int BYTES_PER_ROW = 64;

  /** So that one slice hands over no more than a few megabytes. */
  private static final int BYTES_PER_FUEL = 1_024;

  /** Copying so much state takes some ten milliseconds. */
  private static final long MAX_TRIAL_BYTES = 1 << 20;

  private static final long MAX_FUEL_FOR_HELD_ROWS = 10_000_000;

  private final Wiring wiring;
  private final List<ArrangedInput> inputs;
  private final HistorySkip history;
  private final Engine engine;
  private RowBatch batch;
  private final Listener listener;
  private final LongSupplier wallMillis;

  /** The last cut that it was given, until the engine has been given it too. */
  private @Nullable Cut pending;

  /** Whether the engine's last run left nothing to do. */
  private boolean idle;

  private boolean saving;
  private long ceiling = Time.FOR_EVER;
  private long handedSinceCut;
  private long work;
  private long moves;

  /** So many of the inputs' undefined results are in the engine's count too. */
  private long undefinedPassedOn;

  /** The engine has been made or restored from the wiring's setup. */
  public ArrangedEngine(
      Wiring wiring, Engine engine, RowBatch batch, LongSupplier wallMillis, Listener listener) {
    this(wiring, engine, batch, wallMillis, listener, false);
  }

  private ArrangedEngine(
      Wiring wiring,
      Engine engine,
      RowBatch batch,
      LongSupplier wallMillis,
      Listener listener,
      boolean isCopy) {
    this.wiring = wiring;
    this.engine = engine;
    this.batch = batch;
    this.listener = listener;
    this.wallMillis = wallMillis;
    history = new HistorySkip(wiring.start);
    inputs = wiring.reads.stream().map(read -> inputOf(read, isCopy)).toList();
    settle();
    open();
    engine.finished().ifPresent(cut -> inputs.forEach(input -> input.aimAt(cut)));
  }

  private void open() {
    inputs.forEach(input -> input.table().searchFrom(input.floor()));
    history.reopen(inputs);
    inputs.forEach(ArrangedInput::open);
  }

  private ArrangedInput inputOf(ArrangedRead read, boolean isCopy) {
    Schema schema = wiring.setup.schema();
    ArrangedTable table = requireNonNull(wiring.tables.get(read.relation()));
    Pages pages = isCopy ? Pages.HEAP : wiring.pages;
    if (read.keyed().isPresent()) {
      return new RecomputedInput(
          schema, read, table, batch.limits, pages, wiring.start, listener::passed);
    }
    return read.count().isPresent()
        ? new CountedInput(wiring.setup, read, table, batch.limits, pages, !isCopy)
        : new SiftedInput(
            schema,
            read,
            wiring.tables,
            wiring.setup.statics(),
            engine,
            pages,
            batch.limits,
            history,
            wallMillis);
  }

  /** A copy that reads the same arrangements, and changes nothing in them. It must be closed. */
  public ArrangedEngine copy(Sink sink) throws IOException {
    Invariant.check(pending == null, "an arranged engine is copied at rest");
    return new ArrangedEngine(
        wiring, Engines.copy(engine, wiring.setup, sink), batch, wallMillis, _ -> {}, true);
  }

  /** The working memory of the thread that runs it next. */
  public void useBatch(RowBatch own) {
    batch = own;
  }

  /**
   * Rows that only a later close would ask for stay in their arrangements. It then comes to rest
   * with just a part of its cut finished, and must be given the cut again when the ceiling rises.
   */
  public void readUpTo(long close) {
    ceiling = close;
    inputs.forEach(input -> input.readUpTo(close));
  }

  /** At rest: whether its ceiling keeps it from rows that are due. */
  public boolean hasRowsAboveCeiling() {
    return ceiling != Time.FOR_EVER && inputs.stream().anyMatch(ArrangedInput::hasRowsDue);
  }

  /** While this stays equal, every row that a copy may read stays where it is. */
  public List<Long> holdOnRows() {
    return Stream.concat(Stream.of(moves), inputs.stream().map(ArrangedInput::floor)).toList();
  }

  public List<ArrangedInput> inputs() {
    return inputs;
  }

  /** At rest only. The other arrangement must have reached every cut that the present one has. */
  public void move(ArrangedInput input, Arrangement other) {
    Invariant.check(pending == null, "an input moves between cuts");
    input.table().bind(other);
    moves++;
    open();
  }

  /**
   * At rest: looks at the rows that have come, with a little fuel. Says whether the engine now has
   * work, or waits for an earlier time than it did.
   */
  public boolean poll(long fuel) {
    List<OptionalLong> awaited = awaitedCloses();
    for (ArrangedInput input : inputs) {
      if (input.hasNewRows()) {
        input.queueNewRows();
      }
    }
    long handedBefore = handedSinceCut;
    return !handOver(fuel) || !awaitedCloses().equals(awaited) || handedSinceCut != handedBefore;
  }

  private List<OptionalLong> awaitedCloses() {
    return inputs.stream().map(ArrangedInput::awaitedClose).toList();
  }

  public void close() {
    inputs.forEach(ArrangedInput::close);
    history.close();
  }

  @Override
  public void advance(Cut cut) {
    inputs.forEach(ArrangedInput::queueNewRows);
    inputs.forEach(input -> input.aimAt(cut));
    pending = cut;
  }

  @Override
  public boolean run(long fuel) {
    if (!runEngine(fuel)) {
      return false;
    }
    if (pending != null) {
      engine.outsideHasReached(pending);
    }
    if (pending != null && inputs.stream().noneMatch(ArrangedInput::holdsCutBack)) {
      engine.advance(pending);
      pending = null;
      handedSinceCut = 0;
      if (!runEngine(fuel)) {
        return false;
      }
    }
    if (pending == null) {
      // Rows that keep coming must not keep a cut waiting.
      inputs.forEach(ArrangedInput::queueNewRows);
    }
    boolean handedAll = handOver(fuel);
    if (pending != null && (handedAll || isPartDue())) {
      Cut whole = pending;
      handedSinceCut = 0;
      pending = handedAll ? null : whole;
      if (handedAll && !hasRowsAboveCeiling()) {
        engine.advance(whole);
      } else {
        partOf(whole).filter(part -> handedAll || !part.equals(whole)).ifPresent(engine::advance);
      }
    }
    boolean isDone =
        runEngine(fuel) && handedAll && inputs.stream().noneMatch(ArrangedInput::hasNewRows);
    if (isDone) {
      inputs.forEach(input -> input.table().foundRows().rest());
      wiring.foundKeys.clear();
    }
    return isDone;
  }

  private void tellOfFoundRows() {
    long found = 0;
    for (ArrangedInput input : inputs) {
      found += input.table().foundRows().take();
    }
    if (found > 0) {
      long stored = 0;
      long dropped = 0;
      for (ArrangedTable table : wiring.tables.values()) {
        stored += table.arrangement().rows() * table.foundRows().widest();
        dropped += table.takeDroppedRows() * table.foundRows().widest();
      }
      listener.found(found, stored, dropped);
    }
  }

  private boolean runEngine(long fuel) {
    idle = engine.run(fuel);
    tellOfFoundRows();
    settle();
    if (idle) {
      inputs.forEach(ArrangedInput::readStatics);
    }
    return idle;
  }

  private void settle() {
    Cut settled = engine.settled().orElse(null);
    inputs.forEach(input -> input.settle(settled));
  }

  /** Sifts the rows that are due, earliest first, and says whether that was all. */
  private boolean handOver(long fuel) {
    history.beforeSifting();
    long until = work + fuel;
    while (earliestDue() instanceof ArrangedInput input) {
      if (work >= until || isPartDue()) {
        return false;
      }
      long before = batch.work;
      // A recomputed input hands over what the program derives, which must earn it nothing.
      listener.sifted(
          input.siftNext(batch, input instanceof RecomputedInput ? this::hand : this::pass));
      work += FUEL_PER_BATCH + (batch.work - before) / RowBatch.VALUES_PER_FUEL;
    }
    return true;
  }

  private boolean pass(String relation, Tuple row) {
    listener.passed(row.values());
    return hand(relation, row);
  }

  /** Says whether the engine should be handed more before it is given a part of the cut. */
  private boolean hand(String relation, Tuple tuple) {
    handedSinceCut += 1 + tuple.values().length / BYTES_PER_ROW;
    work += FUEL_PER_SURVIVOR + tuple.values().length / BYTES_PER_FUEL;
    engine.receive(relation, tuple);
    return !isPartDue();
  }

  private boolean isPartDue() {
    return pending != null && handedSinceCut >= batch.limits.rowsPerPartialCut();
  }

  private @Nullable ArrangedInput earliestDue() {
    ArrangedInput first = null;
    for (ArrangedInput input : inputs) {
      if (input.hasRowsDueUnderCeiling()
          && (first == null || input.nextDue().orElseThrow() < first.nextDue().orElseThrow())) {
        first = input;
      }
    }
    return first;
  }

  /**
   * The part of a cut under which no row is left to hand over. Deciding under it keeps the engine
   * from holding all the survivors of a long history at once.
   */
  private Optional<Cut> partOf(Cut whole) {
    long nextDue =
        inputs.stream().flatMapToLong(input -> input.nextDue().stream()).min().orElseThrow();
    if (nextDue == Time.NEVER) {
      return Optional.empty();
    }

    Cut part = whole.meet(Cut.level(whole.roster(), whole.streams(), nextDue - 1));
    if (!(engine.settled().orElse(null) instanceof Cut settled) || part.includes(settled)) {
      return Optional.of(part);
    }
    return Optional.of(whole.meet(raised(settled, whole))).filter(cut -> cut.includes(settled));
  }

  /** No row is left under the settled cut either, so its depots that are ahead may stay there. */
  private Cut raised(Cut settled, Cut whole) {
    long level =
        inputs.stream()
            .flatMapToLong(
                input ->
                    input.nextDue().stream()
                        .map(due -> Saturating.subtract(due, 1 + input.settledWaitMillis())))
            .min()
            .orElseThrow();
    List<String> depots = whole.roster().names();
    return new Cut(
            whole.roster(),
            whole.streams(),
            Math.max(level, settled.horizon()),
            (stream, depot) -> Math.max(level, settled.through(stream, depots.get(depot))))
        .withUnlistedAs(settled);
  }

  @Override
  public boolean awaits(Cut cut) {
    var steps = new Due(cut.streams());
    inputs.forEach(input -> input.addStepsTo(steps));
    return steps.isReachedBy(cut) || engine.awaits(cut) || inputsAwait(cut);
  }

  @Override
  public boolean awaitsToDerive(Cut cut) {
    return engine.awaitsToDerive(cut) || inputsAwait(cut);
  }

  private boolean inputsAwait(Cut cut) {
    return inputs.stream().anyMatch(input -> input.awaits(cut));
  }

  @Override
  public Due due() {
    Due due = engine.due();
    inputs.forEach(input -> input.addTo(due));
    inputs.forEach(input -> input.addStepsTo(due));
    return due;
  }

  @Override
  public Due dueToDerive() {
    Due due = engine.dueToDerive();
    inputs.forEach(input -> input.addTo(due));
    return due;
  }

  @Override
  public List<Holdup> holdups(Cut cut) {
    HoldupSearch search = beginHoldups();
    while (!search.run(Integer.MAX_VALUE)) {}
    return search.holdups(cut);
  }

  @Override
  public HoldupSearch beginHoldups() {
    HoldupSearch inEngine = engine.beginHoldups();
    return new HoldupSearch() {
      private CandidateTrial trial =
          new CandidateTrial(ArrangedEngine.this::trialEngine, inputs, batch);
      private long movesAtStart = moves;

      @Override
      public boolean run(long fuel) {
        return trial().run(fuel) && inEngine.run(fuel);
      }

      @Override
      public List<Holdup> holdups(Cut cut) {
        return holdupsWith(inEngine, trial(), cut);
      }

      /** A trial holds positions, which mean nothing in another arrangement. */
      private CandidateTrial trial() {
        if (movesAtStart != moves) {
          movesAtStart = moves;
          trial = new CandidateTrial(ArrangedEngine.this::trialEngine, inputs, batch);
        }
        return trial;
      }
    };
  }

  /**
   * A candidate may be refuted by a row that only the engine has, so it is tried on a copy where
   * that is cheap. An empty engine takes such a candidate for pending.
   */
  private Engine trialEngine() {
    boolean atRest = idle && engine.queuedBytes() == 0 && !saving;
    try {
      return atRest && wiring.hasOwnWitnesses() && engine.stateBytes() <= MAX_TRIAL_BYTES
          ? Engines.copy(engine, wiring.setup, (_, _) -> {})
          : Engines.create(wiring.setup, (_, _) -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Holdup> holdupsWith(HoldupSearch inEngine, CandidateTrial trial, Cut cut) {
    var earliest = new LinkedHashMap<List<Object>, Holdup>();
    Stream.of(
            inEngine.holdups(cut).stream(),
            trial.holdups(cut).stream(),
            inputs.stream().flatMap(input -> input.holdups(cut).stream()))
        .flatMap(holdups -> holdups)
        .forEach(
            holdup ->
                earliest.merge(
                    List.of(holdup.depot(), holdup.stream()),
                    holdup,
                    (a, b) -> a.needed() < b.needed() ? a : b));
    return earliest.values().stream()
        .sorted(Comparator.comparingLong(one -> cut.through(one.stream(), one.depot())))
        .toList();
  }

  /**
   * At rest, with a progress finished: an engine with the candidates from before {@code first} that
   * are still in the arrangements. Empty if they are too many, or could not be tried there.
   */
  public Optional<Engine> withHeldCandidates(long first, long progress) {
    Engine trial = Engines.create(wiring.setup, (_, _) -> {});
    for (ArrangedInput input : inputs) {
      var rows = new ArrayList<Tuple>();
      if (!input.showHeldRows(first, progress, batch, rows::add)
          || (!rows.isEmpty() && wiring.hasOwnWitnesses())) {
        return Optional.empty();
      }
      rows.forEach(row -> trial.receive(input.read().relation(), row));
    }
    try {
      return Optional.of(trial).filter(one -> one.run(MAX_FUEL_FOR_HELD_ROWS));
    } catch (Runaway | StackOverflowError _) {
      return Optional.empty();
    }
  }

  /** But for those that are {@linkplain #withHeldCandidates still in the arrangements}. */
  @Override
  public void showPending(
      Step.Decide step, OptionalInt column, long before, ObjLongConsumer<byte[]> shown) {
    engine.showPending(step, column, before, shown);
  }

  @Override
  public Saving beginSave() {
    return save(engine::beginSave);
  }

  @Override
  public Saving beginLayer(boolean hasLastSave) {
    return save(() -> engine.beginLayer(hasLastSave));
  }

  /** The rows that it has yet to hand over lie beyond the settled cut, and are sifted again. */
  private Saving save(Supplier<Saving> begin) {
    engine.countUndefined(undefinedInInputs() - undefinedPassedOn);
    undefinedPassedOn = undefinedInInputs();
    Saving begun = begin.get();
    saving = true;
    return new Saving() {
      @Override
      public boolean write(OutputStream out, int rows) throws IOException {
        saving = !begun.write(out, rows);
        return !saving;
      }

      @Override
      public boolean awaitsRow() {
        return begun.awaitsRow();
      }

      @Override
      public void abandon() {
        saving = false;
        begun.abandon();
      }

      @Override
      public int olderLayers() {
        return begun.olderLayers();
      }
    };
  }

  @Override
  public long work() {
    return engine.work() + work;
  }

  @Override
  public void fact(int stream, byte[] values) {
    engine.fact(stream, values);
  }

  @Override
  public void receive(String relation, Tuple tuple) {
    engine.receive(relation, tuple);
  }

  @Override
  public Optional<Cut> finished() {
    return engine.finished();
  }

  @Override
  public Optional<Cut> settled() {
    return engine.settled();
  }

  @Override
  public long size(String relation) {
    return engine.size(relation);
  }

  @Override
  public void forEachValue(String relation, int column, Consumer<byte[]> reader) {
    engine.forEachValue(relation, column, reader);
  }

  @Override
  public long endedRowsGoneThrough() {
    return engine.endedRowsGoneThrough();
  }

  @Override
  public long latestStamp(String relation) {
    return wiring.tables.get(relation) instanceof ArrangedTable table
        ? table.arrangement().greatestClock()
        : engine.latestStamp(relation);
  }

  @Override
  public long stateBytes() {
    return engine.stateBytes() + inputBytes();
  }

  @Override
  public long unpagedBytes() {
    return engine.unpagedBytes()
        + inputBytes()
        - inputs.stream().mapToLong(ArrangedInput::pagedBytes).sum();
  }

  @Override
  public long basicCodeBytes() {
    return engine.basicCodeBytes();
  }

  @Override
  public long pendingCandidates() {
    long pending = engine.pendingCandidates();
    for (ArrangedInput input : inputs) {
      pending += input.pendingTotals();
    }
    return pending;
  }

  private long inputBytes() {
    long bytes = history.bytes() + wiring.foundKeys.bytes();
    for (ArrangedInput input : inputs) {
      bytes += input.bytes();
    }
    return bytes;
  }

  @Override
  public long queuedBytes() {
    return engine.queuedBytes();
  }

  @Override
  public long unpagedQueuedBytes() {
    return engine.unpagedQueuedBytes();
  }

  @Override
  public long undefinedResults() {
    return engine.undefinedResults() + undefinedInInputs() - undefinedPassedOn;
  }

  @Override
  public void countUndefined(long results) {
    engine.countUndefined(results);
  }

  private long undefinedInInputs() {
    return inputs.stream().mapToLong(ArrangedInput::undefinedResults).sum();
  }
}
