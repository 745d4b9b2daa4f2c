package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.IndexLimits;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FactIndexTest {
  /** Room for about two pages, so that checkpoints also fall in the middle of entries. */
  private static final IndexLimits TINY = new IndexLimits(16 << 10, 300, 8);

  private static final IndexLimits ROOMY = new IndexLimits(1 << 20, 300, 8);

  private final FailingDisk disk = new FailingDisk();
  private final SplittableRandom random = new SplittableRandom(1);
  private int parcels;

  /** The log itself is the model: after any mishap the index must agree with its entries. */
  @Test
  void agreesWithTheLogThroughTruncationsExpiriesAndPowerCuts() {
    for (int round = 0; round < 12; round++) {
      disk.write(new Batch().deleteRange(new byte[] {0}, new byte[] {-1}));
      // From all facts in a few milliseconds to one in a second.
      exercise(round % 2 == 0 ? TINY : ROOMY, List.of(3, 200, 1_000_000).get(round % 3));
    }
  }

  @Test
  void anIndexOfWholeRowsIsMadeAgainIfAStreamWithAPrivateColumnHasGrown() {
    byte[] wide = Values.encode(List.of("P1", "d000", 5L, "kim", "side"));
    // Without a private column, rows are still indexed as every row was up to format 5.
    var old = new Log(disk, grown("signer: symbol"), new IndexLimits(1 << 20, 1, 1));
    old.rename(1);
    old.append(List.of(new Entry.Facts(Scans.SCAN, List.of(wide))));
    old.index().catchUp();
    byte[] checkpoint = Space.FACTS.key().octet(5).toBytes();
    byte[] saved = requireNonNull(disk.get(checkpoint));
    disk.write(new Batch().put(checkpoint, Arrays.copyOf(saved, saved.length - 1)));

    assertThat(
            new Log(disk, grown("signer: symbol private"), ROOMY).index().holds(Scans.SCAN, wide))
        .isTrue();
  }

  private static Streams grown(String lastColumn) {
    String founded =
        ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, " + lastColumn;
    var known =
        new KnownSchema(Language.schema(new Source("schema.dl", founded + ")")).orElseThrow());
    var next = new Source("schema.dl", founded + ", lane: symbol = \"main\")");
    known.learn(known.changes().followedBy(next, known.newest()).orElseThrow());
    return new Streams(known);
  }

  @Test
  void aHistoryInAnyOrderIsCountedByOneClose() {
    Log log = open(new IndexLimits(1 << 20, 8192, 4096));
    var clocks = new ArrayList<Long>();
    for (int entry = 0; entry < 100; entry++) {
      long base = random.nextInt(1_000_000);
      List<byte[]> rows = scans(3000, () -> base + random.nextInt(20_000));
      rows.forEach(row -> clocks.add(clock(row)));
      log.append(List.of(new Entry.Facts(Scans.SCAN, rows)));
    }
    for (long through : new long[] {0, 1000, 500_000, 990_000}) {
      assertThat(log.index().advance(Scans.SCAN, Mark.NONE, through).count())
          .isEqualTo(clocks.stream().filter(clock -> clock <= through).count());
    }
    byte[] index = Space.FACTS.key().toBytes();
    assertThat(disk.scan(index, Space.after(index), 10_000, Integer.MAX_VALUE))
        .as("a key for hundreds of facts")
        .hasSizeLessThan(clocks.size() / 200);
  }

  @Test
  void factsInRoughOrderAreLookedUpWithoutTheDisk() {
    Log log = open(IndexLimits.USUAL);
    int readsAtStart = 0;
    for (int second = 0; second < 100; second++) {
      long now = 1000L * second;
      List<byte[]> rows = scans(1000, () -> now - random.nextInt(3000));
      assertThat(held(log, rows).isEmpty()).isTrue();
      log.append(List.of(new Entry.Facts(Scans.SCAN, rows)));
      readsAtStart = second == 0 ? disk.scans : readsAtStart;
    }
    assertThat(disk.scans).isEqualTo(readsAtStart);
  }

  private void exercise(IndexLimits limits, int disorder) {
    Log log = open(limits);
    var offered = new ArrayList<byte[]>();
    for (int step = 0; step < 120; step++) {
      disk.writesLeft = random.nextInt(4) == 0 ? random.nextInt(4) : Integer.MAX_VALUE;
      try {
        change(log, disorder, offered);
      } catch (Disk.Failure _) {
        disk.writesLeft = Integer.MAX_VALUE;
        long committed = log.committed();
        log = open(limits);
        log.commit(committed);
      }
      disk.writesLeft = Integer.MAX_VALUE;
      if (step % 8 == 0) {
        check(log, offered, disorder);
      }
    }
  }

  private void change(Log log, int disorder, List<byte[]> offered) {
    long closed = Math.max(0, log.marks().getFirst().through());
    switch (random.nextInt(12)) {
      case 0 -> log.truncate(Math.max(log.committed(), log.length() - random.nextInt(1, 6)));
      case 1 -> log.commit(log.length());
      case 2, 3 -> {
        long through = closed + random.nextInt(1, disorder);
        Mark mark = log.index().advance(Scans.SCAN, log.marks().getFirst(), through);
        log.append(List.of(new Entry.Close(List.of(mark, Mark.NONE))));
      }
      case 4 -> expire(log);
      default -> {
        List<byte[]> rows =
            scans(
                random.nextInt(1, 400),
                () -> closed + (random.nextInt(50) == 0 ? 1L << 40 : random.nextInt(1, disorder)));
        offered.addAll(rows);
        log.append(List.of(new Entry.Facts(Scans.SCAN, rows)));
      }
    }
  }

  private void expire(Log log) {
    log.commit(log.length());
    long through = log.prefix((log.start() + log.length()) / 2).horizon();
    var aged = new AgedPrefix(log, Scans.STREAMS, Math.max(through, log.base().through()));
    while (!aged.isDone()) {
      aged.proceed();
    }
    if (aged.isWorthwhile()) {
      log.append(aged.entries(random.nextLong()));
      log.commit(log.length());
    }
  }

  private void check(Log log, List<byte[]> offered, int disorder) {
    var stored = new ArrayList<byte[]>();
    for (long at = log.start(); at < log.length(); at++) {
      Entry entry = log.read(at);
      if ((entry instanceof Entry.Carried carried ? carried.facts() : entry)
          instanceof Entry.Facts facts) {
        stored.addAll(facts.rows());
      }
    }
    var values = new HashSet<>(Scans.decoded(stored));
    long forgotten = log.base().forgotten().getFirst();
    List<byte[]> asked = new ArrayList<>(offered);
    asked.removeIf(row -> clock(row) <= forgotten);
    asked.sort(Comparator.comparingLong(FactIndexTest::clock));
    var expected = new BitSet();
    List<List<Object>> decoded = Scans.decoded(asked);
    for (int row = 0; row < asked.size(); row++) {
      expected.set(row, values.contains(decoded.get(row)));
    }
    assertThat(held(log, asked)).isEqualTo(expected);

    Mark last = log.marks().getFirst();
    for (long ahead : new long[] {random.nextInt(1, disorder), 1L << 39, (1L << 40) - 1}) {
      long through = Math.max(0, last.through()) + ahead;
      long more =
          values.stream()
              .mapToLong(row -> (Long) row.getLast())
              .filter(clock -> clock > last.through() && clock <= through)
              .count();
      assertThat(log.index().advance(Scans.SCAN, last, through))
          .isEqualTo(new Mark(through, last.count() + more));
    }
  }

  private Log open(IndexLimits limits) {
    var log = new Log(disk, Scans.STREAMS, limits);
    if (log.name() == Log.UNNAMED) {
      log.rename(1);
    }
    return log;
  }

  private List<byte[]> scans(int count, LongSupplier clocks) {
    return Stream.generate(() -> Scans.scan("P" + parcels++, clocks.getAsLong()))
        .limit(count)
        .toList();
  }

  private static BitSet held(Log log, List<byte[]> rows) {
    return log.index().held(log.index().keys(Scans.SCAN, rows));
  }

  private static long clock(byte[] row) {
    return Scans.STREAMS.clock(Scans.SCAN, row);
  }
}
