package dev.tallymark.tally.twin;

import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.tally.arrange.Arrangements;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A twin's rows on their way into a checkpoint. The twin goes on while their files are synced. */
final class RowSave {
  private final byte[] manifests;
  private final List<StoredFile> files;

  /** Null until the sync has ended. */
  private @Nullable List<StoredFile> missing;

  RowSave(Arrangements arrangements, FileStore folder, Runnable whenSynced) {
    manifests = arrangements.save();
    files = arrangements.files();
    if (files.isEmpty()) {
      missing = List.of();
    } else {
      folder.sync(
          files,
          lost -> {
            missing = lost;
            whenSynced.run();
          });
    }
  }

  byte[] manifests() {
    return manifests;
  }

  List<StoredFile> files() {
    return files;
  }

  /** Whether a checkpoint may name the files now (I4). */
  boolean isDurable() {
    if (missing != null && !missing.isEmpty()) {
      throw new DamagedFile(missing.getFirst(), "is missing, or has the wrong length");
    }
    return missing != null;
  }
}
