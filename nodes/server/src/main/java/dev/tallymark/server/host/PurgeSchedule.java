package dev.tallymark.server.host;

import dev.tallymark.analyzer.offsite.OffsiteStay;
import dev.tallymark.language.core.Schema;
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
public final class PurgeSchedule {
  private static final String MARKER = "purged";

  /** So deleted rows outlast the shortest limit by about this part of it. */
  private static final int PURGES_PER_LIMIT = 24;

  private static final long SHORTEST_PERIOD_MILLIS = 10_000;

  private final Path marker;
  private final Supplier<OptionalLong> periodMillis;

  PurgeSchedule(Path directory, Supplier<OptionalLong> periodMillis) {
    marker = directory.resolve(MARKER);
    this.periodMillis = periodMillis;
  }

  /** Empty if no stream has a limit. */
  public static OptionalLong periodFor(Schema schema) {
    return schema.streams().stream()
        .flatMapToLong(stream -> OffsiteStay.limitOf(stream).stream())
        .map(limit -> Math.max(SHORTEST_PERIOD_MILLIS, limit / PURGES_PER_LIMIT))
        .min();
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
