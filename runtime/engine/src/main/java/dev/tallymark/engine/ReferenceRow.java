package dev.tallymark.engine;

import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Reference;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One change of a {@link Reference}.
 *
 * @param values for each column of its stream, as {@link Values#decode} gives them
 */
public record ReferenceRow(Reference reference, List<Object> values) {
  /** The clock of a line that the office has yet to stamp. */
  public static final long UNSTAMPED = Time.FOR_EVER;

  /**
   * The same for a source's line, which must also follow its key's rows that are not closed yet.
   */
  public static final long UNSTAMPED_AFTER_ALL = UNSTAMPED - 1;

  /** The row may lack columns that were added to the schema later. */
  public static ReferenceRow decode(Reference reference, ColumnLayout layout, byte[] row) {
    var values = new ArrayList<>(Values.decode(row));
    while (values.size() < reference.relation().columns().size()) {
      values.add(layout.defaultOf(values.size()).orElseThrow());
    }
    return new ReferenceRow(reference, values);
  }

  /** The earliest clock that a new row can have after this close. */
  public static long firstOpen(long closed) {
    return closed == Time.FOR_EVER ? closed : Math.max(Reference.BEGINNING, closed + 1);
  }

  public byte[] encode() {
    return Values.encode(values);
  }

  /** In the form of {@link Values}. */
  public byte[] key() {
    return Values.encode(reference.key().stream().map(values::get).toList());
  }

  public long clock() {
    return (Long) values.get(reference.clock());
  }

  public long request() {
    return (Long) values.get(reference.request());
  }

  public boolean isDeletion() {
    return !values.get(reference.deleted()).equals(0L);
  }

  /** Whether the two give their key the same row, or both delete it. */
  public boolean saysTheSameAs(ReferenceRow other) {
    return isDeletion() == other.isDeletion()
        && (isDeletion()
            || IntStream.range(0, values.size())
                .filter(reference::isValue)
                .allMatch(column -> values.get(column).equals(other.values.get(column))));
  }

  public ReferenceRow with(int column, Object value) {
    var changed = new ArrayList<>(values);
    changed.set(column, value);
    return new ReferenceRow(reference, changed);
  }
}
