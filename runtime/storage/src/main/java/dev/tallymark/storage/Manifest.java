package dev.tallymark.storage;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;

/**
 * All that is needed to open a table again, on this node or on one that has copied its files.
 *
 * @param state only the table reads it
 */
public record Manifest(List<StoredFile> files, TaggedFields state) {
  private static final int VERSION = 1;

  public void write(Out out) {
    state.write(out.natural(VERSION).list(files, StoredFile::write));
  }

  public static Manifest read(In in) {
    long version = in.natural();
    if (version != VERSION) {
      throw new In.Malformed("a manifest of version " + version);
    }
    return new Manifest(in.list(StoredFile::read), TaggedFields.read(in));
  }
}
