package dev.tallymark.workbench.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.server.host.MappedFiles;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.PooledWorkers;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.TableLimits;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.key.KeyHash;
import dev.tallymark.storage.key.KeyIds;
import dev.tallymark.storage.key.KeyProbe;
import dev.tallymark.storage.row.ColumnKind;
import dev.tallymark.storage.table.NewRows;
import dev.tallymark.storage.table.RowTable;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * What the indexes of one table cost, in real files: {@code KeyCosts SCRATCH-DIR MILLIONS-OF-ROWS
 * WORKERS tokens|names|busy|hot ROWS-A-BATCH}. Its rows have only a key and a clock, and are much
 * quicker to make than those of {@link StoreCosts}.
 */
public final class KeyCosts {
  private static final int PIECE_ROWS = 2_500;

  private static final long REST_NANOS = 200_000_000;
  private static final int SEARCHES = 1 << 20;
  private static final int SEARCHED_AT_ONCE = 256;

  private enum Keys {
    /** Of 18 bytes, each with about four rows that lie within half of the table. */
    TOKENS,
    /** As many, but of various lengths. */
    NAMES,
    /** As the tokens, but one key has a tenth of the rows. */
    BUSY,
    /** A few thousand tokens, so that all rows are indexed by their clocks too. */
    HOT
  }

  private final FileStore files;
  private final Workers workers;
  private final long rows;
  private final Keys keys;
  private final RowTable table;
  private long wallNanos;
  private long cpuNanos;

  /** Of what the searches found, so that two builds can be seen to agree. */
  private long sum;

  private KeyCosts(FileStore files, Workers workers, long rows, Keys keys) {
    this.files = files;
    this.workers = workers;
    this.rows = rows;
    this.keys = keys;
    var columns = List.of(ColumnKind.KEY, ColumnKind.CLOCK);
    table = new RowTable(columns, files, workers, new KeyHash(7), new TableLimits(15, 128));
  }

  public static void main(String[] arguments) {
    int cores = Integer.parseInt(arguments[2]);
    try (var pool = Executors.newFixedThreadPool(cores);
        var folder = new MappedFiles(Path.of(arguments[0]))) {
      var costs =
          new KeyCosts(
              folder.on(Runnable::run),
              new PooledWorkers(pool, cores),
              Long.parseLong(arguments[1]) * 1_000_000,
              Keys.valueOf(arguments[3].toUpperCase(Locale.ROOT)));
      costs.fill(Integer.parseInt(arguments[4]));
      costs.search();
      costs.calmDown();
      costs.search();
    }
  }

  /** Spare threads work on while the next rows are made, so only that making is taken out. */
  private void fill(int batchRows) {
    var making = new LongAdder();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long cpuBefore = StoreCosts.cpuOfAllThreads();
    for (long first = 0; first < rows; first += batchRows) {
      List<Long> starts =
          LongStream.iterate(first, row -> row + PIECE_ROWS)
              .limit(batchRows / PIECE_ROWS)
              .boxed()
              .toList();
      List<byte[]> pieces =
          workers.map(
              starts,
              1,
              (start, _) -> {
                making.add(-threads.getCurrentThreadCpuTime());
                byte[] piece = pieceFrom(start);
                making.add(threads.getCurrentThreadCpuTime());
                return piece;
              });
      timed(() -> table.append(pieces, KeyCosts::decode, _ -> {}));
      timed(this::merge);
    }
    cpuNanos = StoreCosts.cpuOfAllThreads() - cpuBefore - making.sum();
    report("append and merge", rows);
  }

  /** Two saves with few rows between them are the sign that a backfill has ended. */
  private void calmDown() {
    timed(table::flush);
    timed(table::flush);
    timed(this::awaitMerges);
    report("merge when calm", rows);
  }

  /** A merge on a spare thread shows only in the process's CPU time. */
  private void awaitMerges() {
    for (long before = 0; StoreCosts.cpuOfAllThreads() - before > REST_NANOS / 10; ) {
      before = StoreCosts.cpuOfAllThreads();
      merge();
      LockSupport.parkNanos(REST_NANOS);
    }
    merge();
  }

  private void merge() {
    while (table.compactSome()) {}
    Set<StoredFile> used = Set.copyOf(table.files());
    files.list().stream().filter(file -> !used.contains(file)).forEach(files::delete);
  }

  private void search() {
    var random = new SplittableRandom(1);
    var probe = new KeyProbe(SEARCHED_AT_ONCE);
    long[] ids = random.longs(SEARCHES, 0, rows).map(row -> table.get(row, 0)).toArray();
    timed(
        () -> {
          probe.translate(table.keys(), table.keys(), ids, SEARCHES);
          sum = LongStream.of(ids).map(KeyIds::lastRow).sum();
        });
    report("search in batches", SEARCHES);
    List<byte[]> texts = random.longs(SEARCHES, 0, rows).mapToObj(this::keyOf).toList();
    timed(
        () ->
            sum = texts.stream().mapToLong(text -> new KeyProbe(1).find(table.keys(), text)).sum());
    report("search one by one", SEARCHES);
  }

  private byte[] pieceFrom(long start) {
    var piece = ByteBuffer.allocate(PIECE_ROWS * 64);
    for (long row = start; row < start + PIECE_ROWS; row++) {
      byte[] key = keyOf(row);
      piece.put((byte) key.length).put(key).putLong(row / 2 - row * 7_919 % 100_000);
    }
    return Arrays.copyOf(piece.array(), piece.position());
  }

  private byte[] keyOf(long row) {
    long spread = new SplittableRandom(row).nextLong(rows / 8);
    long number = keys == Keys.HOT ? spread % 5_000 : row / 4 + spread;
    if (keys == Keys.BUSY && row % 10 == 0) {
      number = 0;
    }
    if (keys == Keys.NAMES) {
      return (number + "@example".repeat(1 + (int) (number % 4))).getBytes(UTF_8);
    }
    var random = new SplittableRandom(number);
    var token = ByteBuffer.allocate(18).putShort((short) 1);
    return token.putLong(random.nextLong()).putLong(random.nextLong()).array();
  }

  private static NewRows decode(List<byte[]> pieces) {
    byte[] piece = NewRows.joined(pieces);
    var decoded = new NewRows(piece, 2, piece.length / 24);
    var reader = ByteBuffer.wrap(piece);
    for (int at = 0; at < piece.length; at += 1 + piece[at] + Long.BYTES) {
      decoded.key(0, at + 1, piece[at]);
      decoded.number(1, reader.getLong(at + 1 + piece[at]));
      decoded.endRow();
    }
    return decoded;
  }

  private void timed(Runnable work) {
    cpuNanos -= StoreCosts.cpuOfAllThreads();
    wallNanos -= System.nanoTime();
    work.run();
    wallNanos += System.nanoTime();
    cpuNanos += StoreCosts.cpuOfAllThreads();
  }

  private void report(String what, long count) {
    System.out.printf(
        "%-17s %5d ns, %5d of CPU; %2d runs, %4.1f bytes of keys a row; sum %x%n",
        what,
        wallNanos / count,
        cpuNanos / count,
        table.keys().runs().size(),
        (double) table.keys().runs().bytes() / rows,
        sum);
    wallNanos = 0;
    cpuNanos = 0;
    sum = 0;
  }
}
