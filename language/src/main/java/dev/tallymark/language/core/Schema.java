package dev.tallymark.language.core;

import java.util.List;
import java.util.Map;

/**
 * The fleet's inputs.
 *
 * @param streams in order of declaration, each followed by its {@code _late} companion. A stream's
 *     position here is its number on disk and on the wire.
 * @param types the primitive behind each name that the schema declares with {@code .type}
 */
public record Schema(List<Relation> streams, List<Relation> statics, Map<String, Type> types) {
  public static final Schema EMPTY = new Schema(List.of(), List.of());

  /** A schema with no types of its own. */
  public Schema(List<Relation> streams, List<Relation> statics) {
    this(streams, statics, Map.of());
  }

  /** The number of the stream, or -1. */
  public int streamNumber(String name) {
    for (int i = 0; i < streams.size(); i++) {
      if (streams.get(i).name().equals(name)) {
        return i;
      }
    }
    return -1;
  }
}
