package dev.tallymark.tally.answers;

import dev.tallymark.engine.Values;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a question or a trial has given, as its versions come one after another. As in a program's
 * log, no row comes twice, and a report's key keeps its first total.
 */
public final class GivenRows {
  private record Identity(String relation, ByteBuffer values) {}

  private final Map<String, List<Integer>> keys;
  private final Set<Identity> rows = new HashSet<>();
  private final Map<Identity, Integer> firstVersions = new HashMap<>();

  /** For each output that is a report, {@code keys} has the columns of its key. */
  public GivenRows(Map<String, List<Integer>> keys) {
    this.keys = keys;
  }

  /** {@code isDated} is false for a row from tables alone, which each version gives. */
  public boolean isNew(String relation, byte[] row, int version, boolean isDated) {
    return !rows.contains(new Identity(relation, ByteBuffer.wrap(row)))
        && !(isDated
            && keys.get(relation) instanceof List<Integer> key
            && firstVersions.getOrDefault(identityOf(relation, row, key), version) < version);
  }

  public void add(String relation, byte[] row, int version) {
    rows.add(new Identity(relation, ByteBuffer.wrap(row)));
    if (keys.get(relation) instanceof List<Integer> key) {
      firstVersions.putIfAbsent(identityOf(relation, row, key), version);
    }
  }

  static byte[] keyOf(byte[] row, List<Integer> columns) {
    var key = new Out();
    for (int column : columns) {
      int start = Values.offset(row, column);
      key.raw(Arrays.copyOfRange(row, start, Values.next(row, start)));
    }
    return key.toBytes();
  }

  private static Identity identityOf(String relation, byte[] row, List<Integer> key) {
    return new Identity(relation, ByteBuffer.wrap(keyOf(row, key)));
  }
}
