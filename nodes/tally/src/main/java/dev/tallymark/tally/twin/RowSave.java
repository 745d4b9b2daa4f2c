package dev.tallymark.tally.twin;

import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.tally.arrange.Arrangements;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A twin's rows on their way into a checkpoint. The twin goes on while their files are synced, with
 * those of its programs.
 */
final class RowSave {
  private final byte[] manifests;
  private final List<StoredFile> files;

  /** Null until the sync has ended. */
  private @Nullable List<StoredFile> missing;

  RowSave(
      Arrangements arrangements,
      Stream<StoredFile> ofPrograms,
      FileStore folder,
      Runnable whenSynced) {
    manifests = arrangements.save();
    files = Stream.concat(arrangements.files().stream(), ofPrograms).toList();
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
