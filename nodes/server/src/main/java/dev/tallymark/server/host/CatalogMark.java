package dev.tallymark.server.host;

import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * The version of the catalog in a node's store. It is kept outside the data directory, so that a
 * node which cannot read its store can still tell whether another has all of its changes.
 */
public final class CatalogMark {
  private final Path directory;
  private final Executor writer;
  private final AtomicBoolean isDue = new AtomicBoolean();
  private volatile OptionalLong noted = OptionalLong.empty();

  CatalogMark(Path directory, Executor writer) {
    this.directory = directory;
    this.writer = writer;
  }

  public static CatalogMark of(FleetDir dir, String node) {
    return new CatalogMark(
        dir.run(node + ".catalog"),
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("catalog-mark").daemon().factory()));
  }

  /** It does not wait for the disk. */
  public void note(long version) {
    noted = OptionalLong.of(version);
    if (!isDue.getAndSet(true)) {
      writer.execute(this::write);
    }
  }

  /** Empty if it is not known. */
  public OptionalLong version() {
    try {
      return noted.isPresent() ? noted : SyncMark.read(directory);
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }

  private void write() {
    isDue.set(false);
    try {
      SyncMark.open(Files.createDirectories(directory), noted.orElseThrow()).close();
    } catch (IOException e) {
      LoggerFactory.getLogger(CatalogMark.class)
          .warn("cannot write to {}: {}", directory, e.toString());
      var _ = directory.resolve(SyncMark.FILE).toFile().delete(); // an old mark would mislead
    }
  }
}
