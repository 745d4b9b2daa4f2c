package dev.tallymark.language.core;

import java.util.List;

/**
 * Where a reference's stream has its columns. A reference is the stream of its changes: each fact
 * gives a key its row from just after the fact's clock, or deletes the key. The stream has three
 * more columns than the schema's text, which no rule can name.
 *
 * @param key in the order of the schema's text
 * @param deleted the column that has 1 in a deletion, and else 0
 * @param request the column in which the office notes where the clock is from, or 0 for the line's
 *     own
 */
public record Reference(Relation relation, List<Integer> key, int clock, int deleted, int request) {
  /** The site that holds all references. */
  public static final String OFFICE = "office";

  public static final String DELETED = "_deleted";
  public static final String REQUEST = "_request";

  /** The owner's column, which always has {@link #OFFICE}. */
  public static final String OWNER = "_office";

  /** The names of the columns that the schema's text lacks. */
  public static final List<String> ADDED = List.of(DELETED, REQUEST, OWNER);

  /** The earliest clock, which the rows of a first snapshot have. */
  public static final long BEGINNING = -(1L << 53);

  /** The relation must be {@linkplain Relation#isReference one}. */
  public static Reference of(Relation relation) {
    List<String> names = relation.columnNames();
    return new Reference(
        relation,
        ((Relation.Stream) relation.kind()).key().stream().map(names::indexOf).toList(),
        relation.indexOf(Column.Role.CLOCK),
        names.indexOf(DELETED),
        names.indexOf(REQUEST));
  }

  /** Whether the schema's text has this column of a relation of any kind. */
  public static boolean isDeclared(Relation relation, int column) {
    String name = relation.columns().get(column).name();
    return !relation.isReference() || !ADDED.contains(name);
  }

  /** Whether the column says something of its key, and so is blank in a deletion. */
  public boolean isValue(int column) {
    return column != clock && !key.contains(column) && isDeclared(relation, column);
  }

  /** What a deletion has in such a column: a {@code String} or a {@code Long}. */
  public Object blank(int column) {
    return relation.columns().get(column).type() == Type.SYMBOL ? "" : (Object) 0L;
  }
}
