package dev.tallymark.engine.run;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Extractor;
import dev.tallymark.engine.HeapSize;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.Outcome;
import dev.tallymark.engine.query.Query;
import dev.tallymark.engine.query.QueryBuilder;
import dev.tallymark.engine.query.Scope;
import dev.tallymark.engine.store.Codec;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stage whose rules all go straight from a stream to what is sent becomes bare queries, on one
 * machine and over one row. Any other gets an engine to itself.
 */
public final class SharedExtractor implements Extractor {
  /** For what a stage with an engine works out from the static relations. */
  private static final long START_FUEL = 20_000;

  /** Enough to compile a pattern of the usual size. A longer step is for an engine with a quota. */
  private static final long OVERDRAFT = 4_000;

  /** No quota counts the lenses, so they may take only this part of the heap. */
  private static final int LENS_PART = 16;

  /** A lens is made again after each failure, so only one that is quick to make is worth it. */
  private static final long MAX_STEPS_TO_MAKE = 200_000;

  private static final int BYTES_PER_STEP = 2;
  private static final int STATIC_ROW_OVERHEAD_BYTES = 48;

  private final Schema schema;
  private final Machine machine = new Machine(Pages.HEAP, OVERDRAFT);
  private final long maxLensBytes;
  private long lensBytes;
  private final Codec codec = new Codec(machine.symbols());

  private final List<Slot> slots;
  private final Set<Flat> flats = new LinkedHashSet<>();
  private int stream;
  private byte[] fact = {};
  private boolean decoded;
  private long engineWork;
  private long engineUndefined;

  public SharedExtractor(Schema schema) {
    this(schema, HeapSize.BYTES);
  }

  public SharedExtractor(Schema schema, long heapBytes) {
    maxLensBytes = heapBytes / LENS_PART;
    this.schema = schema;
    slots = schema.streams().stream().map(Slot::new).toList();
  }

  @Override
  public Lens lens(Stage stage, Map<String, List<byte[]>> statics, Consumer<Tuple> sink) {
    return new Guarded(stage, statics, sink);
  }

  @Override
  public void show(int newStream, byte[] newFact) {
    stream = newStream;
    fact = newFact;
    decoded = false;
  }

  @Override
  public long work() {
    return machine.spent() + engineWork;
  }

  @Override
  public long undefinedResults() {
    return machine.undefined() + engineUndefined;
  }

  /** An aggregate would leave its memo on the machine for good. */
  private static boolean isFlat(Stage stage) {
    String sent = stage.sends().getFirst().relation();
    List<Step> steps = stage.strata().stream().flatMap(List::stream).toList();
    return !steps.isEmpty()
        && steps.stream()
            .allMatch(
                step ->
                    step instanceof Step.Join(var head, var body)
                        && head.relation().equals(sent)
                        && Literals.points(body).stream()
                            .noneMatch(Literal.Aggregate.class::isInstance));
  }

  private Slot current() {
    Slot slot = slots.get(stream);
    if (!decoded) {
      Symbols symbols = machine.symbols();
      if (symbols.worthCollecting(0)) {
        symbols.startCollecting();
        flats.forEach(Flat::markSymbols);
        Invariant.check(symbols.sweep(Integer.MAX_VALUE), "so few symbols are swept at once");
      }
      slot.fill();
      decoded = true;
    }
    return slot;
  }

  private static Store storeFor(Relation relation) {
    return new Store(relation.columns().stream().map(Column::type).toList());
  }

  /** Holds the current fact of one stream. */
  private final class Slot {
    final Relation relation;
    final Store store;
    final boolean[] symbolic;
    final boolean[] used;
    final long[] words;
    final int clock;
    int row = Rows.NONE;

    Slot(Relation relation) {
      this.relation = relation;
      store = storeFor(relation);
      symbolic = Codec.symbolic(store.types());
      used = new boolean[symbolic.length];
      words = new long[symbolic.length];
      clock = relation.indexOf(Column.Role.CLOCK);
    }

    void fill() {
      codec.decode(fact, symbolic, used, words);
      if (row != Rows.NONE) {
        store.remove(row);
      }
      row = store.add(words, Time.NEVER, Need.NOTHING);
    }
  }

  /** A lens that fails, instead of throwing, whatever goes wrong with its stage. */
  private final class Guarded implements Lens {
    private @Nullable Lens lens;
    private long heldBytes;
    private long stateBytes;

    Guarded(Stage stage, Map<String, List<byte[]>> statics, Consumer<Tuple> sink) {
      long bytes =
          statics.values().stream()
              .flatMap(List::stream)
              .mapToLong(row -> row.length + STATIC_ROW_OVERHEAD_BYTES)
              .sum();
      if (lensBytes + bytes > maxLensBytes) {
        return;
      }
      try {
        var budget = new CompileBudget(MAX_STEPS_TO_MAKE, () -> {});
        Supplier<Lens> make =
            () -> isFlat(stage) ? new Flat(stage, statics, sink) : new Whole(stage, statics, sink);
        lens = budget.attempt(make).orElse(null);
        heldBytes = lens == null ? 0 : bytes + BYTES_PER_STEP * budget.spent();
        lensBytes += heldBytes;
      } catch (RuntimeException | StackOverflowError _) {
        // Its readers will meet the same failure in their own engines, which report it.
      }
      if (lens == null) {
        var _ = machine.symbols().releaseConstants();
      }
    }

    @Override
    public boolean apply(long fuel) {
      try {
        return lens != null && lens.apply(fuel) && hasRoomForState();
      } catch (RuntimeException | StackOverflowError _) {
        return false;
      }
    }

    /** An engine grows as it works out its fixed relations, and meets symbols and patterns. */
    private boolean hasRoomForState() {
      long grown = lens instanceof Whole whole ? whole.engine.stateBytes() - stateBytes : 0;
      stateBytes += grown;
      heldBytes += grown;
      lensBytes += grown;
      return grown <= 0 || lensBytes <= maxLensBytes;
    }

    @Override
    public void close() {
      if (lens != null) {
        lens.close();
        lens = null;
        lensBytes -= heldBytes;
      }
    }
  }

  private record Rule(int stream, Query query) {}

  private final class Flat implements Lens, QueryBuilder.Sources {
    private final Map<String, Store> fixed = new LinkedHashMap<>();
    private final Rule[] rules;
    private final long[] constants;
    private final boolean[] symbolic;
    private final Consumer<Tuple> sink;

    Flat(Stage stage, Map<String, List<byte[]>> statics, Consumer<Tuple> sink) {
      this.sink = sink;
      var shape = new Shape(stage);
      for (Table table : stage.tables()) {
        Relation relation = table.relation();
        if (relation.kind() instanceof Relation.Stream) {
          boolean[] used = slots.get(schema.streamNumber(relation.name())).used;
          boolean[] usedHere = shape.usedColumns(relation);
          // A plan of an earlier revision of the schema has only the first of the columns.
          for (int column = 0; column < usedHere.length; column++) {
            used[column] |= usedHere[column];
          }
        } else if (shape.isFixed(relation.name())) {
          fixed.put(relation.name(), storeFor(relation));
        }
      }
      rules = shape.steps().stream().map(step -> compile((Step.Join) step)).toArray(Rule[]::new);
      constants = machine.symbols().releaseConstants();
      symbolic =
          Codec.symbolic(
              shape.steps().getFirst().head().arguments().stream().map(Term::type).toList());
      var fitted = new Engine.Setup(schema, stage, statics, Time.NEVER).statics();
      fixed.forEach((name, store) -> load(store, fitted.getOrDefault(name, List.of())));
      flats.add(this);
      // It may want a column that was passed over.
      decoded = false;
    }

    private Rule compile(Step.Join join) {
      for (int at = 0; ; at++) {
        if (join.body().get(at) instanceof Literal.Atom atom && !isFixed(atom.relation())) {
          return new Rule(
              schema.streamNumber(atom.relation()),
              QueryBuilder.delta(
                  this, new Scope(machine), join.body(), at, join.head().arguments()));
        }
      }
    }

    private void load(Store store, List<byte[]> tuples) {
      store.makeSet();
      boolean[] symbols = Codec.symbolic(store.types());
      long[] words = new long[symbols.length];
      for (byte[] tuple : tuples) {
        codec.decode(tuple, symbols, Codec.all(symbols.length), words);
        int row = store.add(words, Time.NEVER, Need.NOTHING);
        if (row != Rows.NONE) {
          store.publish(row);
        }
      }
    }

    @Override
    public boolean apply(long fuel) {
      Slot slot = current();
      machine.refuel(fuel);
      for (Rule rule : rules) {
        if (rule.stream == stream && !run(rule.query, slot)) {
          return false;
        }
      }
      return !machine.exhausted();
    }

    private boolean run(Query query, Slot slot) {
      query.start(slot.row);
      Outcome outcome;
      while ((outcome = query.next()) == Outcome.FOUND) {
        byte[] values = codec.encode(query.results(), symbolic);
        machine.spend(1 + values.length / 16);
        sink.accept(new Tuple(values, slot.words[slot.clock], Need.NOTHING));
      }
      return outcome == Outcome.DONE;
    }

    @Override
    public void close() {
      flats.remove(this);
    }

    @Override
    public Store store(String relation) {
      Store store = fixed.get(relation);
      return store != null ? store : slots.get(schema.streamNumber(relation)).store;
    }

    @Override
    public boolean isFixed(String relation) {
      return fixed.containsKey(relation);
    }

    void markSymbols() {
      for (long constant : constants) {
        machine.symbols().mark(constant);
      }
      for (Store store : fixed.values()) {
        for (int row = store.rows().after(Rows.NONE);
            row != Rows.NONE;
            row = store.rows().after(row)) {
          store.mark(row, machine.symbols());
        }
      }
    }
  }

  private final class Whole implements Lens {
    private final Engine engine;
    private boolean started;

    Whole(Stage stage, Map<String, List<byte[]>> statics, Consumer<Tuple> sink) {
      engine =
          new StageEngine(
              new Engine.Setup(schema, stage, statics, Time.NEVER),
              (_, tuple) -> sink.accept(tuple),
              new Machine(Pages.HEAP, OVERDRAFT),
              false);
    }

    @Override
    public boolean apply(long fuel) {
      started = started || run(START_FUEL);
      engine.fact(stream, fact);
      return started && run(fuel);
    }

    private boolean run(long fuel) {
      engineWork -= engine.work();
      engineUndefined -= engine.undefinedResults();
      try {
        return engine.run(fuel);
      } finally {
        engineWork += engine.work();
        engineUndefined += engine.undefinedResults();
      }
    }

    @Override
    public void close() {}
  }
}
