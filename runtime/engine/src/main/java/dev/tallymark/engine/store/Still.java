package dev.tallymark.engine.store;

import java.util.function.IntConsumer;

/**
 * The rows of a store as they were at one moment, handed over a few at a time while the store goes
 * on changing. A row that is released before its turn keeps its words until then, though nothing
 * finds it. One that is about to be updated is handed over at once.
 */
public final class Still {
  private final Store store;
  private final IntConsumer reader;
  private final Bits owed;
  private final Bits released = new Bits();
  private int cursor;

  Still(Store store, Bits owed, IntConsumer reader) {
    this.store = store;
    this.owed = owed;
    this.reader = reader;
  }

  /** Hands over the next row. False if there is none, and then the store is on its own again. */
  public boolean next() {
    int row = owed.firstPresent(cursor, Integer.MAX_VALUE);
    if (row < 0) {
      store.moveOn();
      return false;
    }
    cursor = row;
    handOver(row);
    if (released.has(row)) {
      store.release(row);
    }
    return true;
  }

  /** Whether the row's release must wait. */
  boolean keeps(int row) {
    if (!owed.has(row)) {
      return false;
    }
    released.set(row);
    return true;
  }

  boolean aloneKeeps(int row) {
    return owed.has(row) && released.has(row);
  }

  void handOver(int row) {
    if (owed.has(row)) {
      owed.clear(row);
      reader.accept(row);
    }
  }

  /** Gives up, and lets go of the rows that it kept. */
  public void abandon() {
    store.moveOn();
    for (int row = cursor; (row = released.firstPresent(row, Integer.MAX_VALUE)) >= 0; row++) {
      if (owed.has(row)) {
        store.release(row);
      }
    }
  }
}
