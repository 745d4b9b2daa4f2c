package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.stream.IntStream;

/** What is known of the times, such as {@code due}, that old facts name beside their clocks. */
@FunctionalInterface
public interface FactDeadlines {
  /**
   * No fact of the stream with this number, and with a clock up to {@code through}, has a later
   * time in that column. It is {@link Time#FOR_EVER} if that is not known.
   */
  long latest(int stream, int column, long through);

  /** The columns of a stream that can be asked for. No private value may leave its depot. */
  static List<Integer> columnsOf(Schema schema, int stream) {
    Relation relation = schema.streams().get(stream);
    List<Column> columns = relation.columns();
    return IntStream.range(0, relation.isReference() ? 0 : columns.size())
        .filter(i -> columns.get(i).type() == Type.TIME)
        .filter(i -> columns.get(i).role() == Column.Role.PLAIN)
        .filter(i -> i != schema.ownClockOf(relation))
        .boxed()
        .toList();
  }
}
