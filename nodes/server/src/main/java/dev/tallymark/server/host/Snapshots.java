package dev.tallymark.server.host;

import dev.tallymark.node.Disk;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Takes snapshots of an open store for backups, on a thread that exists only once one is asked for.
 */
final class Snapshots {
  /** A snapshot keeps deleted files on the disk, so one that nobody has claimed is dropped. */
  private static final long UNCLAIMED_MILLIS = 60_000;

  private final Store.Place place;
  private final Store store;
  private final SideThread thread;

  // Touched on that thread only.
  private long taken;

  Snapshots(Store.Place place, Store store, SideThread thread) {
    this.place = place;
    this.store = store;
    this.thread = thread;
    // The node may have ended before it could drop one that nobody had claimed.
    place.dropSnapshot();
  }

  /** Calls back on that thread, with the reason if it failed. A failure does not end the node. */
  void take(Consumer<Optional<String>> done) {
    thread.execute(
        () -> {
          long number = ++taken;
          thread.after(UNCLAIMED_MILLIS, () -> dropUnlessNewer(number));
          try {
            place.snapshot(store);
            done.accept(Optional.empty());
          } catch (Disk.Failure failure) {
            done.accept(Optional.of(String.valueOf(failure.getMessage())));
          }
        });
  }

  private void dropUnlessNewer(long number) {
    if (number == taken) {
      place.dropSnapshot();
    }
  }
}
