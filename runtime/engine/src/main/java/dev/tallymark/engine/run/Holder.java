package dev.tallymark.engine.run;

import dev.tallymark.engine.store.Bits;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import org.jspecify.annotations.Nullable;

/** State that lasts: a store, and the index of what its rows wait for. */
interface Holder {
  Store store();

  @Nullable Waiting waiting();

  /** The rows that still have a number, but are not to be saved. */
  default Bits cancelled() {
    return waiting() instanceof Waiting rows ? rows.cancelled() : new Bits();
  }

  /** The rows from which nothing has been derived yet. */
  default Bits unjoined() {
    return new Bits();
  }

  default long unpagedBytes() {
    return store().unpagedBytes() + (waiting() instanceof Waiting rows ? rows.unpagedBytes() : 0);
  }

  /** Takes back a saved row, without deriving anything from it. */
  void restore(long[] tuple, long stamp, Need need);

  /** Takes back one that was {@link #unjoined}. */
  default void restoreUnjoined(long[] tuple, long stamp, Need need) {
    throw new In.Malformed("only a table has rows that wait to be joined");
  }
}
