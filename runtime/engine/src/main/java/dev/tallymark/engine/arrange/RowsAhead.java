package dev.tallymark.engine.arrange;

import java.util.function.BooleanSupplier;

/**
 * Some rows that a program is about to work through, for a worker that has nothing else to do. It
 * only saves the program time, so it may be left undone or stop anywhere.
 */
public interface RowsAhead {
  int rows();

  /** Before any arrangement changes. Several may run at once. */
  void run(RowBatch batch, BooleanSupplier mustStop);
}
