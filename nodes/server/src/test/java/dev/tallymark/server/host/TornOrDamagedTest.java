package dev.tallymark.server.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A write-ahead log may lose anything that was not synced, and nothing that was. */
class TornOrDamagedTest {
  private static final int SYNCED_WRITES = 100;
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;

  enum Harm {
    WRONG_BIT,
    ZEROS,
    CUT;

    byte[] at(int place, byte[] whole) {
      byte[] harmed = Arrays.copyOf(whole, this == CUT ? place : whole.length);
      if (this == WRONG_BIT) {
        harmed[place] ^= 0x10;
      } else if (this == ZEROS) {
        Arrays.fill(harmed, place, Math.min(place + 4096, whole.length), (byte) 0);
      }
      return harmed;
    }
  }

  @TempDir Path data;
  private RocksPlace place;
  private Path log;
  private int syncedBytes;
  private byte[] whole;

  @BeforeEach
  void write() throws IOException {
    place = new RocksPlace(data, RocksSettings.DEPOT);
    try (Store store = place.open()) {
      Path directory = data.resolve("store");
      log =
          directory.resolve(
              RocksPlace.namesIn(directory).stream()
                  .filter(name -> name.endsWith(".log"))
                  .findFirst()
                  .orElseThrow());
      for (int number = 1; number <= SYNCED_WRITES + 20; number++) {
        store.write(new Batch().put(new byte[] {(byte) number}, value(number)));
        if (number == SYNCED_WRITES) {
          store.sync();
          syncedBytes = (int) Files.size(log);
        }
      }
    }
    whole = Files.readAllBytes(log);
  }

  @ParameterizedTest
  @EnumSource
  void harmToWhatWasSyncedIsDamageAndTheLogIsKept(Harm harm) throws IOException {
    for (int at : new int[] {0, syncedBytes / 2, syncedBytes - 100}) {
      byte[] harmed = harm.at(at, whole);
      Files.write(log, harmed);
      assertDamaged();
      assertThat(place.examine()).isEqualTo(Store.Condition.DAMAGED);
      assertThat(log).hasBinaryContent(harmed);
    }
  }

  /** A disk may write the later pages of a file and lose power before the earlier ones. */
  @ParameterizedTest
  @EnumSource
  void harmToWhatWasNotSyncedIsATornEndEvenIfGoodRecordsFollow(Harm harm) throws IOException {
    Files.write(log, harm.at(syncedBytes + 10, whole));
    try (Store store = place.open()) {
      assertThat(store.get(new byte[] {SYNCED_WRITES})).isEqualTo(value(SYNCED_WRITES));
      assertThat(store.get(new byte[] {SYNCED_WRITES + 20})).isNull();
    }
  }

  /** A power cut between the two syncs leaves the same as damage to the last of these writes. */
  @ParameterizedTest
  @EnumSource
  void theLastSmallSyncsAreMadeAgainFromTheMarkAndEarlierOnesAreDamage(Harm harm)
      throws IOException {
    int[] begins = syncEachOfFiveWrites();
    Files.write(log, harm.at(begins[2] + 20, whole));
    assertDamaged();

    Files.write(log, harm.at(begins[3] + 20, whole));
    place.requireWhole();
    try (Store store = place.openToRead()) {
      assertThat(store.get(new byte[1])).isEqualTo(value(4));
    }
    try (Store store = place.open()) {
      assertThat(store.get(new byte[1])).isEqualTo(value(4));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPowerCutMayTearBothTheLogAndItsCopy(Harm harm) throws IOException {
    int[] begins = syncEachOfFiveWrites();
    Path mark = log.resolveSibling(SyncMark.FILE);
    Files.write(log, harm.at(begins[4] + 20, whole));
    Files.write(mark, Harm.ZEROS.at(4_500, Files.readAllBytes(mark)));
    try (Store store = place.open()) {
      assertThat(store.get(new byte[1])).isEqualTo(value(3));
    }
  }

  @Test
  void theMarkKeepsNoValueBeyondTwoFurtherSyncs() throws IOException {
    try (Store store = place.open()) {
      for (byte[] value :
          List.of("a private signer".repeat(50).getBytes(ISO_8859_1), new byte[1], new byte[1])) {
        store.write(new Batch().put(new byte[1], value));
        store.sync();
      }
    }
    assertThat(log.resolveSibling(SyncMark.FILE)).content(ISO_8859_1).doesNotContain("signer");
  }

  /** Returns where each begins in the log. */
  private int[] syncEachOfFiveWrites() throws IOException {
    int[] begins = new int[5];
    try (Store store = place.open()) {
      log =
          log.resolveSibling(
              RocksPlace.namesIn(data.resolve("store")).stream()
                  .filter(name -> name.endsWith(".log"))
                  .toList()
                  .getLast());
      for (int number = 0; number < begins.length; number++) {
        begins[number] = (int) Files.size(log);
        store.write(new Batch().put(new byte[1], value(number)));
        store.sync();
      }
    }
    whole = Files.readAllBytes(log);
    return begins;
  }

  @Test
  void aLogThatMustBeCutForRocksDbIsKeptWhole() throws IOException {
    whole[6] = 5;
    Files.write(log, whole);
    assertDamaged();
    assertThat(Path.of(log + RecordHeaders.UNCUT)).hasBinaryContent(whole);
  }

  @Test
  void theStoreOfAnEarlierBuildMayBeCutShortButHaveNoWrongBit() throws IOException {
    Files.delete(data.resolve("store").resolve(SyncMark.FILE));
    Files.write(log, Harm.WRONG_BIT.at(syncedBytes / 2, whole));
    assertDamaged();
    Files.write(log, Harm.CUT.at(syncedBytes + 10, whole));
    place.open().close();
  }

  /** RocksDB takes each of these for the end of the file, though good records follow. */
  @ParameterizedTest
  @CsvSource({"5, 64", "6, 4"})
  void norAWrongBitInTheHeaderOfARecord(int offset, int bit) throws IOException {
    Files.delete(data.resolve("store").resolve(SyncMark.FILE));
    int lastBlock = whole.length / BLOCK_BYTES * BLOCK_BYTES;
    int firstLength = (whole[lastBlock + 4] & 0xff) | (whole[lastBlock + 5] & 0xff) << 8;
    whole[lastBlock + HEADER_BYTES + firstLength + offset] ^= (byte) bit;
    Files.write(log, Arrays.copyOf(whole, lastBlock + 8_000));
    assertDamaged();
    assertDamaged();
  }

  @Test
  void aScrubLeavesNothingThatOnlyTheLogHolds() throws IOException {
    try (Store store = place.open()) {
      store.write(new Batch().put(new byte[1], value(0)));
      long before = store.bytes();
      store.scrub();
      assertThat(store.bytes()).isGreaterThan(before);
    }
  }

  private void assertDamaged() {
    assertThatThrownBy(() -> place.open().close())
        .isInstanceOfSatisfying(
            Failure.class, it -> assertThat(it.kind()).isEqualTo(Failure.Kind.CORRUPT));
  }

  private static byte[] value(int number) {
    byte[] value = new byte[1_000];
    new SplittableRandom(number).nextBytes(value);
    return value;
  }
}
