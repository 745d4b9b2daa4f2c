package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.stream.Stream;

/**
 * The least and the greatest number in a column of one table, which goes by the name that a run has
 * for it.
 */
public record ColumnRange(String table, int column, long least, long greatest) {
  /** Comparisons that hold wherever the literal does. */
  Stream<Literal> impliedBy(Literal literal) {
    return literal instanceof Literal.Atom atom
            && atom.relation().equals(table)
            && atom.arguments().get(column) instanceof Term.Variable value
        ? Stream.of(ImpliedBounds.atLeast(value, least), ImpliedBounds.atMost(value, greatest))
        : Stream.empty();
  }

  void write(Out out) {
    out.text(table).natural(column).signed(least).signed(greatest);
  }

  static ColumnRange read(In in) {
    return new ColumnRange(in.text(), in.index(), in.signed(), in.signed());
  }
}
