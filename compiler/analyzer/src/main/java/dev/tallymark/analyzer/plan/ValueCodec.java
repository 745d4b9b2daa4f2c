package dev.tallymark.analyzer.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Writes and reads the values of one of the types that a plan is made of. */
interface ValueCodec {
  /** What is shared while one plan is written or read. */
  final class Context {
    /** Deeper than the compiler lets a term or a point become, and well within a thread's stack. */
    private static final int MAX_DEPTH = 700;

    private final Schema schema;
    private final Map<String, String> texts = new HashMap<>();
    private int depth;

    Context(Schema schema) {
      this(schema, Map.of());
    }

    /** Wherever one of these texts is read, the one that it maps to takes its place. */
    Context(Schema schema, Map<String, String> replacements) {
      this.schema = schema;
      texts.putAll(replacements);
    }

    Schema schema() {
      return schema;
    }

    /** A plan names each of its relations and variables many times, and should hold each once. */
    String intern(String text) {
      return texts.computeIfAbsent(text, _ -> text);
    }

    void enter() {
      if (++depth > MAX_DEPTH) {
        throw new In.Malformed("a plan is nested too deeply");
      }
    }

    void leave() {
      depth--;
    }
  }

  void write(Object value, Out out, Context context);

  Object read(In in, Context context);

  /** Whether a field with this value is left out. */
  default boolean isEmpty(Object value) {
    return false;
  }

  /** The value of a field that was left out, if its type has one. */
  default Optional<Object> empty(Context context) {
    return Optional.empty();
  }

  /** Tags come from names, so that fields, variants and constants may be declared in any order. */
  static int tagOf(String name) {
    var hash = new CRC32C();
    hash.update(name.getBytes(UTF_8));
    return (int) (hash.getValue() & ((1 << 21) - 1));
  }

  static <T> void putByName(Map<Integer, T> byTag, String name, T value) {
    if (byTag.put(tagOf(name), value) != null) {
      throw new IllegalArgumentException("`" + name + "` has the tag of another name: rename it");
    }
  }

  static <T> T byTag(Map<Integer, T> byTag, int tag) {
    T known = byTag.get(tag);
    if (known == null) {
      throw new In.Malformed("a plan has a part that this version does not know");
    }
    return known;
  }
}
