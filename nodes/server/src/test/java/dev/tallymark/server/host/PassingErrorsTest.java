package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** An error that passes costs a retry, and never a store. */
class PassingErrorsTest {
  private static final Failure DEVICE = new Failure(Failure.Kind.IO_ERROR, "a read failed");
  private static final Failure CHECKSUM = new Failure(Failure.Kind.CORRUPT, "a checksum failed");

  private final AtomicLong now = new AtomicLong();
  private Store.Condition condition = Store.Condition.UNREADABLE;

  @TempDir Path data;

  @Test
  void whatTheOperatingSystemRefusesIsNoDamageWhateverRocksDbCallsIt() {
    assertThat(kindOf(Status.Code.IOError, "While fdatasync: 000004.log: Input/output error"))
        .isEqualTo(Failure.Kind.IO_ERROR);
    assertThat(kindOf(Status.Code.Corruption, "IO error: While pread: Input/output error"))
        .isEqualTo(Failure.Kind.IO_ERROR);
    assertThat(kindOf(Status.Code.Corruption, "IO error: While open a file: Too many open files"))
        .isEqualTo(Failure.Kind.FULL);
    assertThat(kindOf(Status.Code.Corruption, "block checksum mismatch"))
        .isEqualTo(Failure.Kind.CORRUPT);
  }

  @Test
  void aStoreIsCondemnedOnlyIfASecondLookFindsDamage() throws IOException {
    var place = new RocksPlace(data, RocksSettings.DEPOT);
    try (Store store = place.open()) {
      store.write(new Batch().put(new byte[1], new byte[1]));
      store.sync();
    }
    var failureCheck = new StoreFailureCheck(place, now::get);
    for (int time = 0; time < 5; time++) {
      assertThat(failureCheck.isDeserved(DEVICE)).isFalse();
    }
    assertThat(failureCheck.isDeserved(CHECKSUM)).isFalse();
    Files.delete(data.resolve("store/CURRENT"));
    assertThat(failureCheck.isDeserved(DEVICE)).isTrue();
  }

  /** A link that leads nowhere fails the same call as a right that is withdrawn, even for root. */
  @Test
  void aStoreWhoseFileCurrentCannotBeLookedAtIsNotBegunAnew() throws IOException {
    var place = new RocksPlace(data, RocksSettings.DEPOT);
    try (Store store = place.open()) {
      store.write(new Batch().put(new byte[1], new byte[1]));
      store.sync();
    }
    Path current = data.resolve("store/CURRENT");
    Path away = Files.move(current, data.resolve("away"));
    Files.createSymbolicLink(current, data.resolve("back"));

    assertThatThrownBy(() -> RocksStore.open(data.resolve("store"), RocksSettings.DEPOT))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.FULL));

    Files.move(away, data.resolve("back"));
    try (Store store = place.open()) {
      assertThat(store.get(new byte[1])).isEqualTo(new byte[1]);
    }
  }

  @Test
  void damageThatPassesEveryChecksumCondemnsByComingBack() {
    condition = Store.Condition.SOUND;
    StoreFailureCheck failureCheck = scripted();
    assertThat(failureCheck.isDeserved(CHECKSUM)).isFalse();
    assertThat(failureCheck.isDeserved(CHECKSUM)).isFalse();
    assertThat(failureCheck.isDeserved(CHECKSUM)).isTrue();
  }

  @Test
  void aReadMustFailForLongAndWithoutABreak() {
    StoreFailureCheck failureCheck = scripted();
    assertThatThrownBy(() -> failureCheck.isDeserved(DEVICE)).isInstanceOf(Failure.class);
    now.addAndGet(StoreFailureCheck.UNREADABLE_MILLIS);
    condition = Store.Condition.SOUND;
    assertThat(failureCheck.isDeserved(DEVICE)).isFalse();
    condition = Store.Condition.UNREADABLE;
    assertThatThrownBy(() -> failureCheck.isDeserved(DEVICE)).isInstanceOf(Failure.class);
    now.addAndGet(StoreFailureCheck.UNREADABLE_MILLIS);
    assertThat(failureCheck.isDeserved(DEVICE)).isTrue();
  }

  @Test
  void anUnreadableStoreIsKeptWhileOtherNodesHaveSuchErrorsAndForAWhileAfter() {
    StoreFailureCheck failureCheck = scripted();
    var othersFail = new AtomicBoolean(true);
    failureCheck.waitWhile(othersFail::get);
    for (int time = 0; time < 5; time++) {
      now.addAndGet(StoreFailureCheck.UNREADABLE_MILLIS);
      assertThatThrownBy(() -> failureCheck.isDeserved(DEVICE)).isInstanceOf(Failure.class);
    }

    othersFail.set(false);
    assertThatThrownBy(() -> failureCheck.isDeserved(DEVICE)).isInstanceOf(Failure.class);
    now.addAndGet(StoreFailureCheck.UNREADABLE_MILLIS);
    assertThat(failureCheck.isDeserved(DEVICE)).isTrue();
  }

  @Test
  void oneUnreadableFileCountsAgainstAStoreButADiskThatReadsNothingDoesNot() throws IOException {
    var place = new RocksPlace(data, RocksSettings.DEPOT);
    place.open().close();
    Path store = data.resolve("store");
    makeUnreadable(store.resolve(SyncMark.FILE));
    assertThat(place.examine()).isEqualTo(Store.Condition.UNREADABLE);

    for (String name : RocksPlace.namesIn(store)) {
      if (Files.isRegularFile(store.resolve(name))) {
        makeUnreadable(store.resolve(name));
      }
    }
    var failureCheck = new StoreFailureCheck(place, now::get);
    for (int time = 0; time < 3; time++) {
      assertThatThrownBy(() -> failureCheck.isDeserved(DEVICE)).isInstanceOf(Failure.class);
      now.addAndGet(StoreFailureCheck.UNREADABLE_MILLIS);
    }
  }

  /** Linux answers a read of a process's address 0 with an error of the device. */
  private static void makeUnreadable(Path file) throws IOException {
    Files.delete(file);
    Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
  }

  private StoreFailureCheck scripted() {
    return new StoreFailureCheck(
        new Store.Place() {
          @Override
          public Store open() {
            throw new UnsupportedOperationException();
          }

          @Override
          public Store.Condition examine() {
            return condition;
          }

          @Override
          public void setAside() {}
        },
        now::get);
  }

  private static Failure.Kind kindOf(Status.Code code, String message) {
    return RocksStore.failure(
            new RocksDBException(message, new Status(code, Status.SubCode.None, message)))
        .kind();
  }
}
