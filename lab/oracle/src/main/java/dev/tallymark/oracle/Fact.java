package dev.tallymark.oracle;

import java.util.List;

/**
 * A fact of a stream.
 *
 * @param depot the value of its owner column
 * @param clock the value of its clock column
 * @param values of all columns: each a {@code String}, a {@code Long} or a {@code Double}
 */
public record Fact(String stream, String depot, long clock, List<Object> values) implements Event {
  @Override
  public String toString() {
    return stream + values;
  }
}
