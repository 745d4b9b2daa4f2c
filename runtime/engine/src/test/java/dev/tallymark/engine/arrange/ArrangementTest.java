package dev.tallymark.engine.arrange;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.RowSource;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.Manifest;
import dev.tallymark.storage.MemoryFiles;
import dev.tallymark.storage.PooledWorkers;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.key.KeyProbe;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An arrangement against a plain list of the same rows. */
class ArrangementTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(parcel: symbol, depot: symbol owner, at: time clock, weight: number)
                  .stream visit(guest: symbol, depot: symbol owner, at: time clock, age: number) offsite 48s"""))
          .orElseThrow();
  private static final ArrangementSpec SCANS =
      new ArrangementSpec(0, 0, List.of(0, 1, 2, 3), List.of());
  private static final ArrangementSpec VISITS =
      new ArrangementSpec(SCHEMA.streamNumber("visit"), 0, List.of(0, 1, 2, 3), List.of());
  private static final ArrangementLimits SMALL = new ArrangementLimits(6, 20, 8, 8, 8, 8, 8);

  private final MemoryFiles files = new MemoryFiles();
  private final ArrangementContext small = new ArrangementContext(files, 1, SMALL);
  private final ArrangementContext usual =
      new ArrangementContext(files, 1, ArrangementLimits.DEFAULT);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aSearchFindsExactlyTheRowsOfItsKeyAndTimesWhileRowsComeAndGoAndAreOpenedAgain() {
    var rows = new Arrangement(SCHEMA, SCANS, small);
    var model = new ArrayList<List<Object>>();
    for (long now = 0; now < 30_000; now++) {
      List<Object> row = row(now);
      rows.append(Values.encode(row));
      model.add(row);
      long floor = now - 5_000;
      rows.dropOldestBelow(floor);
      if (random.nextInt(10) == 0) {
        var _ = rows.compactSome();
      }
      if (random.nextInt(now < 10_000 ? 20 : 1_500) == 0) {
        Manifest manifest = rows.flush();
        deleteAllBut(manifest.files());
        rows = random.nextBoolean() ? rows : open(manifest);
        model.removeIf(old -> (long) old.get(2) < floor);
      }
      if (now % 20 == 0) {
        long from = floor + random.nextInt(5_000);
        long through = from + random.nextInt(5_000);
        assertThat(search(rows, row.getFirst(), from, through))
            .containsExactlyInAnyOrderElementsOf(
                model.stream()
                    .filter(one -> one.getFirst().equals(row.getFirst()))
                    .filter(one -> from <= (long) one.get(2) && (long) one.get(2) <= through)
                    .toList());
      }
    }
    assertThat(rows.rows()).isBetween(5_000L, 5_300L);

    while (rows.dropOldestBelow(Time.FOR_EVER)) {}
    assertThat(rows.flush().files()).isEmpty();
    assertThat(List.of(rows.rows(), rows.heapBytes(), rows.diskBytes())).containsOnly(0L);
  }

  @Test
  void manyThreadsAppendAndReadWhatOneWould() {
    List<List<Object>> model = LongStream.range(0, 20_000).mapToObj(this::row).toList();
    List<byte[]> pieces =
        model.stream()
            .gather(Gatherers.windowFixed(7))
            .map(some -> Values.encode(some.stream().flatMap(List::stream).toList()))
            .toList();
    var byKey = List.copyOf(model.stream().collect(Collectors.groupingBy(List::getFirst)).values());
    try (var pool = Executors.newFixedThreadPool(3)) {
      var workers = new PooledWorkers(pool, 4);
      var rows =
          new Arrangement(
              SCHEMA, SCANS, new ArrangementContext(files, workers, 1, SMALL, HintRoom.UNLIMITED));
      rows.append(pieces);

      var scan = new RowScan(rows);
      assertThat(
              Stream.generate(() -> scan.next(100))
                  .takeWhile(some -> some.length > 0)
                  .flatMap(some -> Values.decode(some).stream()))
          .isEqualTo(model.stream().flatMap(List::stream).toList());

      workers.run(
          byKey.size(),
          (i, _) ->
              assertThat(search(rows, byKey.get(i).getFirst().getFirst()))
                  .containsExactlyInAnyOrderElementsOf(byKey.get(i)));
    }
  }

  @Test
  void aSearchOfAHotKeyLooksOnlyAtTheRowsInItsTimes() {
    var rows = new Arrangement(SCHEMA, SCANS, small);
    for (long at = 0; at < 10_000; at++) {
      append(rows, "hot", "d000", at, 1L);
    }
    RowSource.Search search = new ArrangedTable(SCHEMA, SCANS, Time.NEVER, rows).newSearch();
    search.start(Values.encode(List.of("hot")), 15, 24);

    assertThat(drain(search)).hasSize(10);
    assertThat(search.steps()).isEqualTo(10);
  }

  @Test
  void theHeapDoesNotGrowWithHistoryAndARowTakesFewBytesOfDisk() {
    var rows = new Arrangement(SCHEMA, SCANS, usual);
    int count = 1 << 20;
    long mostHeap = 0;
    for (long i = 0; i < count; i++) {
      append(rows, "NG" + (10_000_000_000_000L + i / 4), "d" + i % 600, 1_800_000_000L + i, i % 7);
      mostHeap = i % 999 == 0 ? Math.max(mostHeap, rows.heapBytes()) : mostHeap;
    }

    assertThat(mostHeap).isLessThan(16 << 20);
    assertThat(rows.heapBytes()).isZero();
    assertThat(rows.diskBytes() / count).isLessThanOrEqualTo(15);
  }

  @Test
  void frequentFlushesLeaveFewFiles() {
    var rows = new Arrangement(SCHEMA, SCANS, usual);
    for (long i = 0; i < 200_000; i++) {
      append(rows, i % 50 == 0 ? "hot" : "p" + i, "d0", i, 1L);
      if (i % 100 == 0) {
        assertThat(rows.flush().files()).hasSizeLessThan(50);
        deleteAllBut(rows.files());
      }
    }
  }

  @Test
  void smallRunsAreStillMergedWhenTheLargeOnesHaveNoRoom() {
    InvocationHandler cramped =
        (_, method, arguments) ->
            method.getName().equals("room") ? 200_000L : method.invoke(files, arguments);
    var folder =
        (FileStore)
            Proxy.newProxyInstance(
                FileStore.class.getClassLoader(), new Class<?>[] {FileStore.class}, cramped);
    var rows =
        new Arrangement(
            SCHEMA, SCANS, new ArrangementContext(folder, 1, ArrangementLimits.DEFAULT));
    for (long i = 0; i < 50_000; i++) {
      append(rows, "p" + i, "d0", i, 1L);
      if (i % 100 == 0) {
        assertThat(rows.flush().files()).hasSizeLessThan(50);
      }
    }
  }

  @Test
  void aRowThatIsCutShortIsNotCompletedFromTheNextPiece() {
    var rows = new Arrangement(SCHEMA, SCANS, usual);
    List<byte[]> halves =
        List.of(Values.encode(List.of("p", "d0")), Values.encode(List.of(1L, 1L)));
    assertThatThrownBy(() -> rows.append(halves)).isInstanceOf(In.Malformed.class);
    assertThat(rows.rows()).isZero();
  }

  @Test
  void keysWithOneHashStayApartAlsoWhenOneTakesTheIdOfAnother() {
    var rows = new Arrangement(SCHEMA, SCANS, small);
    List<String> twins = Collisions.of(key -> rows.hashOf(Values.encode(List.of(key))));
    List<Object> first = List.of(twins.getFirst(), "d0", 1L, 1L);
    List<Object> second = List.of(twins.getLast(), "d0", 2L, 1L);
    rows.append(new Out().raw(Values.encode(first)).raw(Values.encode(second)).toBytes());
    var _ = rows.flush();
    assertThat(search(rows, twins.getFirst())).containsExactly(first);
    assertThat(search(rows, twins.getLast())).containsExactly(second);

    var other = new Arrangement(SCHEMA, SCANS, small);
    other.append(Values.encode(second));
    long[] keys = {other.get(0, 0)};
    rows.findLastRows(other, keys, 1, new KeyProbe(2));
    assertThat(keys).as("its row here").containsExactly(1);
    keys = new long[] {rows.get(0, 0), rows.get(1, 0)};
    other.findLastRows(rows, keys, 2, new KeyProbe(2));
    assertThat(keys).as("their rows there").containsExactly(Arrangement.NONE, 0);

    rows.dropOldestBelow(2);
    append(rows, "other", "d0", 9L, 1L);
    rows.dropOldestBelow(3);
    rows.append(Values.encode(second));
    var _ = rows.flush();
    assertThat(search(rows, twins.getFirst())).isEmpty();
    rows.append(Values.encode(first));
    var _ = rows.flush();
    while (rows.compactSome()) {}
    assertThat(rows.get(rows.head() - 1, 0))
        .as("its id")
        .isNotEqualTo(rows.get(rows.head() - 2, 0));
    assertThat(search(rows, twins.getFirst())).containsExactly(first);
    assertThat(search(rows, twins.getLast())).containsExactly(second);
  }

  @Test
  void filesOfFormatSixAreSearchedJoinedAndMerged() throws IOException {
    appendToFormatSix(250);
  }

  @Test
  void aLargeBatchFindsItsKeysInFilesOfFormatSix() throws IOException {
    appendToFormatSix(1_000);
  }

  /** The fixture has the first thousand of these rows, as store format 6 wrote them. */
  private void appendToFormatSix(int batchRows) throws IOException {
    // The mutants run this from another module, which lacks this one's resources.
    Path fixture =
        Path.of(
            System.getProperty("tallymark.home"),
            "runtime/engine/src/test/resources/arrangement-of-format-6.bin");
    var saved = new In(Files.readAllBytes(fixture));
    Manifest manifest = Manifest.read(saved);
    for (StoredFile file : manifest.files()) {
      try (FileStore.Writer copy = files.create(file.id())) {
        copy.append(MemorySegment.ofArray(saved.bytes()));
        assertThat(copy.finish()).isEqualTo(file);
      }
    }
    Arrangement rows = open(manifest);
    var later = new Arrangement(SCHEMA, SCANS, small);
    var keys = new ArrayList<>(Collisions.of(key -> later.hashOf(Values.encode(List.of(key)))));
    LongStream.range(0, 398).forEach(i -> keys.add("p" + i));
    List<List<Object>> model =
        LongStream.range(0, 3_000)
            .mapToObj(at -> List.<Object>of(keys.get((int) at % keys.size()), "d0", at, 1L))
            .toList();
    append(later, keys.get(1), "d0", 0L, 1L);
    long[] joined = {later.get(0, 0)};
    rows.findLastRows(later, joined, 1, new KeyProbe(1));
    assertThat(joined).containsExactly(801);

    for (int size = 1_000; size < model.size(); size += batchRows) {
      var byKey = model.stream().limit(size).collect(Collectors.groupingBy(List::getFirst));
      for (String key : keys) {
        assertThat(search(rows, key)).containsExactlyInAnyOrderElementsOf(byKey.get(key));
      }
      rows.append(model.subList(size, size + batchRows).stream().map(Values::encode).toList());
      rows = open(rows.flush());
      while (rows.compactSome()) {}
    }
  }

  @Test
  void aFileThatIsDamagedWhileItIsMappedNeverGivesAnotherRow() {
    var rows = new Arrangement(SCHEMA, SCANS, small);
    List<List<Object>> model = LongStream.range(0, 128).mapToObj(this::row).toList();
    model.forEach(row -> rows.append(Values.encode(row)));
    List<Object> keys = model.stream().map(List::getFirst).distinct().toList();
    var right = keys.stream().map(key -> search(rows, key)).toList();
    int noticed = 0;
    for (StoredFile file : rows.flush().files()) {
      var writable = new WritableFiles(files);
      var opened =
          Arrangement.open(
              SCHEMA, SCANS, new ArrangementContext(writable.store(), 1, SMALL), rows.flush());
      byte[] contents = writable.contentsOf(file);
      for (int at = 0; at < contents.length; at += 1 + random.nextInt(20)) {
        byte flip = (byte) (1 << random.nextInt(8));
        contents[at] ^= flip;
        try {
          assertThat(keys.stream().map(key -> search(opened, key)).toList()).isEqualTo(right);
        } catch (DamagedFile damage) {
          assertThat(damage.file()).isEqualTo(file);
          noticed++;
        } catch (RuntimeException other) {
          throw new AssertionError("damage was used before it was noticed", other);
        }
        contents[at] ^= flip;
      }
    }
    assertThat(noticed).isGreaterThan(300);
  }

  @Test
  void underAnOffsiteLimitAKeyLeavesEveryFileSoonAfterItsRows() {
    var rows = new Arrangement(SCHEMA, VISITS, usual);
    for (long at = 0; at < 100_000; at += 500) {
      append(rows, guest(at), "d0", at, 1L);
      append(rows, "another length", "d0", at, 1L);
      checkGuestsAt(at, rows);
    }
  }

  @Test
  void underAnOffsiteLimitAHistoryThatCameAtOnceLeavesStepByStep() {
    var rows = new Arrangement(SCHEMA, VISITS, usual);
    var first = new Out();
    var second = new Out();
    for (long at = 0; at < 48_000; at += 500) {
      first.raw(Values.encode(List.of("another length", "d0", at, 1L)));
      second.raw(Values.encode(List.of(guest(at), "d1", at, 1L)));
    }
    rows.append(List.of(first.toBytes(), second.toBytes()));

    for (long now = 48_000; now < 96_000; now += 500) {
      checkGuestsAt(now, rows);
    }
  }

  @Test
  void underAnOffsiteLimitARowBehindAYoungerOneFallsOverdue() {
    var rows = new Arrangement(SCHEMA, VISITS, usual);
    append(rows, "first", "d0", 0L, 1L);
    append(rows, "young", "d0", 40_000L, 1L);
    append(rows, "straggler", "d1", 10_000L, 1L);

    assertThat(rows.hasOverdueRows(12_000)).isFalse();
    assertThat(rows.hasOverdueRows(12_001)).isTrue();
    assertThat(rows.hasOverdueRows(40_001)).isFalse();
  }

  /** A file has the last four bytes of a key only as its hash, so they are not looked for. */
  private static String guest(long at) {
    return "<guest " + at + ">....";
  }

  private void checkGuestsAt(long now, Arrangement rows) {
    while (rows.dropOldestBelow(now - 48_000) || rows.compactSome()) {}
    String stored =
        rows.flush().files().stream()
            .map(file -> new String(files.map(file).toArray(ValueLayout.JAVA_BYTE), ISO_8859_1))
            .map(lines -> lines.replaceAll("(?s)(.{60}).{4}", "$1")) // without their checksums
            .collect(Collectors.joining());

    assertThat(stored.contains("<guest " + Math.max(0, now - 48_000) + ">")).isTrue();
    assertThat(stored.contains("<guest " + (now - 49_500) + ">")).isFalse();
  }

  /** Maps copies of the files, which the test can change. */
  private static final class WritableFiles {
    private final Map<StoredFile, byte[]> copies = new HashMap<>();
    private final FileStore files;

    WritableFiles(FileStore files) {
      this.files = files;
    }

    byte[] contentsOf(StoredFile file) {
      return copies.computeIfAbsent(file, _ -> files.map(file).toArray(ValueLayout.JAVA_BYTE));
    }

    FileStore store() {
      return (FileStore)
          Proxy.newProxyInstance(
              FileStore.class.getClassLoader(),
              new Class<?>[] {FileStore.class},
              (_, method, arguments) ->
                  method.getName().equals("map")
                      ? MemorySegment.ofArray(contentsOf((StoredFile) arguments[0]))
                      : method.invoke(files, arguments));
    }
  }

  /** Of a hot key, of ordinary ones that come and go, or of long ones. */
  private List<Object> row(long now) {
    long serial = now / 10 + random.nextInt(100);
    String key =
        switch (random.nextInt(5)) {
          case 0 -> "hot";
          case 2 -> "é" + serial;
          case 1 -> serial + " is long.".repeat(8 + (int) (serial % 40));
          default -> "p".repeat(1 + (int) (serial % 30)) + serial;
        };
    String depot = List.of("", "d", "\0", "dépôt ", "a long name ").get(random.nextInt(5));
    long[] extremes = {Long.MIN_VALUE, Long.MAX_VALUE, 0, 7};
    return List.of(
        key,
        depot.isEmpty() ? depot : depot + now / 5,
        now + random.nextInt(100),
        extremes[random.nextInt(now % 999 < 99 ? 4 : 1)]);
  }

  private Arrangement open(Manifest manifest) {
    var out = new Out();
    manifest.write(out);
    return Arrangement.open(SCHEMA, SCANS, small, Manifest.read(new In(out.toBytes())));
  }

  private void deleteAllBut(List<StoredFile> kept) {
    files.list().stream().filter(file -> !kept.contains(file)).forEach(files::delete);
  }

  private static void append(Arrangement rows, Object... row) {
    rows.append(Values.encode(List.of(row)));
  }

  private static List<List<Object>> search(Arrangement rows, Object key) {
    return search(rows, key, Time.NEVER, Time.FOR_EVER);
  }

  private static List<List<Object>> search(Arrangement rows, Object key, long from, long through) {
    RowSource.Search search = new ArrangedTable(SCHEMA, SCANS, Time.NEVER, rows).newSearch();
    search.start(Values.encode(List.of(key)), from, through);
    return drain(search);
  }

  private static List<List<Object>> drain(RowSource.Search search) {
    var found = new ArrayList<List<Object>>();
    while (search.next() instanceof byte[] row) {
      found.add(Values.decode(row));
    }
    return found;
  }
}
