package dev.tallymark.server.host;

import dev.tallymark.storage.Holds;
import dev.tallymark.storage.StoredFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The finished files whose names have one prefix. For any thread. */
final class FileFolder {
  private final MappedFiles all;
  private final String prefix;
  private final Map<StoredFile, MappedFile> files = new HashMap<>();
  private final Holds holds = new Holds(this, this::remove);
  private final Object syncing = new Object();

  /** It starts true, since an earlier process may have ended just after it renamed a file. */
  private boolean hasUnsyncedNames = true;

  FileFolder(MappedFiles all, String prefix) {
    this.all = all;
    this.prefix = prefix;
  }

  String prefix() {
    return prefix;
  }

  Holds holds() {
    return holds;
  }

  Path unsyncedPath(Volume volume) {
    return volume.directory().resolve(FileName.unsynced(prefix));
  }

  synchronized void found(StoredFile file, Path path) {
    remove(file); // A power cut may have brought back one that was fetched again.
    files.put(file, new MappedFile(file, path, path, List.of()));
  }

  synchronized void finished(StoredFile file, Path unsynced, List<EarlySyncs.Sync> syncs) {
    remove(file);
    holds.revive(file);
    files.put(
        file,
        new MappedFile(
            file, unsynced, unsynced.resolveSibling(new FileName(prefix, file).toString()), syncs));
  }

  synchronized MappedFile get(StoredFile file) throws NoSuchFileException {
    MappedFile found = files.get(file);
    if (found == null) {
      throw new NoSuchFileException(new FileName(prefix, file).toString());
    }
    return found;
  }

  synchronized List<StoredFile> list() {
    return files.keySet().stream().sorted(Comparator.comparingLong(StoredFile::id)).toList();
  }

  /** The file is durable after the next {@link #syncNames}. */
  void sync(MappedFile file) throws IOException {
    synchronized (syncing) {
      if (!file.isSynced()) {
        hasUnsyncedNames = true;
        file.sync();
      }
    }
  }

  void syncNames() throws IOException {
    synchronized (syncing) {
      if (hasUnsyncedNames) {
        for (Volume volume : all.volumes()) {
          RocksPlace.sync(volume.directory());
        }
        hasUnsyncedNames = false;
      }
    }
  }

  synchronized void close() {
    files.values().forEach(MappedFile::unmap);
    files.clear();
  }

  private void remove(StoredFile file) {
    if (files.remove(file) instanceof MappedFile gone) {
      all.pressure().remove(gone);
      try {
        all.reaper().execute(gone.retireAs(FileName.unsynced(prefix)));
      } catch (IOException e) {
        throw RocksStore.failure(e);
      }
    }
  }
}
