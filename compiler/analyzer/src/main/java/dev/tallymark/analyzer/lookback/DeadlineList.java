package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Picks some of an output's {@link Candidates}.
 *
 * @param isOfExceptions whether it picks all but the entries
 */
public record DeadlineList(List<Entry> entries, boolean isOfExceptions) {
  static final DeadlineList NONE = new DeadlineList(List.of(), false);

  /** The candidates that have these constants in these columns, and a deadline in this range. */
  public record Entry(SortedMap<Integer, Term> row, long first, long last) {}

  void write(Out out) {
    out.list(
        entries,
        (entry, o) ->
            o.list(entry.row.entrySet(), DeadlineList::writeColumn)
                .signed(entry.first)
                .signed(entry.last));
    out.flag(isOfExceptions);
  }

  static DeadlineList read(In in) {
    return new DeadlineList(List.copyOf(in.list(DeadlineList::readEntry)), in.flag());
  }

  private static void writeColumn(Map.Entry<Integer, Term> column, Out out) {
    out.natural(column.getKey()).octet(column.getValue().type().ordinal());
    if (column.getValue() instanceof Term.Symbol symbol) {
      out.text(symbol.value());
    } else {
      out.signed(((Term.Numeric) column.getValue()).bits());
    }
  }

  private static Entry readEntry(In in) {
    var row = new TreeMap<Integer, Term>();
    for (int left = in.index(); left > 0; left--) {
      int column = in.index();
      Type type = in.constant(Type.values());
      row.put(
          column,
          type == Type.SYMBOL ? new Term.Symbol(in.text()) : new Term.Numeric(in.signed(), type));
    }
    return new Entry(Collections.unmodifiableSortedMap(row), in.signed(), in.signed());
  }
}
