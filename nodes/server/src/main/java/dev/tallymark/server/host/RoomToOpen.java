package dev.tallymark.server.host;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that only holds room. RocksDB cannot open a store without writing its log into a table,
 * and until it has, the node cannot delete what it no longer needs. So the file goes when that
 * fails.
 */
record RoomToOpen(Path store, long wantedBytes) {
  private static final Logger LOG = LoggerFactory.getLogger(RoomToOpen.class);

  /** A disk with more room than this does not fill up unnoticed. */
  private static final long AMPLE_BYTES = 8L << 30;

  /** It takes no more than this part of what is free. */
  private static final int PART = 8;

  private static final int STEP_BYTES = 1 << 20;

  /** To be called now and then while the store is open. */
  void keep(long freeBytes) {
    long held = file().toFile().length();
    long steps = (Math.min(wantedBytes, (freeBytes + held) / PART) - held) / STEP_BYTES;
    if (freeBytes >= AMPLE_BYTES || steps <= 0) {
      return;
    }
    var noise = new byte[STEP_BYTES]; // Some file systems store zeros in no room.
    try (OutputStream out = Files.newOutputStream(file(), CREATE, APPEND)) {
      for (long step = 0; step < steps; step++) {
        ThreadLocalRandom.current().nextBytes(noise);
        out.write(noise);
      }
    } catch (IOException e) {
      LOG.warn("{} could not be written: {}", file(), e.toString());
    }
  }

  void giveUp() {
    try {
      if (Files.deleteIfExists(file())) {
        LOG.info("{} is deleted, to make room", file());
      }
    } catch (IOException _) {
      // The store's own failure says more.
    }
  }

  private Path file() {
    return store.resolve("room-to-open");
  }
}
