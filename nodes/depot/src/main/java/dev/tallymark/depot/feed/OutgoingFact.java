package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.token.Blinder;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import org.jspecify.annotations.Nullable;

/**
 * A fact as arrangements may have it, with tokens in its blinded columns (I1). It is blinded at
 * most once, when the first arrangement has selected it.
 */
final class OutgoingFact {
  private final LocatedFact stored = new LocatedFact();
  private final LocatedFact blinded = new LocatedFact();
  private final Blinder blinder;
  private int[] blindedColumns = {};
  private @Nullable AddedColumns added;
  private boolean isBlinded;

  OutgoingFact(Blinder blinder) {
    this.blinder = blinder;
  }

  /** The facts that follow are of this stream. */
  void setStream(Relation stream, AddedColumns gained) {
    blindedColumns = stream.columnsWith(Column.Role.BLINDED);
    added = gained;
  }

  /** Returns the fact with its values, for guards to look at. */
  LocatedFact open(FactBatch batch, int row) {
    stored.open(batch, row, requireNonNull(added));
    isBlinded = false;
    return stored;
  }

  LocatedFact stored() {
    return stored;
  }

  /** What rows are cut from, and routed by. */
  LocatedFact leaving() {
    if (blindedColumns.length == 0) {
      return stored;
    }
    if (!isBlinded) {
      blinded.open(blinder.blind(stored.toBytes(), blindedColumns));
      isBlinded = true;
    }
    return blinded;
  }
}
