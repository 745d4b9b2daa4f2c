package dev.tallymark.oracle.naive;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A set of rows, with a hash index for each set of columns that it has been searched by. */
final class Rows {
  private final Set<List<Object>> rows = new LinkedHashSet<>();
  private final Map<List<Integer>, Map<List<Object>, List<List<Object>>>> indexes = new HashMap<>();

  Set<List<Object>> all() {
    return Collections.unmodifiableSet(rows);
  }

  boolean add(List<Object> row) {
    boolean isNew = rows.add(row);
    if (isNew) {
      indexes.clear();
    }
    return isNew;
  }

  List<List<Object>> with(List<Integer> columns, List<Object> values) {
    return indexes.computeIfAbsent(columns, this::index).getOrDefault(values, List.of());
  }

  private Map<List<Object>, List<List<Object>>> index(List<Integer> columns) {
    return rows.stream()
        .collect(Collectors.groupingBy(row -> columns.stream().map(row::get).toList()));
  }
}
