package dev.tallymark.tally.copy;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.storage.StoredFile;
import java.util.Collection;
import java.util.List;

/** The record of the files that a checkpoint names. Without the record, it names none. */
final class SavedFiles {
  private static final int FILES = 1;

  private SavedFiles() {}

  static Batch write(byte[] key, Collection<StoredFile> files) {
    var out = new Out();
    new TaggedFields().put(FILES, files, (all, o) -> o.list(all, StoredFile::write)).write(out);
    return files.isEmpty() ? new Batch().delete(key) : new Batch().put(key, out.toBytes());
  }

  static List<StoredFile> read(Disk disk, byte[] key) {
    return disk.get(key) instanceof byte[] value ? decode(value) : List.of();
  }

  static List<StoredFile> decode(byte[] value) {
    return TaggedFields.read(new In(value))
        .get(FILES, in -> in.list(StoredFile::read))
        .orElse(List.of());
  }
}
