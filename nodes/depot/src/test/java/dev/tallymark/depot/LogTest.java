package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.FactIndex;
import dev.tallymark.depot.log.Log;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LogTest {
  private static final List<Long> EDGES =
      List.of(Long.MIN_VALUE + 1, -1000L, -1L, 0L, 1000L, Long.MAX_VALUE - 1, Long.MAX_VALUE);

  /** Against counting them one by one, with facts in any order and some taken back. */
  @Property(tries = 200, seed = "1")
  void aCloseCountsExactlyTheFactsUpToItsTime(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Disk disk = new World(seed).start("a", Host::disk).node();
    var log = new Log(disk, Scans.STREAMS);
    log.rename(1);
    var clocks = new ArrayList<Long>();
    for (int i = 0; i < 150; i++) {
      long clock = time(random);
      log.append(List.of(new Entry.Facts(Scans.SCAN, List.of(Scans.scan("P" + i, clock)))));
      clocks.add(clock);
      if (random.nextInt(5) == 0) {
        log.truncate(log.length() - 1);
        clocks.removeLast();
        assertThat(log.index().holds(Scans.SCAN, Scans.scan("P" + i, clock))).isFalse();
      }
    }
    FactIndex reopened = new Log(disk, Scans.STREAMS).index();
    Mark mark = Mark.NONE;
    for (long through :
        LongStream.generate(() -> time(random)).limit(8).sorted().distinct().toArray()) {
      mark = reopened.advance(Scans.SCAN, mark, through);
      assertThat(mark)
          .isEqualTo(new Mark(through, clocks.stream().filter(t -> t <= through).count()));
    }
  }

  @Test
  void whatAnyLaneHasDerivedGoesWithAnAbandonedLog() {
    Disk disk = new World(1).start("a", Host::disk).node();
    var log = new Log(disk, Scans.STREAMS);
    log.rename(1);
    List<byte[]> keys =
        Stream.of(Priority.values())
            .map(lane -> Space.FEED.key(Lane.founding(lane)).fixed(7).toBytes())
            .toList();
    keys.forEach(key -> disk.write(new Batch().put(key, key)));
    log.abandon(new Batch());
    assertThat(keys).allMatch(key -> disk.get(key) == null);
  }

  @Test
  void twoLargeCallsInARowTravelApartAndOneTravelsWhole() {
    assertThat(chunkOfPunctualAndLate(22, 22)).isEqualTo(1);
    assertThat(chunkOfPunctualAndLate(12, 12)).isEqualTo(2);
  }

  /** How many entries the first chunk has, of two with just under so many MiB. */
  private static int chunkOfPunctualAndLate(int punctualMiB, int lateMiB) {
    var log = new Log(new World(1).start("a", Host::disk).node(), Scans.STREAMS);
    log.rename(1);
    String padding = "x".repeat(32_700);
    int companion = Scans.SCAN + 1;
    List<byte[]> punctual =
        IntStream.range(0, 32 * punctualMiB).mapToObj(i -> Scans.scan(i + padding, 20)).toList();
    List<byte[]> late =
        IntStream.range(0, 32 * lateMiB)
            .mapToObj(i -> Scans.STREAMS.stamped(companion, Scans.scan(i + padding, 5), 11))
            .toList();
    log.append(List.of(new Entry.Facts(Scans.SCAN, punctual), new Entry.Facts(companion, late)));
    return log.chunk(0, 2).size();
  }

  @Test
  void eachFactThatIsSetAsideExpiresAtItsOwnTime() {
    var log = new Log(new World(1).start("a", Host::disk).node(), Scans.STREAMS);
    log.rename(1);
    byte[] farAhead = Scans.scan("far ahead", 1_000_000);
    log.append(List.of(new Entry.Facts(Scans.SCAN, List.of(Scans.scan("old", 5), farAhead))));
    log.truncate(0);
    log.append(
        List.of(
            new Entry.Close(List.of(new Mark(10, 0), new Mark(10, 0))),
            new Entry.Expire(1, 10, List.of(10L, 10L), List.of(0L, 0L), false)));
    log.commit(2);

    var kept = new ArrayList<byte[]>();
    log.setAside().forEach(facts -> kept.addAll(facts.rows()));
    assertThat(kept).containsExactly(farAhead);
  }

  @Test
  void whatProgramsHaveDerivedGoesWithAHistoryThatIsAbandoned() {
    Disk disk = new World(1).start("a", Host::disk).node();
    var log = new Log(disk, Scans.STREAMS);
    log.rename(1);
    log.append(List.of(new Entry.Facts(Scans.SCAN, List.of(Scans.scan("P", 1)))));
    log.commit(1);
    log.append(List.of(new Entry.Facts(Scans.SCAN, List.of(Scans.scan("P", 2)))));
    byte[] state = Space.FEED.key().octet(0).toBytes();
    disk.write(new Batch().put(state, new byte[1]));

    log.truncate(1);
    assertThat(disk.get(state)).isNotNull();
    new Log(disk, Scans.STREAMS).truncate(0);
    assertThat(disk.get(state)).isNull();
  }

  /** What the index keeps in memory is filled, dropped and rebuilt along the way. */
  @Property(tries = 50, seed = "1")
  void knowsAndCountsItsFactsBetweenClosesAndRestarts(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Disk disk = new World(seed).start("a", Host::disk).node();
    var log = new Log(disk, Scans.STREAMS);
    log.rename(1);
    var clocks = new ArrayList<Long>();
    long through = -20_000;
    for (int i = 0; i < 1500; i++) {
      long clock = through + 1 + random.nextInt(random.nextBoolean() ? 500 : 9000);
      byte[] row = Scans.scan("P" + i, clock);
      assertThat(log.index().holds(Scans.SCAN, row)).isFalse();
      log.append(List.of(new Entry.Facts(Scans.SCAN, List.of(row))));
      clocks.add(clock);
      int old = random.nextInt(clocks.size());
      long then = clocks.get(old);
      assertThat(log.index().holds(Scans.SCAN, Scans.scan("P" + old, then))).isTrue();
      if (random.nextInt(10) == 0) {
        long until = through + 1 + random.nextInt(4000);
        var marks = new ArrayList<>(log.marks());
        marks.set(Scans.SCAN, log.index().advance(Scans.SCAN, marks.get(Scans.SCAN), until));
        assertThat(marks.get(Scans.SCAN).count())
            .isEqualTo(clocks.stream().filter(t -> t <= until).count());
        log.append(List.of(new Entry.Close(marks)));
        if (random.nextInt(5) == 0) {
          log.truncate(log.length() - 1);
        } else {
          through = until;
        }
      }
      log = random.nextInt(600) == 0 ? new Log(disk, Scans.STREAMS) : log;
    }
  }

  /** Many facts share a moment, so pages end within one, and short fingerprints collide. */
  @Property(tries = 4, seed = "1")
  void knowsExactlyItsFactsOnceTheyAreInPages(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Disk disk = new World(seed).start("a", Host::disk).node();
    var log = new Log(disk, Scans.STREAMS);
    log.rename(1);
    var held = new ArrayList<byte[]>();
    var others = new ArrayList<byte[]>();
    for (int entry = 0; entry < 100; entry++) {
      for (int i = 0; i < 200; i++) {
        held.add(Scans.scan("P" + held.size(), random.nextInt(10)));
        others.add(Scans.scan("Q" + held.size(), random.nextInt(10)));
      }
      log.append(
          List.of(
              new Entry.Facts(Scans.SCAN, List.copyOf(held.subList(200 * entry, held.size())))));
    }
    log.append(
        List.of(
            new Entry.Close(List.of(log.index().advance(Scans.SCAN, Mark.NONE, 7), Mark.NONE))));
    FactIndex reopened = new Log(disk, Scans.STREAMS).index();
    assertThat(reopened.held(reopened.keys(Scans.SCAN, held)).cardinality()).isEqualTo(held.size());
    assertThat(reopened.held(reopened.keys(Scans.SCAN, others)).cardinality()).isZero();
    assertThat(reopened.advance(Scans.SCAN, log.marks().getFirst(), 9).count())
        .isEqualTo(held.size());
    byte[] index = Space.FACTS.key().toBytes();
    assertThat(disk.scan(index, Space.after(index), 20_000, Integer.MAX_VALUE))
        .hasSizeLessThan(5_000);
  }

  @Test
  void countsMoreFactsOfOneMomentThanOneScanReturns() {
    var log = new Log(new World(0).start("a", Host::disk).node(), Scans.STREAMS);
    log.rename(1);
    List<byte[]> rows =
        IntStream.range(0, 20_000).mapToObj(i -> Scans.scan("P" + i, 5 + i % 2)).toList();
    log.append(List.of(new Entry.Facts(Scans.SCAN, rows)));
    assertThat(log.index().advance(Scans.SCAN, Mark.NONE, 5)).isEqualTo(new Mark(5, 10_000));
  }

  @Property(seed = "1")
  void aClockIsReadPastAnyValues(@ForAll String parcel, @ForAll long number, @ForAll long clock) {
    assertThat(Scans.STREAMS.clock(Scans.SCAN, Values.encode(List.of(parcel, number, clock))))
        .isEqualTo(clock);
  }

  private static long time(RandomGenerator random) {
    return random.nextInt(8) == 0
        ? EDGES.get(random.nextInt(EDGES.size()))
        : random.nextLong(-5000, 5000);
  }
}
