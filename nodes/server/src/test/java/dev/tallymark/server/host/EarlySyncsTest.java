package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tallymark.storage.StoredFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlySyncsTest {
  private static final int MIB = 1 << 20;

  @TempDir Path directory;

  /** No thread ever runs them, as if the disk had fallen behind. */
  private final List<Runnable> tasks = new ArrayList<>();

  @Test
  void writersAreAtMostAQuarterOfAGibibyteAheadOfTheDisk() {
    try (var all = new MappedFiles(directory)) {
      for (int file = 0; file < 6; file++) {
        write(all, 48 * MIB);
      }
      assertThat(syncs()).hasSize(18).filteredOn(Future::isDone).hasSize(2);

      write(all, 3 * MIB);
      write(all, MIB);
      assertThat(syncs()).as("small files wait for none").filteredOn(Future::isDone).hasSize(2);
      assertThat(syncs()).hasSize(19);
      tasks.forEach(Runnable::run);
      assertThat(syncs()).allMatch(sync -> sync.state() == Future.State.SUCCESS);
    }
  }

  @Test
  void aFileIsNotDurableIfAnEarlySyncOfItHasFailed() throws IOException {
    Path path = Files.write(directory.resolve("unsynced"), new byte[1]);
    EarlySyncs.Sync failed =
        new EarlySyncs()
            .begin(
                () -> {
                  throw new IOException("Input/output error");
                },
                Runnable::run);
    var file =
        new MappedFile(new StoredFile(1, 1, 0), path, directory.resolve("synced"), List.of(failed));

    assertThatIOException().isThrownBy(file::sync).withMessage("Input/output error");
    assertThat(file.isSynced()).isFalse();
  }

  private void write(MappedFiles all, int bytes) {
    try (var writer =
        new FileAppender(all.roomiest(), all.folder(""), bytes + tasks.size(), tasks::add)) {
      writer.append(new byte[bytes], 0, bytes);
      all.folder("").holds().delete(writer.finish());
    }
  }

  private List<EarlySyncs.Sync> syncs() {
    return tasks.stream()
        .filter(EarlySyncs.Sync.class::isInstance)
        .map(EarlySyncs.Sync.class::cast)
        .toList();
  }
}
