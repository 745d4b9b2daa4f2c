package dev.tallymark.tally.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Need;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EvidenceStoreTest {
  private static final Schema SCHEMA =
      Language.schema(new Source("schema", ".stream scan(depot: symbol owner, at: time clock)"))
          .orElseThrow();
  private static final Fleet FLEET =
      Transition.of(
              SmallFleet.fleet(List.of("a", "b", "c"), 0, 1, 1),
              new Change.AddProgram("p", "", 0, true))
          .fleet();

  private final Disk disk = new World(1).start("t", host -> host).node().disk();
  private final EvidenceStore store = new EvidenceStore(disk, () -> SCHEMA);

  @Test
  void eachDepotHasItsEarliestCloseThatCoversTheNeedHoweverThatCame() {
    store.addAmong(List.of(bulk(10, "a", "b", "c"), bulk(30, "a", "b", "c"), bulk(20, "a", "b")));
    store.addAmong(List.of(close("a", 15)));

    assertThat(closesFor(10)).containsExactly("a 10", "b 10", "c 10");
    assertThat(closesFor(11)).containsExactly("a 15", "b 20", "c 30");
    assertThat(evidenceFor(31)).isEqualTo(new Tally.NotHereYet());
  }

  @Test
  void theEvidenceWaitsForADepotOfWhichOnlyACloseHasTheNews() {
    var sponsor = new Item.Evidence("a", 0, new Mark(10, 1), List.of("new"));
    store.addAmong(List.of(Item.BulkEvidence.of(List.of(sponsor, close("b", 10), close("c", 10)))));
    assertThat(evidenceFor(10)).isEqualTo(new Tally.NotHereYet());

    store.addAmong(List.of(bulk(10, "new")));
    assertThat(closesFor(10)).containsExactly("a 10", "b 10", "c 10", "new 10");
  }

  @Test
  void thinningKeepsTheLastCloseOfADepotThatLaterBulksLack() {
    store.addAmong(List.of(bulk(10, "a", "b", "c"), bulk(20, "a", "b", "c")));
    store.addAmong(List.of(bulk(30, "a", "b"), bulk(40, "a", "b")));

    for (BooleanSupplier step = store.thin(100, 2); step.getAsBoolean(); ) {}

    assertThat(store.after(new byte[0], 100)).hasSize(2);
    assertThat(closesFor(5)).containsExactly("a 20", "b 20", "c 20");
  }

  @Test
  void whatEveryTwinShowsIsWrittenOnce() {
    List<Item> shown = List.of(bulk(10, "a", "b", "c"), close("a", 11));
    store.addAmong(shown);
    var wipe = new Batch();
    store.after(new byte[0], 100).forEach(item -> wipe.delete(item.key()));
    assertThat(wipe.edits()).hasSize(2);
    disk.write(wipe);

    store.addAmong(shown);

    assertThat(store.after(new byte[0], 100)).isEmpty();
  }

  @Test
  void aCopyHasOnlyTheNewestOfTheClosesUpToItsTime() {
    for (long through = -500; through <= 500; through += 10) {
      store.addAmong(List.of(close("a", through), close("b", through - 1_000), close("c", 900)));
    }
    var copy = new ArrayList<Disk.Item>();
    for (byte[] key = {}; copy.addAll(store.neededAfter(key, 475, 2)); ) {
      key = copy.getLast().key();
    }
    var wipe = new Batch();
    store.after(new byte[0], 1_000).forEach(item -> wipe.delete(item.key()));
    disk.write(wipe);

    store.addAll(copy);

    assertThat(copy).hasSize(4 + 1 + 1);
    assertThat(closesFor(-600)).containsExactly("a 470", "b -500", "c 900");
  }

  private List<String> closesFor(long through) {
    return ((Tally.Marks) evidenceFor(through))
        .marks().stream().map(one -> one.depot() + " " + one.mark().through()).toList();
  }

  private Tally.Evidence evidenceFor(long through) {
    var need = new Need(List.of(new Need.Part(0, through, Depots.ALL)));
    return store.of(new SealId(1, need, through, OptionalLong.empty()), FLEET);
  }

  private static Item.BulkEvidence bulk(long through, String... depots) {
    return Item.BulkEvidence.of(Stream.of(depots).map(depot -> close(depot, through)).toList());
  }

  private static Item.Evidence close(String depot, long through) {
    return new Item.Evidence(depot, 0, new Mark(through, 1), List.of());
  }
}
