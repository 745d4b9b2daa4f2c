package dev.tallymark.server.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Says when a node must rid its files of all that it has deleted. RocksDB alone may keep deleted
 * rows for weeks, which an {@code offsite} limit forbids, as does a reference's purge. The time of
 * the last purge is that of a file, so restarts neither put the next one off nor cause one.
 */
final class PurgeSchedule {
  private static final String MARKER = "purged";

  private static final String ORDER = "to-purge";

  /** Deletions that come in a row share a purge, which waits until they have paused this long. */
  private static final long QUIET_MILLIS = 3_000;

  private final Path marker;

  /** While it exists a purge is owed. Its time is that of the last deletion that asked for one. */
  private final Path order;

  private long orderedAt;
  private final Supplier<OptionalLong> periodMillis;

  PurgeSchedule(Path directory, Supplier<OptionalLong> periodMillis) {
    marker = directory.resolve(MARKER);
    order = directory.resolve(ORDER);
    this.periodMillis = periodMillis;
  }

  /** Whether what was set aside at this time of day may be kept no longer. */
  boolean hasOutlived(long wallMillis) {
    OptionalLong period = periodMillis.get();
    return period.isPresent() && System.currentTimeMillis() - wallMillis >= period.getAsLong();
  }

  synchronized void order() throws IOException {
    Files.writeString(order, "Deleted rows are to be purged from the files.\n");
  }

  synchronized boolean isDue() {
    orderedAt = order.toFile().lastModified();
    if (orderedAt != 0 && Math.abs(System.currentTimeMillis() - orderedAt) >= QUIET_MILLIS) {
      return true;
    }
    OptionalLong period = periodMillis.get();
    return period.isPresent()
        && Math.abs(System.currentTimeMillis() - marker.toFile().lastModified())
            >= period.getAsLong();
  }

  synchronized void done() throws IOException {
    if (order.toFile().lastModified() == orderedAt) {
      Files.deleteIfExists(order);
    }
    Files.writeString(marker, "Deleted rows were last purged when this file was written.\n");
  }
}
