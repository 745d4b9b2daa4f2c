package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.feed.SegmentFilters.Search;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentFiltersTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  ".stream s(parcel: symbol, status: symbol, who: symbol private, depot: symbol owner, at: time clock)"))
          .orElseThrow();
  private static final int PARCEL = 0;
  private static final int STATUS = 1;
  private static final int WHO = 2;
  private static final int ENTRIES = 2_000;
  private static final int FACTS_PER_ENTRY = 100;

  /** Every second entry is a close. The parcels of entry 6 are 6.0, 6.1 and so on. */
  private static final class Parcels implements CommittedLog {
    int reads;

    @Override
    public Entry read(long position) {
      reads++;
      return position % 2 == 1
          ? new Entry.Close(List.of())
          : new Entry.Facts(
              0,
              IntStream.range(0, FACTS_PER_ENTRY)
                  .mapToObj(
                      i -> Values.encode(List.of(position + "." + i, "ok", "me", "d", position)))
                  .toList());
    }

    @Override
    public boolean leads() {
      return true;
    }

    @Override
    public long length() {
      return ENTRIES;
    }

    @Override
    public Prefix prefix(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void watch(Runnable watcher) {}
  }

  private final World world = new World(1);
  private final Machine<Host> machine = world.start("d", made -> made);
  private final Parcels log = new Parcels();
  private final SegmentFilters filters = new SegmentFilters(machine.node(), log, SCHEMA);

  @Test
  void aSearchStopsAtEveryWantedFactWhileFiltersAreBuiltAroundIt() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 100; trial++) {
      int from = random.nextInt(ENTRIES - 2);
      long wanted = (from + 1 + random.nextInt(ENTRIES - from - 1)) & -2;
      Guard guard = guard(PARCEL, wanted + "." + random.nextInt(FACTS_PER_ENTRY));
      assertThat(stops(guard, from, 1 + random.nextInt(1_000))).contains(wanted);
      world.run(random.nextInt(20));
    }
  }

  @Test
  void filtersThatAreBuiltInSlicesHaveTheLastFactOfEveryEntry() {
    buildAll();
    for (long entry = 0; entry < ENTRIES; entry += 2) {
      Search search = filters.search(List.of(guard(PARCEL, entry + "." + (FACTS_PER_ENTRY - 1))));
      assertThat(search.skip(entry, ENTRIES, new Fuel(10_000, machine.node().clock())))
          .isEqualTo(entry);
    }
  }

  @Test
  void aLaterSearchReadsOneSegmentAndTheFiltersTakeTwoBytesAValue() {
    buildAll();
    assertThat(stops(guard(PARCEL, "1000.7"), 0, 10_000)).contains(1_000L).hasSizeLessThan(400);
    assertThat(stops(guard(STATUS, "ok"), 0, 10_000)).hasSize(ENTRIES);
    assertThat(machine.disk().items().values().stream().mapToInt(value -> value.length).sum())
        .isLessThan(21 * ENTRIES * FACTS_PER_ENTRY / 20);
  }

  @Test
  void fewAreBuiltForAReaderWhoseValueIsEverywhere() {
    stops(guard(STATUS, "ok"), 0, 10_000);

    world.run(10_000);

    assertThat(log.reads).isLessThan(ENTRIES * 3 / 4);
  }

  @Test
  void noneIsBuiltAfterAPassForTheWholeStream() {
    var _ =
        filters.search(List.of(new Guard(List.of(new Guard.Alternative(0, List.of(), List.of())))));

    buildAll();

    assertThat(log.reads).isZero();
  }

  @Test
  void nothingIsBuiltWhileTheLaneIsBusy() {
    assertThat(stops(guard(PARCEL, "none"), 0, 10_000)).hasSize(ENTRIES);
    for (int turn = 0; turn < 100; turn++) {
      filters.putOff();
      world.run(100);
    }
    assertThat(log.reads).isZero();
  }

  @Test
  void aPrivateValueMakesNoDifferenceToWhatIsRead() {
    buildAll();
    assertThat(stops(guard(WHO, "nobody"), 0, 10_000)).hasSize(ENTRIES);
  }

  private void buildAll() {
    stops(guard(PARCEL, "none"), 0, 10_000);
    world.run(10_000);
  }

  /** The entries that a reader would read. */
  private List<Long> stops(Guard guard, long from, long fuel) {
    Search search = filters.search(List.of(guard));
    var stops = new ArrayList<Long>();
    for (long position = from; ; position++) {
      position = search.skip(position, ENTRIES, new Fuel(fuel, machine.node().clock()));
      if (position == ENTRIES) {
        return stops;
      }
      stops.add(position);
    }
  }

  private static Guard guard(int column, String value) {
    var among = new Guard.Among(column, Guard.hashOf(value));
    return new Guard(List.of(new Guard.Alternative(0, List.of(among), List.of())));
  }
}
