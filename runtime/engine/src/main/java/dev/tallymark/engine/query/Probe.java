package dev.tallymark.engine.query;

import static dev.tallymark.engine.store.Rows.NONE;
import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.store.Index;
import dev.tallymark.engine.store.Store;
import org.jspecify.annotations.Nullable;

/** The published rows that match an atom: by its whole tuple, through an index, or all of them. */
final class Probe extends RangedLevel {
  private final Machine machine;
  private final Store store;
  private final Match match;
  private final int[] key;
  private final int[] keyRegisters;
  private final @Nullable Index index;
  private final int rangeColumn;
  private final Limit[] limits;
  private final long[] tuple;
  private final long[] interval = new long[2];
  private boolean descending;
  private boolean started;
  private int row;

  Probe(
      Machine machine,
      Match match,
      int[] key,
      int[] keyRegisters,
      @Nullable Index index,
      int rangeColumn,
      Limit[] limits) {
    this.machine = machine;
    this.match = match;
    this.key = key;
    this.keyRegisters = keyRegisters;
    this.index = index;
    this.rangeColumn = rangeColumn;
    this.limits = limits;
    store = match.store();
    tuple = new long[store.types().size()];
  }

  @Override
  @Nullable Level expect(long[] registers, @Nullable Match known) {
    if (key.length == 0 || !store.rows().areMany()) {
      return null;
    }
    loadKey(registers);
    searched().expect(tuple);
    return this;
  }

  @Override
  void fetchExpected() {
    searched().fetchExpected();
  }

  private Index searched() {
    return index == null ? store.primary() : index;
  }

  @Override
  void open(long[] registers) {
    machine.spend((key.length + limits.length) / Machine.WORDS_PER_FUEL);
    loadKey(registers);
    started = false;
    row = NONE;
    interval[0] = Long.MIN_VALUE;
    interval[1] = Long.MAX_VALUE;
    for (Limit limit : limits) {
      machine.spend(limit.compute().length / Machine.WORDS_PER_FUEL);
      if (Check.all(limit.compute(), registers)) {
        limit.narrow(registers, requireNonNull(index).least(), index.greatest(), interval);
      } else {
        finished = true;
      }
    }
  }

  @Override
  long least() {
    return Math.max(interval[0], requireNonNull(index).least());
  }

  @Override
  long greatest() {
    return Math.min(interval[1], requireNonNull(index).greatest());
  }

  @Override
  void reopen(long[] registers, long from, long through) {
    loadKey(registers);
    started = false;
    interval[0] = from;
    interval[1] = through;
  }

  @Override
  Outcome next(long[] registers) {
    while (!machine.exhausted()) {
      row = following();
      started = true;
      if (row == NONE) {
        return Outcome.DONE;
      }
      machine.spend(match.width() / Machine.WORDS_PER_FUEL);
      // A row that is not published yet will find this binding itself. But where one is enough,
      // taking it is cheaper than walking past all such rows.
      boolean visible = (stopsEarly && index != null) || store.isPublished(row);
      if (visible && match.take(row, registers)) {
        return Outcome.FOUND;
      }
      machine.spend(1);
    }
    return Outcome.PAUSED;
  }

  private void loadKey(long[] registers) {
    for (int i = 0; i < key.length; i++) {
      tuple[key[i]] = registers[keyRegisters[i]];
    }
  }

  /** Makes the rows come greatest first, if that column is the range and alone tells them apart. */
  boolean descendBy(int column) {
    descending =
        index != null && column >= 0 && column == rangeColumn && key.length + 1 == tuple.length;
    return descending;
  }

  /** Takes the greatest row off the interval. An index only goes forward, so this bisects. */
  private int preceding(Index searched) {
    int best = NONE;
    long from = interval[0];
    long to = Math.min(interval[1], searched.greatest());
    // Every other probe is for the very next row, since most keys have one or two.
    for (boolean halve = false; from <= to; halve = !halve && best != NONE) {
      machine.spend(1);
      long at = halve ? from + ((to - from) >>> 1) : from;
      int found = searched.first(tuple, at);
      long value = tuple[rangeColumn];
      if (found != NONE && value <= to) {
        best = found;
        finished = value == interval[0];
        interval[1] = value - 1;
        if (value == to) {
          break;
        }
        from = value + 1;
      } else if (at == from) {
        break;
      } else {
        to = at - 1;
      }
    }
    return best;
  }

  private int following() {
    if (index != null && descending) {
      return finished ? NONE : preceding(index);
    }
    if (index != null) {
      int found = started ? index.next(tuple) : index.first(tuple, interval[0]);
      return rangeColumn >= 0 && tuple[rangeColumn] > interval[1] ? NONE : found;
    }
    if (key.length == tuple.length) {
      return started ? NONE : store.find(tuple);
    }
    return store.rows().after(row);
  }
}
