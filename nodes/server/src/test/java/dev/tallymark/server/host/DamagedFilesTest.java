package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damages one file of a real store in many ways. The state machines recover from two outcomes, and
 * the simulator has both: a store that is condemned, and one that is as it was at some earlier
 * moment. Anything else, such as a hole in the middle, would pass for a whole copy.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedFilesTest {
  /** How many places in each file are tried. {@code -Ddamage.places=500} is a thorough run. */
  private static final int PLACES = Integer.getInteger("damage.places", 6);

  private static final int[] TYPES =
      PLACES > 100 ? IntStream.range(0, 256).toArray() : new int[] {0, 5, 8, 9, 11, 131};

  private static final int LIVES = 3;
  private static final int BATCHES_PER_LIFE = 40;
  private static final byte[] HEAD = Space.LOG.key().octet(0).toBytes();

  @TempDir static Path original;
  @TempDir Path copies;

  /** Each start moves the write-ahead log into table files, and begins another. */
  @BeforeAll
  static void writeStore() {
    for (int life = 0; life < LIVES; life++) {
      try (Store store = new RocksPlace(original, RocksSettings.DEPOT).open()) {
        for (int i = 1; i <= BATCHES_PER_LIFE; i++) {
          store.write(batch(life * BATCHES_PER_LIFE + i));
        }
        store.sync();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".log", ".sst", "MANIFEST", "CURRENT"})
  void aStoreIsCondemnedOrIsWhatItOnceWas(String kind) throws IOException {
    List<Path> victims = files().stream().filter(file -> nameOf(file).contains(kind)).toList();
    assertThat(victims).isNotEmpty();
    for (Path file : victims) {
      byte[] whole = Files.readAllBytes(file);
      check(nameOf(file) + " is deleted", copyWithout(file));
      for (int place = 0; place < PLACES; place++) {
        int at = (int) ((whole.length - 1L) * place / (PLACES - 1));
        byte[] flipped = whole.clone();
        flipped[at] ^= (byte) (1 << place % Byte.SIZE);
        byte[] zeroed = whole.clone();
        Arrays.fill(zeroed, at, Math.min(whole.length, at + 4096), (byte) 0);
        check(nameOf(file) + " is torn at " + at, copyWith(file, Arrays.copyOf(whole, at)));
        check(nameOf(file) + " has a wrong bit at " + at, copyWith(file, flipped));
        check(nameOf(file) + " has zeros from " + at, copyWith(file, zeroed));
      }
    }
  }

  /** A header has its type in its seventh byte, and the length of its record just before. */
  @ParameterizedTest
  @ValueSource(strings = {".log", "MANIFEST"})
  void noTypeOfRecordKeepsAStoreFromOpening(String kind) throws IOException {
    Path file =
        files().stream().filter(one -> nameOf(one).contains(kind)).findFirst().orElseThrow();
    byte[] content = Files.readAllBytes(file);
    int second = 7 + ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN).getChar(4);
    for (int type : TYPES) {
      content[second + 6] = (byte) type;
      check(nameOf(file) + " has a record of type " + type, copyWith(file, content));
    }
  }

  private static void check(String damage, Path data) {
    try (Store store = new RocksPlace(data, RocksSettings.DEPOT).open()) {
      store.verify();
      // What has passed its check must also be readable, since it now counts as a copy.
      assertThatCode(() -> requirePrefix(store)).as(damage).doesNotThrowAnyException();
    } catch (Disk.Failure failure) {
      assertThat(failure.kind()).as("%s: %s", damage, failure).isEqualTo(Disk.Failure.Kind.CORRUPT);
    }
  }

  private static void requirePrefix(Store store) {
    long batches = store.get(HEAD) instanceof byte[] head ? new In(head).natural() : 0;
    var expected = new TreeMap<String, Integer>();
    for (int number = 1; number <= batches; number++) {
      for (Batch.Edit edit : batch(number).edits()) {
        note(((Batch.Put) edit).key(), ((Batch.Put) edit).value(), expected);
      }
    }
    var found = new TreeMap<String, Integer>();
    store
        .scan(new byte[0], RocksStore.FORMAT, Integer.MAX_VALUE, Integer.MAX_VALUE)
        .forEach(item -> note(item.key(), item.value(), found));
    assertThat(found).isEqualTo(expected);
  }

  /** As a depot writes: a new entry, an index page that is rewritten, and the head. */
  private static Batch batch(int number) {
    var random = new SplittableRandom(number);
    byte[] entry = new byte[random.nextInt(2_000)];
    random.nextBytes(entry);
    return new Batch()
        .put(Space.LOG.key().octet(2).fixed(number).toBytes(), entry)
        .put(Space.FACTS.key().fixed(number / 8).toBytes(), new Out().natural(number).toBytes())
        .put(HEAD, new Out().natural(number).toBytes());
  }

  private static void note(byte[] key, byte[] value, Map<String, Integer> items) {
    items.put(HexFormat.of().formatHex(key), Arrays.hashCode(value));
  }

  private Path copyWith(Path file, byte[] content) throws IOException {
    Path data = copyWithout(file);
    Files.write(data.resolve("store").resolve(nameOf(file)), content);
    return data;
  }

  private Path copyWithout(Path omitted) throws IOException {
    Path data = Files.createTempDirectory(copies, "data");
    Path store = Files.createDirectory(data.resolve("store"));
    for (Path file : files()) {
      if (!file.equals(omitted)) {
        Files.copy(file, store.resolve(nameOf(file)));
      }
    }
    return data;
  }

  private static List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(original.resolve("store"))) {
      return files.sorted().toList();
    }
  }

  private static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }
}
