package dev.tallymark.engine.run;

import dev.tallymark.analyzer.plan.Compaction;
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

  /** A row of the superseding table, and where the other has its columns. */
  private final long[] later;

  private final int[] columns;
  private final boolean isOfAReference;

  Compactor(
      Machine machine,
      LiveTable table,
      Compaction.Superseded compaction,
      LiveTable by,
      Function<Store, Expiry> expiring) {
    this.machine = machine;
    this.table = table;
    this.by = by;
    timeColumn = compaction.timeColumn();
    tuple = new long[table.store().types().size()];
    columns =
        compaction.columns().isEmpty()
            ? IntStream.range(0, tuple.length).toArray()
            : compaction.columns().stream().mapToInt(Integer::intValue).toArray();
    isOfAReference = !compaction.columns().isEmpty();
    later = new long[columns.length];
    byKey =
        table
            .store()
            .index(IntStream.of(columns).filter(c -> c != timeColumn).toArray(), timeColumn);
    successors = new Store(by.store().types(), false, machine.pages());
    expiry = expiring.apply(successors);
    expiry.beforeForgetting(this::supersede);
  }

  /** The query's results are a new row of the superseding table. */
  void add(Query successor) {
    expiry.admit(successors.add(successor.results(), Time.NEVER, Need.NOTHING));
  }

  /** A deletion is held with the time after its own, since it ends itself too. */
  long endedRowsGoneThrough() {
    long through = Time.FOR_EVER;
    Rows rows = successors.rows();
    for (int row = rows.after(Rows.NONE);
        isOfAReference && row != Rows.NONE;
        row = rows.after(row)) {
      successors.read(row, later);
      for (int column = 0; column < columns.length; column++) {
        through = columns[column] == timeColumn ? Math.min(through, later[column] - 2) : through;
      }
    }
    return through;
  }

  private void supersede(int successor) {
    successors.read(successor, later);
    for (int column = 0; column < columns.length; column++) {
      tuple[columns[column]] = later[column];
    }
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
      int delete = by.store().find(later);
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
