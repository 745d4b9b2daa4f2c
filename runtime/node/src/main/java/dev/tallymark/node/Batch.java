package dev.tallymark.node;

import java.util.ArrayList;
import java.util.List;

/** Changes to a {@link Disk} that happen in order, and all or not at all. */
public final class Batch {
  public sealed interface Edit {}

  public record Put(byte[] key, byte[] value) implements Edit {}

  public record Delete(byte[] key) implements Edit {}

  /** Deletes {@code from <= key < to}. Dearer for later reads than a {@link Delete}. */
  public record DeleteRange(byte[] from, byte[] to) implements Edit {}

  private final List<Edit> edits = new ArrayList<>();

  public Batch put(byte[] key, byte[] value) {
    edits.add(new Put(key, value));
    return this;
  }

  public Batch delete(byte[] key) {
    edits.add(new Delete(key));
    return this;
  }

  public Batch deleteRange(byte[] from, byte[] to) {
    edits.add(new DeleteRange(from, to));
    return this;
  }

  public Batch deletePrefix(byte[] prefix) {
    return deleteRange(prefix, Space.after(prefix));
  }

  public List<Edit> edits() {
    return edits;
  }
}
