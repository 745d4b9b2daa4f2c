package dev.tallymark.server.host;

import dev.tallymark.node.Erasure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Says when a node must rid its files of all that it has deleted. RocksDB alone may keep deleted
 * rows for weeks, which an {@code offsite} limit forbids, as does a reference's purge. The time of
 * the last purge is that of a file, so restarts neither put the next one off nor cause one.
 */
final class PurgeSchedule {
  private static final String MARKER = "purged";

  private static final String ORDER = "to-purge";

  /**
   * Deletions that come in a row share a purge, which waits for such a pause, unless it is awaited.
   */
  private static final long QUIET_MILLIS = 3_000;

  /** RocksDB's own merges may make one smaller that has lacked the room. */
  private static final long RETRY_NANOS = Duration.ofMinutes(10).toNanos();

  private final Path marker;

  /** While it exists a purge is owed. Its time is that of the last deletion that asked for one. */
  private final Path order;

  private boolean hasLaterOrder;
  private final Supplier<OptionalLong> periodMillis;
  private final LongSupplier freeBytes;

  /** The first so many of those who wait came before the purge under way began. */
  private int served;

  private final List<Runnable> waiting = new ArrayList<>();
  private long wantedBytes;
  private long retryAtNanos;

  PurgeSchedule(Path directory, Supplier<OptionalLong> periodMillis, LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    marker = directory.resolve(MARKER);
    order = directory.resolve(ORDER);
    this.periodMillis = periodMillis;
  }

  /** Whether what was set aside at this time of day may be kept no longer. */
  boolean hasOutlived(long wallMillis) {
    OptionalLong period = periodMillis.get();
    return period.isPresent() && System.currentTimeMillis() - wallMillis >= period.getAsLong();
  }

  /** A later order takes nothing back of an earlier one. */
  synchronized void order(Erasure erasure) throws IOException {
    Erasure widest = ordered().filter(earlier -> earlier.compareTo(erasure) > 0).orElse(erasure);
    Files.writeString(order, widest.name());
    hasLaterOrder = true;
    wantedBytes = 0;
  }

  synchronized boolean isDue() {
    long orderedAt = order.toFile().lastModified();
    boolean isOrdered =
        orderedAt != 0
            && (!waiting.isEmpty()
                || Math.abs(System.currentTimeMillis() - orderedAt) >= QUIET_MILLIS);
    return (isOrdered || isPeriodOver())
        && (freeBytes.getAsLong() >= wantedBytes || System.nanoTime() - retryAtNanos >= 0);
  }

  /** Runs the task once all that has been ordered is done, also before the last restart. */
  synchronized void whenDone(Runnable task) {
    if (Files.exists(order)) {
      waiting.add(task);
    } else {
      task.run();
    }
  }

  /** A purge begins. */
  synchronized Erasure due() {
    served = waiting.size();
    hasLaterOrder = false;
    return isPeriodOver() ? Erasure.ALL : ordered().orElse(Erasure.ALL);
  }

  /** An order that does not say how much, as after a power cut, is for all. */
  private Optional<Erasure> ordered() {
    try {
      return order.toFile().exists()
          ? Optional.of(Erasure.valueOf(Files.readString(order)))
          : Optional.empty();
    } catch (IOException | IllegalArgumentException _) {
      return Optional.of(Erasure.ALL);
    }
  }

  private boolean isPeriodOver() {
    OptionalLong period = periodMillis.get();
    return period.isPresent()
        && Math.abs(System.currentTimeMillis() - marker.toFile().lastModified())
            >= period.getAsLong();
  }

  /** The purge is still owed, and goes on once so much is free. */
  synchronized void awaitRoom(long bytes) {
    wantedBytes = bytes;
    retryAtNanos = System.nanoTime() + RETRY_NANOS;
    if (bytes > 0) {
      LoggerFactory.getLogger(PurgeSchedule.class)
          .warn(
              "deleted rows stay in {} until its disk has {} MiB free",
              order.getParent(),
              (bytes >> 20) + 1);
    }
  }

  synchronized void done(Erasure erasure) throws IOException {
    wantedBytes = 0;
    if (!hasLaterOrder) {
      Files.deleteIfExists(order);
      served = waiting.size();
    }
    waiting.subList(0, served).forEach(Runnable::run);
    waiting.subList(0, served).clear();
    served = 0;
    if (erasure == Erasure.ALL) {
      Files.writeString(marker, "Deleted rows were last purged when this file was written.\n");
    }
  }
}
