package dev.tallymark.language.core;

import java.util.List;

/** A declared relation, or one that a pass made up; the latter's name is no identifier. */
public record Relation(String name, List<Column> columns, Kind kind, Span span) {

  @Override
  public String name() {
    return CompileBudget.read(name);
  }

  @Override
  public List<Column> columns() {
    return CompileBudget.read(columns);
  }

  /** Where the tuples come from. Rules may add to {@link Input} and {@link Derived} only. */
  public sealed interface Kind {}

  /** Facts that depots own and close. */
  public record Stream() implements Kind {}

  /** The schema's reference data. */
  public record Static() implements Kind {}

  /** Read from a file before evaluation starts. */
  public record Input() implements Kind {}

  public record Derived() implements Kind {}

  /** One column: each multiple of the period from {@code since} to the greatest finite close. */
  public record Tick(long period) implements Kind {}

  /** The position of the first column with this role, or -1. */
  public int indexOf(Column.Role role) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).role() == role) {
        return i;
      }
    }
    return -1;
  }
}
