package dev.tallymark.bench.eval;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Facts and tables, as engines take them.
 *
 * @param factsByHour by the last millisecond of each hour
 */
record Workload(
    Schema schema,
    Map<String, List<byte[]>> statics,
    SortedSet<String> depots,
    SortedMap<Long, List<Workload.Fact>> factsByHour) {
  static final long HOUR = 3_600_000;

  record Fact(int stream, String depot, long at, byte[] values) {}

  /** From the rows of each stream and static relation, by its name. */
  static Workload of(Schema schema, Map<String, List<List<Object>>> rows) {
    var statics = new TreeMap<String, List<byte[]>>();
    for (Relation table : schema.statics()) {
      statics.put(
          table.name(),
          rows.getOrDefault(table.name(), List.of()).stream().map(Values::encode).toList());
    }
    var facts = new ArrayList<Fact>();
    var depots = new TreeSet<String>();
    for (Relation stream : schema.streams()) {
      for (List<Object> row : rows.getOrDefault(stream.name(), List.of())) {
        var depot = (String) row.get(stream.indexOf(Column.Role.OWNER));
        long at = (Long) row.get(stream.indexOf(Column.Role.CLOCK));
        facts.add(new Fact(schema.streamNumber(stream.name()), depot, at, Values.encode(row)));
        depots.add(depot);
      }
    }
    facts.sort(Comparator.comparingLong(Fact::at));
    return new Workload(
        schema,
        statics,
        depots,
        facts.stream()
            .collect(
                groupingBy(
                    fact -> Math.floorDiv(fact.at, HOUR) * HOUR + HOUR - 1,
                    TreeMap::new,
                    toList())));
  }

  long facts() {
    return factsByHour.values().stream().mapToLong(List::size).sum();
  }

  long middle() {
    return (factsByHour.firstKey() + factsByHour.lastKey()) / 2;
  }
}
