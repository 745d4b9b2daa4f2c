package dev.tallymark.engine.wait;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.QueryBuilder;
import dev.tallymark.engine.query.Scope;
import dev.tallymark.engine.store.Bits;
import dev.tallymark.engine.store.NeedUnion;
import dev.tallymark.engine.store.RowHeap;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.SpillArea;
import dev.tallymark.engine.store.Store;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a store, indexed by what they wait for. A row watches one wait that is not met. When
 * a cut meets that one, all its waits are checked against the same cut (I3), and it either comes
 * out or watches another. So a cut costs next to nothing for rows that stay.
 */
public final class Waiting {
  /** What waits are compiled against. */
  public record Context(
      Machine machine, Schema schema, QueryBuilder.Sources sources, UnpausedSearches searches) {
    public Context(Machine machine, Schema schema, QueryBuilder.Sources sources) {
      this(machine, schema, sources, new UnpausedSearches(machine));
    }
  }

  /** From {@link #watch}: the cut meets every wait. */
  public static final int MET = Integer.MAX_VALUE;

  private static final int SWEEP_AT = 8;

  private final Machine machine;
  private final Store store;
  private final Scope scope;
  private final SpillArea spillArea;
  private final Gates gates;
  private final Part[] parts;
  private final boolean searchesForDepots;

  /** Each row may then take a search of a large table, and a batch of those could not pause. */
  private final boolean wakesOneByOne;

  private final RowHeap ready;
  private final NeedUnion union = new NeedUnion();

  // Rows that have left the store's indexes, but not yet their heap.
  private final Bits cancelled = new Bits();
  private int cancelledCount;
  private @Nullable Sweep sweep;
  private final IntArrayList woken = new IntArrayList();
  private int nextGate;
  private @Nullable IntArrayList putOff;

  /** {@code row} names the store's first columns. */
  public Waiting(Context context, Store store, List<? extends Term> row, List<Wait> waits) {
    this.store = store;
    machine = context.machine();
    spillArea = new SpillArea(store.rows(), machine.pages());
    gates = new Gates(spillArea);
    ready = new RowHeap(spillArea);
    scope = new Scope(machine);
    // So that a row can be read straight into the registers.
    store.types().forEach(_ -> scope.fresh());
    for (int column = 0; column < row.size(); column++) {
      if (row.get(column) instanceof Variable variable) {
        scope.bind(variable.name(), column);
      }
    }

    parts = waits.stream().map(wait -> new Part(wait, context, scope, gates)).toArray(Part[]::new);
    wakesOneByOne = Arrays.stream(parts).anyMatch(Part::hasComputedKey);
    searchesForDepots =
        waits.stream()
            .anyMatch(
                wait -> wait instanceof Wait.Close close && close.owners() instanceof Wait.Group);
  }

  /**
   * A row watches its first wait that is not met, and is woken again for each later one. So those
   * that seem to end last should come first.
   */
  public static List<Wait> latestFirst(List<Wait> waits) {
    return waits.size() < 2
        ? waits
        : waits.stream().sorted(Comparator.comparingLong(Waiting::distanceOf).reversed()).toList();
  }

  private static long distanceOf(Wait wait) {
    return wait.through().stream().mapToLong(Waiting::constantIn).min().orElse(Time.FOR_EVER);
  }

  private static long constantIn(Term time) {
    if (!(time instanceof Term.Call(Functor functor, List<Term> terms, _))
        || !(terms.getLast() instanceof Term.Numeric(long millis, _))) {
      return 0;
    }
    return switch (functor) {
      case ADD -> constantIn(terms.getFirst()) + millis;
      case SUBTRACT -> constantIn(terms.getFirst()) - millis;
      default -> 0;
    };
  }

  /** Whether to {@link #watch} a row may take as long as its group of depots is large. */
  public boolean searchesForDepots() {
    return searchesForDepots;
  }

  /**
   * Finds the first wait that the cut does not meet, and lets the row watch it if its position is
   * below {@code limit}. With no cut yet, a row that waits for nothing watches for the first.
   *
   * @return the wait's position, or {@link #MET}
   */
  public int watch(int row, @Nullable Cut cut, int limit) {
    if (putOff != null) {
      putOff.add(row);
      return 0;
    }
    store.read(row, scope.registers());
    for (int i = 0; i < parts.length; i++) {
      long time = parts[i].time();
      Gate gate = time == Time.NEVER ? null : parts[i].gate();
      if (gate != null && (cut == null || gates.through(gate, cut) < time)) {
        if (i < limit || cut == null) {
          gates.add(gate, time, row);
        }
        return cut == null ? 0 : i;
      }
    }
    if (cut == null) {
      gates.add(gates.of(Gate.TICKS, Depots.ALL), Time.NEVER, row);
      return 0;
    }
    return MET;
  }

  /** Whether even the slowest depot of the cut meets all the row's waits. */
  public boolean isMetEverywhere(int row, Cut cut) {
    store.read(row, scope.registers());
    for (Part part : parts) {
      if (!part.isMetEverywhere(cut)) {
        return false;
      }
    }
    return true;
  }

  /** For rows that are restored before the relations that say which depots they wait for. */
  public void putOffWatching() {
    putOff = new IntArrayList();
  }

  public void watchPutOffRows() {
    IntArrayList rows = requireNonNull(putOff);
    putOff = null;
    rows.forEach(row -> watch(row, null, MET));
  }

  /** Starts a round of {@link #wake}. */
  public void rewind() {
    nextGate = 0;
    if (gates.tidy()) {
      forgetSymbols();
    }
  }

  /**
   * Hands over each row whose waits the cut meets.
   *
   * @return false if the fuel ran out first
   */
  public boolean wake(Cut cut, IntConsumer met) {
    if (gates.stayShutUnder(cut)) {
      return true;
    }
    List<Gate> all = gates.busy();
    for (; (nextGate = gates.nextReachedBy(cut, nextGate)) < all.size(); nextGate++) {
      Gate gate = all.get(nextGate);
      while (gates.opens(gate, cut)) {
        if (machine.exhausted()) {
          return false;
        }
        if (wakesOneByOne) {
          woken.add(gate.heap.takeFirst());
        } else {
          gate.heap.takeThrough(gates.through(gate, cut), woken);
        }
        gates.noteRemoval(gate);
        for (int i = 0; i < woken.size(); i++) {
          int row = woken.getInt(i);
          if (!releaseIfCancelled(row) && (parts.length == 1 || watch(row, cut, MET) == MET)) {
            met.accept(row);
          }
        }
        machine.spend(woken.size());
        woken.clear();
      }
    }
    return true;
  }

  /** Whether {@link #wake} would take any row from its gate. */
  public boolean awaits(Cut cut) {
    if (gates.stayShutUnder(cut)) {
      return false;
    }
    List<Gate> all = gates.busy();
    for (int place = 0; (place = gates.nextReachedBy(cut, place)) < all.size(); place++) {
      if (gates.opens(all.get(place), cut)) {
        return true;
      }
    }
    return false;
  }

  public void addTo(Due due) {
    if (!gates.busy().isEmpty()) {
      due.awaitAll(gates.due());
    }
  }

  /** Lines up a row whose waits are met, by a turn of the caller's choice. */
  public void makeReady(long turn, int row) {
    ready.add(turn, row);
  }

  public boolean hasReady() {
    return hasFirst(ready);
  }

  /** Some ready rows that are likely to be taken next. Only after {@link #hasReady}. */
  public int[] nextReady() {
    return IntStream.of(ready.firstFew()).filter(row -> !cancelled.has(row)).toArray();
  }

  /** Only after {@link #hasReady}. */
  public long earliestTurn() {
    return ready.earliest();
  }

  /**
   * Takes a waiting or ready row out of the store's indexes. Finding it in its heap would cost
   * several cache misses, so the heaps are swept instead, whenever one row in eight is cancelled.
   */
  public void cancel(int row) {
    store.withdraw(row);
    cancelled.set(row);
    cancelledCount++;
    boolean starts =
        sweep == null && cancelledCount > (store.rows().size() + gates.busy().size()) / SWEEP_AT;
    if (starts) {
      sweep = new Sweep(ready, gates.busy(), this::releaseIfCancelled);
    }
    if (sweep != null && sweep.advance()) {
      sweep = null;
      Invariant.check(!starts || cancelledCount == 0, "every waiting row is in a heap");
    }
  }

  /** The rows that the store still numbers, though they are gone. */
  public Bits cancelled() {
    return cancelled;
  }

  private boolean hasFirst(RowHeap heap) {
    while (heap.size() > 0 && releaseIfCancelled(heap.first())) {
      heap.takeFirst();
    }
    return heap.size() > 0;
  }

  private boolean releaseIfCancelled(int row) {
    if (!cancelled.has(row)) {
      return false;
    }
    cancelled.clear(row);
    cancelledCount--;
    gates.noteRemoval();
    store.release(row);
    return true;
  }

  /** Takes the first of the {@link #ready} rows, and checks once more that the cut covers it. */
  public Covered takeReady(Cut cut) {
    int row = ready.takeFirst();
    store.read(row, scope.registers());
    long stamp = Time.NEVER;
    var needed = new ArrayList<Need.Part>(parts.length);
    for (Part part : parts) {
      long time = part.time();
      Gate gate = time == Time.NEVER ? null : part.gate();
      if (gate != null) {
        Invariant.check(
            gates.through(gate, cut) >= time, "a candidate is decided under a covering cut");
        stamp = Math.max(stamp, time);
        if (gate.stream != Gate.TICKS) {
          needed.add(new Need.Part(gate.stream, time, cut.resolve(gate.stream, gate.depots, time)));
        }
      }
    }
    return new Covered(row, stamp, union.of(needed));
  }

  /** Reports every wait of every row that the cut does not meet. */
  public void holdups(Holdups holdups) {
    for (Gate gate : gates.busy()) {
      if (!hasFirst(gate.heap)) {
        continue;
      }
      holdups.add(gate, closed -> gate.heap.earliestAfter(closed, row -> !cancelled.has(row)));
    }
    if (parts.length > 1) {
      timesByGate(holdups).forEach(holdups::addAll);
    }
  }

  /** A row is in the heap of only one of its waits, so the others take a look at the rows. */
  private Map<Gate, LongArrayList> timesByGate(Holdups holdups) {
    var times = new LinkedHashMap<Gate, LongArrayList>();
    for (int row = store.rows().after(Rows.NONE);
        row != Rows.NONE && holdups.takesRow();
        row = store.rows().after(row)) {
      if (!store.isGone(row) && !cancelled.has(row)) {
        noteWaits(row, times);
      }
    }
    gates.busy().stream()
        .filter(gate -> hasFirst(gate.heap))
        .toList()
        .forEach(gate -> noteWaits(gate.heap.first(), times));
    return times;
  }

  private void noteWaits(int row, Map<Gate, LongArrayList> times) {
    showWaits(row, (gate, time) -> times.computeIfAbsent(gate, _ -> new LongArrayList()).add(time));
  }

  private void showWaits(int row, ObjLongConsumer<Gate> shown) {
    store.read(row, scope.registers());
    for (Part part : parts) {
      long time = part.time();
      if (time != Time.NEVER && part.gate() instanceof Gate gate) {
        shown.accept(gate, time);
      }
    }
  }

  /** The latest time that a row waits for. */
  public long latestWait(int row) {
    var times = new LongArrayList();
    showWaits(row, (_, time) -> times.add(time));
    return times.longStream().max().orElse(Time.NEVER);
  }

  int rowsWithSeveralWaits() {
    return parts.length > 1 ? store.rows().size() : 0;
  }

  /** Shows the waits of the next row, and returns that row or {@link Rows#NONE}. */
  int showWaitsAfter(int previous, ObjLongConsumer<Gate> shown) {
    int row = store.rows().after(previous);
    if (row != Rows.NONE && !store.isGone(row) && !cancelled.has(row)) {
      showWaits(row, shown);
    }
    return row;
  }

  /** Drops what is cached by symbol, since the dictionary is about to use numbers again. */
  public void forgetSymbols() {
    for (Part part : parts) {
      part.forgetGates();
    }
  }

  public long bytes() {
    return spillArea.bytes();
  }

  public long unpagedBytes() {
    return spillArea.unpagedBytes();
  }
}
