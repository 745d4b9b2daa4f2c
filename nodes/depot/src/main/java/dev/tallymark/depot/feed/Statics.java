package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Schema;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The static relations, searched by the hashes of values. */
final class Statics {
  private record Key(String relation, int column) {}

  private final Function<String, List<byte[]>> source;
  private final Map<String, List<byte[]>> rows = new HashMap<>();
  private final Map<Key, Long2ObjectOpenHashMap<List<byte[]>>> indexes = new HashMap<>();

  Statics(Map<String, List<byte[]>> rows) {
    source = name -> rows.getOrDefault(name, List.of());
  }

  /** With every column that the schema has now. */
  Statics(Map<String, List<byte[]>> given, Schema schema) {
    source =
        name -> {
          List<byte[]> all = given.getOrDefault(name, List.of());
          return schema
              .find(RunScope.relationOf(name))
              .map(one -> AddedColumns.fit(all, one, schema))
              .orElse(all);
        };
  }

  List<byte[]> all(String relation) {
    return rows.computeIfAbsent(relation, source);
  }

  /** The rows that meet every condition. There is at least one condition. */
  List<byte[]> matching(String relation, List<Guard.Among> conditions) {
    Guard.Among fewest =
        Collections.min(conditions, Comparator.comparingLong(among -> count(relation, among)));

    var found = new ArrayList<byte[]>();
    for (long hash : fewest.hashes()) {
      for (byte[] row : with(relation, fewest.column(), hash)) {
        if (conditions.stream().allMatch(among -> among.holds(row))) {
          found.add(row);
        }
      }
    }
    return found;
  }

  private long count(String relation, Guard.Among among) {
    long count = 0;
    for (long hash : among.hashes()) {
      count += with(relation, among.column(), hash).size();
    }
    return count;
  }

  private List<byte[]> with(String relation, int column, long hash) {
    return indexes
        .computeIfAbsent(new Key(relation, column), this::index)
        .getOrDefault(hash, List.of());
  }

  private Long2ObjectOpenHashMap<List<byte[]>> index(Key key) {
    var index = new Long2ObjectOpenHashMap<List<byte[]>>();
    for (byte[] row : all(key.relation)) {
      index.computeIfAbsent(Values.hash(row, key.column), _ -> new ArrayList<byte[]>(2)).add(row);
    }
    return index;
  }
}
