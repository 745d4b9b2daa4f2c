package dev.tallymark.server.host;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** A directory of write-once files, and the room on its disk. For any thread. */
final class Volume {
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Path directory;
  private final LongSupplier freeBytes;
  private final AtomicLong room = new AtomicLong();
  private final AtomicLong reserved = new AtomicLong();
  private final EarlySyncs earlySyncs = new EarlySyncs();
  private volatile long lookAt = System.nanoTime();

  Volume(Path directory) {
    this(directory, directory.toFile()::getUsableSpace);
  }

  Volume(Path directory, LongSupplier freeBytes) {
    this.directory = directory;
    this.freeBytes = freeBytes;
  }

  Path directory() {
    return directory;
  }

  EarlySyncs earlySyncs() {
    return earlySyncs;
  }

  long room() {
    if (System.nanoTime() - lookAt >= 0) {
      room.set(freeBytes.getAsLong());
      lookAt = System.nanoTime() + LOOK_NANOS;
    }
    return Math.max(0, room.get() - reserved.get());
  }

  /** For files that are being written. A negative number gives room back. */
  void reserve(long bytes) {
    reserved.addAndGet(bytes);
  }

  void wrote(long bytes) {
    room.addAndGet(-bytes);
  }
}
