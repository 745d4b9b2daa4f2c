package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.lookup.DepotLookups;
import dev.tallymark.depot.lookup.LogView;
import dev.tallymark.depot.lookup.LookupLimits;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SymbolSkipTest {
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

  /** The parcels of entry 6 are 6.0, 6.1 and so on. */
  private record Parcels(long start) implements LogView {
    @Override
    public int read(long position, FactReader reader) {
      for (int i = 0; i < FACTS_PER_ENTRY; i++) {
        byte[] fact = Values.encode(List.of(position + "." + i, "ok", "me", "d", position));
        reader.read(0, fact, 0, fact.length);
      }
      return FACTS_PER_ENTRY;
    }

    @Override
    public long length() {
      return ENTRIES;
    }

    @Override
    public long digest(long position) {
      return position;
    }

    @Override
    public long facts() {
      return (long) ENTRIES * FACTS_PER_ENTRY;
    }

    @Override
    public boolean hasAllSince(long since) {
      return true;
    }
  }

  private final World world = new World(1);
  private final Host host = world.start("d", made -> made).node();
  private final DepotLookups lookups =
      new DepotLookups(
          host,
          SmallFleet.genesis(SCHEMA, 1, 0, 1, 1),
          "d000",
          Optional.empty(),
          LookupLimits.forHeap(0));
  private LogView log = new Parcels(0);

  @Test
  void aPassReadsOnlyTheEntriesThatHaveItsSymbols() {
    indexAll();
    assertThat(entriesRead(guard(PARCEL, "0.0"), guard(PARCEL, "1000.7"), guard(PARCEL, "1999.99")))
        .containsExactly(0L, 1_000L, 1_999L);
  }

  @Test
  void whatIsNotIndexedYetIsRead() {
    assertThat(entriesRead(guard(PARCEL, "7.7"), guard(PARCEL, "1000.7")))
        .contains(7L, 1_000L)
        .doesNotContain(100L);
  }

  @Test
  void soIsWhatHasExpiredForTheIndexButNotYetForThePass() {
    indexAll();
    log = new Parcels(1_900);
    assertThat(entriesRead(guard(PARCEL, "7.7"))).contains(7L).doesNotContain(1_950L);
  }

  @Test
  void aCommonSymbolHasEverythingRead() {
    indexAll();
    assertThat(entriesRead(guard(PARCEL, "7.7"), guard(STATUS, "ok"))).hasSize(ENTRIES);
  }

  @Test
  void aPrivateValueMakesNoDifferenceToWhatIsRead() {
    indexAll();
    assertThat(entriesRead(guard(WHO, "nobody"))).hasSize(ENTRIES);
  }

  private void indexAll() {
    while (lookups.indexSome(log)) {}
  }

  private List<Long> entriesRead(Guard... guards) {
    var skip = new SymbolSkip();
    skip.ask(
        List.of(guards),
        SCHEMA,
        (wanted, reply) -> lookups.findEntries(wanted, log).ifPresent(reply),
        host.clock());
    world.run(100);
    var read = new ArrayList<Long>();
    for (long from = skip.next(0); from < ENTRIES; ) {
      long to = skip.endOfRun(from, ENTRIES);
      LongStream.range(from, to).forEach(read::add);
      from = skip.next(to);
    }
    return read;
  }

  private static Guard guard(int column, String value) {
    var among = new Guard.Among(column, Guard.hashOf(value));
    return new Guard(List.of(new Guard.Alternative(0, List.of(among), List.of())));
  }
}
