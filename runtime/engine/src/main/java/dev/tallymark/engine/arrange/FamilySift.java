package dev.tallymark.engine.arrange;

import dev.tallymark.storage.row.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One sift for the programs whose operators differ only in their {@link Thresholds}. Its
 * <i>envelope</i> has the loosest of each, so a row that it discards is of no use to any of them.
 * The first member to reach a row tests it, and each then sifts only the rows that have passed.
 *
 * <p>A witness stays a witness, so the verdicts of anti-joins last. So do those of joins that look
 * back. Another join's serves a member that has skipped no row since, for a later partner finds the
 * row by itself. The members may run on several threads.
 */
final class FamilySift {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_BYTES = 160 + (2 << PAGE_BITS) / Byte.SIZE;

  /** A lone member wants only the verdicts that other workers have reached just ahead of it. */
  private static final int MOST_LONE_PAGES = 256;

  private final SiftFamilies families;
  private final Arrangement rows;
  private final List<List<BatchOperator>> shape;
  private final boolean verdictsLast;
  private final @Nullable ConstantGuards guards;
  private final LongArrayList loosest = new LongArrayList();

  /** By their numbers, in the order of their last use. */
  private final Long2ObjectLinkedOpenHashMap<Page> pages = new Long2ObjectLinkedOpenHashMap<>(0);

  private List<List<BatchOperator>> envelope = List.of();
  private int members;
  private long weighed;

  /** How many workers are testing rows of its pages. */
  private final AtomicInteger testers = new AtomicInteger();

  FamilySift(SiftFamilies families, Arrangement rows, List<List<BatchOperator>> shape) {
    this.families = families;
    this.rows = rows;
    this.shape = shape;
    verdictsLast = searchesOf(shape).allMatch(FamilySift::lasts);
    guards = ConstantGuards.of(shape);
  }

  private static boolean lasts(BatchOperator search) {
    return search instanceof BatchOperator.KeyLookup lookup
        ? lookup.walk() != BatchOperator.KeyLookup.Walk.NEWEST_FIRST
        : search instanceof BatchOperator.EarlierRows;
  }

  /** Filters alone cost less than sharing them would. */
  static boolean suits(List<List<BatchOperator>> pipelines) {
    return searchesOf(pipelines).findAny().isPresent();
  }

  private static Stream<BatchOperator> searchesOf(List<List<BatchOperator>> pipelines) {
    return pipelines.stream()
        .flatMap(List::stream)
        .filter(one -> !(one instanceof BatchOperator.Filter));
  }

  List<List<BatchOperator>> shape() {
    return shape;
  }

  /** A member that widens the envelope voids the verdicts so far. */
  synchronized void admit(List<List<BatchOperator>> pipelines) {
    var directions = new IntArrayList();
    var own = new LongArrayList();
    var _ =
        Thresholds.replace(
            pipelines,
            (threshold, direction) -> {
              directions.add(direction);
              own.add(threshold);
              return threshold;
            });
    if (members++ == 0) {
      loosest.addAll(own);
    }
    for (int i = 0; i < own.size(); i++) {
      if ((own.getLong(i) > loosest.getLong(i)) == (directions.getInt(i) > 0)) {
        loosest.set(i, own.getLong(i));
      }
    }
    List<List<BatchOperator>> widened = with(loosest);
    if (!widened.equals(envelope)) {
      envelope = widened;
      forgetPages();
    }
  }

  /** Says whether that was its last member. */
  synchronized boolean dismiss() {
    if (--members < 2) {
      forgetPages();
    }
    return members == 0;
  }

  /** Each member's share. */
  synchronized long bytes() {
    return (long) PAGE_BYTES * pages.size() / members;
  }

  /** The verdicts around a position. Null if it has none, and is not to begin or share any. */
  synchronized @Nullable Page pageAt(long position, boolean mayBegin) {
    return mayBegin && members > 1
        ? pageFor(position)
        : pages.getAndMoveToLast(position >>> PAGE_BITS);
  }

  static long pageEnd(long position) {
    return ((position >>> PAGE_BITS) + 1) << PAGE_BITS;
  }

  /** The same, begun if need be. */
  synchronized Page pageFor(long position) {
    Page page = pages.getAndMoveToLast(position >>> PAGE_BITS);
    if (page != null) {
      return page;
    }
    page = new Page(position >>> PAGE_BITS << PAGE_BITS, envelope);
    pages.put(position >>> PAGE_BITS, page);
    boolean isShort = reweigh();
    while (pages.size() > 1
        && (isShort
            || (pages.firstLongKey() + 1) << PAGE_BITS <= rows.tail()
            || (members < 2 && pages.size() >= MOST_LONE_PAGES))) {
      pages.removeFirst();
      isShort = reweigh();
    }
    return page;
  }

  /** Whether a worker that wanted the verdict on this row now would have to wait for another. */
  boolean isBusyAt(long position) {
    return testers.get() > 0 && pageAt(position, false) instanceof Page page && page.isBusy;
  }

  private boolean reweigh() {
    long before = weighed;
    weighed = (long) PAGE_BYTES * pages.size();
    return families.reweigh(before, weighed, rows.rows());
  }

  private List<List<BatchOperator>> with(LongArrayList thresholds) {
    var inOrder = thresholds.iterator();
    return Thresholds.replace(shape, (_, _) -> inOrder.nextLong());
  }

  private void forgetPages() {
    pages.clear();
    var _ = reweigh();
  }

  /** The verdicts on some consecutive rows. A member holds its lock for one batch at most. */
  final class Page {
    private final long start;
    private final List<List<BatchOperator>> operators;
    private final BitSet passed = new BitSet(1 << PAGE_BITS);
    private final BitSet discarded = new BitSet(1 << PAGE_BITS);

    /** No verdict is older. */
    private long appends = rows.appendsToAny();

    /** The guards have been applied to a range that ends here. */
    private long guardedTo;

    private volatile boolean isBusy;

    private Page(long start, List<List<BatchOperator>> operators) {
      this.start = start;
      this.operators = operators;
    }

    /**
     * Fills the batch with rows of one segment that are not known to be discarded. Returns how far
     * it has looked.
     */
    synchronized long select(RowBatch batch, long from, long to, long lastSkip) {
      if (!verdictsLast && appends < Math.min(lastSkip, rows.appendsToAny())) {
        appends = rows.appendsToAny();
        passed.clear();
        discarded.clear();
        guardedTo = start;
      }
      int end = (int) Math.min(to - start, 1 << PAGE_BITS);
      if (guards != null && guardedTo < start + end) {
        discardUnguarded(guards, batch, Math.max(from, guardedTo), start + end);
      }
      int row = discarded.nextClearBit((int) (from - start));
      int count = 0;
      for (; row < end && count < batch.positions.length; row = discarded.nextClearBit(row + 1)) {
        batch.positions[count++] = start + row;
      }
      batch.selectFirst(count);
      return start + Math.min(row, end);
    }

    private void discardUnguarded(ConstantGuards by, RowBatch batch, long from, long to) {
      Segment segment = rows.segmentAt(from);
      int first = rows.rowOf(from);
      BitSet marked = by.mark(batch, segment, from, to).get(first, first + (int) (to - from));
      var others = new BitSet((int) (to - start));
      others.set((int) (from - start), (int) (to - start));
      for (int i = marked.nextSetBit(0); i >= 0; i = marked.nextSetBit(i + 1)) {
        others.clear((int) (from - start) + i);
      }
      discarded.or(others);
      guardedTo = to;
    }

    /** Leaves those of the rows that it has selected which pass the envelope. */
    synchronized void sift(RowBatch batch) {
      RowBatch.Selection untested = batch.untested;
      untested.size = 0;
      for (int i = 0; i < batch.rows.size; i++) {
        int row = (int) (batch.positions[batch.rows.slots[i]] - start);
        untested.slots[untested.size] = batch.rows.slots[i];
        untested.size += passed.get(row) || discarded.get(row) ? 0 : 1;
      }
      if (untested.size > 0) {
        test(batch, untested);
      }
      for (int i = 0; i < untested.size; i++) {
        int slot = untested.slots[i];
        (batch.passed[slot] ? passed : discarded).set((int) (batch.positions[slot] - start));
      }
      for (int i = 0; i < batch.rows.size; i++) {
        int slot = batch.rows.slots[i];
        batch.passed[slot] = passed.get((int) (batch.positions[slot] - start));
      }
      batch.rows.keepWhere(batch.passed, true);
    }

    private void test(RowBatch batch, RowBatch.Selection untested) {
      isBusy = true;
      testers.incrementAndGet();
      try {
        batch.test(operators, untested);
      } finally {
        testers.decrementAndGet();
        isBusy = false;
      }
    }
  }
}
