package dev.tallymark.engine;

import dev.tallymark.language.core.Reference;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Arrays;
import java.util.List;

/**
 * One change of a {@link Reference}. It stays in the form of {@link Values}, since a snapshot has
 * millions, and the office looks at only a few values of each.
 */
public final class ReferenceRow {
  /** The clock of a line that the office has yet to stamp. */
  public static final long UNSTAMPED = Time.FOR_EVER;

  private final Reference reference;
  private final byte[] row;

  /** Where each value starts, and then where the last one ends. */
  private final int[] starts;

  /** The row has every column of its stream: see {@link AddedColumns#whole}. */
  public ReferenceRow(Reference reference, byte[] row) {
    this.reference = reference;
    this.row = row;
    starts = new int[reference.relation().columns().size() + 1];
    Values.locate(row, 0, row.length, starts);
  }

  /** The earliest clock that a new row can have after this close. */
  public static long firstOpen(long closed) {
    return closed == Time.FOR_EVER ? closed : Math.max(Reference.BEGINNING, closed + 1);
  }

  public Reference reference() {
    return reference;
  }

  /** It must not be changed. */
  public byte[] encode() {
    return row;
  }

  /** In the form of {@link Values}. */
  public byte[] key() {
    if (reference.key().size() == 1) {
      int column = reference.key().getFirst();
      return Arrays.copyOfRange(row, starts[column], starts[column + 1]);
    }
    var key = new Out(row.length);
    reference.key().forEach(at -> key.raw(row, starts[at], starts[at + 1] - starts[at]));
    return key.toBytes();
  }

  public long number(int column) {
    return Values.number(row, starts[column], 0);
  }

  public long clock() {
    return number(reference.clock());
  }

  public long request() {
    return number(reference.request());
  }

  public boolean isDeletion() {
    return number(reference.deleted()) != 0;
  }

  /** Whether the two give their key the same row, or both delete it. */
  public boolean saysTheSameAs(ReferenceRow other) {
    boolean same = isDeletion() == other.isDeletion();
    for (int at = 0; same && !isDeletion() && at + 1 < starts.length; at++) {
      same =
          !reference.isValue(at)
              || Arrays.equals(
                  row,
                  starts[at],
                  starts[at + 1],
                  other.row,
                  other.starts[at],
                  other.starts[at + 1]);
    }
    return same;
  }

  /** The change that deletes this one's key, at the same time. */
  public ReferenceRow asDeletion() {
    var deletion = new Out(row.length);
    for (int at = 0; at + 1 < starts.length; at++) {
      if (reference.isValue(at)) {
        deletion.raw(Values.encode(List.of(reference.blank(at))));
      } else {
        deletion.raw(row, starts[at], starts[at + 1] - starts[at]);
      }
    }
    return new ReferenceRow(reference, deletion.toBytes()).with(reference.deleted(), 1);
  }

  public ReferenceRow with(int column, long value) {
    var changed = new Out(row.length + Values.MAX_HEAD_BYTES).raw(row, 0, starts[column]);
    Values.writeNumber(changed, value);
    changed.raw(row, starts[column + 1], row.length - starts[column + 1]);
    return new ReferenceRow(reference, changed.toBytes());
  }
}
