package dev.tallymark.engine.run;

import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.engine.wait.Waiting;
import java.util.List;

/**
 * One collection of the symbols that no row has, in steps between which the engine goes on. A
 * symbol may meanwhile be copied from a row that is not yet marked to one that has been passed, so
 * new rows are marked as they are made.
 */
final class Collector {
  private static final int ROWS_A_STEP = 8192;
  private static final int ROWS_A_FUEL = 4;

  private final Machine machine;
  private final List<Holder> holders;
  private int holder;
  private int row = Rows.NONE;

  Collector(Machine machine, List<Holder> holders) {
    this.machine = machine;
    this.holders = holders;
    Symbols symbols = machine.symbols();
    symbols.startCollecting();
    holders.forEach(one -> one.store().markNewRowsIn(symbols));
  }

  /**
   * Only with the agenda empty, when no register holds a symbol but the constants.
   *
   * @return whether the collection has ended
   */
  boolean step() {
    boolean ended = (holder == holders.size() || mark()) && machine.symbols().sweep(ROWS_A_STEP);
    machine.spend(ended ? 0 : ROWS_A_STEP / ROWS_A_FUEL);
    return ended;
  }

  private boolean mark() {
    for (int left = ROWS_A_STEP; holder < holders.size(); ) {
      Store store = holders.get(holder).store();
      row = store.hasSymbols() ? store.rows().after(row) : Rows.NONE;
      if (row == Rows.NONE) {
        holder++;
      } else {
        store.mark(row, machine.symbols());
        if (--left == 0) {
          return false;
        }
      }
    }
    // From here on, only marked symbols are within reach.
    machine.forgetMemos();
    for (Holder one : holders) {
      one.store().markNewRowsIn(null);
      if (one.waiting() instanceof Waiting waiting) {
        waiting.forgetSymbols();
      }
    }
    return true;
  }
}
