package dev.tallymark.engine;

import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The columns that a relation of the schema has gained, and their defaults.
 *
 * <p>A stored row ends with its last column that is not both added and at its default. So a fact
 * has the same bytes under every revision of the schema, and nothing is rewritten when a column
 * comes.
 */
public final class AddedColumns {
  private final int original;

  /** The defaults, one after another. */
  private final byte[] defaults;

  /** Where each default starts, and then where the last one ends. */
  private final int[] starts;

  public AddedColumns(ColumnLayout layout) {
    original = layout.original();
    defaults =
        Values.encode(
            IntStream.range(original, layout.written().size())
                .mapToObj(column -> layout.defaultOf(column).orElseThrow())
                .toList());
    starts = new int[layout.written().size() - original + 1];
    Values.locate(defaults, 0, defaults.length, starts);
  }

  /** For each stream, by its number. */
  public static List<AddedColumns> ofStreams(Schema schema) {
    return schema.streams().stream()
        .map(stream -> new AddedColumns(schema.layout(stream)))
        .toList();
  }

  /**
   * The rows of a static relation with exactly the columns of one of its revisions. They must all
   * be of one revision.
   */
  public static List<byte[]> fit(List<byte[]> rows, Relation relation, Schema schema) {
    int columns = relation.columns().size();
    if (rows.isEmpty() || Values.decode(rows.getFirst()).size() == columns) {
      return rows;
    }
    var added = new AddedColumns(schema.layout(relation));
    return rows.stream().map(row -> added.withColumns(row, columns)).toList();
  }

  public boolean isEmpty() {
    return starts.length == 1;
  }

  /** The number of the first added column. */
  public int first() {
    return original;
  }

  /** How many columns the relation has in all. */
  public int columns() {
    return original + starts.length - 1;
  }

  /** Whether these bytes are the default of an added column. */
  public boolean isDefault(int column, byte[] buffer, int from, int to) {
    return Arrays.equals(
        buffer, from, to, defaults, starts[column - original], starts[column - original + 1]);
  }

  /** Where the stored form of a row ends. */
  public int storedEnd(byte[] buffer, int from, int to) {
    int at = from;
    int end = from;
    for (int column = 0; at < to; column++) {
      int next = Values.next(buffer, at);
      end =
          column >= original && column < columns() && isDefault(column, buffer, at, next)
              ? end
              : next;
      at = next;
    }
    return end;
  }

  /** The row with every column. */
  public byte[] whole(byte[] row) {
    return isEmpty() ? row : withColumns(row, columns());
  }

  /** The row as a revision with so many columns sees it: cut short, or filled with defaults. */
  public byte[] withColumns(byte[] row, int wanted) {
    int at = 0;
    int column = 0;
    for (; column < wanted && at < row.length; column++) {
      at = Values.next(row, at);
    }
    if (column == wanted) {
      return at == row.length ? row : Arrays.copyOf(row, at);
    }
    int from = starts[column - original];
    int length = starts[wanted - original] - from;
    byte[] filled = Arrays.copyOf(row, at + length);
    System.arraycopy(defaults, from, filled, at, length);
    return filled;
  }
}
