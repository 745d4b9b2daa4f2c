package dev.tallymark.bench.programs;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One analyst's program, and the same question in SQL.
 *
 * @param constants by their names in the shape, as they are written in the source
 */
public record Program(
    String name, Shape shape, Map<String, String> constants, String source, String query) {
  /** The only program of a shape that has no blanks. */
  public static Program of(Shape shape) {
    return new Program(shape.name(), shape, Map.of(), shape.source(), shape.query());
  }

  /** The constant of this name, without its quotes. */
  public Optional<String> symbol(String blank) {
    return Optional.ofNullable(constants.get(blank)).map(value -> value.replace("\"", ""));
  }

  /** The constant of this name, in milliseconds if it is a duration. */
  public OptionalLong number(String blank) {
    return symbol(blank).stream().mapToLong(Constants::number).findFirst();
  }
}
