package dev.tallymark.server.host;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileRange;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class MappedFilesTest {
  @TempDir Path directory;
  private MappedFiles all;
  private FileStore files;

  @BeforeEach
  void open() {
    all = new MappedFiles(directory);
    files = all.on(Runnable::run).folder("normal-0");
  }

  @AfterEach
  void close() {
    all.close();
  }

  @Test
  void roomThatAFileHasReservedIsNotCountedAgainUntilTheFileEnds() {
    close();
    all = new MappedFiles(List.of(new Volume(directory, () -> 1_000)));
    files = all.on(Runnable::run);
    try (FileStore.Writer merge = files.create()) {
      merge.reserve(700);
      assertThat(files.room()).isEqualTo(300);
    }
    assertThat(files.room()).isEqualTo(1_000);
  }

  @Test
  void aRestartFindsTheSyncedFilesOfEachFolderAndNoOthers() throws IOException {
    StoredFile synced = write(300_000);
    write(5);
    assertThat(sync(synced)).isEmpty();
    close();
    open();
    assertThat(files.list()).containsExactly(synced);
    assertThat(files.map(synced).toArray(JAVA_BYTE)).isEqualTo(bytes(300_000));
    assertThat(all.on(Runnable::run).folder("normal-1").list()).isEmpty();
    assertThat(RocksPlace.namesIn(directory)).hasSize(1);
  }

  @Test
  void aFileGoesToTheDiskWithMoreRoomAndIsFoundThereAgain() throws IOException {
    close();
    Path store = Files.createDirectory(directory.resolve("store"));
    Path overflow = Files.createDirectory(directory.resolve("overflow"));
    all =
        new MappedFiles(List.of(new Volume(store, () -> 1_000), new Volume(overflow, () -> 5_000)));
    files = all.on(Runnable::run).folder("normal-0");
    assertThat(files.room()).isEqualTo(6_000);
    StoredFile file = write(2_000);
    assertThat(sync(file)).isEmpty();
    close();
    assertThat(store).isEmptyDirectory();

    all = new MappedFiles(store);
    files = all.on(Runnable::run).folder("normal-0");
    assertThat(file.matches(files.map(file))).isTrue();
    files.delete(file);
    close();
    assertThat(overflow).isEmptyDirectory();
  }

  @Test
  void aThreadThatReadsADeletedFileGetsAnExceptionAndOneThatHoldsItGoesOn() {
    StoredFile file = write(1 << 20);
    MemorySegment mapped = files.map(file);
    FileStore.Hold hold = files.hold(List.of(file));
    files.delete(file);
    assertThat(file.matches(mapped)).isTrue();
    var reader =
        CompletableFuture.runAsync(
            () -> {
              while (file.matches(mapped)) {
                Thread.onSpinWait();
              }
            });
    hold.close();
    assertThatThrownBy(reader::join).hasCauseInstanceOf(IllegalStateException.class);
    assertThat(files.list()).isEmpty();
  }

  @Test
  void aSyncFindsWhatIsMissingOrShortAndACheckAlsoWhatHasChanged() throws IOException {
    StoredFile whole = write(100);
    StoredFile missing = write(101);
    StoredFile cut = write(102);
    StoredFile changed = write(103);
    assertThat(sync(whole, missing, cut, changed)).isEmpty();
    Files.delete(pathOf(missing));
    Files.write(pathOf(cut), new byte[7]);
    Files.write(pathOf(changed), new byte[7], WRITE);
    assertThat(sync(whole, missing, cut, changed)).containsExactly(missing, cut);
    List<StoredFile> damaged =
        await(done -> files.check(List.of(whole, missing, cut, changed), done));
    assertThat(damaged).containsExactly(missing, cut, changed);
    assertThatThrownBy(() -> files.map(missing)).isInstanceOf(DamagedFile.class);
    assertThatThrownBy(() -> files.map(cut)).isInstanceOf(DamagedFile.class);
  }

  @Test
  void aCopyTakesThePlaceOfADamagedFile() throws IOException {
    StoredFile file = write(100);
    sync(file);
    Files.write(pathOf(file), new byte[7], WRITE);
    try (FileStore.Writer copy = files.create(file.id())) {
      copy.append(bytes(100), 0, 100);
      assertThat(copy.finish()).isEqualTo(file);
    }
    sync(file);
    close();
    open();
    assertThat(file.matches(files.map(file))).isTrue();
  }

  @Test
  void rangesOfSeveralFilesAreReadAsOne() {
    var ranges = List.of(new FileRange(write(10), 8, 2), new FileRange(write(20), 0, 3));
    Optional<byte[]> read = await(done -> files.read(ranges, done));
    assertThat(read.orElseThrow())
        .hasSize(5)
        .startsWith(Arrays.copyOfRange(bytes(10), 8, 10))
        .endsWith(Arrays.copyOf(bytes(20), 3));
    files.delete(ranges.getLast().file());
    read = await(done -> files.read(ranges, done));
    assertThat(read).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onceTheFilesOutgrowMemoryThoseThatMayGiveWayAreReadPageByPage() throws Exception {
    close();
    all = new MappedFiles(List.of(new Volume(directory)), new CachePressure(() -> 10_000));
    files = all.on(Runnable::run).folder("normal-0");
    StoredFile rows = write(3_000);
    StoredFile urgentRows = write(3_000);
    StoredFile deleted = write(9_000);
    StoredFile keys = write(5_000);
    var _ = files.map(deleted);
    files.delete(deleted);
    files.withLowPriority().letGiveWay(rows);
    files.letGiveWay(urgentRows);
    assertThat(isReadAhead(rows)).isTrue();

    var _ = files.map(keys);
    while (isReadAhead(rows)) {
      Thread.sleep(1);
    }
    assertThat(List.of(isReadAhead(keys), isReadAhead(urgentRows))).containsOnly(true);
  }

  private boolean isReadAhead(StoredFile file) throws IOException {
    String start = "%08x-".formatted(files.map(file).address());
    return Files.readAllLines(Path.of("/proc/self/smaps")).stream()
        .dropWhile(line -> !line.startsWith(start))
        .filter(line -> line.startsWith("VmFlags:"))
        .limit(1)
        .anyMatch(flags -> !flags.contains(" rr"));
  }

  private Path pathOf(StoredFile file) {
    return directory.resolve(new FileName("normal-0.", file).toString());
  }

  private List<StoredFile> sync(StoredFile... some) {
    return await(done -> files.sync(List.of(some), done));
  }

  private static <T> T await(Consumer<Consumer<T>> call) {
    var result = new CompletableFuture<T>();
    call.accept(result::complete);
    return result.join();
  }

  private StoredFile write(int length) {
    try (FileStore.Writer writer = files.create()) {
      writer.append(bytes(length), 0, length);
      return writer.finish();
    }
  }

  private static byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
