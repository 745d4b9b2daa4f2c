package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.RowScan;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.table.RowTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes the keys that an office has lost, which its next snapshot cannot do, since it no longer
 * knows of them. The deletions have the snapshot's own time. A read takes the rows of a key's
 * latest time that are no deletion, so a key that the snapshot has holds all the same.
 */
final class LostKeys {
  private static final int ROWS_AT_ONCE = 65_536;

  private LostKeys() {}

  static void delete(SharedArrangement one, long time, Schema schema, Runnable makeRoom) {
    ArrangementSpec spec = one.spec();
    Reference reference = Reference.of(schema.streams().get(spec.stream()));
    List<Integer> key = reference.key().stream().map(spec.columns()::indexOf).toList();
    var deletion = new ArrayList<>(one.supply.selection().blanks(schema, spec));
    deletion.set(spec.clockIndex(schema), time);
    deletion.set(spec.columns().indexOf(reference.deleted()), 1L);
    long end = one.rows.head();
    for (var scan = new RowScan(one.rows, position -> position >= end); scan.hasMore(); ) {
      List<Object> values = Values.decode(scan.next(ROWS_AT_ONCE));
      var out = new Out();
      for (int row = 0; row < values.size(); row += spec.width()) {
        for (int column : key) {
          deletion.set(column, values.get(row + column));
        }
        out.raw(Values.encode(deletion));
      }
      if (!values.isEmpty()) {
        one.append(List.of(out.toBytes()), RowTable.Arrival.LIVE);
        makeRoom.run();
      }
    }
  }
}
