package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.seal.Need;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * Tests the rows of an arranged table exactly, by any conditions, and keeps one bit for each. A
 * stateless engine evaluates each row once, and passes its position through as the tuple's stamp.
 */
final class RowFilter {
  private static final int FUEL_PER_TURN = 4_096;

  private final ArrangedTable table;
  private final Arrangement rows;
  private final String source;
  private final Engine engine;

  /** The rows that have passed, by the end of their segment. */
  private final Long2ObjectOpenHashMap<BitSet> passed = new Long2ObjectOpenHashMap<>();

  private long passedBytes;

  /** The engine has been given the rows before this position. */
  private long given;

  /** The setup's stage receives the table first, and sends something for each row that passes. */
  RowFilter(Engine.Setup setup, ArrangedTable table) {
    this.table = table;
    rows = table.arrangement();
    source = setup.stage().tables().getFirst().relation().name();
    engine = Engines.create(setup, (_, tuple) -> pass(tuple.stamp()));
  }

  /** Works a little on the rows at some ascending positions, and says whether all are tested. */
  boolean test(LongArrayList positions, RowBatch batch) {
    for (int i = 0; i < positions.size(); i++) {
      long position = positions.getLong(i);
      if (position >= given) {
        engine.receive(source, new Tuple(table.row(position), position, Need.NOTHING));
        given = position + 1;
      }
    }
    long before = engine.work();
    boolean done = engine.run(FUEL_PER_TURN);
    batch.work += (engine.work() - before) * RowBatch.VALUES_PER_FUEL;
    return done;
  }

  boolean hasPassed(long position) {
    BitSet bits = passed.get(rows.segmentEnd(position));
    return bits != null && bits.get(rows.rowOf(position));
  }

  /** Nobody will ask about an earlier position. */
  void forgetBefore(long position) {
    passed.keySet().removeIf(end -> end <= position);
    passedBytes = passed.values().stream().mapToLong(bits -> bits.size() / Byte.SIZE).sum();
  }

  long bytes() {
    return engine.stateBytes() + passedBytes;
  }

  long undefinedResults() {
    return engine.undefinedResults();
  }

  private void pass(long position) {
    BitSet bits = passed.computeIfAbsent(rows.segmentEnd(position), _ -> new BitSet(0));
    int before = bits.size();
    bits.set(rows.rowOf(position));
    passedBytes += (bits.size() - before) / Byte.SIZE;
  }
}
