package dev.tallymark.server.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Erasure;
import dev.tallymark.node.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class StorePurgeTest {
  private static final int ANSWERS = 4_000;
  private static final int VALUE_BYTES = 1_000;

  @TempDir Path data;
  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] secret = value();
  private Options options;
  private RocksDB db;

  /** Old answers and a checkpoint lie in the last level, and the levels are small. */
  @BeforeEach
  void open() throws RocksDBException {
    RocksDB.loadLibrary();
    options =
        RocksSettings.TALLY
            .options()
            .setMaxBytesForLevelBase(1 << 20)
            .setTargetFileSizeBase(1 << 18);
    db = RocksDB.open(options, data.toString());
    for (int answer = 0; answer < ANSWERS; answer++) {
      db.put(key(Space.ANSWERS, answer), answer == 7 ? secret : value());
    }
    db.put(key(Space.SHARD, 0), value());
    db.compactRange();
  }

  @AfterEach
  void close() {
    db.close();
    options.close();
  }

  @Test
  void anOverwrittenStateGoesAndTheAnswersAreNotRewritten() throws Exception {
    byte[] state = value();
    db.put(key(Space.SHARD, 0), state);
    assertThat(purge(Long.MAX_VALUE, Erasure.ALL).run()).isTrue();
    List<String> answers = filesOfAnswers();
    db.put(key(Space.SHARD, 0), value());
    db.put(key(Space.ANSWERS, ANSWERS), value());

    assertThat(purge(ANSWERS * VALUE_BYTES / 10, Erasure.ALL_BUT_SINGLE_ANSWERS).run()).isTrue();
    assertThat(isInAFile(state)).isFalse();
    assertThat(filesOfAnswers()).hasSizeGreaterThan(1).containsAll(answers);
  }

  @Test
  void theCatalogAloneCanBePurged() throws Exception {
    byte[] question = value();
    db.put(key(Space.CATALOG, 0), question);
    assertThat(purge(Long.MAX_VALUE, Erasure.ALL).run()).isTrue();
    List<String> answers = filesOfAnswers();
    db.delete(key(Space.CATALOG, 0));
    db.delete(key(Space.ANSWERS, 7));

    assertThat(purge(Long.MAX_VALUE, Erasure.CATALOG).run()).isTrue();
    assertThat(isInAFile(question)).isFalse();
    assertThat(filesOfAnswers()).containsAll(answers);
  }

  @Test
  void aRangeOfAnswersGoesAllTheSame() throws Exception {
    db.deleteRange(key(Space.ANSWERS, 5), key(Space.ANSWERS, 9));

    assertThat(purge(Long.MAX_VALUE, Erasure.ALL_BUT_SINGLE_ANSWERS).run()).isTrue();
    assertThat(isInAFile(secret)).isFalse();
  }

  @Test
  void aMergeThatLacksTheRoomWaitsAndNoneIsRepeated() throws Exception {
    db.put(key(Space.ANSWERS, 7), value());
    db.put(key(Space.ANSWERS, ANSWERS - 1), value());
    StorePurge cramped = purge(ANSWERS * VALUE_BYTES / 10, Erasure.ALL);
    assertThat(cramped.run()).isFalse();
    assertThat(isInAFile(secret)).isTrue();

    assertThat(purge(cramped.wantedBytes(), Erasure.ALL).run()).isTrue();
    assertThat(isInAFile(secret)).isFalse();
    List<String> purged = filesOfAnswers();
    assertThat(purge(0, Erasure.ALL).run()).isTrue();
    assertThat(filesOfAnswers()).isEqualTo(purged);
  }

  @Test
  void nothingStaysBesideTheStoresOwnMerges() throws Exception {
    db.setOptions(MutableColumnFamilyOptions.builder().setWriteBufferSize(1 << 17).build());
    for (int round = 0; round < 5; round++) {
      var gone = new ArrayList<byte[]>();
      for (int write = 0; write < 2_000; write++) {
        byte[] key = key(write % 2 == 0 ? Space.ANSWERS : Space.SHARD, random.nextInt(ANSWERS));
        if (write % 100 < 2 && db.get(key) instanceof byte[] old) {
          gone.add(old);
        }
        db.put(key, value());
      }

      assertThat(purge(Long.MAX_VALUE, Erasure.ALL).run()).isTrue();
      db.pauseBackgroundWork();
      assertThat(gone).isNotEmpty().noneMatch(this::isInAFile);
      db.continueBackgroundWork();
    }
  }

  private StorePurge purge(long freeBytes, Erasure erasure) throws RocksDBException {
    var purge = new StorePurge(db, () -> freeBytes, erasure);
    try (var waiting = new FlushOptions().setWaitForFlush(true)) {
      db.flush(waiting);
    }
    return purge;
  }

  private List<String> filesOfAnswers() {
    return db.getLiveFilesMetaData().stream()
        .filter(file -> Space.ANSWERS.has(file.largestKey()))
        .map(LiveFileMetaData::fileName)
        .toList();
  }

  private boolean isInAFile(byte[] value) {
    String part = new String(value, 0, 24, ISO_8859_1);
    return db.getLiveFilesMetaData().stream()
        .anyMatch(file -> contentOf(Path.of(file.path(), file.fileName())).contains(part));
  }

  private static String contentOf(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static byte[] key(Space space, int number) {
    return space.key().fixed(number).toBytes();
  }

  /** No compression hides it. */
  private byte[] value() {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    return value;
  }
}
