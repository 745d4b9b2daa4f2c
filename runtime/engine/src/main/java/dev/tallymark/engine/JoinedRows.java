package dev.tallymark.engine;

import dev.tallymark.analyzer.waits.PlanWaits.JoinedTable;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;

/** Looks at the rows that an engine keeps for later facts to join. */
public final class JoinedRows {
  private JoinedRows() {}

  /** The latest time in any row from before a clock. {@link Time#NEVER} if there is none. */
  public static long latestTime(Engine engine, JoinedTable joined, long before) {
    Relation relation = joined.table().relation();
    LongArrayList clocks = column(engine, relation, joined.clockColumn());
    return IntStream.range(0, relation.columns().size())
        .filter(column -> relation.columns().get(column).type() == Type.TIME)
        .mapToObj(column -> column(engine, relation, column))
        .flatMapToLong(
            times ->
                IntStream.range(0, times.size())
                    .filter(row -> clocks.getLong(row) < before)
                    .mapToLong(times::getLong))
        .max()
        .orElse(Time.NEVER);
  }

  private static LongArrayList column(Engine engine, Relation relation, int column) {
    var times = new LongArrayList();
    engine.forEachValue(relation.name(), column, value -> times.add(Values.number(value, 0)));
    return times;
  }
}
