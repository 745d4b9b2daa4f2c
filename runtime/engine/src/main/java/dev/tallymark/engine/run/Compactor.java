package dev.tallymark.engine.run;

import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.Query;
import dev.tallymark.engine.store.Index;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A {@link Compaction.Superseded} at work. It holds a copy of each later row until its waits are
 * met, and then removes the rows whose place that one has taken.
 */
final class Compactor implements Holder {
  private final Machine machine;
  private final LiveTable table;
  private final LiveTable by;
  private final int timeColumn;
  private final Index byKey;
  private final Store successors;
  private final Expiry expiry;
  private final long[] tuple;

  Compactor(
      Machine machine,
      LiveTable table,
      int timeColumn,
      LiveTable by,
      Function<Store, Expiry> expiring) {
    this.machine = machine;
    this.table = table;
    this.by = by;
    this.timeColumn = timeColumn;
    tuple = new long[table.store().types().size()];
    byKey =
        table
            .store()
            .index(
                IntStream.range(0, tuple.length).filter(c -> c != timeColumn).toArray(),
                timeColumn);
    successors = new Store(by.store().types(), false, machine.pages());
    expiry = expiring.apply(successors);
    expiry.beforeForgetting(this::supersede);
  }

  /** The query's results are a new row of the superseding table. */
  void add(Query successor) {
    expiry.admit(successors.add(successor.results(), Time.NEVER, Need.NOTHING));
  }

  private void supersede(int successor) {
    successors.read(successor, tuple);
    long time = tuple[timeColumn];
    for (int row = byKey.first(tuple, Long.MIN_VALUE);
        row != Rows.NONE && tuple[timeColumn] < time;
        row = byKey.next(tuple)) {
      machine.spend(1);
      if (!table.removeIfComplete(row)) {
        // The delete has to stay for as long as anything that it deletes.
        return;
      }
    }
    if (!by.equals(table)) {
      successors.read(successor, tuple);
      int delete = by.store().find(tuple);
      if (delete != Rows.NONE) {
        by.removeIfComplete(delete);
      }
    }
  }

  @Override
  public Store store() {
    return successors;
  }

  @Override
  public Waiting waiting() {
    return expiry.waiting();
  }

  @Override
  public void restore(long[] saved, long stamp, Need need) {
    expiry.restore(successors.add(saved, stamp, need));
  }
}
