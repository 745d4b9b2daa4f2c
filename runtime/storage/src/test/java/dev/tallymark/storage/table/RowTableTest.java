package dev.tallymark.storage.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Out;
import dev.tallymark.storage.MemoryFiles;
import dev.tallymark.storage.TableLimits;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.key.KeyHash;
import dev.tallymark.storage.key.KeyIds;
import dev.tallymark.storage.key.KeyProbe;
import dev.tallymark.storage.row.ColumnKind;
import java.lang.foreign.ValueLayout;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Tables whose rows have only a key and a clock. */
class RowTableTest {
  private final MemoryFiles files = new MemoryFiles();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void keysOfEveryShapeAreFoundAndReadBack() {
    List<IntFunction<String>> shapes =
        List.of(
            i -> "\1\2" + noise(i, 16),
            i -> noise(i, 1 + i % 6),
            i -> "\0".repeat(1 + i % 9),
            i -> "the same beginning ".repeat(5) + i,
            i -> noise(i, i % 100 == 0 ? 3_000 : 5 + i % 40));
    for (IntFunction<String> shape : shapes) {
      checkKeys(table(3, 255), random.ints(1_000, 0, 400).mapToObj(shape).toList());
      checkKeys(table(9, 255), random.ints(20_000, 0, 8_000).mapToObj(shape).toList());
    }
  }

  private void checkKeys(RowTable table, List<String> keys) {
    var lastRows = new HashMap<String, Long>();
    for (String key : keys) {
      long position = table.segments().head();
      append(table, key, position);
      assertThat(table.previous(position)).isEqualTo(lastRows.getOrDefault(key, KeyIds.NONE));
      lastRows.put(key, position);
      if (random.nextInt(keys.size() / 20) == 0) {
        var _ = table.flush();
      }
    }
    var probe = new KeyProbe(keys.size());
    lastRows.forEach(
        (key, row) ->
            assertThat(KeyIds.lastRow(probe.find(table.keys(), key.getBytes(ISO_8859_1))))
                .isEqualTo(row));
    long[] ids = LongStream.range(0, keys.size()).map(row -> table.get(row, 0)).toArray();
    probe.findTexts(table.keys(), ids, ids.length);
    for (int row = 0; row < ids.length; row++) {
      var text = new Out();
      probe.writeText(row, text);
      assertThat(new String(text.toBytes(), ISO_8859_1)).isEqualTo(keys.get(row));
    }
  }

  @Test
  void aPurgeLeavesNoPartOfADroppedKey() {
    RowTable table = table(6, 255);
    for (int i = 0; i < 128; i++) {
      append(table, i < 64 ? "GONE" + noise(i, 8) : noise(i, i % 4 == 0 ? 5 : 16), i);
    }
    assertThat(contentsOf(table)).anyMatch(file -> file.contains("GONE"));

    table.dropOldest();
    table.purge();
    while (table.compactSome()) {}

    assertThat(contentsOf(table)).noneMatch(file -> file.contains("GONE"));
  }

  @Test
  void theRunsThatABackfillLeavesAreMergedOnceItHasEnded() {
    RowTable table = table(6, 255);
    for (int i = 0; i < 3 * 512; i++) {
      append(table, noise(i % 512, 16), i);
    }
    var _ = table.flush();
    while (table.compactSome()) {}
    assertThat(table.keys().runs().size()).isEqualTo(3);

    var _ = table.flush();
    while (table.compactSome()) {}
    assertThat(table.keys().runs().size()).isOne();
  }

  private List<String> contentsOf(RowTable table) {
    return table.flush().files().stream()
        .map(file -> new String(files.map(file).toArray(ValueLayout.JAVA_BYTE), ISO_8859_1))
        .toList();
  }

  private RowTable table(int segmentBits, int hotKeyRows) {
    return new RowTable(
        List.of(ColumnKind.KEY, ColumnKind.CLOCK),
        files,
        Workers.ALONE,
        new KeyHash(1),
        new TableLimits(segmentBits, hotKeyRows));
  }

  private static String noise(int seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }

  private static void append(RowTable table, String key, long clock) {
    var _ =
        table.append(
            List.of(key.getBytes(ISO_8859_1)),
            pieces -> {
              byte[] text = pieces.getFirst();
              var row = new NewRows(text, 2, 1);
              row.key(0, 0, text.length);
              row.number(1, clock);
              row.endRow();
              return row;
            },
            _ -> {});
  }
}
