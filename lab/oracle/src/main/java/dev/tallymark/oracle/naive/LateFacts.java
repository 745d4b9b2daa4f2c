package dev.tallymark.oracle.naive;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a lateness means, in terms of the facts and with no rule: a fact of {@code scan_late} that
 * was recorded soon enough is a fact of {@code scan} too.
 */
final class LateFacts {
  private final Map<String, Long> lateness = new HashMap<>();
  private final Map<String, Integer> clockColumns = new HashMap<>();

  LateFacts(Tree schema, Tree program) {
    for (Statement.Declaration declared : schema.all(Statement.Declaration.class)) {
      String name = declared.name().text();
      declared.late().ifPresent(millis -> lateness.put(name, millis));
      clockColumns.put(
          name,
          declared.columns().stream()
              .map(Statement.Attribute::role)
              .toList()
              .indexOf(Column.Role.CLOCK));
    }
    program
        .all(Statement.Late.class)
        .forEach(late -> lateness.put(late.stream().text(), late.millis()));
  }

  /** How much longer than for its close one must wait for a stream's facts. */
  long latenessOf(String stream) {
    return lateness.getOrDefault(stream, 0L);
  }

  /** The rows that the rules see, given those that the depots hold. */
  Map<String, List<List<Object>>> seen(Map<String, List<List<Object>>> held, long since) {
    var seen = new HashMap<>(held);
    for (String stream : lateness.keySet()) {
      List<List<Object>> late =
          lateRows(stream, held).filter(row -> eventTime(stream, row) >= since).toList();
      var rows = new ArrayList<>(held.getOrDefault(stream, List.of()));
      late.stream().filter(row -> counts(stream, row)).map(LateFacts::unstamped).forEach(rows::add);
      seen.put(stream, rows);
      seen.put(stream + "_late", late);
    }
    return seen;
  }

  /** Each time by which a row that the rules see in a stream was held. */
  List<Long> arrivals(
      String stream, List<Object> row, long clock, Map<String, List<List<Object>>> held) {
    if (latenessOf(stream) == 0) {
      return List.of(clock);
    }
    Stream<Long> late =
        lateRows(stream, held)
            .filter(other -> counts(stream, other) && unstamped(other).equals(row))
            .map(other -> (Long) other.getLast());
    Stream<Long> punctual =
        Stream.of(clock).filter(_ -> held.getOrDefault(stream, List.of()).contains(row));
    return Stream.concat(punctual, late).toList();
  }

  private boolean counts(String stream, List<Object> late) {
    return latenessOf(stream) > 0
        && (Long) late.getLast() - latenessOf(stream) <= eventTime(stream, late);
  }

  private long eventTime(String stream, List<Object> row) {
    return (Long) row.get(requireNonNull(clockColumns.get(stream)));
  }

  private static Stream<List<Object>> lateRows(
      String stream, Map<String, List<List<Object>>> held) {
    return held.getOrDefault(stream + "_late", List.of()).stream();
  }

  private static List<Object> unstamped(List<Object> late) {
    return List.copyOf(late.subList(0, late.size() - 1));
  }
}
