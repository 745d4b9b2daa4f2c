package dev.tallymark.engine.arrange;

import dev.tallymark.storage.key.KeyProbe;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The working memory of the batch operators. One serves all the programs of a thread, since no
 * operator keeps anything in it from one batch to the next.
 *
 * <p>A batch is some rows of one segment, each in a slot. A selection lists the slots that are
 * still in the running. During a lookup each slot also has a partner: a row of the same key.
 */
public final class RowBatch {
  /** Some slots of the batch, in ascending order. */
  static final class Selection {
    final int[] slots;
    int size;

    Selection(int capacity) {
      slots = new int[capacity];
    }

    void copy(Selection other) {
      System.arraycopy(other.slots, 0, slots, 0, other.size);
      size = other.size;
    }

    void mark(boolean[] flags, boolean value) {
      for (int i = 0; i < size; i++) {
        flags[slots[i]] = value;
      }
    }

    void keepWhere(boolean[] flags, boolean value) {
      int kept = 0;
      for (int i = 0; i < size; i++) {
        slots[kept] = slots[i];
        kept += flags[slots[i]] == value ? 1 : 0;
      }
      size = kept;
    }
  }

  /** So many values of a batch cost about as much as one step of the engine. */
  static final int VALUES_PER_FUEL = 8;

  final ArrangementLimits limits;

  /** The rows that are to be sifted. Afterwards, those that have passed. */
  final Selection rows;

  final Selection untested;
  final Selection passing;
  final Selection searching;
  final Selection matching;
  final LookupCache lookups;

  final ConstantGuards.Marks marks = new ConstantGuards.Marks();
  final KeyProbe probe;

  /** By slot, in ascending order. */
  final long[] positions;

  final long[] partners;
  final boolean[] passed;
  final boolean[] settled;
  private final List<long[]> vectors = new ArrayList<>();

  // By slot, the last partner whose clock was read, and that clock.
  private final long[] clockedPartners;
  private final long[] partnerClocks;
  private long clockedArrangement = -1;

  /** During a lookup, no partner that can match lies before this position. */
  long firstPartner;

  /** How many values the operators have read or computed. */
  long work;

  /** It keeps the compiler from dropping the loads that run ahead. */
  long prefetched;

  /** That of the lookup which this one's is nested in. */
  final @Nullable RowBatch outer;

  private @Nullable RowBatch inner;

  public RowBatch(ArrangementLimits limits) {
    this(limits, null);
  }

  private RowBatch(ArrangementLimits limits, @Nullable RowBatch outer) {
    this.limits = limits;
    this.outer = outer;
    lookups = outer == null ? new LookupCache() : outer.lookups;

    int capacity = limits.batchRows();
    rows = new Selection(capacity);
    untested = new Selection(capacity);
    passing = new Selection(capacity);
    searching = new Selection(capacity);
    matching = new Selection(capacity);
    probe = new KeyProbe(capacity);
    positions = new long[capacity];
    partners = new long[capacity];
    clockedPartners = new long[capacity];
    partnerClocks = new long[capacity];
    passed = new boolean[capacity];
    settled = new boolean[capacity];
  }

  /** Some of its rows in the same slots of another batch, where they can have other partners. */
  RowBatch nest(Selection some) {
    if (inner == null) {
      inner = new RowBatch(limits, this);
    }
    inner.rows.copy(some);
    for (int i = 0; i < some.size; i++) {
      inner.positions[some.slots[i]] = positions[some.slots[i]];
    }
    inner.work = 0;
    return inner;
  }

  /** So many slots have been given their positions. */
  void selectFirst(int count) {
    for (int slot = 0; slot < count; slot++) {
      rows.slots[slot] = slot;
    }
    rows.size = count;
    work += count;
  }

  /** Takes the first rows of a range, and returns where it stopped. */
  long selectRange(long from, long to) {
    int count = (int) Math.min(to - from, positions.length);
    for (int slot = 0; slot < count; slot++) {
      positions[slot] = from + slot;
    }
    selectFirst(count);
    return from + count;
  }

  /** The same for those rows that a list has, by their ascending distances from a position. */
  long selectListed(long base, IntArrayList listed, long from, long to) {
    int found = Arrays.binarySearch(listed.elements(), 0, listed.size(), (int) (from - base));
    int next = found < 0 ? ~found : found;
    int count = 0;
    while (next < listed.size() && base + listed.getInt(next) < to && count < positions.length) {
      positions[count++] = base + listed.getInt(next++);
    }
    selectFirst(count);
    return next == listed.size() ? to : Math.min(to, base + listed.getInt(next));
  }

  /** One column of the partners of some slots. Their cache misses overlap. */
  void readPartners(Arrangement searched, int column, Selection some, long[] into) {
    boolean areClocks = column == searched.clockColumn();
    if (areClocks && recallClocks(searched, some, into)) {
      return;
    }
    for (int i = 0; i < some.size; i++) {
      into[i] = partners[some.slots[i]];
    }
    prefetched += searched.getEach(column, into, some.size);
    for (int i = 0; areClocks && i < some.size; i++) {
      clockedPartners[some.slots[i]] = partners[some.slots[i]];
      partnerClocks[some.slots[i]] = into[i];
    }
  }

  /** A window has two ends, so most lookups ask twice. Says whether it had them all. */
  private boolean recallClocks(Arrangement searched, Selection some, long[] into) {
    if (clockedArrangement != searched.serial()) {
      clockedArrangement = searched.serial();
      Arrays.fill(clockedPartners, Arrangement.NONE);
    }
    for (int i = 0; i < some.size; i++) {
      if (clockedPartners[some.slots[i]] != partners[some.slots[i]]) {
        return false;
      }
      into[i] = partnerClocks[some.slots[i]];
    }
    return true;
  }

  /** Replaces the partners of some slots by the previous rows of their keys. */
  void stepBack(Arrangement searched, Selection some) {
    long[] distances = vector(0);
    readPartners(searched, searched.linkColumn(), some, distances);
    for (int i = 0; i < some.size; i++) {
      int slot = some.slots[i];
      partners[slot] = distances[i] == 0 ? Arrangement.NONE : partners[slot] - distances[i];
    }
  }

  /** Notes in {@code passed} which of some rows pass a pipeline. All do if a term has no value. */
  void test(List<List<BatchOperator>> pipelines, Selection tested) {
    tested.mark(passed, false);
    try {
      for (List<BatchOperator> pipeline : pipelines) {
        passing.copy(tested);
        passing.keepWhere(passed, false);
        for (int i = 0; i < pipeline.size() && passing.size > 0; i++) {
          pipeline.get(i).apply(this, passing);
        }
        passing.mark(passed, true);
      }
    } catch (ArithmeticException leftToTheEngine) {
      tested.mark(passed, true);
    }
  }

  /** A place for one value for each selected slot. Nested expressions use ascending depths. */
  long[] vector(int depth) {
    while (vectors.size() <= depth) {
      vectors.add(new long[partners.length]);
    }
    return vectors.get(depth);
  }
}
