package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Batch;
import dev.tallymark.node.DamagedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A store that was set aside gives all that is intact, and never an old value as the latest. */
class DamagedDirectoryTest {
  private static final int WRITES_PER_LIFE = 40;
  private static final int WRITES = 3 * WRITES_PER_LIFE;
  private static final byte[] HEAD = {1, 0};
  private static final byte[] WRITTEN_ONCE = {0};

  @TempDir Path data;
  private RocksPlace place;

  /** The last life's writes are in the write-ahead log, and end with one that leaves the head. */
  @BeforeEach
  void write() {
    place = new RocksPlace(data, RocksSettings.DEPOT);
    for (int first = 0; first < WRITES; first += WRITES_PER_LIFE) {
      try (Store store = place.open()) {
        if (first == WRITES_PER_LIFE) {
          store.write(new Batch().put(WRITTEN_ONCE, new byte[] {7}));
        }
        for (int number = first; number < first + WRITES_PER_LIFE; number++) {
          store.write(
              new Batch()
                  .deleteRange(new byte[] {5}, new byte[] {6})
                  .put(key(number), value(number))
                  .put(HEAD, new byte[] {(byte) number}));
        }
        store.write(new Batch().put(new byte[] {9}, new byte[0]));
        store.sync();
      }
    }
  }

  @Test
  void aWrongBitInTheLogCostsOneWrite() throws IOException {
    harm(".log", flipIn(100));
    read(
        store -> {
          assertThat(unreadable(store)).containsExactly(100);
          assertThat(store.latest(HEAD)).containsExactly(new byte[] {WRITES - 1});
          assertThat(store.readable(WRITTEN_ONCE)).hasSize(1);
          assertThat(store.latest(WRITTEN_ONCE)).isEmpty();
        });
  }

  @Test
  void theNextKeyIsFoundBeyondBadBlocksAndInTheLog() throws IOException {
    harm(
        ".sst",
        content -> {
          Arrays.fill(content, 0, content.length / 2, (byte) 0);
          return content;
        });
    read(
        store -> {
          List<Integer> lost = notMadeOut(store);
          assertThat(lost).contains(0, WRITES_PER_LIFE).doesNotContain(WRITES_PER_LIFE - 1);
          for (int number = 0; number < WRITES; number++) {
            int next =
                IntStream.range(number, WRITES).dropWhile(lost::contains).findFirst().orElseThrow();
            assertThat(store.nextKey(key(number))).get().isEqualTo(key(next));
          }
        });
  }

  @Test
  void aLostWriteMayHideTheLatestValue() throws IOException {
    harm(".log", flipIn(WRITES - 1));
    read(store -> assertThat(store.latest(HEAD)).isEmpty());
  }

  @Test
  void aWrongBitInATableCostsOneBlock() throws IOException {
    harm(".sst", flipIn(60));
    read(
        store -> {
          assertThat(unreadable(store)).contains(60).hasSizeLessThan(8);
          assertThat(store.latest(HEAD)).containsExactly(new byte[] {WRITES - 1});
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWrongBitInATablesFooterCostsNothing(boolean compressed) throws Exception {
    compressIf(compressed);
    harm(
        ".sst",
        content -> {
          content[content.length - 1] ^= 1;
          return content;
        });

    read(store -> assertThat(notMadeOut(store)).as("the writes that cannot be read").isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableThatLostItsEndAndASectorCostsOnlyTheirBlocks(boolean compressed) throws Exception {
    compressIf(compressed);
    harm(
        ".sst",
        content -> {
          if (content.length < 100_000) {
            return content;
          }
          Arrays.fill(content, 40_960, 45_056, (byte) 0);
          return Arrays.copyOf(content, content.length - 4_096);
        });

    read(store -> assertThat(notMadeOut(store)).hasSizeLessThan(WRITES / 6));
  }

  @Test
  void noDamageToATableMakesTheSearchOfItsBlocksThrow() throws Exception {
    compressIf(true);
    Path table =
        RocksPlace.namesIn(data.resolve("store")).stream()
            .filter(name -> name.endsWith(".sst"))
            .map(data.resolve("store")::resolve)
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    byte[] whole = Files.readAllBytes(table);
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 100; trial++) {
      byte[] content = Arrays.copyOf(whole, trial < 20 ? trial : random.nextInt(whole.length));
      for (int flips = content.length / 500; flips > 0; flips--) {
        content[random.nextInt(content.length)] = (byte) (random.nextInt(2) * random.nextInt());
      }
      Files.write(table, content);

      assertThat(new TableBlocks(table).valuesOf(key(1))).hasSizeLessThan(2);
    }
  }

  @Test
  void aDamagedManifestCostsNothing() throws IOException {
    harm("MANIFEST", whole -> new byte[whole.length]);
    read(this::expectEverything);
  }

  @Test
  void aManifestThatLostItsEndCostsNothing() throws IOException {
    harm("MANIFEST", whole -> Arrays.copyOf(whole, whole.length * 2 / 3));
    read(this::expectEverything);
  }

  @Test
  void onceTheNodeIsWholeAgainNothingIsTheLatest() {
    place.setAside();
    try (Store store = place.open()) {
      store.supersedeDamagedStores();
    }
    try (Store store = place.open()) {
      assertThat(store.damagedStores().getFirst().latest(HEAD)).isEmpty();
      assertThat(unreadable(store.damagedStores().getFirst())).isEmpty();
    }
  }

  @Test
  void aStoreThatCouldNotBeReadAtFirstIsReadAgain() throws IOException {
    var now = new AtomicLong();
    try (var store =
        new DamagedDirectory(
            Files.createDirectory(data.resolve("away")), RocksSettings.DEPOT, now::get)) {
      assertThat(store.readable(HEAD)).isEmpty();
      for (String name : RocksPlace.namesIn(data.resolve("store"))) {
        if (Files.isRegularFile(data.resolve("store").resolve(name))) {
          Files.move(data.resolve("store").resolve(name), data.resolve("away").resolve(name));
        }
      }
      now.addAndGet(DamagedDirectory.LOOK_AGAIN_MILLIS);

      expectEverything(store);
    }
  }

  @Test
  void theValuesUnderAPrefixComeFromTablesAndLogsAlike() throws IOException {
    harm("MANIFEST", whole -> new byte[whole.length]);

    read(store -> assertThat(store.readableUnder(new byte[] {1, 2})).hasSize(WRITES));
  }

  private void expectEverything(DamagedStore store) {
    assertThat(unreadable(store)).isEmpty();
    assertThat(store.latest(HEAD)).containsExactly(new byte[] {WRITES - 1});
    assertThat(store.latest(WRITTEN_ONCE)).containsExactly(new byte[] {7});
  }

  private void read(Consumer<DamagedStore> check) {
    assertThat(place.examine()).isEqualTo(Store.Condition.DAMAGED);
    place.setAside();
    try (Store store = place.open()) {
      check.accept(store.damagedStores().getFirst());
    }
  }

  private static List<Integer> unreadable(DamagedStore store) {
    return IntStream.range(0, WRITES)
        .filter(n -> store.readable(key(n)).stream().noneMatch(it -> Arrays.equals(it, value(n))))
        .boxed()
        .toList();
  }

  private static List<Integer> notMadeOut(DamagedStore store) {
    return unreadable(store).stream()
        .filter(n -> store.unchecked(key(n)).stream().noneMatch(it -> Arrays.equals(it, value(n))))
        .toList();
  }

  /** Moves all writes into the lowest level, with others among them that make each block shrink. */
  private void compressIf(boolean wanted) throws RocksDBException {
    if (wanted) {
      try (var options = RocksSettings.DEPOT.options();
          var db = RocksDB.open(options, data.resolve("store").toString())) {
        for (int number = 0; number < WRITES; number++) {
          db.put(Arrays.copyOf(key(number), 4), new byte[3_000]);
        }
        db.compactRange();
      }
    }
  }

  private void harm(String kind, UnaryOperator<byte[]> how) throws IOException {
    for (String name : RocksPlace.namesIn(data.resolve("store"))) {
      if (name.contains(kind)) {
        Path file = data.resolve("store").resolve(name);
        Files.write(file, how.apply(Files.readAllBytes(file)));
      }
    }
  }

  private static UnaryOperator<byte[]> flipIn(int write) {
    byte[] sought = Arrays.copyOf(value(write), 8);
    return content -> {
      for (int at = 0; at + sought.length <= content.length; at++) {
        if (Arrays.equals(content, at, at + sought.length, sought, 0, sought.length)) {
          content[at] ^= 1;
        }
      }
      return content;
    };
  }

  private static byte[] key(int number) {
    return new byte[] {1, 2, (byte) number};
  }

  private static byte[] value(int number) {
    byte[] value = new byte[5_000];
    new SplittableRandom(number).nextBytes(value);
    return value;
  }
}
