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
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Packer;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Outflow;
import dev.tallymark.seal.flow.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowFeedTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source("schema", ".stream s(depot: symbol owner, at: time clock, due: number)"))
          .orElseThrow();
  private static final FlowName FLOW = new FlowName(1, 2);
  private static final int FACTS = 1_000;
  private static final int ARRANGEMENTS = 2_000;
  private static final long FUEL = 1_000_000;

  /** One entry, in which each fact has another value of {@code due}. */
  private static final class OneEntry implements CommittedLog {
    int searches;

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
      return new Entry.Facts(0, LongStream.range(0, FACTS).mapToObj(RowFeedTest::fact).toList());
    }

    @Override
    public Prefix prefix(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void watch(Runnable watcher) {}
  }

  private final OneEntry log = new OneEntry();
  private final RowFeed feed =
      new RowFeed(
          log,
          SmallFleet.genesis(SCHEMA, 1, 0, 1, 1),
          0,
          new RowOrder(
              LongStream.range(0, ARRANGEMENTS).mapToObj(RowFeedTest::guardedBy).toList(),
              Coverage.nothing()));

  @Test
  void arrangementsFromOneTimeShareASearchOfTheLog() {
    assertThat(log.searches).isOne();
  }

  @Test
  void aFactCostsNothingForArrangementsWhoseGuardsItFails() {
    var flow = new Outflow(FLOW, _ -> {});
    flow.receive(new Reply.Ack(FLOW, 0, 0, List.of(), true, new byte[0]), 0);
    var items = new ArrayList<Item>();
    var packer = new Packer(body -> items.addAll(Item.readAll(body)));
    Host host = new World(1).start("d", made -> made).node();
    var fuel = new Fuel(FUEL, host.clock());

    var _ = feed.fill(flow, packer, fuel, 1, 0);
    packer.flush();

    assertThat(FUEL - fuel.left()).isLessThan(3 * FACTS);
    assertThat(items)
        .hasSize(FACTS)
        .map(Item.Rows.class::cast)
        .allSatisfy(rows -> assertThat(rows.rows()).isEqualTo(fact(rows.arrangement())));
  }

  private static byte[] fact(long due) {
    return Values.encode(List.of("d000", 5L, due));
  }

  private static RowOrder.Wanted guardedBy(long due) {
    var guards =
        List.of(
            new ArrangementSpec.Guard(0, new Term.Symbol("d000")),
            new ArrangementSpec.Guard(2, new Term.Numeric(due, Type.NUMBER)));
    return new RowOrder.Wanted(
        due, new ArrangementSpec(0, 0, List.of(0, 1, 2), guards), 0, Time.FOR_EVER);
  }
}
