package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Optional;

/**
 * Divides an output by the window that each row shows. One version gives the rows up to the edge
 * and the next those after it, so no window gets two rows or none, wherever its facts lie.
 *
 * @param column one of the {@link WindowColumns}
 * @param last its greatest value on the earlier side
 */
public record WindowEdge(int column, long last) {
  Literal isUpTo(Rule rule) {
    return ImpliedBounds.atMost(WindowColumns.timeOf(rule, column), last);
  }

  Literal isAfter(Rule rule) {
    return ImpliedBounds.atLeast(WindowColumns.timeOf(rule, column), last + 1);
  }

  static void write(Optional<WindowEdge> edge, Out out) {
    out.flag(edge.isPresent());
    edge.ifPresent(one -> out.natural(one.column).signed(one.last));
  }

  static Optional<WindowEdge> read(In in) {
    return in.flag() ? Optional.of(new WindowEdge(in.index(), in.signed())) : Optional.empty();
  }
}
