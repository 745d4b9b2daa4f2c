package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts facts down to the rows of one arrangement on one shard. It compares and copies encoded
 * bytes, so it needs no engine and no budget.
 */
final class RowProjection {
  /** One fact with its columns located. It is decoded once for all the arrangements of a flow. */
  static final class LocatedFact {
    private final Values.Reader reader = new Values.Reader();
    private byte[] bytes = {};
    private int[] starts = new int[8];
    private int hashedKey;
    private int shard;
    private boolean located;

    void open(byte[] fact) {
      bytes = fact;
      hashedKey = -1;
      located = false;
    }

    /** Most facts belong to another shard, and are never located. */
    private void locate() {
      if (located) {
        return;
      }
      located = true;
      reader.open(bytes);
      for (int column = 1; reader.hasMore(); column++) {
        reader.next();
        starts = column < starts.length ? starts : Arrays.copyOf(starts, 2 * column);
        starts[column] = reader.position();
      }
    }

    private long number(int column) {
      reader.seek(starts[column]);
      reader.next();
      return reader.number();
    }

    private int shardBy(List<Integer> key, int shards) {
      if (hashedKey != key.getFirst()) {
        hashedKey = key.getFirst();
        shard = Values.shardOf(bytes, key, shards);
      }
      return shard;
    }
  }

  private final int stream;
  private final List<Integer> key;
  private final int clock;
  private final int[] columns;
  private final int[] guardedColumns;
  private final byte[][] guardValues;
  private final long since;
  private final int shard;
  private final int shards;

  /** The shard that gets every row, or -1. */
  private final int home;

  RowProjection(Schema schema, ArrangementSpec spec, long since, int shard, int shards) {
    Invariant.check(spec.isAllowedBy(schema), "no arrangement has a private column");
    this.since = since;
    this.shard = shard;
    this.shards = shards;
    home = spec.home().orElse(-1);
    stream = spec.stream();
    key = List.of(spec.key());
    clock = schema.streams().get(stream).indexOf(Column.Role.CLOCK);
    columns = spec.columns().stream().mapToInt(Integer::intValue).toArray();
    guardedColumns = spec.guards().stream().mapToInt(ArrangementSpec.Guard::column).toArray();
    guardValues =
        spec.guards().stream()
            .map(guard -> Values.encode(List.of(guard.value())))
            .toArray(byte[][]::new);
  }

  int stream() {
    return stream;
  }

  boolean isGuarded() {
    return guardedColumns.length > 0;
  }

  /** Writes the fact's row, if the arrangement has one for it on this shard, and says so. */
  boolean project(LocatedFact fact, Out out) {
    if ((home >= 0 ? home : fact.shardBy(key, shards)) != shard) {
      return false;
    }
    fact.locate();
    for (int i = 0; i < guardedColumns.length; i++) {
      int from = fact.starts[guardedColumns[i]];
      int to = fact.starts[guardedColumns[i] + 1];
      if (!Arrays.equals(fact.bytes, from, to, guardValues[i], 0, guardValues[i].length)) {
        return false;
      }
    }
    if (fact.number(clock) < since) {
      return false;
    }
    for (int column : columns) {
      out.raw(fact.bytes, fact.starts[column], fact.starts[column + 1] - fact.starts[column]);
    }
    return true;
  }
}
