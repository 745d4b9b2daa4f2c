package dev.tallymark.engine.run;

import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Cut;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Forgets the rows of a store once they are complete and spent, and turns their repeats away. */
final class Expiry {
  private static final int BATCH = 128;

  private final Store store;
  private final Cuts cuts;
  private final Waiting waiting;
  private final int completeWaits;
  private final IntConsumer forget;
  private final boolean forgets;
  private IntConsumer beforeForgetting = _ -> {};
  private final IntArrayList spent = new IntArrayList();

  private Expiry(Store store, Cuts cuts, Waiting waiting, int completeWaits, boolean forgets) {
    this.forgets = forgets;
    this.store = store;
    this.cuts = cuts;
    this.waiting = waiting;
    this.completeWaits = completeWaits;
    forget = this::forget;
  }

  /** Null if the rows are kept for ever. */
  static @Nullable Expiry of(
      Waiting.Context context,
      Cuts cuts,
      Store store,
      List<Variable> row,
      List<Wait> complete,
      List<Wait> spent) {
    List<Wait> waits =
        Stream.of(complete, spent).map(Waiting::latestFirst).flatMap(List::stream).toList();
    if (complete.isEmpty() || waits.stream().anyMatch(wait -> wait.through().isEmpty())) {
      return null;
    }
    return new Expiry(store, cuts, new Waiting(context, store, row, waits), complete.size(), true);
  }

  /** One that only turns repeats away, for a store from which a {@link Compactor} removes rows. */
  static Expiry guarding(Waiting.Context context, Cuts cuts, Store store, Table table) {
    return new Expiry(
        store,
        cuts,
        new Waiting(context, store, table.row(), table.complete()),
        table.complete().size(),
        false);
  }

  void beforeForgetting(IntConsumer action) {
    beforeForgetting = action;
  }

  /** For one that is {@link #guarding}: whether the row would be turned away if it came again. */
  boolean isComplete(int row) {
    return cuts.chain != null && waiting.watch(row, cuts.chain, 0) == Waiting.MET;
  }

  /**
   * Schedules a row that the store did not have. If it is complete already it must be the repeat of
   * one that was forgotten (I5): then it is removed, and the result is false.
   */
  boolean admit(int row) {
    if (forgets
        ? waiting.watch(row, cuts.chain, completeWaits) < completeWaits
        : !isComplete(row)) {
      return true;
    }
    store.remove(row);
    return false;
  }

  /** Forgets a row before its time. One that is only {@linkplain #guarding guarded} stays. */
  void forgetEarly(int row) {
    if (forgets) {
      waiting.cancel(row);
    }
  }

  void restore(int row) {
    if (forgets) {
      waiting.watch(row, null, Waiting.MET);
    }
  }

  /** False if the fuel ran out. */
  boolean sweep(Cut chain) {
    boolean done = waiting.wake(chain, forget);
    removeSpent();
    return done;
  }

  private void forget(int row) {
    beforeForgetting.accept(row);
    spent.add(row);
    if (spent.size() == BATCH) {
      removeSpent();
    }
  }

  private void removeSpent() {
    if (store.rows().areMany()) {
      store.fetch(spent);
    }
    for (int i = 0; i < spent.size(); i++) {
      store.remove(spent.getInt(i));
    }
    spent.clear();
  }

  Waiting waiting() {
    return waiting;
  }
}
