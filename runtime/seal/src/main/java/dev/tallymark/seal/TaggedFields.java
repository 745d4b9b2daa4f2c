package dev.tallymark.seal;

import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Optional fields, each written with a number and its length, so that a stored record can grow. A
 * reader skips the numbers that it does not know. A number must never be given a second meaning.
 */
public final class TaggedFields {
  private final SortedMap<Integer, byte[]> fields = new TreeMap<>();

  public <T> TaggedFields put(int tag, T value, BiConsumer<T, Out> write) {
    var out = new Out();
    write.accept(value, out);
    Invariant.check(fields.put(tag, out.toBytes()) == null, "a tag names one field");
    return this;
  }

  public <T> TaggedFields putIfPresent(int tag, Optional<T> value, BiConsumer<T, Out> write) {
    return value.isPresent() ? put(tag, value.get(), write) : this;
  }

  public <T> Optional<T> get(int tag, Function<In, T> read) {
    return Optional.ofNullable(fields.get(tag)).map(In::new).map(read);
  }

  public void write(Out out) {
    out.list(fields.entrySet(), (field, o) -> o.natural(field.getKey()).bytes(field.getValue()));
  }

  public static TaggedFields read(In in) {
    var read = new TaggedFields();
    for (int left = in.index(); left > 0; left--) {
      if (read.fields.put(in.index(), in.bytes()) != null) {
        throw new In.Malformed("a field comes twice");
      }
    }
    return read;
  }
}
