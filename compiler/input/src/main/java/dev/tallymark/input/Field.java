package dev.tallymark.input;

import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** A column of a stream or a table, as far as reading its values goes. */
public record Field(String name, Type type, boolean hasDefault, boolean isClock) {
  public enum Type {
    SYMBOL,
    NUMBER,
    UNSIGNED,
    FLOAT,
    TIME
  }

  /** No column, but what {@code salvage} adds to a fact: the depot that had it. */
  public static final Field SALVAGED_FROM = new Field("_salvaged_from", Type.SYMBOL, true);

  public Field(String name, Type type, boolean hasDefault) {
    this(name, type, hasDefault, false);
  }

  /** From the {@code columns} of a stream in the reply to {@code GET /v1/schema}. */
  public static List<Field> listOf(JsonNode columns) {
    return columns
        .valueStream()
        .map(
            column ->
                new Field(
                    column.path("name").asString(),
                    Type.valueOf(column.path("type").asString().toUpperCase(Locale.ROOT)),
                    column.has("default"),
                    column.path("role").asString("").equals("clock")))
        .toList();
  }
}
