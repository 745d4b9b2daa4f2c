package dev.tallymark.tally.answers;

import dev.tallymark.engine.Values;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReportKey;
import dev.tallymark.tally.replace.ReportKey.Given;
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
  private final Map<Identity, Given> rows = new LinkedHashMap<>();

  /** By output and key. Each is made when a later version first has a total to give. */
  private final Map<String, Map<List<Integer>, Map<ByteBuffer, Given>>> byKey = new HashMap<>();

  /** {@code keys} has those of each version's reports. */
  public GivenRows(IntFunction<Map<String, ReportKey>> keys) {
    this.keys = keys;
  }

  /** A row from tables alone has no stamp, and each version gives it. */
  public boolean isNew(String relation, byte[] row, int version, long stamp) {
    return !rows.containsKey(new Identity(relation, ByteBuffer.wrap(row)))
        && !(stamp != Time.NEVER
            && keys.apply(version).get(relation) instanceof ReportKey key
            && key.givesWay(
                version,
                stamp,
                givenFor(relation, key.columns())
                    .getOrDefault(ByteBuffer.wrap(keyOf(row, key.columns())), Given.NONE)));
  }

  public void add(String relation, byte[] row, int version, long stamp) {
    var given = new Given(version, stamp);
    rows.putIfAbsent(new Identity(relation, ByteBuffer.wrap(row)), given);
    byKey
        .getOrDefault(relation, Map.of())
        .forEach(
            (key, firsts) -> firsts.merge(ByteBuffer.wrap(keyOf(row, key)), given, Given::and));
  }

  private Map<ByteBuffer, Given> givenFor(String relation, List<Integer> key) {
    return byKey
        .computeIfAbsent(relation, _ -> new HashMap<>())
        .computeIfAbsent(
            key,
            _ -> {
              var firsts = new HashMap<ByteBuffer, Given>();
              rows.forEach(
                  (row, given) -> {
                    if (row.relation.equals(relation)) {
                      firsts.merge(
                          ByteBuffer.wrap(keyOf(row.values.array(), key)), given, Given::and);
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
