package dev.tallymark.storage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Puts off the deletion of a folder's files while they are held. */
public final class Holds {
  private final Object lock;
  private final Consumer<StoredFile> remove;
  private final Map<StoredFile, Integer> counts = new HashMap<>();
  private final Set<StoredFile> doomed = new HashSet<>();

  /** {@code remove} deletes a file for good, and is called under {@code lock}. */
  public Holds(Object lock, Consumer<StoredFile> remove) {
    this.lock = lock;
    this.remove = remove;
  }

  public FileStore.Hold hold(Collection<StoredFile> files) {
    var held = new ArrayList<>(files);
    synchronized (lock) {
      held.forEach(file -> counts.merge(file, 1, Integer::sum));
    }
    return () -> {
      synchronized (lock) {
        held.forEach(this::release);
        held.clear();
      }
    };
  }

  public void delete(StoredFile file) {
    synchronized (lock) {
      if (counts.containsKey(file)) {
        doomed.add(file);
      } else {
        remove.accept(file);
      }
    }
  }

  /** Cancels a deletion that was put off, since the file has been written again. */
  public void revive(StoredFile file) {
    synchronized (lock) {
      doomed.remove(file);
    }
  }

  private void release(StoredFile file) {
    if (counts.computeIfPresent(file, (_, count) -> count == 1 ? null : count - 1) == null
        && doomed.remove(file)) {
      remove.accept(file);
    }
  }
}
