package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Disk.Failure;
import dev.tallymark.node.Erasure;
import dev.tallymark.node.Format;
import dev.tallymark.node.Space;
import dev.tallymark.seal.Out;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksStoreTest {
  @TempDir Path data;

  private Store.Place place() {
    return new RocksPlace(data.resolve("not/yet"), RocksSettings.DEPOT);
  }

  private static byte[] bytes(int... values) {
    var out = new Out();
    IntStream.of(values).forEach(out::octet);
    return out.toBytes();
  }

  private static List<byte[]> keys(Store store, int maxItems, int maxBytes) {
    return store.scan(bytes(0), bytes(255), maxItems, maxBytes).stream()
        .map(Disk.Item::key)
        .toList();
  }

  @Test
  void editsApplyInOrderAndScansKeepTheirLimits() {
    try (Store store = place().open()) {
      var batch = new Batch();
      IntStream.of(200, 1, 2, 3, 255).forEach(key -> batch.put(bytes(key), bytes(0, 0, 0)));
      store.write(
          batch
              .deleteRange(bytes(2), bytes(4))
              .put(bytes(3), bytes())
              .deleteRange(bytes(9), bytes(1)));
      assertThat(store.get(bytes(2))).isNull();
      assertThat(store.get(bytes(3))).isEmpty();
      assertThat(keys(store, 2, 99)).containsExactly(bytes(1), bytes(3));
      assertThat(keys(store, 9, 4)).containsExactly(bytes(1));
      assertThat(keys(store, 9, 5)).containsExactly(bytes(1), bytes(3));
      store.sync();
    }
    try (Store store = place().open()) {
      assertThat(keys(store, 9, 99)).containsExactly(bytes(1), bytes(3), bytes(200));
    }
  }

  @Test
  void aDamagedBlockIsReportedAndNeverReadAsAShorterRange() throws IOException {
    var random = new SplittableRandom(1);
    try (Store store = place().open()) {
      for (int key = 0; key < 200; key++) {
        byte[] value = new byte[1_000];
        random.nextBytes(value);
        store.write(new Batch().put(bytes(key), value));
      }
    }
    place().open().close();
    try (var table = FileChannel.open(file(".sst"), StandardOpenOption.WRITE)) {
      table.write(ByteBuffer.allocate(16), 100_000);
    }
    assertDamaged();
    try (Store store = place().open()) {
      assertThatThrownBy(store::verify).isInstanceOf(Disk.Failure.class);
    }
    place().setAside();
    try (Store store = place().open()) {
      assertThat(keys(store, 9, 99)).isEmpty();
    }
    assertThat(file(".sst").toString()).contains("damaged-");
  }

  @Test
  void aStoreOfAnotherFormatIsRefusedAndLeftAlone() {
    try (Store store = place().open()) {
      store.write(new Batch().put(RocksStore.FORMAT, bytes(99)));
    }
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(place()::open)
          .isInstanceOf(Store.Foreign.class)
          .hasMessageContaining("version 99 of the stored format");
    }
  }

  @Test
  void anOlderStoreIsUpgradedOnlyIfNothingSpeaksAgainstIt() {
    try (Store store = place().open()) {
      store.write(new Batch().put(RocksStore.FORMAT, bytes(1)));
    }
    var objecting =
        new RocksPlace(data.resolve("not/yet"), RocksSettings.DEPOT, _ -> Optional.of("not yet"));
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(objecting::open).isInstanceOf(Store.Foreign.class).hasMessage("not yet");
    }
    place().open().close();
    objecting.open().close();
  }

  @Test
  void aStoreOfVersionTwoLosesNothingAndIsUpgradedUnasked() {
    try (Store store = place().open()) {
      store.write(new Batch().put(RocksStore.FORMAT, bytes(2)));
    }
    try (Store store =
        new RocksPlace(data.resolve("not/yet"), RocksSettings.DEPOT, _ -> Optional.of("no"))
            .open()) {
      assertThat(store.get(RocksStore.FORMAT)).containsExactly(Format.STORE.version());
    }
  }

  /** An older build opens the store like this, before it reads the format and refuses it. */
  @Test
  void nothingIsLostWhenRocksDbOpensTheStoreWithoutOurOptions() throws RocksDBException {
    try (Store store = place().open()) {
      store.write(new Batch().put(bytes(1), bytes(1)));
    }
    try (var plain = new Options()) {
      RocksDB.open(plain, data.resolve("not/yet/store").toString()).close();
    }
    try (Store store = place().open()) {
      assertThat(keys(store, 9, 99)).containsExactly(bytes(1));
    }
  }

  @Test
  void dataWithNoVersionIsRefused() {
    try (Store store = place().open()) {
      store.write(new Batch().delete(RocksStore.FORMAT).put(bytes(1), bytes(1)));
    }
    assertThatThrownBy(place()::open).isInstanceOf(Store.Foreign.class);
  }

  @Test
  void anExpiredLogGivesItsRoomBackWithNoFurtherWrites() {
    var random = new SplittableRandom(1);
    try (Store store = place().open()) {
      for (int key = 0; key < 200; key++) {
        byte[] value = new byte[10_000];
        random.nextBytes(value);
        store.write(new Batch().put(bytes(1, 2, key), value));
      }
    }
    try (Store store = place().open()) {
      assertThat(store.bytes()).isGreaterThan(2_000_000);
      store.write(new Batch().deleteRange(bytes(1, 2, 0), bytes(1, 2, 150)));
      store.tidy();
      assertThat(store.bytes()).isBetween(500_000L, 550_000L);
    }
  }

  @Test
  void aQuietStoreBeginsNewLogsOnlyWhenItIsTidied() throws IOException {
    var logs = new HashSet<String>();
    try (Store store = new RocksPlace(data, RocksSettings.DEPOT).open()) {
      // Each takes much more of the memtable than of a batch, so the store never counts as busy.
      for (int round = 0; round < 14; round++) {
        String before = newestLog();
        for (int write = 0; write < 1_000; write++) {
          store.write(new Batch().put(bytes(1), bytes(1)));
        }
        assertThat(newestLog()).isEqualTo(before);
        logs.add(before);
        store.tidy();
      }
    }
    assertThat(logs).hasSizeGreaterThan(1);
  }

  private String newestLog() throws IOException {
    return RocksPlace.namesIn(data.resolve("store")).stream()
        .filter(name -> name.endsWith(".log"))
        .max(String::compareTo)
        .orElseThrow();
  }

  @Test
  void underAnOffsiteLimitNoFileKeepsWhatWasDeleted() throws IOException {
    var random = new SplittableRandom(1);
    byte[] deleted = new byte[64];
    random.nextBytes(deleted);
    var purged =
        new RocksPlace(data, RocksSettings.TALLY.purgedEvery(() -> OptionalLong.of(1 << 30)));
    try (Store store = purged.open()) {
      store.write(new Batch().put(bytes(9, 1), deleted).put(bytes(9, 2), bytes(7)));
    }
    try (Store store = purged.open()) {
      store.write(new Batch().put(bytes(9, 3), deleted));
      store.write(new Batch().delete(bytes(9, 1)).deleteRange(bytes(9, 3), bytes(9, 4)));
      MemorySegment page = store.scratch().take().orElseThrow();
      store.scratch().give(page.copyFrom(MemorySegment.ofArray(deleted)));
      assertThat(filesWith(deleted)).hasSize(2);
      store.tidy();
      assertThat(filesWith(deleted)).isEmpty();
      assertThat(page.asSlice(0, deleted.length).toArray(ValueLayout.JAVA_BYTE)).containsOnly(0);
      assertThat(store.get(bytes(9, 2))).containsExactly(7);
    }
  }

  @Test
  void norDoTheOfficesManifestAndSyncMarkKeepADeletedKey() throws IOException {
    byte[] key = "the greatest key, of one who leaves".getBytes(StandardCharsets.UTF_8);
    byte[] entry = Space.LOG.key().octet(0).toBytes();
    try (Store store = new RocksPlace(data, RocksSettings.OFFICE).open()) {
      for (int round = 0; round < 6; round++) {
        store.write(new Batch().put(entry, bytes(round)).put(key, bytes(7)));
        purge(store);
        assertThat(filesWith(key)).isNotEmpty();

        store.write(new Batch().delete(key));
        store.sync();
        purge(store);

        assertThat(filesWith(key)).as("round %d", round).isEmpty();
      }
    }
  }

  /** As if the deletions had paused. */
  private void purge(Store store) throws IOException {
    store.eraseDeleted(Erasure.ALL);
    Files.setLastModifiedTime(data.resolve("store/to-purge"), FileTime.fromMillis(1_000));
    store.tidy();
  }

  @Test
  void aDamagedStoreIsErasedOnlyUnderALimitAndAfterItsGrace() throws IOException {
    byte[] row = "a parcel that was scanned".getBytes(StandardCharsets.UTF_8);
    try (Store store = new RocksPlace(data, RocksSettings.TALLY).open()) {
      store.write(new Batch().put(bytes(9, 1), row));
    }
    long anHourAgo = System.currentTimeMillis() - 3_600_000;
    Files.move(data.resolve("store"), data.resolve("damaged-" + anHourAgo));
    for (var grace : List.of(OptionalLong.empty(), OptionalLong.of(7_200_000))) {
      try (Store store =
          new RocksPlace(data, RocksSettings.TALLY.purgedEvery(() -> grace)).open()) {
        store.tidy();
        assertThat(filesWith(row)).isNotEmpty();
      }
    }
    var limited = RocksSettings.TALLY.purgedEvery(() -> OptionalLong.of(1_800_000));
    try (Store store = new RocksPlace(data, limited).open()) {
      store.tidy();
      assertThat(filesWith(row)).isEmpty();
      assertThat(store.damagedStores()).allMatch(gone -> gone.readable(bytes(9, 1)).isEmpty());
    }
  }

  @Test
  void orWhenAPurgeAsksForThat() throws IOException {
    byte[] row = "a customer who has left".getBytes(StandardCharsets.UTF_8);
    try (Store store = new RocksPlace(data, RocksSettings.TALLY).open()) {
      store.write(new Batch().put(bytes(9, 1), row));
    }
    Files.move(data.resolve("store"), data.resolve("damaged-1"));
    try (Store store = new RocksPlace(data, RocksSettings.TALLY).open()) {
      store.eraseDamagedStores();
      assertThat(store.keepsDamagedStores()).isTrue();

      store.tidy();

      assertThat(filesWith(row)).isEmpty();
      assertThat(store.keepsDamagedStores()).isFalse();
    }
  }

  private List<Path> filesWith(byte[] value) throws IOException {
    var found = new ArrayList<Path>();
    try (Stream<Path> all = Files.walk(data)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        String content = new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1);
        if (content.contains(new String(value, StandardCharsets.ISO_8859_1))) {
          found.add(file);
        }
      }
    }
    return found;
  }

  @Test
  void aMissingFileIsDamage() throws IOException {
    try (Store store = place().open()) {
      store.write(new Batch().put(bytes(1), bytes(1)));
    }
    place().open().close();
    Files.delete(file(".sst"));
    assertDamaged();
  }

  @Test
  void aStoreThatIsMerelyOutOfReachIsNotCondemned() {
    try (Store _ = place().open()) {
      assertThatThrownBy(place()::open)
          .isInstanceOfSatisfying(
              Failure.class, it -> assertThat(it.kind()).isEqualTo(Failure.Kind.FULL));
    }
  }

  private void assertDamaged() {
    assertThatThrownBy(
            () -> {
              try (Store store = place().open()) {
                keys(store, 999, 1 << 20);
              }
            })
        .isInstanceOfSatisfying(
            Failure.class, it -> assertThat(it.kind()).isEqualTo(Failure.Kind.CORRUPT));
  }

  private Path file(String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(data)) {
      return files.filter(file -> file.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
  }

  @Test
  void otherUsersCannotReadAStoreEvenOneThatAnEarlierBuildMade() throws Exception {
    Path own = data.resolve("not/yet");
    for (Path directory : List.of(own, own.resolve("store"))) {
      Files.createDirectories(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    place().open().close();
    for (Path directory : List.of(own, own.resolve("store"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
          .isEqualTo("rwx------");
    }
  }
}
