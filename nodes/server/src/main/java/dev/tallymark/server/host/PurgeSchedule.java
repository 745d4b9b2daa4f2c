package dev.tallymark.server.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Says when a tally node must rid its files of all that it has deleted. RocksDB alone may keep
 * deleted rows for weeks, which an {@code offsite} limit forbids. The time of the last purge is
 * that of a file, so restarts neither put the next one off nor cause one.
 */
final class PurgeSchedule {
  private static final String MARKER = "purged";

  private final Path marker;
  private final Supplier<OptionalLong> periodMillis;

  PurgeSchedule(Path directory, Supplier<OptionalLong> periodMillis) {
    marker = directory.resolve(MARKER);
    this.periodMillis = periodMillis;
  }

  /** Whether what was set aside at this time of day may be kept no longer. */
  boolean hasOutlived(long wallMillis) {
    OptionalLong period = periodMillis.get();
    return period.isPresent() && System.currentTimeMillis() - wallMillis >= period.getAsLong();
  }

  boolean isDue() {
    OptionalLong period = periodMillis.get();
    return period.isPresent()
        && Math.abs(System.currentTimeMillis() - marker.toFile().lastModified())
            >= period.getAsLong();
  }

  void done() throws IOException {
    Files.writeString(marker, "Deleted rows were last purged when this file was written.\n");
  }
}
