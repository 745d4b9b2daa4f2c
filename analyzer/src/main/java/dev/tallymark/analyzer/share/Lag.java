package dev.tallymark.analyzer.share;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A bound on some waits of a row: they are met once every depot has closed each of these streams
 * this far past one of the row's columns.
 */
public record Lag(int column, List<Part> parts) {
  /** {@code stream} is empty for ticks. */
  public record Part(Optional<String> stream, long millis) {}

  /** Empty if no column bounds them all. */
  public static Optional<Lag> of(List<Wait> waits, List<Term.Variable> row) {
    return IntStream.range(0, row.size())
        .mapToObj(column -> past(column, waits, row))
        .flatMap(Optional::stream)
        .findFirst();
  }

  static Optional<Lag> past(int column, List<Wait> waits, List<Term.Variable> row) {
    if (!Linear.isInteger(row.get(column).type()) || waits.isEmpty()) {
      return Optional.empty();
    }
    var parts = new ArrayList<Part>();
    for (Wait wait : waits) {
      long millis =
          wait.through().stream()
              .mapToLong(time -> Order.excess(Linear.of(time), Linear.of(row.get(column))))
              .min()
              .orElse(Order.UNBOUNDED);
      if (millis == Order.UNBOUNDED) {
        return Optional.empty();
      }
      parts.add(
          new Part(
              wait instanceof Wait.Close close ? Optional.of(close.stream()) : Optional.empty(),
              millis));
    }
    return Optional.of(new Lag(column, parts));
  }
}
