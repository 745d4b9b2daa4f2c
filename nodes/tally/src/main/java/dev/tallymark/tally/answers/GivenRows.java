package dev.tallymark.tally.answers;

import dev.tallymark.engine.Values;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.replace.ReportKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * What a question or a trial has given, as its versions come one after another. As in a program's
 * log, no row comes twice, and a report's key keeps its first total.
 */
public final class GivenRows {
  private record Identity(String relation, ByteBuffer values) {}

  private final IntFunction<Map<String, ReportKey>> keys;
  private final Map<Identity, Integer> rows = new LinkedHashMap<>();

  /** By output and key. Each is made when a later version first has a total to give. */
  private final Map<String, Map<List<Integer>, Map<ByteBuffer, Integer>>> firstVersions =
      new HashMap<>();

  /** {@code keys} has those of each version's reports. */
  public GivenRows(IntFunction<Map<String, ReportKey>> keys) {
    this.keys = keys;
  }

  /** {@code isDated} is false for a row from tables alone, which each version gives. */
  public boolean isNew(String relation, byte[] row, int version, boolean isDated) {
    return !rows.containsKey(new Identity(relation, ByteBuffer.wrap(row)))
        && !(isDated
            && keys.apply(version).get(relation) instanceof ReportKey key
            && key.givesWay(
                version,
                firstVersionsOf(relation, key.columns())
                    .getOrDefault(ByteBuffer.wrap(keyOf(row, key.columns())), version)));
  }

  public void add(String relation, byte[] row, int version) {
    rows.putIfAbsent(new Identity(relation, ByteBuffer.wrap(row)), version);
    firstVersions
        .getOrDefault(relation, Map.of())
        .forEach((key, firsts) -> firsts.putIfAbsent(ByteBuffer.wrap(keyOf(row, key)), version));
  }

  private Map<ByteBuffer, Integer> firstVersionsOf(String relation, List<Integer> key) {
    return firstVersions
        .computeIfAbsent(relation, _ -> new HashMap<>())
        .computeIfAbsent(
            key,
            _ -> {
              var firsts = new HashMap<ByteBuffer, Integer>();
              rows.forEach(
                  (row, version) -> {
                    if (row.relation.equals(relation)) {
                      firsts.putIfAbsent(ByteBuffer.wrap(keyOf(row.values.array(), key)), version);
                    }
                  });
              return firsts;
            });
  }

  static byte[] keyOf(byte[] row, List<Integer> columns) {
    var key = new Out();
    for (int column : columns) {
      int start = Values.offset(row, column);
      key.raw(Arrays.copyOfRange(row, start, Values.next(row, start)));
    }
    return key.toBytes();
  }
}
