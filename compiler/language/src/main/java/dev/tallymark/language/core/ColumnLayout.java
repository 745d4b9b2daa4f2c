package dev.tallymark.language.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * How a relation of the schema is written and stored. Its columns are numbered in the order in
 * which the fleet gained them, so a number never changes, wherever the schema's text puts a new
 * one.
 *
 * @param written the columns' numbers, in the order of the schema's text
 * @param defaults by column, the constant that a fact has if it names no value
 * @param original how many columns the relation began with. The others all have defaults.
 */
public record ColumnLayout(List<Integer> written, Map<Integer, Term> defaults, int original) {
  /** Of a relation that has gained no column. */
  public static ColumnLayout of(int columns, Map<Integer, Term> defaults) {
    return new ColumnLayout(IntStream.range(0, columns).boxed().toList(), defaults, columns);
  }

  /**
   * The columns that so many values in a row stand for, in an atom or a line of a file. If there
   * are too few, the last columns that have defaults are the ones left out. Empty if that does not
   * fit.
   */
  public Optional<List<Integer>> columnsFor(int values) {
    var kept = new ArrayList<>(written);
    for (int at = kept.size() - 1; at >= 0 && kept.size() > values; at--) {
      if (defaults.containsKey(kept.get(at))) {
        kept.remove(at);
      }
    }
    return kept.size() == values ? Optional.of(kept) : Optional.empty();
  }

  /**
   * A column's default as a {@code String}, or as a {@code Long} with a number or a float's bits.
   */
  public Optional<Object> defaultOf(int column) {
    return Optional.ofNullable(defaults.get(column))
        .map(
            term ->
                term instanceof Term.Numeric number ? number.bits() : ((Term.Symbol) term).value());
  }
}
