package dev.tallymark.language.core;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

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

  /**
   * Facts that depots own and close.
   *
   * @param offsite for how many milliseconds rows for single facts may be kept away from their
   *     depot. If it is empty there is no limit.
   * @param key the names of the key's columns if it holds the changes of a {@link Reference}
   */
  public record Stream(OptionalLong offsite, List<String> key) implements Kind {
    public Stream(OptionalLong offsite) {
      this(offsite, List.of());
    }

    public Stream() {
      this(OptionalLong.empty());
    }
  }

  /** A table of the schema, which is complete from the start. */
  public record Static() implements Kind {}

  /** Read from a file before evaluation starts. */
  public record Input() implements Kind {}

  public record Derived() implements Kind {}

  /**
   * One column: each multiple of the period up to the greatest finite close.
   *
   * @param from no tick is earlier. If it is empty, they begin where the facts that are read do.
   */
  public record Tick(long period, OptionalLong from) implements Kind {
    public Tick(long period) {
      this(period, OptionalLong.empty());
    }
  }

  /** Whether it is the stream of a {@link Reference}, or that stream's companion. */
  public boolean isReference() {
    return kind instanceof Stream stream && !stream.key().isEmpty();
  }

  public List<String> columnNames() {
    return columns().stream().map(Column::name).toList();
  }

  /** The positions of all the columns with this role. */
  public int[] columnsWith(Column.Role role) {
    return IntStream.range(0, columns.size())
        .filter(column -> columns.get(column).role() == role)
        .toArray();
  }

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
