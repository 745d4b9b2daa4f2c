package dev.tallymark.storage.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tallymark.seal.Out;
import dev.tallymark.storage.MemoryFiles;
import dev.tallymark.storage.PooledWorkers;
import dev.tallymark.storage.TableLimits;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.key.KeyHash;
import dev.tallymark.storage.key.KeyIds;
import dev.tallymark.storage.key.KeyProbe;
import dev.tallymark.storage.row.ColumnKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Batches of every size, with spare threads that are prompt, late or absent, against a map. */
class LargeBatchesTest {
  private static final List<ColumnKind> COLUMNS = List.of(ColumnKind.KEY, ColumnKind.CLOCK);
  private static final KeyHash HASH = new KeyHash(1);
  private static final TableLimits LIMITS = new TableLimits(7, 200);

  private final MemoryFiles files = new MemoryFiles();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Runnable> offered = new ArrayDeque<>();
  private final Map<String, Long> lastRows = new HashMap<>();
  private final TreeMap<Long, String> keysByRow = new TreeMap<>();

  @Test
  void eachRowLinksToTheLastOfItsKeyWhileSpareThreadsMerge() {
    try (var pool = Executors.newFixedThreadPool(3)) {
      comeAndGo(new PooledWorkers(pool, 4));
    }
  }

  @Test
  void theSameIfTheSpareThreadsBeginLateOrThereAreNone() {
    comeAndGo(new PooledWorkers(offered::add, 3));
    comeAndGo(Workers.ALONE);
  }

  private void comeAndGo(Workers workers) {
    lastRows.clear();
    keysByRow.clear();
    var table = new RowTable(COLUMNS, files, workers, HASH, LIMITS);
    for (int round = 0; round < 60; round++) {
      int keys = 1 << random.nextInt(1, 16);
      append(
          table,
          random
              .ints(1 << random.nextInt(14), 0, keys)
              .mapToObj(i -> i + "-of-a-parcel".repeat(i % 97 == 0 ? 9 : 1))
              .toList());
      switch (random.nextInt(6)) {
        case 0 -> runOffered();
        case 1 -> {
          while (table.compactSome()) {}
        }
        case 2 -> dropThrough(table, random.nextLong(table.segments().head()) / 2);
        case 3 -> {
          var manifest = table.flush();
          table.close();
          assertThatNoException()
              .isThrownBy(() -> RowTable.open(COLUMNS, files, workers, manifest));
          table = RowTable.open(COLUMNS, files, workers, manifest);
        }
        default -> {}
      }
    }
    checkKeys(table);
    table.close();
  }

  @Test
  void keysWithOneHashStayApartWithinALargeBatchAndAcrossSeveral() {
    var byHash = new HashMap<Long, String>();
    var alike = new ArrayList<String>();
    for (int i = 0; alike.size() < 10; i++) {
      String key = "parcel-" + i + "-" + i % 7_919;
      if (byHash.put(HASH.firstIdOf(bytesOf(key), 0, key.length()), key) instanceof String other) {
        alike.addAll(List.of(key, other));
      }
    }
    var table = new RowTable(COLUMNS, files, Workers.ALONE, HASH, LIMITS);
    // The first pair meets in one batch. Of the others, one is in a run when its fellow comes.
    append(table, amongOthers(List.of(0, 1, 0, 1, 1, 0, 2, 5), alike));
    append(table, List.of(alike.get(6)));
    append(table, amongOthers(List.of(3, 2, 3, 5, 4, 5, 7, 6, 1, 0), alike));
    append(table, amongOthers(List.of(7, 6, 5, 4, 3, 2, 1, 0), alike));
    // The last pair meets in the buffer.
    append(table, List.of(alike.get(8)));
    append(table, List.of(alike.get(9)));
    checkKeys(table);
  }

  private static List<String> amongOthers(List<Integer> chosen, List<String> keys) {
    var all = new ArrayList<String>();
    for (int number : chosen) {
      all.add(keys.get(number));
      IntStream.range(0, 400).forEach(i -> all.add("another-" + i));
    }
    return all;
  }

  @Test
  void runsStayFewThoughNoSpareThreadEverBegins() {
    var table = new RowTable(COLUMNS, files, new PooledWorkers(_ -> {}, 2), HASH, LIMITS);
    for (int batch = 0; batch < 150; batch++) {
      append(table, random.ints(1_500).mapToObj(i -> "parcel-" + i).toList());
      // Of each of three sizes, six are being merged, and half as many may come meanwhile.
      assertThat(table.keys().runs().size()).isLessThanOrEqualTo(3 * (6 + 3));
    }
  }

  private void runOffered() {
    while (offered.poll() instanceof Runnable task) {
      task.run();
    }
  }

  private void dropThrough(RowTable table, long position) {
    while (table.segments().endOf(table.segments().tail()) <= position) {
      table.dropOldest();
    }
    table.purge();
    long tail = table.segments().tail();
    lastRows.values().removeIf(row -> row < tail);
    keysByRow.headMap(tail).clear();
  }

  private void append(RowTable table, List<String> keys) {
    long position = table.segments().head();
    var pieces = new ArrayList<byte[]>();
    for (int first = 0; first < keys.size(); first += 100) {
      List<String> some = keys.subList(first, Math.min(keys.size(), first + 100));
      pieces.add(bytesOf(String.join(" ", some) + " "));
    }
    var _ = table.append(pieces, LargeBatchesTest::decode, _ -> {});
    for (String key : keys) {
      assertThat(table.previous(position)).isEqualTo(lastRows.getOrDefault(key, KeyIds.NONE));
      lastRows.put(key, position);
      keysByRow.put(position++, key);
    }
  }

  private void checkKeys(RowTable table) {
    var probe = new KeyProbe(1);
    lastRows.forEach(
        (key, row) ->
            assertThat(KeyIds.lastRow(probe.find(table.keys(), bytesOf(key)))).isEqualTo(row));
    keysByRow.forEach(
        (row, key) -> {
          probe.findTexts(table.keys(), new long[] {table.get(row, 0)}, 1);
          var text = new Out();
          probe.writeText(0, text);
          assertThat(new String(text.toBytes(), ISO_8859_1)).isEqualTo(key);
        });
  }

  private static NewRows decode(List<byte[]> pieces) {
    byte[] piece = NewRows.joined(pieces);
    var rows = new NewRows(piece, 2, 16);
    for (int start = 0, at = 0; at < piece.length; at++) {
      if (piece[at] == ' ') {
        rows.key(0, start, at - start);
        rows.number(1, 0);
        rows.endRow();
        start = at + 1;
      }
    }
    return rows;
  }

  private static byte[] bytesOf(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
