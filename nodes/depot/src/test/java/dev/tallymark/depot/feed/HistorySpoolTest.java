package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Host;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Reigns;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Outflow;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Twins backfill over a log that has one fact for each time from 1 to 100. */
class HistorySpoolTest {
  private static final Schema SCHEMA =
      Language.schema(new Source("schema", ".stream s(depot: symbol owner, at: time clock)"))
          .orElseThrow();
  private static final Genesis GENESIS = SmallFleet.genesis(SCHEMA, 1, 0, 2, 1);
  private static final int FACTS = 100;

  private final World world = new World(1);
  private final Machine<Host> machine = world.start("d", made -> made);
  private final CountedLog log = new CountedLog();
  private final Parts parts =
      new Parts(
          Works.of(machine.node(), GENESIS, "d000", Lane.founding(Priority.NORMAL), log, () -> 2),
          new MemoryPool(GENESIS.quotas()),
          () -> {},
          _ -> {});
  private Fleet fleet = GENESIS.fleet();

  @Test
  void twinsThatComeLongAfterEachOtherShareOneReadingOfTheLog() {
    long early = add("t < 3", 0);
    long late = add("t > 98", 0);
    assertThat(backfill(early, late)).containsExactly(1L, 2L, 99L, 100L);
    for (int twin = 0; twin < 7; twin++) {
      world.run(10_000);
      assertThat(backfill(late)).containsExactly(99L, 100L);
    }
    assertThat(log.reads).isEqualTo(FACTS);
  }

  @Test
  void anExtractIsEvaluatedAgainForAReaderThatStartsEarlier() {
    assertThat(backfill(add("t > 97", 100))).containsExactly(100L);
    assertThat(backfill(add("t > 97", 0))).containsExactly(98L, 99L, 100L);
  }

  @Test
  void anExtractDoesNotInheritTheResultsOfTheOneWhoseSlotItTakes() {
    long removed = add("t < 2", 0);
    assertThat(backfill(removed)).containsExactly(1L);
    apply(new Change.RemoveProgram(removed));
    assertThat(backfill(add("t > 99", 0))).containsExactly(100L);
  }

  @Test
  void anIdleSpoolIsEmptiedAndItsResultsAreDerivedAgain() {
    long all = add("t > 0", 0);
    assertThat(backfill(all)).hasSize(FACTS);
    world.run(60_000);
    assertThat(backfill(all))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, FACTS).boxed().toList());
    assertThat(log.reads).isEqualTo(2 * FACTS);
  }

  @Test
  void spooledBytesReadTheSameFromTheDiskAndFromAFullDisk() {
    byte[] bytes = new byte[1_000_003];
    new Random(1).nextBytes(bytes);
    for (long room : List.of(0L, 300_000L, 2_000_000L)) {
      machine.disk().setScratchCapacity(room);
      var spooled = new SpooledBytes(bytes.clone(), machine.node().disk().scratch());
      spooled.spill();
      assertThat(spooled.diskBytes() > 0).isEqualTo(room > 0);
      assertThat(spooled.read(0, bytes.length)).isEqualTo(bytes);
      IntStream.iterate(7, at -> at < bytes.length, at -> at + 9_973)
          .forEach(at -> assertThat(spooled.read(at, 1)).containsExactly(bytes[at]));
      spooled.free();
      assertThat(machine.disk().scratchBytes()).isZero();
    }
  }

  private long add(String condition, long since) {
    String source = ".decl seen(at: time) .output seen seen(t) :- s{at: t}, " + condition + ".";
    apply(new Change.AddProgram("p" + fleet.version(), source, since, true));
    return fleet.version();
  }

  private void apply(Change change) {
    fleet = Transition.of(fleet, change).fleet();
    parts.follow(fleet);
    parts.work();
  }

  /** The stamps of the tuples that one pass sends for these programs. */
  private List<Long> backfill(Long... programs) {
    var wire = new ArrayList<Forward>();
    var flow = new Outflow(new FlowName(1, 2), wire::add);
    var order = new Order(List.of(programs), Reigns.NONE, Coverage.nothing());
    var reader = new BackfillReader(log, parts, 0, order, _ -> {});
    for (int turn = 0; turn < 50; turn++) {
      reader.fill(flow, 0);
      world.run(10);
    }
    return wire.stream()
        .filter(Forward.Data.class::isInstance)
        .flatMap(data -> Item.readAll(Squeeze.unpack(((Forward.Data) data).body())).stream())
        .flatMap(item -> ((Item.Shared) item).tuples().stream())
        .map(Tuple::stamp)
        .toList();
  }

  private static final class CountedLog implements CommittedLog {
    int reads;

    @Override
    public boolean leads() {
      return true;
    }

    @Override
    public long length() {
      return FACTS;
    }

    @Override
    public Entry read(long position) {
      reads++;
      return new Entry.Facts(0, List.of(Values.encode(List.of("d000", position + 1))));
    }

    @Override
    public Prefix prefix(long position) {
      return new Prefix(position, position, List.of(Mark.NONE, Mark.NONE), 0, List.of());
    }

    @Override
    public void watch(Runnable watcher) {}
  }
}
