package dev.tallymark.engine.arrange;

import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * What some rows of one segment add to a {@link WindowCounter}. Whether a row gives a new member
 * depends only on the rows before it, so any worker can count any range, in any order.
 *
 * <p>It makes a list of shares, in the order of their first rows. A share is all the new rows that
 * have one window, group and inputs, or else one row that the {@link RepeatSearch} left open.
 */
final class RangeCount implements RowsAhead {
  /** It then waits until they have been taken. */
  private static final int MOST_SHARES = 8_192;

  private static final int SLOT_BYTES = 36;

  // The words of a share. Those that name it follow.
  private static final int POSITION = 0;
  private static final int VERDICT = 1;
  private static final int WEIGHT = 2;
  private static final int FIRST_POSITION = 3;
  private static final int WINDOW = 4;
  private static final int NAME = 5;

  final long start;
  final long end;
  private final Arrangement rows;
  private final RepeatSearch search;
  private final long from;
  private final int weightTerm;

  /** The terms of the group and the inputs. */
  private final int[] naming;

  private final boolean[] isSymbol;
  private final int width;
  private final LongArrayList shares = new LongArrayList(0);

  /** Where each share begins, by the hash of its name. */
  private final Long2IntOpenHashMap byName = new Long2IntOpenHashMap(0, Hash.FAST_LOAD_FACTOR);

  private long position;

  /** Rows with a clock before {@code from} do not count. */
  RangeCount(
      Arrangement rows,
      RowMembers.Compiled question,
      RepeatSearch search,
      long start,
      long end,
      long from) {
    this.rows = rows;
    this.search = search;
    this.start = start;
    this.end = end;
    this.from = from;
    position = start;
    byName.defaultReturnValue(-1);
    weightTerm = question.values().size() - 1;
    naming =
        IntStream.range(0, search.terms().size())
            .filter(term -> term < question.groupValues() || term > weightTerm)
            .toArray();
    isSymbol = new boolean[naming.length];
    for (int i = 0; i < naming.length; i++) {
      isSymbol[i] = search.terms().get(naming[i]).isSymbol();
    }
    width = NAME + naming.length;
  }

  @Override
  public int rows() {
    return canGoOn() ? (int) (end - position) : 0;
  }

  /** Programs that share a counter offer the same ranges. */
  @Override
  public synchronized void run(RowBatch batch, BooleanSupplier mustStop) {
    while (canGoOn() && !mustStop.getAsBoolean()) {
      countBatch(batch);
    }
  }

  boolean canGoOn() {
    return position < end && size() < MOST_SHARES;
  }

  /** How far it has counted. */
  long position() {
    return position;
  }

  void countBatch(RowBatch batch) {
    position = search.select(batch, position, end, from);
    batch.work += batch.rows.size;
    long[] verdicts = search.verdicts(batch);
    long[] weights = search.valuesOf(weightTerm, batch);
    long[][] name = new long[1 + naming.length][];
    Arrays.setAll(
        name, i -> i == 0 ? search.windowStarts(batch) : search.valuesOf(naming[i - 1], batch));
    for (int i = 0; i < batch.rows.size; i++) {
      int slot = batch.rows.slots[i];
      int share =
          verdicts[slot] == RepeatSearch.NEW ? shareOf(name, slot, batch) : add(name, slot, batch);
      shares.elements()[share + WEIGHT] += weights[slot];
    }
  }

  int size() {
    return shares.size() / width;
  }

  /** That of its first row. */
  long positionOf(int share) {
    return shares.getLong(share * width + POSITION);
  }

  long verdictOn(int share) {
    return shares.getLong(share * width + VERDICT);
  }

  /** Only of new rows. */
  long weightOf(int share) {
    return shares.getLong(share * width + WEIGHT);
  }

  /** See {@link RepeatSearch#firstPositions}. */
  long firstPositionOf(int share) {
    return shares.getLong(share * width + FIRST_POSITION);
  }

  /** The shares have been taken. */
  void clear() {
    shares.clear();
    byName.clear();
  }

  long bytes() {
    return (long) Long.BYTES * shares.elements().length + (long) SLOT_BYTES * byName.size();
  }

  /** Where the row's share begins. */
  private int shareOf(long[][] name, int slot, RowBatch batch) {
    long hash = 0;
    for (long[] part : name) {
      hash = HashCommon.mix(hash + part[slot]);
    }
    // Names that only hash alike take the following keys, and pay for it.
    for (; ; hash++, batch.work++) {
      int share = byName.get(hash);
      if (share < 0) {
        share = add(name, slot, batch);
        byName.put(hash, share);
      }
      if (hasName(share, name, slot, batch)) {
        return share;
      }
    }
  }

  private boolean hasName(int share, long[][] name, int slot, RowBatch batch) {
    long[] words = shares.elements();
    for (int i = 0; i < name.length; i++) {
      if (words[share + WINDOW + i] != name[i][slot]) {
        return false;
      }
    }
    for (int i = 0; i < naming.length; i++) {
      if (isSymbol[i] && Symbols.isHash(words[share + NAME + i])) {
        BatchExpression term = search.terms().get(naming[i]);
        long first = words[share + POSITION];
        if (!Arrays.equals(
            term.text(batch, slot), term.textAt(rows.segmentAt(first), rows.rowOf(first)))) {
          return false;
        }
      }
    }
    return true;
  }

  private int add(long[][] name, int slot, RowBatch batch) {
    int share = shares.size();
    shares.add(batch.positions[slot]);
    shares.add(search.verdicts(batch)[slot]);
    shares.add(0);
    shares.add(search.firstPositions(batch)[slot]);
    for (long[] part : name) {
      shares.add(part[slot]);
    }
    return share;
  }
}
