package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Outflow;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowFeedTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source("schema", ".stream s(depot: symbol owner, at: time clock, due: number)"))
          .orElseThrow();
  private static final FlowName FLOW = new FlowName(1, 2);
  private static final int FACTS = 1_000;
  private static final int ARRANGEMENTS = 2_000;
  private static final int SHARDS = 3;
  private static final long CLOCK = 5;
  private static final long FUEL = 1_000_000;

  /** One entry, in which each fact has another value of {@code due}. */
  private static final class OneEntry implements CommittedLog {
    int searches;
    int reads;

    @Override
    public boolean leads() {
      return true;
    }

    @Override
    public long length() {
      return 1;
    }

    @Override
    public long firstFor(long since) {
      searches++;
      return 0;
    }

    @Override
    public Entry read(long position) {
      reads++;
      return new Entry.Facts(0, LongStream.range(0, FACTS).mapToObj(RowFeedTest::fact).toList());
    }

    @Override
    public Entry peek(long position) {
      return new Entry.Facts(0, List.of());
    }

    @Override
    public Prefix prefix(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void watch(Runnable watcher) {}
  }

  private final OneEntry log = new OneEntry();
  private final Host host = new World(1).start("d", made -> made).node();
  private final Fuel fuel = new Fuel(FUEL, host.clock());
  private final List<RowOrder.Wanted> guarded =
      LongStream.range(0, ARRANGEMENTS).mapToObj(RowFeedTest::guardedBy).toList();

  @Test
  void arrangementsFromOneTimeShareASearchOfTheLog() {
    var _ = send(works(1), 0, guarded);
    assertThat(log.searches).isOne();
  }

  @Test
  void aFactCostsNothingForArrangementsWhoseGuardsItFails() {
    List<Item.Rows> sent = send(works(1), 0, guarded);

    assertThat(FUEL - fuel.left()).isLessThan(3 * FACTS);
    assertThat(sent)
        .hasSize(FACTS)
        .allSatisfy(rows -> assertThat(rows.rows()).isEqualTo(fact(rows.arrangement())));
  }

  @Test
  void oneReadingServesEveryTwinWhateverItCallsTheArrangement() {
    Works works = works(SHARDS);
    var dues = new ArrayList<Object>();
    for (int twin = 0; twin < 2 * SHARDS; twin++) {
      int shard = twin % SHARDS;
      Item.Rows rows = send(works, shard, List.of(byDue(twin, -twin))).getFirst();
      assertThat(rows.arrangement()).isEqualTo(twin);
      List<Object> values = Values.decode(rows.rows());
      for (int row = 0; row < rows.count(); row++) {
        List<Object> due = values.subList(2 * row + 1, 2 * row + 2);
        assertThat(Values.shardOf(Values.encode(due), List.of(0), SHARDS)).isEqualTo(shard);
        dues.addAll(due);
      }
    }
    assertThat(log.reads).isOne();
    assertThat(dues).hasSize(2 * FACTS);
    assertThat(Set.copyOf(dues)).hasSize(FACTS);
  }

  @Test
  void aTwinThatComesAgainIsSentItsRowsAgain() {
    Works works = works(SHARDS);
    for (int visit = 0; visit < 3; visit++) {
      assertThat(send(works, 0, List.of(byDue(0, 0)))).hasSize(1);
    }
    assertThat(log.reads).as("they are kept for two visits").isEqualTo(2);
  }

  @Test
  void aTwinIsNotSentTheRowsOfOneWithALaterSince() {
    Works works = works(SHARDS);
    assertThat(send(works, 0, List.of(byDue(0, CLOCK + 1)))).isEmpty();
    assertThat(send(works, 0, List.of(byDue(0, CLOCK)))).hasSize(1);
  }

  @Test
  void aFilterMayTestOnlyWhatTheRowsShowInTheClear() {
    Schema schema =
        Language.schema(
                new Source(
                    "schema",
                    ".stream s(p: symbol blinded, depot: symbol owner, at: time clock, n: symbol private)"))
            .orElseThrow();
    var spec = new ArrangementSpec(0, 0, List.of(0, 1, 2), List.of());

    assertThat(
            Stream.of(0, 1, 3)
                .filter(
                    column -> {
                      var filter =
                          new RowSelection.Filter(
                              List.of(new RowSelection.Equality(column, "x")), 0);
                      var selection = new RowSelection(List.of(filter));
                      return new RowOrder.Wanted(0, spec, selection, 0, ProgramSet.NONE)
                          .isAllowedBy(schema);
                    }))
        .containsExactly(1);
  }

  private Works works(int shards) {
    Genesis genesis = SmallFleet.genesis(SCHEMA, 1, 0, 2 * shards, shards);
    return Works.of(host, genesis, "d000", Lane.founding(Priority.NORMAL), log, () -> 2 * shards);
  }

  private List<Item.Rows> send(Works works, int shard, List<RowOrder.Wanted> wanted) {
    var items = new ArrayList<Item>();
    var flow =
        new Outflow(
            FLOW, data -> items.addAll(Item.readAll(Squeeze.unpack(((Forward.Data) data).body()))));
    var writer = new FlowWriter(flow, 0, () -> new Fuel(FUEL, host.clock()));
    var feed = new RowFeed(works, shard, new RowOrder(wanted, Coverage.nothing()));
    var _ = feed.fill(flow, writer, fuel, 1, 0);
    writer.flush();
    return items.stream().map(Item.Rows.class::cast).toList();
  }

  private static RowOrder.Wanted byDue(long id, long since) {
    return new RowOrder.Wanted(id, new ArrangementSpec(0, 2, List.of(1, 2), List.of()), since);
  }

  private static byte[] fact(long due) {
    return Values.encode(List.of("d000", CLOCK, due));
  }

  private static RowOrder.Wanted guardedBy(long due) {
    var guards =
        List.of(
            new ArrangementSpec.Guard(0, new Term.Symbol("d000")),
            new ArrangementSpec.Guard(2, new Term.Numeric(due, Type.NUMBER)));
    return new RowOrder.Wanted(due, new ArrangementSpec(0, 0, List.of(0, 1, 2), guards), 0);
  }
}
