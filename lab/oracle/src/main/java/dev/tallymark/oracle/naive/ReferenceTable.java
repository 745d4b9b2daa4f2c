package dev.tallymark.oracle.naive;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.syntax.Statement;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of a {@code .reference}, from its declaration alone. A change has the declared
 * columns, and then 1 if it is a deletion or else 0. Any further values are ignored.
 */
record ReferenceTable(List<Integer> key, int clock, int width) {
  static Optional<ReferenceTable> of(Statement.@Nullable Declaration declared) {
    if (declared == null || declared.keyword() != Statement.Keyword.REFERENCE) {
      return Optional.empty();
    }
    List<Statement.Attribute> columns = declared.columns();
    return Optional.of(
        new ReferenceTable(
            IntStream.range(0, columns.size()).filter(i -> columns.get(i).isKey()).boxed().toList(),
            columns.stream().map(Statement.Attribute::role).toList().indexOf(Column.Role.CLOCK),
            columns.size()));
  }

  /** Plays the changes before a time into a map, in order. */
  Collection<List<Object>> rowsAt(Collection<List<Object>> changes, long time) {
    var table = new LinkedHashMap<List<Object>, List<Object>>();
    changes.stream()
        .filter(change -> (Long) change.get(clock) < time)
        .sorted(Comparator.comparing(change -> (Long) change.get(clock)))
        .forEach(
            change -> {
              List<Object> name = key.stream().map(change::get).toList();
              if (change.get(width).equals(0L)) {
                table.put(name, change.subList(0, width));
              } else {
                table.remove(name);
              }
            });
    return table.values();
  }
}
