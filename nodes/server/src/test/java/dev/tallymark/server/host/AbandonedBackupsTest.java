package dev.tallymark.server.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of the store has rows that are purged later, so none may stay beside it. */
class AbandonedBackupsTest {
  @Test
  void theCopyOfABackupGoesOnceNoCommandHoldsItsLock(@TempDir Path data) throws IOException {
    var place = new RocksPlace(data, RocksSettings.DEPOT);
    Files.writeString(Files.createDirectories(place.backupDirectory()).resolve("rows"), "ann");
    try (var lock = FileChannel.open(place.backupLock(), CREATE, WRITE)) {
      lock.lock();
      place.dropAbandonedBackup();
      assertThat(place.backupDirectory()).isNotEmptyDirectory();
    }
    place.dropAbandonedBackup();

    assertThat(place.backupDirectory()).doesNotExist();
  }

  @Test
  void soDoesThatOfAnEarlierBuildWhichHasNoLockThere(@TempDir Path data) throws IOException {
    var place = new RocksPlace(data, RocksSettings.DEPOT);
    Files.createDirectories(place.backupDirectory());
    place.dropAbandonedBackup();

    assertThat(place.backupDirectory()).doesNotExist();
  }
}
